package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A definition carries along what depends on the thing that it changes, as in PostgreSQL. */
class MigrationStepsTest extends GatewayTest {
  @Test
  void aViewOfAnEnumCanBeReplacedAndBuiltOnAfterTheEnumGrows() throws SQLException {
    one.run(
        "CREATE TYPE #_e AS ENUM ('a'); ALTER TABLE # ADD e #_e, ADD es #_e[];"
            + "CREATE VIEW #_v AS SELECT e, es FROM #");
    one.run("ALTER TYPE #_e ADD VALUE 'b'");
    one.run("UPDATE # SET e = 'b'; CREATE VIEW #_w AS SELECT DISTINCT e FROM #_v");
    one.run("CREATE OR REPLACE VIEW #_v AS SELECT e, es, n FROM #");
    assertThat(one.run("TABLE #_w")).isEqualTo("b");
    one.run("CREATE TYPE #_f AS ENUM ('a', 'b')");
    one.refuses(
        SqlState.INVALID_TABLE_DEFINITION,
        "CREATE OR REPLACE VIEW #_v AS SELECT 'a'::#_f AS e, es, n FROM #");
  }

  @ParameterizedTest
  @ValueSource(strings = {"PRIMARY KEY", "UNIQUE"})
  void aForeignKeyOutlastsTheIndexThatBecomesAConstraint(String kind) throws SQLException {
    one.run(
        "CREATE TABLE #_p (n BIGINT NOT NULL); CREATE UNIQUE INDEX #_i ON #_p (n);"
            + "CREATE TABLE #_c (n BIGINT REFERENCES #_p (n));"
            + "INSERT INTO #_p VALUES (1); INSERT INTO #_c VALUES (1)");
    one.run("ALTER TABLE #_p ADD " + kind + " USING INDEX #_i");
    assertThat(one.run("SELECT indexname = '#_i' FROM pg_indexes WHERE tablename = '#_p'"))
        .isEqualTo("t");
    one.refuses(SqlState.FOREIGN_KEY_VIOLATION, "DELETE FROM #_p");
    one.refuses(SqlState.FOREIGN_KEY_VIOLATION, "INSERT INTO #_c VALUES (2)");
    one.refuses(SqlState.UNIQUE_VIOLATION, "INSERT INTO #_p VALUES (1)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SCHEMA #_s", "TYPE #_s.e"})
  void anEnumTakesItsColumnsAndTheirKeysWithIt(String dropped) throws SQLException {
    one.run(
        "CREATE SCHEMA #_s; CREATE TYPE #_s.e AS ENUM ('a', 'b'); ALTER TABLE # ADD e #_s.e;"
            + "CREATE TABLE #_k (id INT, e #_s.e, PRIMARY KEY (id, e));"
            + "CREATE TABLE #_s.own (id INT, e #_s.e); CREATE VIEW #_s.v AS SELECT e FROM #;"
            + "INSERT INTO #_k VALUES (1, 'a'), (1, 'b')");
    one.run("DROP " + dropped + " CASCADE");
    assertThat(one.rows()).isEqualTo("1,a,10;2,b,20");
    assertThat(one.run("TABLE #_k")).isEqualTo("1;1");
  }

