package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import io.isochron.testkit.postgres.PostgresServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** A {@code regclass} string in a definition keeps its relation, as in a real PostgreSQL. */
class NamingStringsTest extends GatewayTest {
  /** How {@code #x} is made, renamed, made again and dropped. */
  private static final List<String> RELATIONS =
      """
      CREATE TABLE #x (a INT) | ALTER TABLE #x ALTER a TYPE TEXT; ALTER TABLE #x RENAME TO #y | CREATE TABLE #x (a INT) | DROP TABLE #y
      CREATE SEQUENCE #x | ALTER SEQUENCE #x RENAME TO #y | CREATE SEQUENCE #x | DROP SEQUENCE #y
      CREATE INDEX #x ON #b (a) | ALTER INDEX #x RENAME TO #y | CREATE INDEX #x ON #b (k) | DROP INDEX #y
      CREATE UNIQUE INDEX #x ON #b (a) | ALTER TABLE #b ADD CONSTRAINT #y UNIQUE USING INDEX #x | CREATE SEQUENCE #x | DROP TABLE #b
      ALTER TABLE #b ADD CONSTRAINT #x PRIMARY KEY (k) | ALTER TABLE #b RENAME CONSTRAINT #x TO #y | CREATE SEQUENCE #x | DROP TABLE #b
      CREATE INDEX #x ON #b (a) | ALTER INDEX #x RENAME TO #y | SELECT 1 | ALTER TABLE #b DROP a
      CREATE SEQUENCE #x OWNED BY #b.a | ALTER SEQUENCE #x RENAME TO #y | SELECT 1 | ALTER TABLE #b DROP a
      ALTER TABLE #b ADD CONSTRAINT #y UNIQUE (a); ALTER INDEX #y RENAME TO #x | ALTER INDEX #x RENAME TO #y | SELECT 1 | ALTER TABLE #b DROP CONSTRAINT #y
      ALTER TABLE #b ADD CONSTRAINT #x PRIMARY KEY (k) | ALTER INDEX #x RENAME TO #y | SELECT 1 | ALTER TABLE #b DROP CONSTRAINT #y
      CREATE VIEW #x AS SELECT a FROM #b | SELECT 1 | SELECT 1 | ALTER TABLE #b DROP a
      CREATE VIEW #x AS SELECT 1 | SELECT 1 | SELECT 1 | DROP VIEW #x
      """
          .lines()
          .toList();

  private static final String HOLDERS =
      """
      CREATE TABLE #t (id INT PRIMARY KEY, d TEXT DEFAULT '#x'::regclass, e TEXT DEFAULT 'of ' || CAST('#x' AS regclass), c TEXT CONSTRAINT #c CHECK (c = '#x'::regclass::text)); \
      COMMENT ON CONSTRAINT #c ON #t IS 'kept'; \
      CREATE VIEW #v (n) AS SELECT '#x'::regclass::text, id FROM #t WHERE id = 1; \
      ALTER TABLE #t RENAME id TO i""";

  private static final String LOOK =
      """
      DELETE FROM #t; INSERT INTO #t (i) VALUES (1) RETURNING d, e; TABLE #v; \
      INSERT INTO #t (i, c) VALUES (2, '#x'); INSERT INTO #t (i, c) VALUES (3, '#y'); \
      SELECT column_default FROM information_schema.columns WHERE table_name = '#t' AND column_name = 'd'; \
      SELECT count(*) FROM pg_depend d, pg_class c WHERE refobjid = c.oid AND relname IN ('#x', '#y') AND deptype = 'n' AND classid IN (2604, 2606, 2618); \
      SELECT description FROM pg_description, pg_constraint c WHERE objoid = c.oid AND conname = '#c'""";

