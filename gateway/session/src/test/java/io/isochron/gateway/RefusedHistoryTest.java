package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Uses of history that are still refused. */
class RefusedHistoryTest extends GatewayTest {
  @Test
  @ExpectedToFail(
      value = "the literal takes the column's type of then",
      withExceptions = SQLException.class)
  void aViewThatNamesANewLabelIsReadAtAnOlderDelta() throws SQLException {
    long before = one.commit("CREATE TYPE #_m AS ENUM ('a'); ALTER TABLE # ADD m #_m DEFAULT 'a'");
    one.run("ALTER TYPE #_m ADD VALUE 'b'");
    one.run("CREATE VIEW #_v AS SELECT count(*) FROM # WHERE m <> 'b'");
    assertThat(one.run("SET delta = " + before + "; TABLE #_v")).isEqualTo("2");
  }

  @Test
  @ExpectedToFail(
      value = "ALTER TABLE finds only living tables",
      withExceptions = SQLException.class)
  void theHistoryOfADroppedTableIsTruncated() throws SQLException {
    long emptied = one.commit("DELETE FROM #");
    one.run("DROP TABLE #");
    one.run("ALTER TABLE # TRUNCATE HISTORY BEFORE DELTA " + emptied);
    one.refuses(SqlState.HISTORY_GONE, "SELECT * FROM # FOR SYSTEM_TIME AS OF DELTA " + loaded);
  }
}
