package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a read, a name means the table that had it at the delta that is read. */
class PastNamesTest extends GatewayTest {
  private static final String BY_KEY = "SELECT n FROM # WHERE id = 1";
  private static final String SWAP = "ALTER TABLE # RENAME TO #_old; ALTER TABLE #_new RENAME TO #";

  private long createTwin(String name) throws SQLException {
    return one.commit(
        "CREATE TABLE %s (LIKE public.# INCLUDING ALL); INSERT INTO %1$s VALUES (1, 'twin', 99)"
            .formatted(name));
  }

  @Test
  void aCheckAndAnOriginAreOfTheTableThatAQueryReadsAtThatDelta() throws SQLException {
    long before = hideBehindAnother();
    String check = one.run("CHECK TABLE #");
    String origin = one.run("SELECT table_origin('#')");
    one.run("DROP TABLE #");
    assertThat(one.run("CHECK TABLE # AS OF DELTA " + before)).isEqualTo(check);
    one.run("SET delta = " + before);
    assertThat(one.run("CHECK TABLE #")).isEqualTo(check);
    assertThat(one.run("SELECT table_origin('#')")).isEqualTo(origin);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE # SET n = 901",
        "TRUNCATE #",
        "UPSERT INTO # (id) VALUES (5)",
        "DROP TABLE # PURGE",
        "ALTER TABLE # DROP COLUMN n",
        "CREATE UNIQUE INDEX ON # (n)"
      })
  void aTransactionDoesNotChangeAnotherTableThanItReadsByThatName(String change)
      throws SQLException {
    var _ = hideBehindAnother();
    one.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE #");
    two.run("DROP TABLE #_app.#");
    one.refuses(SqlState.ROLLED_BACK, change);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GRANT SELECT ON # TO #_u",
        "REVOKE SELECT ON # FROM #_u",
        "ALTER TABLE # OWNER TO #_u",
        "COMMENT ON COLUMN #.n IS 'secret'",
        "CREATE SEQUENCE #_q OWNED BY #.n",
        "CREATE TABLE #_child (id BIGINT REFERENCES #)",
        "CREATE TABLE #_like (LIKE #)",
        "CREATE VIEW #_v AS TABLE #",
        "SELECT pg_get_serial_sequence('#', 'id')",
        "UPDATE #_log SET n = 0; CREATE TAG #_tag FOR TABLE #_log, #"
      })
  void norDoesItDefineAnythingOnAnother(String definition) throws SQLException {
    var _ = createTwin("#_new");
    var _ = createTwin("#_log");
    one.run("CREATE USER #_u");
    one.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE #");
    two.run(SWAP);
    one.refuses(SqlState.ROLLED_BACK, definition);
    one.run("ROLLBACK");
    one.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE #");
    one.run("ALTER TABLE # RENAME TO #_new; ALTER TABLE #_old RENAME TO #");
    one.run(definition + "; COMMIT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GRANT SELECT ON # TO #_u",
        "CREATE VIEW #_v AS TABLE #",
        "CREATE OR REPLACE VIEW # AS SELECT 'other' AS s",
        "DROP VIEW #"
      })
  void norOnAViewThatHasTakenItsTablesName(String definition) throws SQLException {
    one.run("CREATE USER #_u");
    one.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE #");
    two.run("ALTER TABLE # RENAME TO #_old; CREATE VIEW # AS SELECT 'secret' AS s");
    one.refuses(SqlState.ROLLED_BACK, definition);
  }

  @Test
  void norOnATableThatHasTakenItsViewsName() throws SQLException {
    one.run("CREATE USER #_u; CREATE VIEW #_v AS SELECT id FROM #");
    one.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE #_v");
    two.run("CREATE TABLE #_fresh (id INT PRIMARY KEY)");
    one.run("GRANT SELECT ON #_fresh TO #_u");
    one.run("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE #_v");
    two.run("DROP VIEW #_v");
    two.run("ALTER TABLE # RENAME TO #_v");
    one.refuses(SqlState.ROLLED_BACK, "GRANT SELECT ON #_v TO #_u");
    one.run("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE #_v");
    one.run("GRANT SELECT ON #_v TO #_u; COMMIT");
  }

  @Test
  void aTagIsOfTheTableThatAQueryReadsAtItsDelta() throws SQLException {
    var _ = hideBehindAnother();
    one.run("CREATE TAG #_tag AS OF DELTA " + loaded + " FOR TABLE #");
    assertThat(one.run("SELECT sum(n) FROM # FOR SYSTEM_TIME AS OF TAG #_tag")).isEqualTo("30");
  }

  @Test
  void inAViewOneNameCanMeanAViewAndTheTableThatHadItBefore() throws SQLException {
    one.run("ALTER TABLE # RENAME TO #_old");
    one.run("CREATE VIEW # AS SELECT 1 AS n");
    one.run(
        "CREATE VIEW #_both AS SELECT (SELECT sum(n) FROM #) a, (SELECT sum(n) FROM # FOR SYSTEM_TIME AS OF DELTA %d) b"
            .formatted(loaded));
    assertThat(one.run("TABLE #_both")).isEqualTo("1,30");
  }

  @Test
  void aCheckOfAMaterializedViewIsOfItsOwnTableThoughNamesWereSwapped() throws SQLException {
    one.run("CREATE MATERIALIZED VIEW #_m AS SELECT name, count(*) FROM # GROUP BY name");
    long before = one.commit("CREATE TABLE #_other (id INT PRIMARY KEY)");
    String check = one.run("CHECK TABLE #_m");
    one.run(
        "ALTER TABLE # RENAME TO #_x; ALTER TABLE #_other RENAME TO #; ALTER TABLE #_x RENAME TO #_other");
    assertThat(one.run("CHECK TABLE #_m AS OF DELTA " + before)).isEqualTo(check);
  }

  private long hideBehindAnother() throws SQLException {
    one.run("CREATE SCHEMA #_app; SET search_path = #_app, public");
    return one.commit("CREATE TABLE # (id INT PRIMARY KEY, n INT); INSERT INTO # VALUES (1, 900)");
  }

  @Test
  void aReadByKeyBeforeASwapIgnoresThePlanForToday() throws SQLException {
    long before = createTwin("#_new");
    one.run(SWAP);
    for (Sql reader : List.of(one, two)) {
      assertThat(reader.run(BY_KEY)).isEqualTo("99");
      reader.run("SET delta = " + before);
      assertThat(reader.run(BY_KEY)).isEqualTo("10");
      reader.run("RESET delta");
      assertThat(reader.run(BY_KEY)).isEqualTo("99");
    }
  }

  @Test
  void aPreparedReadFollowsItsDeltaAcrossASwap() throws SQLException {
    long before = createTwin("#_new");
    long after = one.commit(SWAP);
    String sql = "SELECT n FROM " + table + " FOR SYSTEM_TIME AS OF DELTA ? WHERE id = 1";
    try (PreparedStatement read = two.connection().prepareStatement(sql)) {
      for (int i = 0; i < 16; i++) {
        read.setLong(1, i % 2 == 0 ? after : before);
        assertThat(Sql.text(read.executeQuery())).isEqualTo(i % 2 == 0 ? "99" : "10");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE #_s.#",
        "ALTER TABLE #_s.# RENAME TO other",
        "DROP SCHEMA #_s CASCADE"
      })
  void aRunAtADeltaKeepsATableThatHasLeftItsPath(String leave) throws SQLException {
    one.run("CREATE SCHEMA #_s; SET search_path = #_s, public");
    long before = createTwin("#_s.#");
    one.run(leave);
    assertThat(one.run(BY_KEY)).isEqualTo("10");
    assertThat(one.run("SELECT n FROM # FOR SYSTEM_TIME AS OF DELTA " + before)).isEqualTo("99");
    one.run("SET delta = " + before);
    assertThat(one.run(BY_KEY)).isEqualTo("99");
    assertThat(one.run("SELECT sum(n) FROM #")).isEqualTo("99");
  }

  @Test
  void aRunAtADeltaIgnoresATableThatCameOntoItsPathLater() throws SQLException {
    one.run("CREATE SCHEMA #_s; SET search_path = #_s, public");
    createTwin("#_s.#");
    assertThat(one.run(BY_KEY)).isEqualTo("99");
    one.run("SET delta = " + loaded);
    assertThat(one.run(BY_KEY)).isEqualTo("10");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE VIEW # AS SELECT 0 AS n", "CREATE SEQUENCE #"})
  void whatTakesARenamedTablesNameHidesNoneOfItsPast(String successor) throws SQLException {
    String then = " FOR SYSTEM_TIME AS OF DELTA " + loaded;
    one.run(
        "CREATE MATERIALIZED VIEW #_sum AS SELECT sum(n) FROM #; CREATE VIEW #_then AS SELECT sum(n) FROM #"
            + then);
    one.run("ALTER TABLE # RENAME TO #_renamed; " + successor);
    assertThat(one.run("SELECT sum(n) FROM #" + then)).isEqualTo("30");
    assertThat(one.run("SELECT sum(n) FROM changes(#, %d, %d)".formatted(loaded - 1, loaded)))
        .isEqualTo("30");
    assertThat(one.run("SELECT * FROM #_sum" + then)).isEqualTo("30");
    assertThat(one.run("TABLE #_then")).isEqualTo("30");
    String sql = "SELECT sum(id) FROM " + table + " FOR SYSTEM_TIME AS OF DELTA ?";
    try (PreparedStatement read = two.connection().prepareStatement(sql)) {
      assertThat(read.getMetaData().getColumnCount()).isEqualTo(1);
      read.setLong(1, loaded);
      assertThat(Sql.text(read.executeQuery())).isEqualTo("3");
    }
    assertThat(one.run("SET delta = %d; SELECT sum(n) FROM #".formatted(loaded))).isEqualTo("30");
  }

  @Test
  void aTransactionDoesNotPurgeAnEarlierNamesakeOfTheTableThatItReads() throws SQLException {
    one.run("DROP TABLE #");
    one.run("CREATE TABLE # (id INT PRIMARY KEY)");
    one.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE #");
    two.run("ALTER TABLE # RENAME TO #_done");
    one.refuses(SqlState.ROLLED_BACK, "DROP TABLE # PURGE");
  }

  @Test
  void aRebuiltTableIsDroppedUnderTheNameThatItsTransactionGaveIt() throws SQLException {
    long twin = createTwin("#_twin");
    one.run("DROP TABLE #");
    one.run("ALTER TABLE #_twin ALTER n TYPE TEXT; ALTER TABLE #_twin RENAME TO #; DROP TABLE #");
    assertThat(one.run("SELECT n FROM #_twin FOR SYSTEM_TIME AS OF DELTA " + twin)).isEqualTo("99");

    one.run("DROP TABLE # PURGE");

    assertThat(one.run("SELECT sum(n) FROM # FOR SYSTEM_TIME AS OF DELTA " + loaded))
        .isEqualTo("30");
    one.refuses(
        SqlState.UNDEFINED_TABLE, "SELECT n FROM #_twin FOR SYSTEM_TIME AS OF DELTA " + twin);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE # (v INT)",
        "CREATE TABLE # (v INT); ALTER TABLE # ADD PRIMARY KEY (v)",
        "CREATE TABLE #_new (v INT); ALTER TABLE #_new RENAME TO #"
      })
  void aPurgeOfATableThatItsTransactionMadeAndDroppedSparesAnEarlierOne(String make)
      throws SQLException {
    one.run("DROP TABLE #");
    one.run("BEGIN; " + make + "; DROP TABLE #; DROP TABLE # PURGE; COMMIT");
    assertThat(one.run("SELECT sum(n) FROM # FOR SYSTEM_TIME AS OF DELTA " + loaded))
        .isEqualTo("30");
  }

  @Test
  void eachChangeSinceBeforeATableWasMadeIsRefusedAcrossARebuild() throws SQLException {
    long rebuilt = one.commit("ALTER TABLE # ALTER n TYPE TEXT");
    String count = "SELECT count(*) FROM %s('#', 0, %d)";
    one.refuses(SqlState.UNDEFINED_TABLE, count.formatted("each_change", rebuilt));
    assertThat(one.run(count.formatted("changes", rebuilt)))
        .isEqualTo(one.run(count.formatted("each_change", loaded)))
        .isEqualTo(one.run("SELECT count(*) FROM #"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"public.#", "#"})
  void aViewThatNamesAColumnWithItsSchemaFollowsARename(String from) throws SQLException {
    one.run("CREATE VIEW #_v AS SELECT sum(public.#.n) FROM " + from);
    one.run("ALTER TABLE # RENAME TO #_new");
    assertThat(one.run("TABLE #_v")).isEqualTo("30");
  }

  @Test
  void aViewTellsItsTableFromAViewUnderTheNameThatTheTableHad() throws SQLException {
    one.run("ALTER TABLE # RENAME TO #_all; ALTER TABLE #_all RENAME n TO m");
    one.run("CREATE VIEW # AS SELECT * FROM #_all WHERE id = 1");
    one.run("CREATE VIEW #_both AS SELECT (SELECT sum(m) FROM #) a, (SELECT sum(m) FROM #_all) b");
    one.run("SET delta = " + loaded);
    assertThat(one.run("TABLE #_both")).isEqualTo("10,30");
  }

  @ParameterizedTest
  @ValueSource(strings = {"NUMERIC(12,4)", "FLOAT8", "TEXT"})
  void aViewGivesARetypedColumnItsOldTypeAtAnOldDelta(String type) throws SQLException {
    one.run("ALTER TABLE # ALTER n TYPE " + type);
    one.run("CREATE VIEW #_v AS SELECT n FROM # WHERE id = 1");
    one.run("CREATE MATERIALIZED VIEW #_m AS SELECT n, count(*) FROM # WHERE id = 1 GROUP BY n");
    one.run("SET delta = " + loaded);
    assertThat(one.run("TABLE #_v")).isEqualTo("10");
    assertThat(one.run("TABLE #_m")).isEqualTo("10,1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE # PURGE", "TRUNCATE #", "DELETE FROM #"})
  void aPurgeDoesNotTurnAReadersChangeOnTheTableThatWasHidden(String change) throws SQLException {
    var _ = hideBehindAnother();
    one.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE #");
    two.run("DROP TABLE #_app.# PURGE");
    one.refuses(SqlState.ROLLED_BACK, change);
    one.run("ROLLBACK");

    one.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE #");
    two.run("CREATE TABLE #_other (id INT)");
    one.run(change + "; COMMIT");
  }
}