  @Test
  void commentsFollowTheRenamesOfIndexesAndConstraints() throws SQLException {
    one.run(
        "CREATE INDEX #_i ON # (n); COMMENT ON INDEX #_i IS 'plain';"
            + "ALTER TABLE # ADD CONSTRAINT #_u UNIQUE (name), ADD CONSTRAINT #_c CHECK (n > 0);"
            + "COMMENT ON INDEX #_u IS 'unique'; COMMENT ON CONSTRAINT #_c ON # IS 'check'");
    one.run("ALTER INDEX #_i RENAME TO #_i2; ALTER INDEX #_u RENAME TO #_u2");
    one.run("ALTER TABLE # RENAME CONSTRAINT #_c TO #_c2");
    assertThat(
            one.run(
                "SELECT obj_description('#_i2'::regclass, 'pg_class'), obj_description('#_u2'::regclass, 'pg_class'),"
                    + " obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conname = '#_c2'"))
        .isEqualTo("plain,unique,check");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TEMP TABLE", "TABLE"})
  void aNewTableIsFilledFromTheNamesakeThatItWillHide(String kind) throws SQLException {
    one.run("CREATE SCHEMA #_s; CREATE VIEW #_v AS TABLE #; SET search_path = #_s, public");
    one.run("CREATE " + kind + " # AS SELECT * FROM # WHERE id IN (SELECT id FROM #_v)");
    one.run("CREATE " + kind + " #_v AS SELECT count(*) FROM #_v");
    one.run("DELETE FROM public.#");
    assertThat(one.rows()).isEqualTo("1,a,10;2,b,20");
    assertThat(one.run("TABLE #_v")).isEqualTo("2");
  }

  @Test
  void thatNamesakeMayBeASequence() throws SQLException {
    one.run("CREATE SEQUENCE #_q START 7; CREATE TEMP TABLE #_q AS SELECT last_value FROM #_q");
    assertThat(one.run("TABLE #_q")).isEqualTo("7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"INDEX #_i RENAME", "TABLE # RENAME CONSTRAINT #_i"})
  void aCheckAndAnIndexOfOneNameKeepTheirOwnComments(String renaming) throws SQLException {
    one.run(
        "CREATE INDEX #_i ON # (n); COMMENT ON INDEX #_i IS '#_index';"
            + "ALTER TABLE # ADD CONSTRAINT #_i CHECK (n > 0); COMMENT ON CONSTRAINT #_i ON # IS '#_check'");
    one.run("ALTER " + renaming + " TO #_j");
    assertThat(
            one.run(
                "SELECT count(*) FROM pg_description WHERE description IN ('#_index', '#_check')"))
        .isEqualTo("2");
  }

  @Test
  void defaultPrivilegesHoldTheirSchemaUntilTheyCommit() throws SQLException {
    String grant =
        "ALTER DEFAULT PRIVILEGES FOR USER #_ann IN SCHEMA #_s GRANT SELECT ON TABLES TO #_bob";
    one.run("CREATE SCHEMA #_s; CREATE ROLE #_ann; CREATE ROLE #_bob");
    one.run("BEGIN;" + grant);
    two.refuses(SqlState.TABLE_BUSY, "DROP SCHEMA #_s");
    one.run("ROLLBACK; BEGIN; DROP SCHEMA #_s");
    two.refuses(SqlState.TABLE_BUSY, grant);
  }

  @Test
  void aDeltaThatPurgedItsStagingTableIsReverted() throws SQLException {
    one.run("CREATE TABLE #_staging AS SELECT 3 AS id, 'c' AS name, 30 AS n");
    long load =
        one.commit("BEGIN; INSERT INTO # TABLE #_staging; DROP TABLE #_staging PURGE; COMMIT");
    one.run("REVERT DELTA " + load);
    assertThat(one.rows()).isEqualTo("1,a,10;2,b,20");
  }

  @Test
  void aMoveOfRowsBehindAViewOfTheOldNameIsNotReverted() throws SQLException {
    long move =
        one.commit(
            "BEGIN; CREATE TABLE #_n AS TABLE #; DROP TABLE #; CREATE VIEW # AS TABLE #_n; COMMIT");
    one.refuses(SqlState.UNDEFINED_TABLE, "REVERT DELTA " + move);
    assertThat(one.rows()).isEqualTo("1,a,10;2,b,20");
  }

  @Test
  void norIsAMoveOfValuesIntoAnotherColumn() throws SQLException {
    long move =
        one.commit(
            "BEGIN; ALTER TABLE # ADD cents INT; UPDATE # SET cents = n * 100; ALTER TABLE # DROP n; COMMIT");
    one.refuses(SqlState.NOT_SUPPORTED, "REVERT DELTA " + move);
    assertThat(one.rows()).isEqualTo("1,a,1000;2,b,2000");
  }

  @Test
  void aParentsRebuildLeavesItsChildrensChecksDeferred() throws SQLException {
    one.run("CREATE TABLE #_c (p BIGINT REFERENCES # INITIALLY DEFERRED)");
    one.run("BEGIN; INSERT INTO #_c VALUES (3); ALTER TABLE # ALTER n TYPE TEXT");
    one.refuses(SqlState.FOREIGN_KEY_VIOLATION, "COMMIT");
    one.run("BEGIN; INSERT INTO #_c VALUES (3); ALTER TABLE # ALTER n TYPE TEXT");
    one.run(
        "ALTER TABLE # ALTER n TYPE TEXT USING n || ''; ALTER TABLE #_c RENAME CONSTRAINT #_c_p_fkey TO other");
    one.refuses(SqlState.FOREIGN_KEY_VIOLATION, "COMMIT");
    one.run(
        "BEGIN; INSERT INTO #_c VALUES (3); SAVEPOINT s; ALTER TABLE # ALTER n TYPE TEXT; ROLLBACK TO s");
    one.refuses(SqlState.FOREIGN_KEY_VIOLATION, "COMMIT");
    one.run("BEGIN; INSERT INTO #_c VALUES (3); ALTER TABLE # ALTER n TYPE TEXT");
    one.run("INSERT INTO # (id, name) VALUES (3, 'c'); COMMIT");
    assertThat(one.run("TABLE #_c")).isEqualTo("3");
  }

  @Test
  void aViewCannotDrawOnASequenceThatDoesNotExist() {
    one.refuses(SqlState.UNDEFINED_TABLE, "CREATE VIEW #_v AS SELECT nextval('#_absent')");
    one.refuses(SqlState.WRONG_OBJECT_TYPE, "CREATE VIEW #_v AS SELECT currval('#'::regclass)");
  }

  @Test
  void anOlderDumpMayHaveAViewBeforeItsSequence() throws SQLException {
    one.run("SET check_function_bodies = false; CREATE VIEW #_v AS SELECT nextval('#_s')");
    assertThat(one.run("CREATE SEQUENCE #_s; TABLE #_v")).isEqualTo("1");
  }
}