  @Test
  void itFollowsARenameAndHoldsUpADrop() throws IOException, SQLException {
    List<String> scripts = new ArrayList<>();
    for (String relation : RELATIONS) {
      String[] steps = relation.split(" \\| ", -1);
      scripts.add(
          String.join(
              "; ",
              "CREATE TABLE #b (k INT, a INT)",
              steps[0],
              HOLDERS,
              LOOK,
              "BEGIN",
              steps[1],
              "ROLLBACK",
              LOOK,
              steps[1],
              steps[2],
              LOOK,
              steps[3],
              LOOK,
              steps[3] + " CASCADE",
              LOOK));
    }
    scripts.add(
        """
        CREATE SCHEMA #s; CREATE TABLE #s.#x (a INT); CREATE TABLE #x (a INT); SET search_path = #s, public; \
        %s; SET search_path = public, #s; %s; DROP TABLE #x; ALTER TABLE #s.#x RENAME TO #y; %2$s; RESET search_path; DROP SCHEMA #s CASCADE"""
            .formatted(HOLDERS, LOOK));
    scripts.add(
        """
        CREATE TABLE #t (d TEXT DEFAULT '#none'::regclass); CREATE VIEW #v AS SELECT '#none'::regclass::text; \
        CREATE TABLE #t (d INT CHECK (d < currval('#none'))); CREATE TABLE #t (d INT DEFAULT currval('#none')); \
        CREATE TABLE #t (d TEXT DEFAULT '#t'::regclass, e TEXT); ALTER TABLE #t RENAME TO #x; \
        ALTER TABLE #x ADD f TEXT DEFAULT concat('#x'::regclass, '!'); INSERT INTO #x (e) VALUES ('#x'::regclass) RETURNING *; DROP TABLE #x""");
    scripts.add(
        """
        CREATE TABLE #t (a TEXT DEFAULT '#t_id_seq'::regclass, b INT DEFAULT currval('#t_id_seq'), id SERIAL); \
        INSERT INTO #t (b) VALUES (0) RETURNING *; INSERT INTO #t (a) VALUES (to_regclass('#t')) RETURNING *; \
        SELECT to_regclass('#t')::text, 'of ' || to_regclass('#t'), to_regclass('#none')::text, to_regtype('int4')::text, coalesce(to_regclass('#t')::oid, 0)::text ~ '^[0-9]+$'; \
        SELECT coalesce(to_regclass('#none'), '#t'::regclass)::text, '' || CASE WHEN id = 1 THEN '#t'::regclass END FROM #t ORDER BY id""");
    SoftAssertions all = new SoftAssertions();
    try (PostgresServer server = new PostgresServer();
        Connection connection = server.connect()) {
      for (int i = 0; i < scripts.size(); i++) {
        Sql postgres = new Sql(connection, table + "_" + i);
        Sql own = new Sql(one.connection(), table + "_" + i);
        for (String statement : scripts.get(i).split("; ", -1)) {
          all.assertThat(outcome(own, statement))
              .as("%d: %s", i, statement)
              .isEqualTo(outcome(postgres, statement));
        }
      }
    }
    all.assertAll();
  }

  private static String outcome(Sql sql, String statement) {
    try {
      return sql.run(statement);
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  /** Without the check that a dump turns off, a string is stored bare, as earlier releases did. */
  @Test
  void aBareStringOfAnEarlierReleaseFollowsARenameToo() throws SQLException {
    one.run("SET check_function_bodies = off; " + HOLDERS);
    one.run("RESET check_function_bodies; CREATE SEQUENCE #x");
    two.run("ALTER SEQUENCE #x RENAME TO #y; CREATE SEQUENCE #x");
    assertThat(one.run("INSERT INTO #t (i, c) VALUES (1, '#y') RETURNING d"))
        .isEqualTo(table + "y");
    assertThat(one.run("SELECT n FROM #v")).isEqualTo(table + "y");
  }

  @Test
  void aBareStringIsRefusedOnAPathThatGivesItAnotherMeaning() throws SQLException {
    one.run(
        "SET check_function_bodies = off; CREATE TABLE #t (i INT, d TEXT DEFAULT '#x'::regclass)");
    one.run("CREATE SEQUENCE #x; CREATE SCHEMA #s; CREATE SEQUENCE #s.#x");
    one.run("SET search_path = #s, public");
    one.refuses(SqlState.NOT_SUPPORTED, "INSERT INTO #t (i) VALUES (1)");
    one.run("SET search_path = public, #s; INSERT INTO #t (i) VALUES (1)");
  }

  @Test
  void aRenameAndAnUncommittedDefinitionWaitForEachOther() throws SQLException {
    one.run(
        "CREATE TABLE #b (k INT PRIMARY KEY, a INT CONSTRAINT #u UNIQUE); CREATE INDEX #i ON #b (a)");
    two.run("SET lock_timeout = 1");
    for (String name : List.of("#b_pkey", "#u", "#i", "#b")) {
      String define = "CREATE TABLE #t (d TEXT DEFAULT '%s'::regclass)".formatted(name);
      String rename = "ALTER TABLE %s RENAME TO #y".formatted(name);
      for (List<String> order : List.of(List.of(define, rename), List.of(rename, define))) {
        one.run("BEGIN; " + order.getFirst());
        two.refuses(SqlState.TABLE_BUSY, order.getLast());
        one.run("ROLLBACK");
      }
    }
  }

  @Test
  void aRelationIsShownByItsNameWhereverItComesFrom() throws SQLException {
    assertThat(one.run("SELECT to_regclass('#'), array_to_string(array_agg('#'::regclass), '')"))
        .isEqualTo(table + "," + table);
  }

  @Test
  void aChoiceAmongRelationsIsNotSavedAsANumber() throws SQLException {
    one.run("CREATE TABLE #t (d TEXT DEFAULT coalesce(NULL, '#'::regclass))");
    assertThat(one.run("INSERT INTO #t DEFAULT VALUES RETURNING d")).isEqualTo(table);
    assertThat(one.run("SELECT 'of ' || coalesce(to_regclass('#'), 0)")).isEqualTo("of " + table);
  }
}
