package io.isochron.gateway;

import static io.isochron.gateway.SchemaChangesTest.asOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** TRUNCATE HISTORY of a table that has been dropped. */
class DroppedHistoryTest extends GatewayTest {
  private static final String TRUNCATE = "ALTER TABLE # TRUNCATE HISTORY BEFORE DELTA ";

  @Test
  void itReachesEveryGeneration() throws SQLException {
    one.run("ALTER TABLE # ALTER n TYPE TEXT");
    long changed = one.commit("DELETE FROM # WHERE id = 1");
    one.run("DROP TABLE #");
    one.run(TRUNCATE + changed);
    one.refuses(SqlState.HISTORY_GONE, "SELECT * FROM #" + asOf(loaded));
    assertThat(one.run("SELECT id FROM #" + asOf(changed))).isEqualTo("2");
    one.run(TRUNCATE + one.commit("CREATE TABLE #_other (id INT)"));
    one.refuses(SqlState.HISTORY_GONE, "SELECT * FROM #" + asOf(changed));
  }

  @Test
  void itIsForTheOwnerStopsAtATagAndRollsBack() throws SQLException {
    one.run("CREATE USER #_u; CREATE TAG #_tag FOR TABLE #");
    long dropped = one.commit("DROP TABLE #");
    two.run("SET ROLE #_u");
    two.refuses(SqlState.NOT_PERMITTED, TRUNCATE + dropped);
    one.refuses(SqlState.DEPENDED_ON, TRUNCATE + dropped);
    one.run("BEGIN; DROP TAG #_tag;" + TRUNCATE + dropped + "; ROLLBACK");
    assertThat(one.run("SELECT count(*) FROM #" + asOf(loaded))).isEqualTo("2");
  }

  @Test
  void neitherAFormerNameNorIfExistsReachesIt() throws SQLException {
    long emptied = one.commit("DELETE FROM #");
    one.run("ALTER TABLE # RENAME TO #_b");
    one.refuses(SqlState.UNDEFINED_TABLE, TRUNCATE + emptied);
    one.run("DROP TABLE #_b");
    one.refuses(SqlState.UNDEFINED_TABLE, TRUNCATE + emptied);
    one.run("ALTER TABLE IF EXISTS #_b TRUNCATE HISTORY BEFORE DELTA " + emptied);
    assertThat(one.run("SELECT count(*) FROM #" + asOf(loaded))).isEqualTo("2");
  }

  @Test
  void aLivingNamesakeComesFirst() throws SQLException {
    one.run("DROP TABLE #");
    one.run(TRUNCATE + one.commit("CREATE TABLE # (id INT)"));
    assertThat(one.run("SELECT count(*) FROM #" + asOf(loaded))).isEqualTo("2");
  }
}
