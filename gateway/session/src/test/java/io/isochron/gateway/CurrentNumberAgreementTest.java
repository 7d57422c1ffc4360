package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import io.isochron.testkit.postgres.PostgresServer;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** Each row gets the number from {@code currval} and {@code lastval} that it gets in PostgreSQL. */
class CurrentNumberAgreementTest extends GatewayTest {
  private static final String TABLES =
      """
      CREATE SEQUENCE #s; CREATE SEQUENCE #p; CREATE SEQUENCE #u;
      CREATE TABLE #r (a INT PRIMARY KEY, b INT);
      INSERT INTO #r SELECT i, i % 2 FROM generate_series(1, 4) i;
      CREATE TABLE #t (v BIGINT, id INT PRIMARY KEY DEFAULT nextval('#s'), w BIGINT);
      CREATE TABLE #d (ref BIGINT DEFAULT currval('#s'), id INT PRIMARY KEY, w BIGINT);
      CREATE TABLE #c (id INT PRIMARY KEY DEFAULT nextval('#s') CHECK (id = currval('#s')), w INT);
      CREATE VIEW #v AS SELECT nextval('#s') AS n, g FROM generate_series(1, 3) g""";

  /** {@code @} draws, and {@code ?} reads. */
  private static final List<String> STATEMENTS =
      """
      SELECT @, ? FROM generate_series(1, 3)
      SELECT ?, @ FROM generate_series(1, 3)
      SELECT n, ? FROM (SELECT @ AS n FROM generate_series(1, 3)) q
      SELECT n, ? FROM (SELECT @ AS n FROM generate_series(1, 6)) q WHERE n % 2 = 0
      SELECT n, ? FROM (SELECT @ AS n FROM generate_series(1, 6)) q LIMIT 2 OFFSET 1
      SELECT n, ? FROM (SELECT @ AS n FROM generate_series(1, 3)) q ORDER BY n DESC
      SELECT n, ? FROM (SELECT @ AS n FROM #r ORDER BY a DESC) q
      SELECT n, @ FROM (SELECT ? AS n FROM generate_series(1, 3)) q
      SELECT n, ? FROM #v
      SELECT n, (SELECT ? + g) FROM #v
      SELECT n, (SELECT ?) FROM #v
      SELECT (SELECT @ + g), ? FROM generate_series(1, 3) g
      SELECT n FROM #v WHERE n = ?
      SELECT ? FROM generate_series(1, 4) WHERE @ % 2 = 0
      SELECT count(*) FROM #r WHERE @ = ?
      SELECT sum(@), sum(?) FROM #r
      SELECT sum(n - ?), max(?) FROM #v
      SELECT max(n), ? FROM #v
      SELECT count(*), ? FROM #v JOIN #r ON a = g
      SELECT a, @, ? FROM #r JOIN generate_series(1, 3) g ON a = g ORDER BY a
      SELECT n, ? FROM (SELECT @ AS n) q, #r
      SELECT n, unnest(ARRAY[1, 2]), ? FROM #v
      SELECT x, ? FROM (SELECT n, unnest(ARRAY[1, 2]) AS x FROM #v) q
      SELECT n, ? FROM generate_series(1, 3) g, LATERAL (SELECT @ + g AS n) q
      SELECT n, ? FROM (VALUES (@), (@), (@)) q (n)
      SELECT n, ? FROM (SELECT n FROM #v UNION ALL SELECT n FROM #v) q
      WITH w AS (SELECT @ AS n FROM generate_series(1, 3)) SELECT n, ? FROM w
      SELECT setval('#s', 10 * g), @ FROM generate_series(1, 3) g
      SELECT n, currval('#s') FROM (SELECT setval('#s', 10 * g) AS n FROM generate_series(1, 3) g) q
      SELECT n, currval(name::regclass) FROM (SELECT @ AS n, '#s' || repeat('x', g - g) AS name FROM generate_series(1, 3) g) q
      SELECT nextval('#u'), ?, @, ? FROM generate_series(1, 3)
      SELECT max(setval('#s', a)) OVER (ORDER BY a DESC) FROM #r
      SELECT a, sum(@ - ?) OVER (PARTITION BY b ORDER BY a) FROM #r ORDER BY a
      SELECT a, lag(@) OVER (ORDER BY a) FROM #r
      SELECT a, lead(@ * 10 + a) OVER (ORDER BY a DESC) FROM #r
      SELECT a, lag(@, 2, -@) OVER (ORDER BY a), ? FROM #r
      SELECT a, lag(a, nullif(b, 0), @) OVER (ORDER BY a) FROM #r
      SELECT a, first_value(@) OVER (PARTITION BY b ORDER BY a) FROM #r
      SELECT a, last_value(@ + a) OVER (ORDER BY a), nth_value(nextval('#u'), 2) OVER (ORDER BY a) FROM #r
      SELECT b, lag(@ + sum(a) + b) OVER (ORDER BY b) FROM #r GROUP BY b
      SELECT a, lag(@) OVER (ORDER BY a) FROM #r ORDER BY a DESC
      SELECT a, lag(@) OVER (ORDER BY a) FROM #r ORDER BY a DESC LIMIT 2
      SELECT a, lag(@) OVER (ORDER BY a DESC), row_number() OVER (ORDER BY b, a) FROM #r ORDER BY a
      SELECT a, CASE WHEN b = 0 THEN lag(@) OVER (ORDER BY a) END FROM #r ORDER BY a
      SELECT a, lag(a, (@ % 2)::int) OVER (ORDER BY a) FROM #r ORDER BY a
      SELECT DISTINCT lag(@) OVER (ORDER BY a) FROM #r ORDER BY lag(@) OVER (ORDER BY a) DESC
      SELECT @, (SELECT ?)
      SELECT @, ARRAY(SELECT ? FROM generate_series(1, 2))::text FROM #r
      SELECT @, (SELECT ? + a) FROM #r WHERE a = 1
      SELECT @, ? FROM #r UNION SELECT @, ? FROM #r ORDER BY 1
      WITH RECURSIVE w (i, n, c) AS (SELECT 1, @, ? UNION ALL SELECT i + 1, @, ? FROM w WHERE i < 3) SELECT * FROM w
      INSERT INTO #t (v) SELECT ? FROM generate_series(1, 3)
      INSERT INTO #t (w) SELECT ? FROM generate_series(1, 3)
      INSERT INTO #t (w) SELECT ? FROM generate_series(1, 3) RETURNING id, w, ?
      INSERT INTO #t (w) SELECT ? FROM generate_series(1, 3) ON CONFLICT DO NOTHING
      INSERT INTO #t (w) SELECT (SELECT ?) FROM generate_series(1, 3)
      INSERT INTO #t (v, w) SELECT a, ? FROM #r ORDER BY a DESC
      INSERT INTO #t (v, w) SELECT a, ? FROM #r JOIN generate_series(1, 3) g ON a = g ORDER BY a
      INSERT INTO #t (v, w) VALUES (?, ?)
      INSERT INTO #t (v, w) VALUES (?, ?), (?, ?)
      INSERT INTO #t (id, w) VALUES (DEFAULT, ?), (DEFAULT, ?)
      INSERT INTO #t (w) VALUES (?), (?), (?) RETURNING ?
      INSERT INTO #t (v) VALUES (7), (8) RETURNING id, ?
      INSERT INTO #t (v) VALUES (7), (8) ON CONFLICT DO NOTHING RETURNING id, ?
      INSERT INTO #t (v) VALUES (7) ON CONFLICT (id) DO UPDATE SET v = 0 RETURNING id, ?
      INSERT INTO #t (v) SELECT currval('#p') FROM #r ON CONFLICT (id) DO UPDATE SET v = 0
      INSERT INTO #d (id) SELECT n FROM #v
      INSERT INTO #d (id) SELECT @ FROM generate_series(1, 3) RETURNING ref
      INSERT INTO #d (id) VALUES (@), (@)
      WITH w AS (SELECT @ AS n FROM generate_series(1, 3)) INSERT INTO #d (id) SELECT n FROM w
      INSERT INTO #c (w) VALUES (1), (2), (3)
      INSERT INTO #c SELECT n FROM #v
      UPDATE #r SET b = @ RETURNING b - ?
      ALTER TABLE #r ADD x INT UNIQUE NOT NULL DEFAULT @, ADD k INT DEFAULT 5, ADD IF NOT EXISTS k INT, ADD y INT DEFAULT ? CHECK (x = y); SELECT x, k, y FROM #r ORDER BY x
      ALTER TABLE #r ADD y INT DEFAULT ?, ADD x INT DEFAULT @; SELECT x, y FROM #r ORDER BY x
      MERGE INTO #d USING generate_series(1, 3) g ON false WHEN NOT MATCHED THEN INSERT (id, w) VALUES (@, ?)
      DECLARE c CURSOR FOR SELECT n FROM #v; FETCH 2 c
      DECLARE c CURSOR FOR SELECT ? FROM #r; FETCH 1 c; SELECT @; FETCH 1 c
      DECLARE c CURSOR FOR SELECT @, '#s'::regclass::oid > 0 FROM #r; SET LOCAL search_path = ''; FETCH 2 c; RESET search_path
      DECLARE c CURSOR FOR SELECT @ FROM #r; ALTER SEQUENCE #s RENAME TO #o; CREATE SEQUENCE #s START 70; FETCH 2 c; SELECT @
      PREPARE #q AS SELECT @; CREATE SCHEMA #h; CREATE SEQUENCE #h.#s START 70; SET LOCAL search_path = #h; EXECUTE #q; DEALLOCATE #q; RESET search_path; SELECT @
      """
          .lines()
          .toList();

