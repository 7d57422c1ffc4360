package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The statements that tools send beside their queries. */
class UtilityStatementsTest extends WithUsers {
  @Test
  void commentsCommitWithTheirTransactionAndFollowWhatTheyAreOn() throws SQLException {
    String all =
        "SELECT objsubid, description FROM pg_description WHERE objoid IN ('#'::regclass, '#_i'::regclass, '#_pkey'::regclass) ORDER BY 2";
    one.run(
        "CREATE INDEX #_i ON # (n); COMMENT ON INDEX #_i IS 'a'; COMMENT ON TABLE # IS 'b'; COMMENT ON COLUMN public.#.name IS 'c'; COMMENT ON COLUMN #.n IS 'd'; COMMENT ON INDEX #_pkey IS 'e'");
    one.run("BEGIN; COMMENT ON TABLE # IS NULL");
    assertThat(one.run("SELECT obj_description('#'::regclass), col_description('#'::regclass, 2)"))
        .isEqualTo("null,c");
    assertThat(two.run(all)).isEqualTo("0,a;0,b;2,c;3,d;0,e");
    one.run(
        "ROLLBACK; ALTER TABLE # RENAME name TO title; ALTER TABLE # DROP n; ALTER TABLE # ADD n INT; CREATE INDEX #_i ON # (n)");
    assertThat(two.run(all)).isEqualTo("0,b;2,c;0,e");
    one.run(
        "ALTER TABLE # ALTER id TYPE TEXT; ALTER TABLE # RENAME TO #_r; ALTER TABLE #_r RENAME TO #");
    assertThat(two.run(all)).isEqualTo("0,b;2,c;0,e");
    one.refuses(SqlState.UNDEFINED_COLUMN, "COMMENT ON COLUMN #.name IS 'x'");
    one.refuses(SqlState.WRONG_OBJECT_TYPE, "COMMENT ON VIEW # IS 'x'");
    bob.refuses(SqlState.NOT_PERMITTED, "COMMENT ON TABLE # IS 'x'");
    one.run("CREATE VIEW #_v AS SELECT 1; COMMENT ON VIEW #_v IS 'old'");
    assertThat(
            one.run(
                "DROP VIEW #_v; CREATE VIEW #_v AS SELECT 1; SELECT obj_description('#_v'::regclass)"))
        .isEqualTo("null");
  }

  @Test
  void preparedStatementsRunByNameInBothProtocols() throws SQLException {
    for (Sql session : List.of(one, two)) {
      session.run(
          "PREPARE put (bigint) AS UPSERT INTO # VALUES ($1, $2, 0); PREPARE get AS SELECT name FROM # WHERE id = ANY ($1) ORDER BY 1");
      assertThat(session.run("EXECUTE put (1 + 2, 'c, d')")).isEqualTo("1");
      assertThat(session.run("EXECUTE get (ARRAY[1, 3])")).isEqualTo("a;c, d");
      session.refuses(SqlState.SYNTAX_ERROR, "EXECUTE get");
      session.refuses(SqlState.DUPLICATE_STATEMENT, "PREPARE get AS SELECT 1");
      session.refuses(SqlState.UNKNOWN_STATEMENT, "DEALLOCATE get; EXECUTE get ('{}')");
    }
  }

  @Test
  void aHeldCursorOutlivesACommitAndNotARollback() throws SQLException {
    one.run("BEGIN; DECLARE gone CURSOR WITH HOLD FOR SELECT 1; ROLLBACK");
    one.run(
        "DECLARE kept CURSOR WITH HOLD FOR SELECT i, name FROM #, generate_series(1, 100000) i ORDER BY 1, 2");
    one.refuses(SqlState.UNKNOWN_PORTAL, "FETCH gone");
    one.run("DELETE FROM #");
    assertThat(one.run("FETCH 2 FROM kept")).isEqualTo("1,a;1,b");
    assertThat(one.run("MOVE 199997 kept; FETCH ALL kept")).isEqualTo("100000,b");
    one.refuses(SqlState.UNKNOWN_PORTAL, "CLOSE kept; FETCH kept");
  }

  @Test
  void anAccessShareLockFixesWhatIsReadAndStopsNoWriter() throws SQLException {
    one.run("BEGIN READ ONLY; LOCK TABLE # IN ACCESS SHARE MODE");
    two.run("DELETE FROM #; VACUUM (ANALYZE) #");
    assertThat(one.rows()).isEqualTo("1,a,10;2,b,20");
    two.refuses(SqlState.UNDEFINED_TABLE, "ANALYZE #_missing");
    bob.refuses(SqlState.NOT_PERMITTED, "BEGIN; LOCK TABLE # IN ACCESS SHARE MODE");
  }

  @Test
  void aViewsDefinitionNamesTheSchemasThatThePathLacks() throws SQLException {
    String query =
        "WITH c AS (SELECT extract(day FROM now()) # FROM @#) SELECT 1 FROM c, (@# a JOIN @# b ON a.n IS DISTINCT FROM 1), @#"
            + " WHERE EXISTS (WITH # AS (TABLE @#) SELECT 1 FROM #) ORDER BY 1, #";
    one.run("CREATE VIEW #_v AS " + query.replace("@", ""));
    assertThat(one.run("SET search_path = ''; SELECT pg_get_viewdef('public.#_v')"))
        .isEqualTo(" " + query.replace("@", "public.").replace("#", table) + ";");
  }

