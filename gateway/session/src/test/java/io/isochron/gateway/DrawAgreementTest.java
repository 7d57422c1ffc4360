package io.isochron.gateway;

import io.isochron.testkit.postgres.PostgresServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** Wherever a statement calls {@code nextval}, it takes as many numbers as in a real PostgreSQL. */
class DrawAgreementTest extends GatewayTest {
  /** {@code @} is a positive value that draws, and {@code ~} some rows with the columns a and b. */
  private static final List<String> PLACES =
      """
      SELECT @ FROM ~ x
      SELECT @, @ FROM ~ x
      SELECT a FROM ~ x WHERE @ > 0
      SELECT a FROM #r WHERE b = 1 AND @ > 0
      SELECT a FROM ~ x WHERE b = 1 OR @ > 0
      SELECT a FROM ~ x WHERE a = -@
      SELECT a FROM ~ x WHERE @ IN (-1, -2, -3)
      SELECT a FROM ~ x WHERE a IN (-@, -@)
      SELECT a FROM ~ x WHERE @ BETWEEN 0 AND 100000000
      SELECT @ IS DISTINCT FROM b FROM ~ x
      SELECT CASE WHEN b = 1 THEN @ END FROM ~ x
      SELECT coalesce(nullif(b, 1), @) FROM ~ x
      SELECT a FROM ~ x ORDER BY @
      SELECT @ AS v FROM ~ x ORDER BY v
      SELECT @ FROM ~ x ORDER BY b LIMIT 2
      SELECT @ FROM ~ x ORDER BY b LIMIT 2 OFFSET 1
      SELECT @ FROM ~ x LIMIT 2
      SELECT @ FROM ~ x OFFSET 2
      SELECT @ FROM ~ x LIMIT 3 OFFSET NULL
      SELECT @ FROM ~ x LIMIT NULL OFFSET 1
      SELECT DISTINCT @ FROM ~ x
      SELECT DISTINCT ON (b) @ FROM ~ x ORDER BY b
      SELECT sum(@) FROM ~ x
      SELECT avg(@), count(DISTINCT a) FROM ~ x
      SELECT count(DISTINCT @) FROM ~ x GROUP BY b
      SELECT sum(@) FILTER (WHERE b = 1) FROM ~ x
      SELECT count(*) FILTER (WHERE @ > 0) FROM ~ x
      SELECT array_agg(a ORDER BY @) FROM ~ x
      SELECT count(*) FROM ~ x GROUP BY @
      SELECT @ FROM ~ x GROUP BY b
      SELECT @, count(*) FROM ~ x GROUP BY 1
      SELECT DISTINCT ON (1) @, a FROM ~ x
      SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY @) FROM ~ x GROUP BY b
      SELECT b FROM ~ x GROUP BY b HAVING @ > 0
      SELECT count(@) FROM ~ x GROUP BY ROLLUP (b)
      SELECT sum(v) FROM (SELECT a, b, @ AS v FROM ~ x) y GROUP BY CUBE (a, b)
      SELECT sum(@) OVER (PARTITION BY b) FROM ~ x
      SELECT rank() OVER (ORDER BY @) FROM ~ x
      SELECT rank() OVER (ORDER BY b), @ FROM ~ x
      SELECT @ FROM ~ x JOIN ~ y USING (b)
      SELECT 1 FROM ~ x JOIN ~ y ON x.a + y.a + @ > 0
      SELECT v FROM (SELECT b, @ AS v FROM ~ x) y JOIN #r z USING (b)
      SELECT v FROM #r z LEFT JOIN (SELECT b, @ AS v FROM ~ x) y USING (b)
      SELECT v, v + v FROM (SELECT @ AS v FROM ~ x) y WHERE v > 0
      SELECT count(*) FROM (SELECT @ FROM ~ x) y
      SELECT v FROM (SELECT b, @ AS v FROM ~ x) y WHERE b = 1
      SELECT (SELECT @) FROM ~ x
      SELECT (SELECT @ + b) FROM ~ x
      SELECT (SELECT max(@) FROM ~ y WHERE y.b = x.b) FROM ~ x
      SELECT a FROM ~ x WHERE -a IN (SELECT @ FROM ~ y)
      SELECT a FROM ~ x WHERE EXISTS (SELECT 1 WHERE @ + b > 0)
      SELECT v FROM ~ x, LATERAL (SELECT @ + b AS v) y
      SELECT unnest(ARRAY[@, 0]) FROM ~ x
      SELECT @ FROM ~ x UNION SELECT @ FROM ~ y
      SELECT count(*) FROM (SELECT @ FROM ~ x UNION ALL SELECT @ FROM ~ y) z
      VALUES (@), (@)
      WITH w AS (SELECT b, @ AS v FROM ~ x) SELECT v FROM w WHERE b = 1
      WITH w AS (SELECT @ AS v) SELECT (SELECT v + a FROM w) FROM ~ x
      WITH w AS (SELECT @) SELECT a FROM ~ x
      SELECT (WITH w AS (SELECT @ + x.b AS v) SELECT max((SELECT v + y.a FROM w)) FROM ~ y) FROM ~ x
      SELECT m FROM ~ x, LATERAL (WITH w AS (SELECT @ + x.b AS v) SELECT (SELECT v + y.a FROM w) AS m FROM ~ y) z
      WITH RECURSIVE r (i, v) AS (SELECT 1, @ UNION ALL SELECT i + 1, @ FROM r WHERE i < 4) TABLE r
      INSERT INTO #w SELECT a + 100, @ FROM ~ x RETURNING v, v, @
      INSERT INTO #w SELECT a, @ FROM ~ x ON CONFLICT DO NOTHING
      INSERT INTO #w SELECT a, @ FROM ~ x ON CONFLICT (k) DO UPDATE SET v = excluded.v + excluded.v + @
      UPDATE #w SET v = @ WHERE k > 2 RETURNING v
      UPDATE #w SET v = @ FROM ~ x WHERE k = a
      UPDATE #w SET v = (SELECT @ + k % 2)
      DELETE FROM #w WHERE @ > 0
      MERGE INTO #w USING ~ x ON k = a WHEN MATCHED THEN UPDATE SET v = @ WHEN NOT MATCHED THEN INSERT VALUES (a, @)
      """
          .lines()
          .toList();

