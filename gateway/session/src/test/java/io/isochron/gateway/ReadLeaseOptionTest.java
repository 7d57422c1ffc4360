package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The option alone. The simulation's {@code ReadLeasesTest} has the leases. */
class ReadLeaseOptionTest extends GatewayTest {
  private String lease() throws SQLException {
    return two.run("SELECT coalesce(read_lease, 'none') FROM sys.tables WHERE table_name = '#'");
  }

  @Test
  void itIsOffUntilItIsSetAndCanBeTurnedOffInThreeWays() throws SQLException {
    assertThat(lease()).isEqualTo("none");
    for (String off :
        new String[] {"RESET (read_lease)", "SET (read_lease = 0)", "SET (read_lease = off)"}) {
      one.run("ALTER TABLE # SET (read_lease = '250ms')");
      assertThat(lease()).isEqualTo("250ms");
      one.run("ALTER TABLE # " + off);
      assertThat(lease()).isEqualTo("none");
    }
    assertThat(one.run("SELECT count(*) FROM sys.events WHERE detail = 'read_lease: 250ms'"))
        .isNotEqualTo("0");
  }

  @Test
  void itFollowsItsTransactionAndOutlivesOtherChangesToTheTable() throws SQLException {
    one.run("BEGIN; ALTER TABLE # SET (read_lease = '1s'); ROLLBACK");
    assertThat(lease()).isEqualTo("none");
    one.run("ALTER TABLE # SET (read_lease = 1000, retain_history = '1 day', shards = 4)");
    one.run("ALTER TABLE # ADD COLUMN extra INT");
    one.run("ALTER TABLE # RESET (retain_history)");
    one.run("ALTER TABLE # ALTER COLUMN id TYPE TEXT");
    one.run("TRUNCATE #");
    assertThat(lease()).isEqualTo("1s");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'soon'", "'-1s'", "'9ms'", "'11s'", "''", "true"})
  void aBadLengthIsRefusedAndChangesNothing(String value) throws SQLException {
    one.refuses(SqlState.INVALID_PARAMETER, "ALTER TABLE # SET (read_lease = " + value + ")");
    one.refuses(
        SqlState.INVALID_PARAMETER,
        "CREATE TABLE #_new (k INT PRIMARY KEY) WITH (read_lease = " + value + ")");
    one.refuses(SqlState.UNDEFINED_TABLE, "SELECT * FROM #_new");
    assertThat(lease()).isEqualTo("none");
  }
}