  @Test
  void eachRowReadsTheNumberThatItDoesInPostgres() throws IOException, SQLException {
    SoftAssertions all = new SoftAssertions();
    try (PostgresServer server = new PostgresServer();
        Connection connection = server.connect()) {
      Sql postgres = new Sql(connection, table);
      postgres.run(TABLES);
      one.run(TABLES);
      one.run("SET own_changes = 'visible'");
      for (String read : List.of("currval('#s')", "lastval()")) {
        for (String pattern : STATEMENTS) {
          String statement = pattern.replace("@", "nextval('#s')").replace("?", read);
          all.assertThat(outcome(one, statement))
              .as(statement)
              .isEqualTo(outcome(postgres, statement))
              .doesNotContain("Exception");
        }
      }
    }
    all.assertAll();
  }

  /** The results of some statements, the rows that they leave, and the current number. */
  private static String outcome(Sql sql, String statements) throws SQLException {
    sql.run("SELECT setval('#u', 500), setval('#s', 100), setval('#p', 900), nextval('#s')");
    StringBuilder seen = new StringBuilder();
    try {
      sql.run("BEGIN");
      for (String each : statements.split("; ", -1)) {
        seen.append(sql.run(each)).append('|');
      }
      return seen
          + sql.run(
              "SELECT *, currval('#s') FROM (TABLE #t UNION ALL TABLE #d UNION ALL SELECT 0, 0, 0) x ORDER BY id");
    } catch (SQLException e) {
      return e.toString();
    } finally {
      sql.run("ROLLBACK");
    }
  }

