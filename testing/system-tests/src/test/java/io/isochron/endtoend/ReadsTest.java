package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadsTest extends OnCluster {
  private int tables;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      BOOLEAN       | f                                        | t
      SMALLINT      | -32768                                   | 32767
      INTEGER       | -2147483648                              | 2147483647
      BIGINT        | -9223372036854775808                     | 9223372036854775807
      DECIMAL(12,2) | -9999999999.99                           | 0.10
      DECIMAL(38,1) | -9999999999999999999999999999999999999.9 | 18446744073709551616.5
      VARCHAR(3)    | ｚ                                       | 😀😀😀
      TEXT          | a                                        | ab
      DATE          | 1969-12-31                               | 2027-01-05
      TIMESTAMP     | 1969-12-31 23:59:59.999999               | 2027-01-05 12:00:00
      TIMESTAMPTZ   | 1901-01-01 00:00:00+00                   | 2027-01-05 12:00:00.5+00
      UUID          | 7fffffff-0000-0000-0000-000000000000     | 80000000-0000-0000-0000-000000000001
      BYTEA         | \\x00                                    | \\x0000ff
      """)
  void everyTypeServesAsAKeyAndAsAValue(String type, String low, String high) throws Exception {
    String table = "typed" + ++tables;
    first.run(
        "SET TimeZone = 'UTC'",
        "CREATE TABLE %s (k %s, n INTEGER, v %s, PRIMARY KEY (k, n))".formatted(table, type, type));
    first.copyIn(table, "%s,1,%s\n%s,2,\n%s,-1,%s\n".formatted(high, low, low, low, high));
    List<String> expected = List.of(low + ",-1," + high, low + ",2,null", high + ",1," + low);

    assertThat(first.rowsOfEveryEngine("SELECT * FROM " + table + " ORDER BY k, n"))
        .isEqualTo(expected);
    assertThat(
            first.rowsOfEveryEngine(
                "SELECT * FROM %s WHERE k = '%s' ORDER BY n".formatted(table, low)))
        .isEqualTo(expected.subList(0, 2));
    assertThat(
            first.rowsOfEveryEngine(
                "SELECT * FROM %s WHERE k = '%s' AND n = ?".formatted(table, high), 1))
        .isEqualTo(expected.subList(2, 3));
    assertThat(first.rowsOfEveryEngine("SELECT n FROM %s WHERE v = '%s'".formatted(table, high)))
        .containsExactly("-1");
  }

  @Test
  void doublesSumExactlyAndCannotBeKeys() throws Exception {
    first.refusal("0A000", "CREATE TABLE inexact (k DOUBLE PRECISION PRIMARY KEY)");
    first.run("CREATE TABLE doubles (id INTEGER PRIMARY KEY, x DOUBLE PRECISION)");
    first.copyIn("doubles", "1,1e100\n2,0.5\n3,-1e100\n4,0.25\n5,\n");
    assertThat(first.rowsOfEveryEngine("SELECT sum(x), count(x) FROM doubles"))
        .containsExactly("0.75,4");
  }

  @Test
  void everyEngineAnswersEveryDeltaAsTheModelDoes() throws Exception {
    Random random = new Random(7);
    Map<Long, Map<Integer, Integer>> model = new TreeMap<>();
    Map<Integer, Integer> current = new TreeMap<>();
    first.run("CREATE TABLE versions (id INTEGER PRIMARY KEY, cents INTEGER)");
    for (int round = 0; round < 5; round++) {
      StringBuilder csv = new StringBuilder();
      for (int row = 0; row < 3000; row++) {
        int id = random.nextInt(4000);
        Integer cents = random.nextInt(5) == 0 ? null : random.nextInt(1000);
        current.compute(id, (_, _) -> cents);
        csv.append(id).append(cents == null ? ",,1\n" : "," + cents + ",0\n");
      }
      first.copyIn("versions (id, cents, sys_op)", csv.toString());
      model.put(first.commit(), new TreeMap<>(current));
    }
    for (long delta : model.keySet()) {
      Map<Integer, Integer> rows = model.get(delta);
      assertThat(
              second.rowsOfEveryEngine(
                  "SELECT * FROM versions FOR SYSTEM_TIME AS OF DELTA ? ORDER BY id", delta))
          .isEqualTo(
              rows.entrySet().stream().map(row -> row.getKey() + "," + row.getValue()).toList());
      second.run("SET delta = " + delta);
      for (int id = 0; id < 10; id++) {
        assertThat(
                second.rowsOfEveryEngine(
                    "SELECT read_delta(), cents FROM versions WHERE id = ?", id))
            .isEqualTo(rows.containsKey(id) ? List.of(delta + "," + rows.get(id)) : List.of());
      }
      assertThat(second.rowsOfEveryEngine("SELECT count(*) FROM versions WHERE cents < 100"))
          .containsExactly("" + rows.values().stream().filter(cents -> cents < 100).count());
      second.run("SET delta = 'latest'");
      assertThat(second.rows("CHECK TABLE versions AS OF DELTA " + delta))
          .hasSize(4)
          .allMatch(row -> row.contains("," + rows.size() + ",") && row.endsWith(",t"));
    }
  }

  @Test
  void aRowThatFailsHasTheSameEffectOnEveryEngine() throws SQLException {
    first.run(
        "CREATE TABLE spoiled (id BIGINT PRIMARY KEY, n BIGINT, t TEXT)",
        "INSERT INTO spoiled SELECT i, i, i::text FROM generate_series(1, 40000) AS i",
        "UPDATE spoiled SET t = 'row ' || id WHERE id > 30000 AND id % 7 = 0");
    String numbers = "SELECT id FROM spoiled WHERE t::bigint > 0";

    assertThat(first.rowsOfEveryEngine(numbers + " OFFSET 30000 LIMIT 1")).containsExactly("30001");
    assertThat(
            first.rowsOfEveryEngine(
                "SELECT count(*) FROM spoiled WHERE 1 / (n - 5) >= 0 AND n > 39000"))
        .containsExactly("1000");
    for (String sql :
        List.of(
            numbers + " OFFSET 30000 LIMIT 2",
            numbers,
            "SELECT sum(t::bigint) FROM spoiled",
            "SELECT id FROM spoiled ORDER BY t::bigint LIMIT 1")) {
      Set<String> errors = new HashSet<>();
      for (String engine : Client.ENGINES) {
        second.run("SET engine = '" + engine + "'");
        errors.add(second.refusal("22P02", sql).getMessage());
      }
      assertThat(errors).as(sql).hasSize(1);
    }
  }

  @Test
  void anAcknowledgedWriteIsSeenAtOnceThroughTheOtherGateway() throws SQLException {
    first.run("CREATE TABLE fresh (id INTEGER PRIMARY KEY, n INTEGER)");
    for (int n = 0; n < 100; n++) {
      (n % 2 == 0 ? first : second).run("UPSERT INTO fresh VALUES (1, " + n + ")");
      assertThat((n % 2 == 0 ? second : first).rows("SELECT n FROM fresh WHERE id = ?", 1))
          .containsExactly("" + n);
    }
  }

  @Test
  void aDeltaThatTheTableDoesNotHaveIsAnErrorAndNotAnEmptyAnswer() throws SQLException {
    long created = first.commit("CREATE TABLE brief (id INTEGER PRIMARY KEY)");
    long filled = first.commit("UPSERT INTO brief VALUES (1)");
    first.refusal("22023", "SELECT * FROM brief FOR SYSTEM_TIME AS OF DELTA " + (filled + 1));
    first.refusal("42P01", "SELECT * FROM brief FOR SYSTEM_TIME AS OF DELTA " + (created - 1));
    first.run("DROP TABLE brief");
    second.refusal("42P01", "SELECT * FROM brief WHERE id = 1");
    assertThat(
            second.rowsOfEveryEngine("SELECT * FROM brief FOR SYSTEM_TIME AS OF DELTA " + filled))
        .containsExactly("1");
  }

  @Test
  void anExportLoadsBackToTheSameChecksum() throws Exception {
    first.run(
        "CREATE TABLE original (id INTEGER PRIMARY KEY, note TEXT)",
        "CREATE TABLE twin (id INTEGER PRIMARY KEY, note TEXT)");
    first.copyIn("original", "1,\n2,\"\"\n3,\"a,\"\"b\"\"\nc\"\n4,\\N\n");
    first.copyIn("twin", first.copyOut("original"));
    assertThat(first.rows("CHECK TABLE twin")).isEqualTo(first.rows("CHECK TABLE original"));
    first.run("UPSERT INTO twin VALUES (1, '')");
    assertThat(first.rows("CHECK TABLE twin"))
        .doesNotContainAnyElementsOf(first.rows("CHECK TABLE original"));
  }
}
