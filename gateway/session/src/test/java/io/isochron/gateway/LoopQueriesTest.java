package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the event loop answers, and what it must leave to the general path. */
class LoopQueriesTest extends GatewayTest {
  private static final String[] OUTPUTS = {
    "*",
    "v + 1, b",
    "10 / v",
    "s::int, d::text",
    "sys_from, sys_to, sys_shard, a, b",
    "coalesce(v, -1), s",
    "CASE WHEN v > 1 THEN s ELSE a END",
    "d::int, c",
    "'x', NULL, b"
  };
  private static final String[] TOTALS = {
    "count(*)", "min(b), max(b)", "sum(v), avg(d)", "count(v) FILTER (WHERE b > 0)", "max(s)"
  };
  private static final String[] KEYS = {
    "a = 'k1' AND b = 1",
    "a = 'k2' AND b = 0",
    "a = 'k1' AND b = 1.5",
    "a = 'k1' AND b = 1.0",
    "a = 'k1' AND b = 4294967297",
    "a = 'k1' AND b = NULL",
    "a = 'k1'",
    "a = 'k2' AND b > 0",
    "a = 'k2' AND b <= 1",
    "v = 1",
    "v = 2 AND b = 1",
    "a = 'k1' AND v = 0",
    "a = 'k1' AND b IN (2)",
    "a = 'k1' AND b = 1 AND b = 2",
    "a = 'k0' AND b = 3 - 1",
    "a = 'k1' AND b = 1 / 0",
    "c = 'x  '",
    "(a, b) = ('k1', 2)",
    "(a = 'k1' AND b = 1 OR a = 'k1' AND b = 1)",
    "a = 'k1'::varchar(1)"
  };
  private static final String[] FILTERS = {
    "true", "true", "v IS NULL", "s <> '1'", "d > 0.5", "1 = 2", "v IN (0, 2)", "sys_shard < 32"
  };
  private static final String[] LIMITS = {"", "", " LIMIT 1", " LIMIT 0", " OFFSET 1"};

  private static long answeredOnLoop() {
    return SmallCluster.GATEWAYS.get(1).traffic().pointReads().counts().total();
  }

  private boolean staysOnLoop(String query) throws SQLException {
    long before = answeredOnLoop();
    two.run(query);
    return answeredOnLoop() > before;
  }