  @Test
  void numbersThatAreDrawnAheadOfTheirReaderAreRefused() throws SQLException {
    one.run(TABLES);
    for (String statement :
        List.of(
            "SELECT n, currval('#s') FROM #v JOIN #r ON a = g",
            "SELECT sum(nextval('#s')) OVER (ORDER BY a), lastval() FROM #r",
            "INSERT INTO #d (id) SELECT n FROM #v JOIN #r ON a = g")) {
      one.refuses(SqlState.NOT_SUPPORTED, statement);
    }
    assertThat(one.run("SELECT count(*) FROM (TABLE #t UNION ALL TABLE #d) x")).isEqualTo("0");
  }

  @Test
  void aCopyChecksEachRowAgainstItsOwnNumber() throws SQLException, IOException {
    one.run("CREATE SEQUENCE #s");
    for (String key : List.of("PRIMARY KEY (id)", "PRIMARY KEY (v)", "UNIQUE (v)")) {
      one.run(
          "CREATE TABLE #c (id INT DEFAULT nextval('#s') CHECK (id = currval('#s')), v INT, %s)"
              .formatted(key));
      String copy = "COPY %sc (v) FROM STDIN".formatted(table);
      assertThat(one.copies().copyIn(copy, new StringReader("1\n2\n3\n"))).isEqualTo(3);
      assertThat(one.run("SELECT count(*) FROM #c WHERE id = currval('#s') - 3 + v"))
          .isEqualTo("3");
      Sql.refused(
          SqlState.NOT_SUPPORTED,
          () -> one.copies().copyIn(copy + " WHERE v < lastval()", new StringReader("4\n")));
      one.run("DROP TABLE #c PURGE");
    }
  }

