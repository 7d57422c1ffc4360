package io.isochron.gateway;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Uses of history that are still refused. */
class RefusedHistoryTest extends GatewayTest {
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