  private void createThousandRows() throws SQLException {
    one.run("CREATE TABLE #_l (a INT, b INT, s TEXT, PRIMARY KEY (a, b))");
    one.run("UPSERT INTO #_l SELECT 1, g, '1e3000' FROM generate_series(1, 1000) g");
    two.run("SELECT count(*) FROM #_l");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT b, s, b + 1, b::text AS t, 'x' FROM #_l WHERE a = 1 ORDER BY s, b DESC",
        "SELECT b, count(DISTINCT s) FROM #_l WHERE a = 1 GROUP BY b ORDER BY b LIMIT 5",
        "SELECT s::numeric FROM #_l WHERE a = 1 AND b = 1"
      })
  void littleWorkOnAThousandRowsStays(String query) throws SQLException {
    createThousandRows();
    assertThat(staysOnLoop(query)).isTrue();
  }

  @Test
  void longWorkAndLargeResultsLeave() throws SQLException {
    createThousandRows();
    String text = "'" + "x".repeat(5000) + "'";
    for (String selected :
        List.of(
            "count(s::char(5000)::bpchar)",
            "count(s::numeric::text)",
            text,
            "count(CASE WHEN b > 0 THEN %s END)".formatted(text),
            "s" + ", s".repeat(1000))) {
      assertThat(staysOnLoop("SELECT %s FROM #_l WHERE a = 1".formatted(selected)))
          .as("%.40s", selected)
          .isFalse();
    }
    assertThat(staysOnLoop("SELECT s::char(5000000)::bpchar FROM #_l WHERE a = 1 AND b = 1"))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 7, 300})
  void rowsThatGrowOnTheWireAllArriveInOrder(int fetchSize) throws SQLException {
    createThousandRows();
    two.connection().setAutoCommit(false);
    String query = "SELECT b, s::char(20000) FROM %s_l WHERE a = 1 ORDER BY b".formatted(table);
    try (PreparedStatement statement = two.connection().prepareStatement(query)) {
      statement.setFetchSize(fetchSize);
      int count = 0;
      for (ResultSet rows = statement.executeQuery(); rows.next(); ) {
        assertThat(rows.getInt(1)).isEqualTo(++count);
        assertThat(rows.getString(2)).hasSize(20000);
      }
      assertThat(count).isEqualTo(1000);
    }
  }

  @Test
  void aRowOfHugeNumericsArrivesWhole() throws SQLException {
    one.run("CREATE TABLE #_l (k INT PRIMARY KEY, d NUMERIC); UPSERT INTO #_l VALUES (1, 1e9000)");
    String huge = "1" + "0".repeat(9000);
    assertThat(two.run("SELECT d" + ", d".repeat(20) + " FROM #_l WHERE k = 1"))
        .isEqualTo(huge + ("," + huge).repeat(20));
  }

  @Test
  void workOnHugeNumericsLeaves() throws SQLException {
    one.run("CREATE TABLE #_l (k INT PRIMARY KEY, d NUMERIC)");
    one.run("UPSERT INTO #_l VALUES (1, 1.5), (2, '1e20000')");
    two.run("SELECT count(*) FROM #_l");
    assertThat(staysOnLoop("SELECT count(DISTINCT d) FROM #_l WHERE k = 1")).isTrue();
    assertThat(staysOnLoop("SELECT count(DISTINCT d) FROM #_l WHERE k = 2")).isFalse();
  }

  @Test
  void aResultThatNoBufferCouldHoldIsSentAsTheClientTakesIt() throws Exception {
    createThousandRows();
    try (PreparedStatement statement =
        two.connection()
            .prepareStatement("SELECT s::char(600000) FROM %s_l WHERE a = 1".formatted(table))) {
      int count = 0;
      for (ResultSet rows = statement.executeQuery(); rows.next(); ) {
        count++;
      }
      assertThat(count).isEqualTo(1000);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT @", "SELECT ARRAY[@]", "SELECT length(ARRAY[@]::text)"})
  void oneRowThatNoBufferCouldHoldIsRefused(String select) throws SQLException {
    String values = "name::char(10000000)" + ", name::char(10000000)".repeat(300);
    two.refuses(SqlState.OUT_OF_MEMORY, select.replace("@", values) + " FROM # WHERE id = 1");
    assertThat(two.run("SELECT n FROM # WHERE id = 1")).isEqualTo("10");
  }

  private static String outcome(Sql client, String query) {
    try {
      return client.run(query);
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  private static String any(SplittableRandom random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  @Test
  void answersAndErrorsEqualThoseOfTheGeneralPathThroughChanges() throws SQLException {
    one.run(
        "CREATE TABLE #_l (a TEXT, b INT, v INT, s TEXT, d NUMERIC, c CHAR(3), PRIMARY KEY (a, b))");
    one.run("CREATE INDEX ON #_l (v); CREATE INDEX ON #_l (c)");
    long first = one.commit("UPSERT INTO #_l VALUES ('k1', 1, 1, '1', 1, 'x')");
    Sql simple = open(1, "preferQueryMode=simple");
    Sql general = open(1, "");
    general.run("SELECT pg_advisory_lock(%d)".formatted(loaded));
    SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
    for (int round = 0; round < Integer.getInteger("rounds", 150); round++) {
      boolean isTotal = random.nextInt(4) == 0;
      String query =
          "SELECT %s FROM #_l %s WHERE %s AND %s %s%s"
              .formatted(
                  any(random, isTotal ? TOTALS : OUTPUTS),
                  random.nextInt(5) == 0 ? "FOR SYSTEM_TIME AS OF DELTA " + first : "",
                  any(random, KEYS),
                  any(random, FILTERS),
                  isTotal ? "" : any(random, "ORDER BY a, b", "ORDER BY b DESC, a"),
                  any(random, LIMITS));
      for (int change = 0; change < 2; change++) {
        String key = "'k%d', %d".formatted(random.nextInt(3), random.nextInt(3));
        one.run(
            random.nextInt(6) == 0
                ? "DELETE FROM #_l WHERE (a, b) = (%s)".formatted(key)
                : "UPSERT INTO #_l VALUES (%s, %s, %s, %s, %s)"
                    .formatted(
                        key,
                        any(random, "0", "1", "2", "NULL"),
                        any(random, "'1'", "'2'", "'z'", "NULL"),
                        any(random, "0.50", "1.5", "NULL"),
                        any(random, "'x'", "'y'", "NULL")));
        String expected = outcome(general, query);
        for (Sql client : List.of(two, simple, two, simple)) {
          assertThat(outcome(client, query)).as(query).isEqualTo(expected);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"#_t", "pg_temp.#_t"})
  void aSharedPlanShowsNoOtherSessionsTemporaryTable(String name) throws SQLException {
    String read = "SELECT v + 1 FROM %s WHERE k = 1".formatted(name);
    Sql other = open(0, "preferQueryMode=simple");
    one.run("CREATE TEMP TABLE #_t (k INT PRIMARY KEY, v INT); UPSERT INTO #_t VALUES (1, 1)");
    assertThat(one.run(read)).isEqualTo("2");
    other.refuses(SqlState.UNDEFINED_TABLE, read);
    other.run("CREATE TEMP TABLE #_t (k INT PRIMARY KEY, v INT); UPSERT INTO #_t VALUES (1, 5)");
    for (int round = 0; round < 2; round++) {
      assertThat(other.run(read)).isEqualTo("6");
      assertThat(one.run(read)).isEqualTo("2");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REVOKE SELECT ON #_s.t FROM #_g",
        "REVOKE USAGE ON SCHEMA #_s FROM #_g",
        "REVOKE #_g FROM #_u"
      })
  void aSharedPlanOutlivesNoRight(String revoke) throws SQLException {
    String read = "SELECT v + 1 FROM #_s.t WHERE k = 1";
    one.run("CREATE SCHEMA #_s; CREATE TABLE #_s.t (k INT PRIMARY KEY, v INT)");
    one.run("UPSERT INTO #_s.t VALUES (1, 1); CREATE ROLE #_g; CREATE USER #_u; GRANT #_g TO #_u");
    one.run("GRANT USAGE ON SCHEMA #_s TO #_g; GRANT SELECT ON #_s.t TO #_g");
    List<Sql> clients = List.of(open(1, "preferQueryMode=simple"), open(1, "prepareThreshold=1"));
    for (Sql client : clients) {
      client.run("SET ROLE #_u");
      assertThat(client.run(read)).isEqualTo("2");
      assertThat(client.run(read)).isEqualTo("2");
    }
    one.run(revoke);
    clients.forEach(client -> client.refuses(SqlState.NOT_PERMITTED, read));
    one.run("DROP SCHEMA #_s CASCADE");
  }
}