  private static final List<String> VALUES =
      List.of(
          "(@ + @)",
          "abs(@)",
          "coalesce(@, @)",
          "nullif(@, 0)",
          "greatest(@, 1)",
          "CAST(@::text AS BIGINT)",
          "CASE @ WHEN 0 THEN @ WHEN -1 THEN 2 ELSE 3 END",
          "CASE WHEN @ > 0 THEN @ ELSE @ END");

  private static final List<String> ROWS =
      List.of(
          "#r",
          "(SELECT * FROM #r WHERE a > 2)",
          "(SELECT * FROM #r ORDER BY a DESC LIMIT 6)",
          "(SELECT a, max(b) AS b FROM #r GROUP BY a)",
          "(SELECT a, a % 2 AS b FROM generate_series(1, 5) a)");

  private final long seed = Long.getLong("seed", 1);
  private final Random random = new Random(seed);

  @Test
  void eachCallRunsAsOftenAsInPostgres() throws IOException, SQLException {
    SoftAssertions all = new SoftAssertions();
    try (PostgresServer server = new PostgresServer();
        Connection connection = server.connect()) {
      Sql postgres = new Sql(connection, table);
      for (Sql sql : List.of(postgres, one)) {
        String shards = sql.equals(one) ? " WITH (shards = 4)" : "";
        sql.run("CREATE TABLE #r (a INT PRIMARY KEY, b INT)" + shards);
        sql.run("CREATE TABLE #w (k INT PRIMARY KEY, v BIGINT)" + shards);
        sql.run(
            """
            CREATE SEQUENCE #s;
            INSERT INTO #r SELECT i, i % 3 FROM generate_series(1, 8) i;
            INSERT INTO #w SELECT i, 0 FROM generate_series(1, 4) i""");
      }
      for (int depth = 0; depth < 3; depth++) {
        for (String place : PLACES) {
          String statement = filled(place, depth);
          all.assertThat(draws(random.nextBoolean() ? one : two, statement))
              .as("seed %d: %s", seed, statement)
              .isEqualTo(draws(postgres, statement))
              .containsOnlyDigits();
        }
      }
    }
    all.assertAll();
  }

  private String filled(String text, int depth) {
    return Pattern.compile("[@~]")
        .matcher(text)
        .replaceAll(
            gap ->
                gap.group().equals("~")
                    ? pick(ROWS)
                    : depth == 0 ? "nextval('#s')" : filled(pick(VALUES), depth - 1));
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** How many numbers a statement takes, or else its error. */
  private static String draws(Sql sql, String statement) throws SQLException {
    try {
      long before = Long.parseLong(sql.run("BEGIN; SELECT nextval('#s')"));
      sql.run(statement);
      return sql.run("SELECT nextval('#s') - 1 - " + before);
    } catch (SQLException e) {
      return e.toString();
    } finally {
      sql.run("ROLLBACK");
    }
  }
}
