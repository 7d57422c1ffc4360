package io.isochron.gateway;

import static io.isochron.core.error.SqlState.DEPENDED_ON;
import static io.isochron.core.error.SqlState.DUPLICATE_SCHEMA;
import static io.isochron.core.error.SqlState.NOT_PERMITTED;
import static io.isochron.core.error.SqlState.NOT_SUPPORTED;
import static io.isochron.core.error.SqlState.TABLE_BUSY;
import static io.isochron.core.error.SqlState.UNDEFINED_OBJECT;
import static io.isochron.core.error.SqlState.UNDEFINED_SCHEMA;
import static io.isochron.core.error.SqlState.UNDEFINED_TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Named schemas. The table {@code #} of {@code public} has a namesake in {@code #_s}. */
class SchemasTest extends WithUsers {
  private static final String BY_KEY = "SELECT name FROM # WHERE id = 1";

  @BeforeEach
  void makeNamesake() throws SQLException {
    one.run("CREATE SCHEMA #_s");
    one.run("CREATE TABLE #_s.# (id BIGINT PRIMARY KEY, name TEXT, n INTEGER)");
    one.run("INSERT INTO #_s.# VALUES (1, 'other', 7)");
  }

  @Test
  void thePathDecidesWhichNamesakeIsRead() throws SQLException {
    for (String read : new String[] {BY_KEY, BY_KEY + " AND n > 0", "SELECT min(name) FROM #"}) {
      for (int round = 0; round < 7; round++) {
        one.run("RESET search_path");
        assertThat(one.run(read)).isEqualTo("a");
        one.run("SET search_path = absent, #_s, public");
        assertThat(one.run(read)).isEqualTo("other");
        one.run("SELECT set_config('search_path', '', false)");
        one.refuses(UNDEFINED_TABLE, read);
      }
    }
    assertThat(one.run("SELECT name FROM public.# WHERE id = 1")).isEqualTo("a");
    one.refuses(UNDEFINED_SCHEMA, "CREATE TABLE #_new (id INT PRIMARY KEY)");
  }

  @Test
  void aNewTableHidesOneLaterOnThePath() throws SQLException {
    one.run("CREATE SCHEMA #_first");
    one.run("SET search_path = #_first, public");
    for (int round = 0; round < 7; round++) {
      assertThat(one.run(BY_KEY)).isEqualTo("a");
    }
    two.run("CREATE TABLE #_first.# (id BIGINT PRIMARY KEY, name TEXT, n INTEGER)");
    assertThat(one.run(BY_KEY)).isEmpty();
  }

  @Test
  void changesAndDefinitionsFollowThePath() throws SQLException {
    one.run("SET search_path = #_s, public");
    one.run("UPDATE # SET n = #_s.#.n + 1");
    one.run("INSERT INTO # VALUES (1) ON CONFLICT (id) DO UPDATE SET n = #.n + 1");
    one.run("CREATE INDEX ON # (n)");
    one.run("CREATE INDEX ON public.# (n)");
    one.run("DROP INDEX #_n_idx");
    one.refuses(UNDEFINED_OBJECT, "DROP INDEX #_s.#_n_idx");
    one.run("DROP INDEX public.#_n_idx");
    assertThat(two.run("SELECT sum(n) FROM #_s.#")).isEqualTo("9");
    one.run("TRUNCATE #");
    one.run("DROP TABLE #");
    assertThat(one.run("SELECT sum(n) FROM #")).isEqualTo("30");
    assertThat(one.run("SELECT current_schema = '#_s'")).isEqualTo("t");
    assertThat(one.run("SELECT current_schemas(true)::text = '{pg_catalog,#_s,public}'"))
        .isEqualTo("t");
  }

  @Test
  void aViewKeepsTheTablesThatItsWriterMeant() throws SQLException {
    one.run("CREATE VIEW #_plain AS " + BY_KEY);
    one.run("SET search_path = #_s, public");
    one.run(
        "CREATE VIEW public.#_both AS SELECT a.name || b.name FROM # a JOIN public.# b USING (id)");
    assertThat(one.run("TABLE #_plain")).isEqualTo("a");
    two.run("ALTER TABLE #_s.# RENAME name TO title");
    assertThat(two.run("TABLE #_both")).isEqualTo("othera");
  }

  @Test
  void aUserNeedsRightsOnTheSchemaToo() throws SQLException {
    String read = "SELECT name FROM #_s.# WHERE id = 1";
    one.run("GRANT SELECT ON ALL TABLES IN SCHEMA #_s TO #_ann");
    ann.refuses(NOT_PERMITTED, BY_KEY);
    ann.refuses(NOT_PERMITTED, read);
    one.run("GRANT USAGE ON SCHEMA #_s TO #_ann");
    for (int round = 0; round < 7; round++) {
      assertThat(ann.run(read)).isEqualTo("other");
    }
    ann.refuses(NOT_PERMITTED, "CREATE TABLE #_s.own (id INT PRIMARY KEY)");
    one.run("GRANT CREATE ON SCHEMA #_s TO #_ann");
    ann.run("CREATE TABLE #_s.own (id INT PRIMARY KEY)");
    ann.refuses(NOT_PERMITTED, "CREATE TABLE #_own (id INT PRIMARY KEY)");
    ann.refuses(NOT_PERMITTED, "DROP SCHEMA #_s CASCADE");
    one.run("REVOKE ALL ON SCHEMA #_s FROM #_ann");
    ann.refuses(NOT_PERMITTED, read);
  }

  @Test
  void aUsersOwnSchemaComesFirst() throws SQLException {
    one.run("CREATE SCHEMA AUTHORIZATION #_bob");
    bob.run("CREATE TABLE notes (id INT PRIMARY KEY)");
    assertThat(one.run("SELECT count(*) FROM #_bob.notes")).isEqualTo("0");
    bob.run("DROP TABLE notes");
    one.refuses(DEPENDED_ON, "DROP USER #_bob");
  }

  @Test
  void aDroppedSchemaLeavesItsOldDeltasButNoRights() throws SQLException {
    long before = one.commit("UPDATE #_s.# SET n = 8");
    one.run("CREATE VIEW #_over AS TABLE #_s.#");
    one.run("GRANT ALL ON SCHEMA #_s TO #_ann");
    one.refuses(DUPLICATE_SCHEMA, "CREATE SCHEMA #_s");
    one.refuses(DEPENDED_ON, "DROP SCHEMA #_s");
    one.run("DROP SCHEMA IF EXISTS #_s, #_absent CASCADE");
    one.refuses(UNDEFINED_TABLE, "TABLE #_over");
    one.refuses(UNDEFINED_SCHEMA, "CREATE TABLE #_s.t (id INT PRIMARY KEY)");
    assertThat(one.run("SELECT n FROM #_s.# FOR SYSTEM_TIME AS OF DELTA " + before)).isEqualTo("8");
    one.run("CREATE SCHEMA #_s");
    ann.refuses(NOT_PERMITTED, "CREATE TABLE #_s.t (id INT PRIMARY KEY)");
  }

  @Test
  void aSchemaBelongsToItsTransaction() throws SQLException {
    one.run("BEGIN");
    one.run("CREATE SCHEMA #_t");
    one.run("CREATE TABLE #_t.t (id INT PRIMARY KEY)");
    two.refuses(UNDEFINED_SCHEMA, "CREATE TABLE #_t.u (id INT PRIMARY KEY)");
    two.refuses(TABLE_BUSY, "CREATE TABLE \"#_t.u\" (id INT PRIMARY KEY)");
    one.run("ROLLBACK");
    two.run("CREATE SCHEMA #_t");

    one.run("BEGIN");
    one.run("CREATE TABLE #_t.t (id INT PRIMARY KEY)");
    two.refuses(TABLE_BUSY, "DROP SCHEMA #_t");
    one.run("COMMIT");
    two.refuses(DEPENDED_ON, "DROP SCHEMA #_t");
  }

  @Test
  void aNameWithADotIsNotThatOfASchemasTable() throws SQLException {
    one.refuses(UNDEFINED_TABLE, "TABLE \"#_s.#\"");
    one.refuses(NOT_SUPPORTED, "CREATE TABLE \"#_s.t\" (id INT PRIMARY KEY)");
    one.run("CREATE TABLE \"#_x.t\" (id INT PRIMARY KEY)");
    assertThat(one.run("SELECT count(*) FROM \"#_x.t\"")).isEqualTo("0");
    one.refuses(UNDEFINED_TABLE, "DROP TABLE #_x.t");
    one.refuses(NOT_SUPPORTED, "CREATE SCHEMA #_x");
  }

  @Test
  void aNameMayBeginWithTheDatabase() throws SQLException {
    String database = one.run("SELECT current_database()");
    one.run("UPDATE %s.#_s.# SET n = 1".formatted(database));
    assertThat(one.run("SELECT n FROM %s.#_s.#".formatted(database))).isEqualTo("1");
    one.refuses(NOT_SUPPORTED, "TABLE elsewhere.#_s.#");
  }
}
