package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A statement that another overtakes, between its reads and its entry, does what it would have done
 * after that one. Twin tables get the same random statements one after another.
 */
class OvertakenAgreementTest extends GatewayTest {
  private static final LaggingCatalog CATALOG = SmallCluster.CATALOGS.getFirst();
  private static final long SEED = Long.getLong("seed", 1);
  private static final int PAIRS = Integer.getInteger("pairs", 20);
  private static final Pattern BLANK = Pattern.compile("\\$[vn]");

  /** Each $v is a value of the type under test, and each $n a small number. */
  private static final List<String> STATEMENTS =
      """
      INSERT INTO @p VALUES ($v, $v, $n)
      INSERT INTO @p VALUES ($v, $v, $n), ($v, NULL, $n) ON CONFLICT DO NOTHING
      INSERT INTO @p VALUES ($v, $v, $n) ON CONFLICT (u) DO UPDATE SET n = @p.n + 1 RETURNING n
      UPSERT INTO @p VALUES ($v, $v, $n)
      UPSERT INTO @p (k, n) VALUES ($v, $n)
      UPDATE @p SET k = $v WHERE k = $v
      UPDATE @p SET u = $v WHERE k = $v
      UPDATE @p SET n = (n + 1) % 3 WHERE u = $v RETURNING n
      DELETE FROM @p WHERE k = $v
      DELETE FROM @p WHERE u = $v AND n <> $n
      INSERT INTO @c VALUES ($v, $n, NULL, $n)
      INSERT INTO @c VALUES ($v, $n, $v, $n) ON CONFLICT (k, j) DO UPDATE SET u = excluded.u
      INSERT INTO @c SELECT k, $n, u, n FROM @p WHERE k = $v
      UPSERT INTO @c VALUES ($v, $n, $v, $n)
      UPDATE @c SET n = $n WHERE k = $v AND j = $n
      UPDATE @c SET u = NULL WHERE u = $v
      DELETE FROM @c WHERE k = $v
      DELETE FROM @c WHERE k = $v AND j = $n
      MERGE INTO @s USING (VALUES ($n)) v (k) ON @s.k = v.k WHEN MATCHED THEN UPDATE SET up = $n WHEN NOT MATCHED THEN INSERT VALUES (v.k, NULL, $v)
      INSERT INTO @s VALUES ($n, $n, NULL)
      UPSERT INTO @s VALUES ($n, $n, $v)
      UPSERT INTO @s SELECT $n, NULL, $v WHERE NOT EXISTS (SELECT FROM @s WHERE up = $n)
      DELETE FROM @s WHERE k = $n
      """
          .lines()
          .toList();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          BIGINT         | SMALLINT      | NO ACTION | 1; 2; 3
          INT            | BIGINT        | CASCADE   | 1; 2; -3
          NUMERIC        | NUMERIC       | RESTRICT  | 1.0; 1.00; 2; 0
          NUMERIC(30, 4) | NUMERIC(6, 1) | NO ACTION | 1.0; 1.00; 2.5; -7
          NUMERIC(30, 4) | NUMERIC(30, 4)| CASCADE   | 1.0; 1.00; 2.5; -7
          NUMERIC        | INT           | CASCADE   | 1.0; 1; 2.00; 3
          FLOAT8         | REAL          | NO ACTION | '0'; '-0'; 'NaN'; '1.5'
          CHAR(3)        | CHAR(5)       | NO ACTION | 'a'; 'a '; 'b'; ''
          CHAR(3)        | TEXT          | RESTRICT  | 'a'; 'a '; 'b'; ''
          TEXT           | CHAR(3)       | NO ACTION | 'a'; 'a '; 'b'; ''
          TEXT           | VARCHAR(9)    | CASCADE   | 'a'; 'a '; 'A'; ''
          TIMESTAMPTZ    | TIMESTAMPTZ   | NO ACTION | '2020-01-01 12:00Z'; '2020-01-01 13:00+01'; '2020-01-02 00:00Z'; 'infinity'
          TIMESTAMP      | DATE          | NO ACTION | '2020-01-01'; '2020-01-02'; '1960-01-01'
          INTERVAL       | INTERVAL      | NO ACTION | '1 day'; '24 hours'; '1 month'; '30 days'
          BYTEA          | BYTEA         | RESTRICT  | '\\x00'; '\\x0000'; ''
          UUID           | UUID          | NO ACTION | '00000000-0000-0000-0000-000000000000'; 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'; 'A0EEBC999C0B4EF8BB6D6BB9BD380A11'; 'ffffffff-0000-0000-0000-000000000000'
          """)
  void itDoesWhatItWouldHaveDoneAfterwards(
      String parent, String child, String action, String written) throws SQLException {
    // A type whose equal values differ in form cannot be a primary key.
    String key = parent.matches("NUMERIC|FLOAT8|INTERVAL") ? "UNIQUE" : "PRIMARY KEY";
    for (String twin : List.of("#_raced_", "#_serial_")) {
      for (String definition :
          List.of(
              "CREATE TABLE @p (k %1$s %4$s, u %1$s UNIQUE, n INT) WITH (shards = 2)",
              "CREATE TABLE @c (k %2$s REFERENCES @p (k) ON DELETE %3$s ON UPDATE %3$s, j INT, u %2$s REFERENCES @p (u) ON DELETE %3$s, n INT, %4$s (k, j)) WITH (shards = 2)",
              "CREATE UNIQUE INDEX ON @c (u) WHERE n > 0",
              "CREATE TABLE @s (k INT PRIMARY KEY, up INT REFERENCES @s ON DELETE %3$s, v %2$s UNIQUE DEFERRABLE INITIALLY DEFERRED) WITH (shards = 1)",
              "CREATE INDEX ON @s (up)")) {
        one.run(definition.formatted(parent, child, action, key).replace("@", twin));
      }
    }
    one.run("SELECT await_applied(read_delta())");
    Random random = new Random(SEED + written.hashCode());
    List<String> values = List.of(written.split("; "));
    List<String> story = new ArrayList<>(List.of("-Dseed=" + SEED));
    int raced = 0;
    while (raced < PAIRS) {
      String statement = draw(random, values);
      String other = draw(random, values);
      AtomicReference<String> ofOther = new AtomicReference<>();
      CATALOG.intercept(
          command -> {
            CATALOG.behave();
            ofOther.set(answer(two, other, "#_raced_"));
            return command;
          });
      String answer = answer(one, statement, "#_raced_");
      CATALOG.behave();
      story.add(statement + " -> " + answer);
      if (ofOther.get() != null) {
        raced++;
        story.add("  overtaken by " + other + " -> " + ofOther.get());
        assertThat(ofOther.get()).as(told(story)).isEqualTo(answer(two, other, "#_serial_"));
      }
      assertThat(answer).as(told(story)).isEqualTo(answer(two, statement, "#_serial_"));
      assertThat(contents("#_raced_")).as(told(story)).isEqualTo(contents("#_serial_"));
    }
  }

  private static String told(List<String> story) {
    return String.join("\n", story).replace("%", "%%");
  }

  private static String draw(Random random, List<String> values) {
    return BLANK
        .matcher(STATEMENTS.get(random.nextInt(STATEMENTS.size())))
        .replaceAll(
            blank ->
                blank.group().equals("$n")
                    ? Integer.toString(random.nextInt(3))
                    : Matcher.quoteReplacement(values.get(random.nextInt(values.size()))));
  }

  private static String answer(Sql sql, String statement, String twin) {
    try {
      return sql.run(statement.replace("@", twin));
    } catch (SQLException e) {
      return "error " + e.getSQLState();
    }
  }

  private List<String> contents(String twin) throws SQLException {
    List<String> tables = new ArrayList<>();
    for (String name : List.of("p", "c", "s")) {
      tables.add(two.run("SELECT * FROM %s%s ORDER BY 1, 2".formatted(twin, name)));
    }
    return tables;
  }
}
