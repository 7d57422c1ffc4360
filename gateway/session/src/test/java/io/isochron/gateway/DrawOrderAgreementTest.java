package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.core.error.SqlState;
import io.isochron.testkit.postgres.PostgresServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** Several calls of one sequence give each row the numbers that it gets in a real PostgreSQL. */
class DrawOrderAgreementTest extends GatewayTest {
  private static final String TABLES =
      """
      CREATE SEQUENCE #s; CREATE TABLE #r (a INT, b INT);
      INSERT INTO #r VALUES (3, 1), (1, 1), (2, 0);
      CREATE TABLE #k (a INT PRIMARY KEY); INSERT INTO #k VALUES (3), (1), (2);
      CREATE TABLE #t (v BIGINT, id INT PRIMARY KEY DEFAULT nextval('#s'), w BIGINT);
      CREATE TABLE #d (id INT PRIMARY KEY DEFAULT nextval('#s'), v INT DEFAULT nextval('#s'), w INT);
      CREATE TABLE #c (a INT DEFAULT nextval('#s'), id INT PRIMARY KEY, u INT UNIQUE, w INT);
      CREATE SEQUENCE #z;
      CREATE TABLE #e (a TEXT DEFAULT 'n' || nextval('#s'), z INT DEFAULT nextval('#z') * 0,
        id INT PRIMARY KEY DEFAULT nextval('#s'), w INT);
      CREATE TABLE #f (a INT DEFAULT coalesce(nullif(nextval('#s') % 2, 0), nextval('#s')),
        b INT DEFAULT nextval('#s'), id INT PRIMARY KEY DEFAULT nextval('#s'), w INT);
      CREATE TABLE #g (a BIGINT DEFAULT nextval('#s'), b BIGINT DEFAULT nextval('#s'),
        c BIGINT DEFAULT currval('#s'), w INT);
      CREATE VIEW #v AS SELECT nextval('#s') AS n FROM generate_series(1, 3) g""";

  private static final String STATEMENTS =
      """
      SELECT @, @ FROM ~
      SELECT @ * 100 + @, ARRAY[@, @], concat(@, '-', @) FROM ~
      SELECT CASE WHEN a = 2 THEN @ ELSE -@ END, coalesce(nullif(@ % 2, 0), @) FROM ~
      SELECT @, nextval(CASE WHEN a > 0 THEN '#s' END::text) FROM ~
      SELECT setval('#s', a), setval('#s', 10 * a), @ FROM ~
      SELECT @, @ FROM ~ ORDER BY a DESC
      SELECT @, @ FROM #r ORDER BY a LIMIT 1 OFFSET 1
      SELECT @, @ FROM ~ ORDER BY 2 DESC
      SELECT @ FROM ~ WHERE @ > 1
      SELECT n, @ FROM (SELECT @ n FROM ~) q
      SELECT n, @ FROM #v
      SELECT DISTINCT @, @ FROM ~ ORDER BY 1
      SELECT sum(@), max(@), array_agg(@) FROM ~
      SELECT @ + 0, @ - 0, count(*) FROM ~ GROUP BY 1, 2 ORDER BY 1
      SELECT @, @ + 100 FROM ~ ORDER BY @ DESC
      SELECT @, @ FROM ~ ORDER BY 2 DESC, 1
      SELECT @, (SELECT @) FROM #k ORDER BY a
      SELECT @, (SELECT currval('#s')) FROM #k ORDER BY a DESC
      SELECT @, (SELECT @ + 0 * a) FROM #k ORDER BY a
      SELECT @, (SELECT @) FROM ~
      SELECT (SELECT @), @ FROM ~
      SELECT @, (SELECT @ + 0 * a) FROM ~
      SELECT (SELECT @ + 0 * a), (SELECT @ + 0 * a) FROM ~
      SELECT @, (SELECT @) FROM #r ORDER BY a
      SELECT (SELECT @), @ FROM #r ORDER BY a
      SELECT @, (SELECT @ + 0 * a) FROM ~ ORDER BY a DESC
      SELECT (SELECT @ + 0 * a), @ FROM ~ ORDER BY a DESC
      SELECT (SELECT @ + 0 * a), (SELECT @ + 0 * a) FROM ~ ORDER BY a DESC
      SELECT @, (SELECT currval('#s') + 0 * a) FROM ~ ORDER BY a DESC
      SELECT @, (SELECT currval('#s')) FROM ~ ORDER BY a DESC
      SELECT lag(@) OVER w, lag(@) OVER w FROM ~ WINDOW w AS (ORDER BY a DESC)
      SELECT @, lead(@) OVER w, first_value(@) OVER w FROM ~ WINDOW w AS (ORDER BY a)
      SELECT @, row_number() OVER (ORDER BY a DESC), @ FROM ~
      SELECT sum(@) OVER w, max(@) OVER w FROM ~ WINDOW w AS (ORDER BY a DESC)
      INSERT INTO #t (v, w) SELECT @, @ FROM ~ RETURNING *
      INSERT INTO #t (w) SELECT @ FROM ~ RETURNING *
      INSERT INTO #t (w) SELECT a FROM ~ RETURNING id, @
      INSERT INTO #t (w) VALUES (@), (@) RETURNING *
      INSERT INTO #d (w) SELECT a FROM ~ RETURNING *
      INSERT INTO #t (w) VALUES (@) RETURNING *
      INSERT INTO #t (w, v) VALUES (@, @); TABLE #t
      INSERT INTO #t (w, v, id) VALUES (@, @, DEFAULT) RETURNING *
      INSERT INTO #t (w, id, v) VALUES (@, 0, @) RETURNING *
      INSERT INTO #t (w) VALUES ((SELECT @)) RETURNING *
      INSERT INTO #t (w) VALUES (setval('#s', 50)) RETURNING *
      INSERT INTO #t (w) VALUES (nextval('#z')); SELECT lastval() = w FROM #t
      INSERT INTO #t (id, w) VALUES (DEFAULT, @), (DEFAULT, @); SELECT * FROM #t ORDER BY id
      INSERT INTO #d (w) SELECT a FROM ~; SELECT * FROM #d ORDER BY w
      INSERT INTO #e DEFAULT VALUES; SELECT *, lastval() FROM #e
      INSERT INTO #e (w) SELECT a FROM ~; SELECT * FROM #e ORDER BY w
      INSERT INTO #f (w) SELECT a FROM ~; SELECT * FROM #f ORDER BY w
      INSERT INTO #f (id) SELECT a FROM ~; SELECT * FROM #f ORDER BY id
      INSERT INTO #g (w) SELECT a FROM ~; SELECT * FROM #g ORDER BY w
      INSERT INTO #c (id) SELECT a FROM ~ ON CONFLICT (id) DO UPDATE SET w = @ RETURNING *
      INSERT INTO #c (id) VALUES (1), (2), (3) ON CONFLICT (id) DO UPDATE SET id = excluded.id, a = DEFAULT RETURNING *
      INSERT INTO #c (id) VALUES (1), (2), (3) ON CONFLICT (id) DO UPDATE SET w = 0 WHERE @ > 4 RETURNING *
      INSERT INTO #c (id) VALUES (1), (2), (3) ON CONFLICT (id) DO UPDATE SET w = 0 RETURNING *, @
      INSERT INTO #c (id) VALUES (1), (2), (3) ON CONFLICT (id) DO UPDATE SET w = currval('#s') RETURNING *, lastval()
      INSERT INTO #c (id) VALUES (2), (2) ON CONFLICT (id) DO UPDATE SET w = @
      INSERT INTO #c (id) VALUES (1), (NULL) ON CONFLICT (id) DO UPDATE SET w = @
      INSERT INTO #c (id, u) SELECT a + 10, a FROM ~ ON CONFLICT (u) DO UPDATE SET w = @ RETURNING *
      INSERT INTO #c (id, u) SELECT a + 10, a FROM ~ ON CONFLICT (u) DO UPDATE SET w = currval('#s') RETURNING *
      INSERT INTO #c (id, u) VALUES (11, 2), (12, 2) ON CONFLICT (u) DO UPDATE SET w = @
      """;

