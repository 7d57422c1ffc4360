package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Neither another role nor rows that are already at hand stand in for a right. */
class IndirectRightsTest extends WithUsers {
  @Test
  void nobodyButItsOwnerCanOpenADroppedSchemasHistoryToAnother() throws SQLException {
    one.run("CREATE SCHEMA #_s; CREATE TABLE #_s.t (id INT PRIMARY KEY)");
    one.run("GRANT SELECT ON #_s.t TO #_ann; GRANT CREATE ON SCHEMA public TO #_bob");
    one.run("DROP SCHEMA #_s CASCADE");
    bob.refuses(SqlState.NOT_PERMITTED, "CREATE SCHEMA #_s");
    one.run("GRANT USAGE ON SCHEMA #_s TO #_bob");
    bob.refuses(SqlState.NOT_PERMITTED, "CREATE SCHEMA #_s");
    one.run("GRANT USAGE ON SCHEMA #_s TO #_ann");
    bob.run("CREATE SCHEMA #_s");
  }

  @Test
  void aHeldCursorRefusesTheNextFetchAfterARevoke() throws SQLException {
    one.run("GRANT SELECT ON # TO #_ann");
    ann.run("DECLARE c CURSOR WITH HOLD FOR SELECT id FROM # ORDER BY id");
    assertThat(ann.run("FETCH 1 c")).isEqualTo("1");
    one.run("REVOKE SELECT ON # FROM #_ann");
    two.run("TABLE #"); // Both gateways have now heard.
    ann.refuses(SqlState.NOT_PERMITTED, "FETCH 1 c");
  }
}
