package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The connection that is to commit a shared write can read it first, and no other ever does. */
class PreparedWritesTest extends GatewayTest {
  private String begin() throws SQLException {
    return one.run("BEGIN; SELECT write_id()");
  }

  @Test
  void itsQueriesSeeWhatItsCommitSaves() throws SQLException {
    String write = begin();
    part(write, 1).run("UPSERT INTO # (id, n) VALUES (3, 31), (4, 40)");
    Sql joined = part(write, 0);
    joined.run("UPSERT INTO # VALUES (3, 'c', 30)");
    one.run("DELETE FROM # WHERE id = 1");
    assertThat(one.run("SELECT prepare_write()")).isEqualTo("4");

    String wanted = "2,b,20;3,c,31;4,null,40";
    assertThat(one.rows()).isEqualTo(wanted);
    assertThat(one.run("SELECT count(*), sum(n) FROM #")).isEqualTo("3,91");
    for (int i = 0; i < 10; i++) {
      assertThat(one.run("SELECT name FROM # WHERE id = 3")).isEqualTo("c");
      assertThat(one.run("SELECT name FROM # WHERE id = 1")).isEmpty();
    }
    assertThat(one.run("SELECT sum(n) FROM # FOR SYSTEM_TIME AS OF DELTA " + loaded))
        .isEqualTo("30");
    assertThat(two.rows()).isEqualTo("1,a,10;2,b,20");
    two.refuses(SqlState.NO_ACTIVE_TRANSACTION, "SELECT prepare_write()");
    one.run("SELECT prepare_write(); COMMIT");
    assertThat(two.rows()).isEqualTo(wanted);
  }

  @Test
  void theySeeWhatForeignKeysDoAndABrokenOneFailsAtOnce() throws SQLException {
    one.run("CREATE TABLE #c (id INT PRIMARY KEY, parent BIGINT REFERENCES # ON DELETE CASCADE)");
    one.run("INSERT INTO #c VALUES (1, 1), (2, 2)");
    part(begin(), 0).run("UPSERT INTO #c VALUES (3, 9)");
    one.refuses(SqlState.FOREIGN_KEY_VIOLATION, "SELECT prepare_write()");
    one.run("ROLLBACK");

    part(begin(), 0).run("DELETE FROM # WHERE id = 1");
    one.run("SELECT prepare_write()");
    assertThat(one.run("TABLE #c")).isEqualTo("2,2");
    one.run("COMMIT");
    assertThat(two.run("TABLE #c")).isEqualTo("2,2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPSERT INTO # VALUES (9, 'z', 9)",
        "UPSERT INTO # (id, n) VALUES (9, 9)",
        "ALTER TABLE # ADD more INT",
        "COPY # FROM STDIN"
      })
  void itTakesNoMoreChanges(String change) throws SQLException {
    part(begin(), 0).run("UPSERT INTO # VALUES (3, 'c', 30)");
    one.run("SELECT prepare_write(); SAVEPOINT later");
    one.refuses(SqlState.ACTIVE_TRANSACTION, change);
    one.run("ROLLBACK TO later; COMMIT");
    assertThat(two.rows()).isEqualTo("1,a,10;2,b,20;3,c,30");
  }

