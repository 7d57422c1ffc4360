package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Tables change their names, types and constraints, and their old deltas stay as they were. */
class EvolutionTest extends GatewayTest {
  @Test
  void theChangesOfOneStatementMakeOneDeltaAndDropsComeFirst() throws SQLException {
    long altered =
        one.commit(
            "ALTER TABLE IF EXISTS ONLY # ADD name INT DEFAULT 7, DROP name, ADD note TEXT, OWNER TO "
                + SmallCluster.USER);
    assertThat(altered).isEqualTo(loaded + 1);
    assertThat(two.rows()).isEqualTo("1,10,7,null;2,20,7,null");
    one.run("ALTER TABLE IF EXISTS #_absent ADD a INT, DROP b");
  }

  @Test
  void aStatementWithOneBadChangeMakesNone() throws SQLException {
    one.refuses(
        SqlState.NOT_NULL_VIOLATION, "ALTER TABLE # DROP name, ADD a INT, ADD b INT NOT NULL");
    one.run("BEGIN; SAVEPOINT s");
    one.refuses(SqlState.DUPLICATE_COLUMN, "ALTER TABLE # ADD a INT, ADD a INT");
    one.run("ROLLBACK TO s; COMMIT");
    one.refuses(SqlState.SYNTAX_ERROR, "ALTER TABLE # ADD a INT, RENAME name TO title");
    one.refuses(SqlState.SYNTAX_ERROR, "ALTER TABLE # RENAME name TO title, ADD a INT");
    assertThat(two.rows()).isEqualTo("1,a,10;2,b,20");
  }
}
