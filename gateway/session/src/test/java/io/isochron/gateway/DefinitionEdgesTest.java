package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Definitions whose names mean a thing of another kind, or one that is being changed. */
class DefinitionEdgesTest extends GatewayTest {
  @Test
  void aKeysIndexHidesAnIndexFurtherAlongThePath() throws SQLException {
    one.run("CREATE INDEX #_j ON # (n); CREATE SCHEMA #_s; SET search_path = #_s, public");
    one.run("CREATE TABLE keyed (id INT CONSTRAINT #_j PRIMARY KEY)");
    one.refuses(SqlState.DEPENDED_ON, "DROP INDEX #_j");
    one.run("DROP INDEX public.#_j");
  }

  @Test
  void aTableMayBeNamedTwiceInADrop() throws SQLException {
    one.run("CREATE TABLE #_c (id BIGINT REFERENCES #)");
    one.run("DROP TABLE #_c, #, #_c");
    two.refuses(SqlState.UNDEFINED_TABLE, "TABLE #_c");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE IF EXISTS #_v",
        "DROP TABLE IF EXISTS #_q",
        "DROP TABLE #_v",
        "DROP VIEW IF EXISTS #_q"
      })
  void aDropRefusesAnotherKindOfRelation(String drop) throws SQLException {
    one.run("CREATE VIEW #_v AS SELECT 1; CREATE SEQUENCE #_q");
    one.refuses(SqlState.WRONG_OBJECT_TYPE, drop);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE VIEW #_i AS SELECT 1",
        "CREATE OR REPLACE VIEW #_pkey AS SELECT 1",
        "CREATE MATERIALIZED VIEW #_pkey AS SELECT count(*) FROM #",
        "CREATE TABLE #_pkey (i INT)",
        "CREATE SEQUENCE #_pkey",
        "ALTER SEQUENCE #_q RENAME TO #_pkey",
        "ALTER SEQUENCE #_q RENAME TO #_q"
      })
  void noRelationTakesANameThatIsInUse(String statement) throws SQLException {
    one.run("CREATE INDEX #_i ON # (n); CREATE SEQUENCE #_q");
    one.refuses(SqlState.DUPLICATE_TABLE, statement);
  }

  @Test
  void twoTransactionsCannotGiveTheirKeysOneName() throws SQLException {
    String second = "CREATE TABLE #_b (id INT CONSTRAINT #_k PRIMARY KEY)";
    one.run("BEGIN; CREATE TABLE #_a (id INT CONSTRAINT #_k PRIMARY KEY)");
    two.refuses(SqlState.TABLE_BUSY, second);
    one.run("COMMIT");
    two.refuses(SqlState.DUPLICATE_TABLE, second);
  }

  @Test
  void aNewSequenceDoesNotMissItsTablesNewOwner() throws SQLException {
    one.run("CREATE USER #_u");
    one.run("BEGIN; ALTER TABLE # OWNER TO #_u");
    two.refuses(SqlState.TABLE_BUSY, "CREATE SEQUENCE #_q OWNED BY #.n");
  }

  @ParameterizedTest
  @CsvSource({
    "ALTER TABLE # DROP name, ALTER TABLE # ADD COLUMN IF NOT EXISTS name TEXT",
    "ALTER TABLE # ADD z INT, ALTER TABLE # DROP COLUMN IF EXISTS z",
    "DROP INDEX #_u, CREATE UNIQUE INDEX IF NOT EXISTS #_u ON # (n)",
    "DROP INDEX #_i, CREATE INDEX IF NOT EXISTS #_i ON # (name)"
  })
  void aStepIsNotSkippedWhileAnotherTransactionMayMakeItNeeded(String open, String step)
      throws SQLException {
    one.run("CREATE UNIQUE INDEX #_u ON # (n); CREATE INDEX #_i ON # (name)");
    one.run("BEGIN; DELETE FROM # WHERE n > 10");
    two.run(step);
    one.run(open);
    two.refuses(SqlState.TABLE_BUSY, step);
  }

  @Test
  void aRevokeFindsADroppedTablesFormerNameAlongThePath() throws SQLException {
    String read = "SELECT count(*) FROM # FOR SYSTEM_TIME AS OF DELTA " + loaded;
    one.run("CREATE USER #_u; GRANT SELECT ON # TO #_u; ALTER TABLE # RENAME TO #_b");
    one.run("DROP TABLE #_b; CREATE SCHEMA #_s; SET search_path = #_s, public");
    two.run("SET ROLE #_u");
    assertThat(two.run(read)).isEqualTo("2");
    one.run("REVOKE SELECT ON # FROM #_u");
    two.refuses(SqlState.NOT_PERMITTED, read);
  }

  @Test
  void anOriginIsOfTheTableThatTheTransactionMeans() throws SQLException {
    String origin = one.run("SELECT table_origin('#')");
    one.run("BEGIN; ALTER TABLE # RENAME TO #_b; ALTER TABLE #_b ALTER n TYPE TEXT");
    assertThat(one.run("SELECT table_origin('#_b')")).isEqualTo(origin);
    one.run("CREATE TABLE # (id INT); ALTER TABLE # ADD PRIMARY KEY (id)");
    one.refuses(SqlState.ACTIVE_TRANSACTION, "SELECT table_origin('#')");
  }

  @Test
  void aPartialIndexIsInferredAfterItsEnumHasGrown() throws SQLException {
    one.run("CREATE TYPE #_e AS ENUM ('a', 'b', 'd'); CREATE TABLE #_c (v #_e, w INT)");
    one.run("CREATE UNIQUE INDEX ON #_c (w) WHERE v > 'b'::#_e");
    one.run("ALTER TYPE #_e ADD VALUE 'c' BEFORE 'd'");
    one.run("INSERT INTO #_c VALUES ('c', 1)");
    one.run("INSERT INTO #_c VALUES ('d', 1) ON CONFLICT (w) WHERE v > 'b'::#_e DO NOTHING");
    assertThat(one.run("TABLE #_c")).isEqualTo("c,1");
  }

  @Test
  void aViewKeepsTheHiddenKeyThatItNames() throws SQLException {
    one.run("CREATE TABLE #_h (v INT); CREATE VIEW #_v AS SELECT sys_row AS r FROM #_h");
    one.run("CREATE VIEW #_w AS TABLE #_h");
    one.refuses(SqlState.DEPENDED_ON, "ALTER TABLE #_h ADD PRIMARY KEY (v)");
    one.run("DROP VIEW #_v; ALTER TABLE #_h ADD PRIMARY KEY (v)");
  }

  @Test
  void aRestorePastARebuildLeavesTheFirstValuesOfNewerColumns() throws SQLException {
    one.run("CREATE TYPE #_e AS ENUM ('a')");
    one.run("ALTER TABLE # ADD x #_e DEFAULT 'a', ADD y INT DEFAULT 1, ADD z INT DEFAULT 3");
    one.run("ALTER TABLE # ALTER x DROP DEFAULT, ALTER y SET DEFAULT 2, ALTER z DROP DEFAULT");
    one.run("ALTER TYPE #_e ADD VALUE 'b' BEFORE 'a'");
    one.run("ALTER TABLE # ALTER z TYPE TEXT");
    one.run("UPDATE # SET n = 0 WHERE id = 2");
    one.run("RESTORE TABLE # TO DELTA " + loaded);
    assertThat(one.rows()).isEqualTo("1,a,10,a,1,3;2,b,20,null,2,null");
  }

  @Test
  void aFirstValueThatTodaysTypeCannotHoldDoesNotStopARestore() throws SQLException {
    one.run("ALTER TABLE # ADD z TEXT DEFAULT 'none'; ALTER TABLE # ALTER z DROP DEFAULT");
    one.run("UPDATE # SET z = '5'");
    one.run("ALTER TABLE # ALTER z TYPE INT USING z::int");
    one.run("RESTORE TABLE # TO DELTA " + loaded);
    assertThat(one.rows()).isEqualTo("1,a,10,null;2,b,20,null");
  }

  @Test
  void aRestoreKeepsTheNumbersOfAKeyThatWasAddedSince() throws SQLException {
    one.run("ALTER TABLE # ADD k SERIAL");
    one.run("ALTER TABLE # DROP CONSTRAINT #_pkey, ADD PRIMARY KEY (k)");
    String rows = one.rows();
    one.run("RESTORE TABLE # TO DELTA " + loaded);
    assertThat(one.rows()).isEqualTo(rows);
  }

  @Test
  void aChangedOrDeletedRowHasTheNewKeyThatItWasGiven() throws SQLException {
    one.run("ALTER TABLE # ADD k SERIAL, ADD z INT; UPDATE # SET k = id + 10");
    one.run("ALTER TABLE # DROP CONSTRAINT #_pkey, ADD PRIMARY KEY (k)");
    one.run("CREATE TABLE #_c (k INT REFERENCES #); INSERT INTO #_c VALUES (11)");
    one.run("UPDATE # SET name = NULL, z = 1 WHERE id = 1; DELETE FROM # WHERE id = 2");
    one.run("INSERT INTO # (id, k) VALUES (1, 20), (7, 3)");
    one.run("RESTORE TABLE # TO DELTA " + loaded);
    assertThat(one.run("TABLE # ORDER BY id")).isEqualTo("1,a,10,11,null;2,b,20,12,null");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1",
        "UPDATE # SET n = 0 WHERE t = 'main'",
        "DELETE FROM # WHERE t = 'main'"
      })
  void anOldRowNeverPassesToAnotherTenant(String change) throws SQLException {
    one.run("ALTER TABLE # ADD t TEXT NOT NULL DEFAULT 'main'");
    one.run("ALTER TABLE # DROP CONSTRAINT #_pkey, ADD PRIMARY KEY (t, id)");
    one.run("INSERT INTO # VALUES (1, 'a', 10, 'acme'), (2, 'x', 99, 'acme')");
    one.run(change);
    one.run("RESTORE TABLE # TO DELTA " + loaded);
    assertThat(one.rows()).isEqualTo("1,a,10,main;2,b,20,main");
  }

  @Test
  void aLaterRowWithTheSameFormerKeyIsTheOneToGo() throws SQLException {
    one.run("ALTER TABLE # DROP CONSTRAINT #_pkey, ADD k SERIAL PRIMARY KEY");
    String rows = one.run("TABLE # ORDER BY id");
    one.run("INSERT INTO # VALUES (1, 'a', 10, -1), (2, 'x', 99, -2)");
    one.run("UPDATE # SET n = 0 WHERE id = 2 AND k > 0");
    one.run("UPDATE # SET n = 20 WHERE id = 2 AND k > 0");
    one.run("RESTORE TABLE # TO DELTA " + loaded);
    assertThat(one.run("TABLE # ORDER BY id")).isEqualTo(rows);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1",
        "ALTER TABLE # ALTER n TYPE TEXT",
        "ALTER TABLE # ALTER token DROP DEFAULT"
      })
  void anUntouchedRowKeepsWhatItDrewAsAColumnWasAdded(String change) throws SQLException {
    one.run("ALTER TABLE # ADD token UUID DEFAULT gen_random_uuid(), ADD s SERIAL");
    one.run(change);
    String row = one.run("SELECT * FROM # WHERE id = 2");
    one.run("UPDATE # SET name = 'x' WHERE id = 1");
    one.run("RESTORE TABLE # TO DELTA " + loaded);
    assertThat(one.run("SELECT * FROM # WHERE id = 2")).isEqualTo(row);
    assertThat(one.run("SELECT name, s FROM # WHERE id = 1")).isEqualTo("a,3");
  }

  @Test
  void rowsThatHadNoKeyArePairedByAllTheirValues() throws SQLException {
    one.run("CREATE TABLE #_h (a INT, b NUMERIC, j JSON)");
    long full =
        one.commit(
            "INSERT INTO #_h SELECT nullif(g % 3, 0), g % 1000, '[ 1]' FROM generate_series(1, 9000) g");
    String values = "SELECT a, b, j::text, count(*) FROM #_h GROUP BY 1, 2, 3 ORDER BY 1, 2";
    String before = one.run(values);
    one.run("ALTER TABLE #_h ADD k SERIAL PRIMARY KEY");
    one.run("DELETE FROM #_h WHERE k <= 5; UPDATE #_h SET b = b + 0.5 WHERE k = 6");
    one.run("RESTORE TABLE #_h TO DELTA " + full);
    assertThat(one.run(values)).isEqualTo(before);
    assertThat(one.run("SELECT min(k), max(k) FROM #_h")).isEqualTo("1,9000");
  }

  @Test
  void aRestoreIsRefusedIfANewKeysDefaultWouldRepeat() throws SQLException {
    one.run("DELETE FROM # WHERE id = 2; ALTER TABLE # ADD k INT DEFAULT 1");
    one.run("ALTER TABLE # DROP CONSTRAINT #_pkey, ADD PRIMARY KEY (k)");
    one.refuses(SqlState.UNIQUE_VIOLATION, "RESTORE TABLE # TO DELTA " + loaded);
    one.run("DELETE FROM #");
    one.refuses(SqlState.UNIQUE_VIOLATION, "RESTORE TABLE # TO DELTA " + loaded);
  }

  @Test
  @ExpectedToFail(
      value = "today's view reads its table at the reader's delta",
      withExceptions = SQLException.class)
  void anOpenReaderCanReadAViewThatIsPointedAtANewTable() throws SQLException {
    one.run("CREATE VIEW #_v AS SELECT id FROM #");
    two.run("BEGIN; TABLE #_v");
    one.run("CREATE TABLE #_n AS TABLE #; CREATE OR REPLACE VIEW #_v AS SELECT id FROM #_n");
    assertThat(two.run("SELECT count(*) FROM #_v")).isEqualTo("2");
  }

  @Test
  void suchAReaderIsToldToRetry() throws SQLException {
    one.run("CREATE VIEW #_v AS SELECT id FROM #");
    two.run("BEGIN; TABLE #_v");
    one.run("CREATE TABLE #_n AS TABLE #; CREATE OR REPLACE VIEW #_v AS SELECT id FROM #_n");
    two.refuses(SqlState.ROLLED_BACK, "TABLE #_v");
    assertThat(two.run("ROLLBACK; SELECT count(*) FROM #_v")).isEqualTo("2");
    two.run(
        "BEGIN; TABLE #; CREATE TABLE #_m (id INT); CREATE VIEW #_w AS TABLE #_m; TABLE #_w; COMMIT");
    two.run("SET delta = " + loaded);
    two.refuses(SqlState.UNDEFINED_TABLE, "TABLE #_v");
  }

  @Test
  void aViewsColumnCannotBeGivenEvenTheTypeThatItHas() throws SQLException {
    one.run("CREATE VIEW #_v AS SELECT n FROM #");
    one.refuses(SqlState.NOT_SUPPORTED, "ALTER TABLE # ALTER n TYPE INTEGER");
  }

  @Test
  void aKeyAndATableCannotShareAName() throws SQLException {
    one.refuses(SqlState.DUPLICATE_TABLE, "CREATE TABLE #_t (a INT CONSTRAINT #_t PRIMARY KEY)");
    one.refuses(SqlState.UNDEFINED_TABLE, "TABLE #_t");
    one.run("CREATE TABLE IF NOT EXISTS #_pkey AS SELECT 1");
  }
}