  /** As the loader runs a check. */
  private static String asCheck(String query) {
    return "DECLARE c CURSOR FOR " + query + "; FETCH 9 FROM c";
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT set_config('delta', read_delta()::text, true)",
        "SELECT id FROM # WHERE set_config('search_path', name, false) IS NULL",
        "SELECT (SELECT pg_catalog.set_config('TimeZone', 'Asia/Tokyo', false))",
        "TABLE #v",
        "SELECT nextval('#s')",
        "SELECT setval('#s', 99)",
        "SELECT pg_advisory_lock(1)",
        "SELECT pg_try_advisory_xact_lock(1)",
        "SELECT pg_advisory_unlock_all()",
        "SELECT cancel_write(write_id())",
        "SELECT resume_write(write_id())",
        "SELECT report_feed('#', 'stuck')",
        "SELECT pg_cancel_backend(0)",
        "SELECT pg_terminate_backend(0)"
      })
  void itsQueriesChangeNothing(String query) throws SQLException {
    one.run("CREATE SEQUENCE #s");
    one.run("CREATE VIEW #v AS SELECT nextval('#s')");
    part(begin(), 0).run("UPSERT INTO # VALUES (3, 'c', 30)");
    one.run("SELECT prepare_write(); SAVEPOINT later");
    one.refuses(SqlState.ACTIVE_TRANSACTION, asCheck(query));
    one.run("ROLLBACK TO later");
    assertThat(one.run(asCheck("SELECT count(*) FROM # WHERE random() < 2"))).isEqualTo("3");
    assertThat(one.run("COMMIT; SELECT nextval('#s')")).isEqualTo("1");
  }

  @Test
  void theySeeItsRowsThroughViewsAndIndexesAndAreRefusedWhereTheyCannot() throws SQLException {
    one.run("CREATE INDEX ON # (n); CREATE VIEW #v AS TABLE #");
    one.run("CREATE MATERIALIZED VIEW #m AS SELECT name, sum(n) AS total FROM # GROUP BY name");
    part(begin(), 0).run("UPSERT INTO # VALUES (3, 'a', 30)");
    one.run("SELECT prepare_write(); SAVEPOINT later");
    assertThat(one.run("SELECT id FROM # WHERE n = 30")).isEqualTo("3");
    assertThat(one.run("SELECT count(*) FROM #v")).isEqualTo("3");
    assertThat(one.run("SELECT total FROM #m WHERE name = 'a'")).isEqualTo("40");
    for (String query :
        List.of(
            "SELECT * FROM # FOR SYSTEM_TIME ALL",
            "SELECT * FROM # FOR UPDATE",
            "SELECT * INTO #copy FROM #")) {
      assertThatThrownBy(() -> one.run(asCheck(query))).isInstanceOf(SQLException.class);
      one.run("ROLLBACK TO later");
    }
  }

  @Test
  void rowsThatItsQueriesHaveNotSeenAreNeverSaved() throws SQLException {
    String write = begin();
    part(write, 0).run("UPSERT INTO # VALUES (3, 'c', 30)");
    one.run("SELECT prepare_write()");
    part(write, 1).run("UPSERT INTO # VALUES (4, 'd', 40)");
    assertThat(one.run("SELECT max(id) FROM #")).isEqualTo("3");
    one.refuses(SqlState.ROLLED_BACK, "COMMIT");
    assertThat(two.rows()).isEqualTo("1,a,10;2,b,20");
  }

  @Test
  void itCannotGoBackToBeforeItWasPrepared() throws SQLException {
    begin();
    one.run("SAVEPOINT early; UPSERT INTO # (id, n) VALUES (1, 11); SELECT prepare_write()");
    one.refuses(SqlState.NOT_SUPPORTED, "ROLLBACK TO early");
    one.run("ROLLBACK");
    assertThat(two.rows()).isEqualTo("1,a,10;2,b,20");
  }

  @Test
  void aConnectionThatResumesItPreparesItAnew() throws SQLException {
    String write = begin();
    part(write, 0).run("UPSERT INTO # VALUES (3, 'c', 30)");
    part(write, 1).run("UPSERT INTO # (id, n) VALUES (3, 31)");
    one.run("SELECT prepare_write()");
    assertThat(one.run("SELECT sum(n) FROM #")).isEqualTo("61");
    two.run("BEGIN; SELECT resume_write(" + write + ")");
    two.run("SELECT prepare_write()");
    assertThat(two.run("SELECT * FROM # WHERE id = 3")).isEqualTo("3,c,31");
    two.run("COMMIT");
    one.refuses(SqlState.NOT_PERMITTED, "COMMIT");
    assertThat(two.rows()).isEqualTo("1,a,10;2,b,20;3,c,31");
  }

  @Test
  void theyCanCompareATableWithWhatItWasBeforeTheWrite() throws SQLException {
    String shrinkage =
        "SELECT count(*) FROM # HAVING count(*) < 0.9 * (SELECT count(*) FROM # FOR SYSTEM_TIME AS OF DELTA read_delta())";
    assertThat(one.run(shrinkage)).isEmpty();
    part(begin(), 0).run("DELETE FROM # WHERE id = 1");
    one.run("SELECT prepare_write()");
    assertThat(one.run("DECLARE c CURSOR FOR " + shrinkage + "; FETCH 9 FROM c")).isEqualTo("1");
    one.run("COMMIT");
    assertThat(one.run(shrinkage)).isEmpty();
  }

  @Test
  void aReadAsOfReadDeltaFollowsItsTransaction() throws SQLException {
    String query = "SELECT * FROM # FOR SYSTEM_TIME AS OF DELTA read_delta() t WHERE id = 1";
    for (int n = 0; n < 8; n++) {
      one.run("UPDATE # SET n = " + n);
      assertThat(two.run(query)).isEqualTo("1,a," + n);
    }
    assertThat(one.run("BEGIN; " + query)).isEqualTo("1,a,7");
    two.run("UPDATE # SET n = 8; ALTER TABLE # DROP name");
    assertThat(one.run(query)).isEqualTo("1,a,7");
    assertThat(one.run("SELECT n FROM # WHERE id = 1")).isEqualTo("7");
    assertThat(one.run("COMMIT; " + query)).isEqualTo("1,8");
    assertThat(one.run("SET delta = " + loaded + "; " + query)).isEqualTo("1,a,10");
    two.refuses(SqlState.NOT_SUPPORTED, "CREATE VIEW #v AS " + query);
    two.refuses(SqlState.NOT_SUPPORTED, "CREATE MATERIALIZED VIEW #v AS " + query);
  }

  @Test
  void itsRowsAreCountedInSysTablesForItAlone() throws SQLException {
    String count = "SELECT row_count FROM sys.tables WHERE table_name = '#'";
    Sql neighbour = open(0, "");
    assertThat(neighbour.run(count)).isEqualTo("2");
    part(begin(), 0).run("DELETE FROM # WHERE id = 1");
    one.run("SELECT prepare_write()");
    assertThat(one.run(count)).isEqualTo("1");
    assertThat(neighbour.run(count)).isEqualTo("2");
    assertThat(one.run("ROLLBACK; " + count)).isEqualTo("2");
  }
}