  @Test
  void aTableFromAQueryIsOneDeltaOrLeavesNothing() throws SQLException {
    one.refuses(SqlState.DIVISION_BY_ZERO, "CREATE TABLE #_c AS SELECT 1 / (id - 2) AS q FROM #");
    assertThat(
            two.commit(
                "CREATE TABLE #_c (k) AS WITH data AS (TABLE #) SELECT 1, name, n / 4.0 AS share FROM data -- all"))
        .isEqualTo(loaded + 1);
    one.run("CREATE TABLE IF NOT EXISTS #_c AS SELECT 2; CREATE TABLE #_e AS TABLE # WITH NO DATA");
    assertThat(one.run("SELECT k, name, round(share, 1) FROM #_c UNION ALL TABLE #_e ORDER BY 2"))
        .isEqualTo("1,a,2.5;1,b,5.0");
  }

  @Test
  void functionsInFromNumberTheirRows() throws SQLException {
    assertThat(
            one.run(
                "SELECT * FROM generate_series(9, 4, -5) WITH ORDINALITY g JOIN unnest(ARRAY['a', 'b']) WITH ORDINALITY u (x, n) ON n = ordinality ORDER BY n"))
        .isEqualTo("9,1,a,1;4,2,b,2");
  }

  @Test
  void anotherGatewayReadsAnExportedSnapshot() throws SQLException {
    String id = one.run("SELECT pg_export_snapshot()");
    one.run("DELETE FROM #");
    two.run("BEGIN; SET TRANSACTION SNAPSHOT '" + id + "'");
    assertThat(two.rows()).isEqualTo("1,a,10;2,b,20");
    two.refuses(SqlState.ROLLED_BACK, "UPDATE # SET n = 0");
    one.refuses(SqlState.INVALID_PARAMETER, "BEGIN; SET TRANSACTION SNAPSHOT '999999999'");
  }

  @Test
  void customSettingsFollowTransactionsAndUsersDefaults() throws SQLException {
    ann.refuses(SqlState.UNDEFINED_OBJECT, "SHOW app.tenant");
    ann.run("ALTER USER CURRENT_USER SET app.tenant = 'a'");
    Sql app = logIn(0, "ann", PASSWORD);
    assertThat(app.run("BEGIN; SELECT set_config('App.Tenant', 'b', true); SHOW app.tenant"))
        .isEqualTo("b");
    assertThat(
            app.run(
                "COMMIT; SELECT current_setting('app.tenant'), current_setting('app.other', true)"))
        .isEqualTo("a,null");
  }

  @Test
  void theFirstStatementsOfOrmsRun() throws SQLException {
    assertThat(one.warning("CREATE EXTENSION IF NOT EXISTS \"uuid-ossp\""))
        .contains("nothing was installed");
    one.refuses(SqlState.NOT_SUPPORTED, "CREATE EXTENSION postgis");
    one.run("SET TIME ZONE INTERVAL '+05:30' HOUR TO MINUTE; ALTER TABLE # OWNER TO CURRENT_USER");
    assertThat(
            one.run(
                "SELECT *, to_timestamp(0)::text FROM current_schema(), generate_subscripts(ARRAY[uuid_generate_v4()], 1)"))
        .isEqualTo("public,1,1970-01-01 05:30:00+05:30");
  }

  @Test
  void aTransactionDoesNotWaitForATableThatItsOwnCascadeHasTaken() throws SQLException {
    one.run("CREATE TABLE #_child (id BIGINT REFERENCES #); SET lock_timeout = '1h'");
    one.run("BEGIN; DROP TABLE # CASCADE; INSERT INTO #_child VALUES (9); COMMIT");
    assertThat(two.run("TABLE #_child")).isEqualTo("9");
  }

  @Test
  void aViewsDefinitionGivesTheSameRowsAfterItsTableHasChanged() throws SQLException {
    one.run(
        "CREATE VIEW #_v AS SELECT * FROM public.# WHERE #.name = 'a'; CREATE VIEW #_w (name, id) AS SELECT id, name FROM #_v");
    one.run(
        "ALTER TABLE # ADD extra INT; ALTER TABLE # RENAME name TO title; ALTER TABLE # RENAME TO #_new");
    assertThat(one.run(one.run("SELECT pg_get_viewdef('#_v')"))).isEqualTo("1,a,10");
    assertThat(
            one.run(
                "CREATE VIEW #_x AS "
                    + one.run("SELECT pg_get_viewdef('#_w')")
                    + " SELECT id FROM #_x"))
        .isEqualTo("a");
  }

  @Test
  void definitionsNameTheSchemasOfTheirEnums() throws SQLException {
    one.run(
        "CREATE TYPE #_e AS ENUM ('a'); CREATE VIEW #_v AS SELECT 'a'::#_e AS e; CREATE TABLE #_c (e #_e CHECK (e = 'a'::#_e)); SET search_path = ''");
    assertThat(
            one.run(
                "SELECT pg_get_viewdef('public.#_v'), pg_get_constraintdef(oid), '\"pg_catalog\".\"uuid\"'::\"regtype\" FROM pg_constraint WHERE conrelid = 'public.#_c'::regclass"))
        .isEqualTo(
            " SELECT 'a'::public.#_e AS e;,CHECK (e = 'a'::public.#_e),uuid".replace("#", table));
  }
}