  @Test
  void eachRowGetsItsNumbers() throws IOException, SQLException {
    SoftAssertions all = new SoftAssertions();
    try (PostgresServer server = new PostgresServer();
        Connection connection = server.connect()) {
      Sql postgres = new Sql(connection, table);
      postgres.run(TABLES);
      one.run(TABLES);
      one.run("SET own_changes = visible");
      for (String statement : STATEMENTS.lines().toList()) {
        all.assertThat(outcome(one, statement))
            .as(statement)
            .isEqualTo(outcome(postgres, statement));
      }
    }
    all.assertAll();
  }

  @Test
  void aCallBesideOneThatAWindowMakesAheadIsRefused() throws SQLException {
    one.run(TABLES);
    one.refuses(SqlState.NOT_SUPPORTED, spelled("SELECT sum(@) OVER (ORDER BY a), @ FROM ~"));
  }

  @Test
  void defaultsThatShareASequenceStillDrawForManyRowsAtOnce() throws SQLException {
    one.run(TABLES);
    AtomicInteger draws = new AtomicInteger();
    SmallCluster.CATALOGS
        .getFirst()
        .intercept(
            command -> {
              draws.addAndGet(command instanceof Command.TakeNumbers ? 1 : 0);
              return command;
            });
    one.run("INSERT INTO #d (w) SELECT generate_series(1, 10000)");
    assertThat(draws.get()).isBetween(1, 20);
    assertThat(one.run("SELECT count(*) FROM #d WHERE id = 2 * w - 1 AND v = 2 * w"))
        .isEqualTo("10000");
  }

  private static String outcome(Sql sql, String statement) throws SQLException {
    sql.run("TRUNCATE #t, #d, #c, #e, #f, #g; INSERT INTO #c VALUES (0, 1, 1), (0, 3, 3)");
    sql.run("SELECT setval('#s', 1)");
    try {
      return sql.run(spelled(statement));
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  private static String spelled(String statement) {
    return statement.replace("@", "nextval('#s')").replace("~", "generate_series(1, 3) a");
  }
}