  @Test
  void aPortalDrawsAsItsRowsAreFetched() throws SQLException {
    two.run("CREATE SEQUENCE #s");
    two.connection().setAutoCommit(false);
    try (Statement portal = two.connection().createStatement()) {
      portal.setFetchSize(2);
      ResultSet rows =
          portal.executeQuery("SELECT nextval('%ss') FROM generate_series(1, 4)".formatted(table));
      assertThat(two.run("SELECT currval('#s')")).isEqualTo("2");
      assertThat(two.run("SELECT nextval('#s')")).isEqualTo("3");
      assertThat(Sql.text(rows)).isEqualTo(two.run("VALUES (1), (2), (4), (5)"));
    }
  }

  @Test
  void aSerialWaitsForItsPaceAfterItsBurst() throws SQLException {
    one.run("CREATE SEQUENCE #s AS INTEGER CACHE 500000");
    for (int i = 0; i < 204; i++) {
      assertThat(one.run("SELECT nextval('#s')")).isEqualTo(String.valueOf(i * 500_000 + 1));
      one.run("DISCARD SEQUENCES");
    }
  }

  @Test
  void everyRowOfALargeUpsertReadsItsOwnNumber() throws SQLException {
    one.run(TABLES + "; ALTER SEQUENCE #s CACHE 1000");
    one.run("UPSERT INTO #d (id) SELECT nextval('#s') FROM generate_series(1, 1500)");
    assertThat(one.run("SELECT count(*) FROM #d WHERE ref = id")).isEqualTo("1500");
  }

  /** A batch takes its numbers before its first row's error, which one row's turn would not. */
  @Test
  void rowsThatReadAnotherSequenceStillDrawInBatches() throws SQLException {
    one.run("CREATE TABLE #p (id SERIAL PRIMARY KEY); INSERT INTO #p DEFAULT VALUES");
    for (String parent : List.of("'#p_id_seq'", "pg_get_serial_sequence('#p', 'id')")) {
      one.run("CREATE TABLE #c (id SERIAL PRIMARY KEY, parent INT CHECK (parent > 1))");
      one.refuses(
          SqlState.CHECK_VIOLATION,
          "INSERT INTO #c (parent) SELECT currval(%s) FROM generate_series(1, 50)"
              .formatted(parent));
      assertThat(one.run("SELECT nextval('#c_id_seq')")).isEqualTo("51");
      one.run("DROP TABLE #c PURGE");
    }
  }
}
