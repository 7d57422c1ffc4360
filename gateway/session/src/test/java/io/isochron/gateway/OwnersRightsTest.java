package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** An owner's rights are whole, also for a member of the owner and for one granted OWNER. */
class OwnersRightsTest extends WithUsers {
  @Test
  void aGrantedOwnerAltersAnIdentityColumn() throws SQLException {
    one.run("CREATE TABLE #_i (id INT GENERATED ALWAYS AS IDENTITY PRIMARY KEY)");
    one.run("GRANT OWNER ON #_i TO #_bob");
    bob.run("ALTER TABLE #_i ALTER id RESTART WITH 40");
    assertThat(bob.run("INSERT INTO #_i DEFAULT VALUES RETURNING id")).isEqualTo("40");
    ann.refuses(SqlState.NOT_PERMITTED, "ALTER SEQUENCE #_i_id_seq RESTART");
    bob.run("TRUNCATE #_i RESTART IDENTITY");
    bob.run("ALTER TABLE #_i ALTER id DROP IDENTITY");
  }

  @Test
  void aMemberChangesItsRolesType() throws SQLException {
    one.run("CREATE TYPE #_e AS ENUM ('a'); ALTER TYPE #_e OWNER TO #_ann");
    bob.refuses(SqlState.NOT_PERMITTED, "ALTER TYPE #_e ADD VALUE 'b'");
    one.run("GRANT #_ann TO #_bob");
    bob.run("ALTER TYPE #_e ADD VALUE 'b'");
    assertThat(bob.run("SELECT 'b'::#_e")).isEqualTo("b");
  }

  @Test
  void aViewThatAMemberReplacesStaysItsRoles() throws SQLException {
    one.run("GRANT #_ann TO #_bob; GRANT CREATE ON SCHEMA public TO #_ann");
    ann.run("CREATE VIEW #_v AS SELECT 'old' AS age");
    bob.run("CREATE OR REPLACE VIEW #_v AS SELECT 'new' AS age");
    assertThat(ann.run("TABLE #_v")).isEqualTo("new");
  }

  @Test
  void anOwnerAddsALabelToATypeThatOthersUse() throws SQLException {
    one.run("CREATE TYPE #_e AS ENUM ('a'); ALTER TYPE #_e OWNER TO #_bob");
    one.run("ALTER TABLE # ADD e #_e");
    bob.run("BEGIN; ALTER TYPE #_e ADD VALUE 'b'");
    one.run("CREATE SEQUENCE #_q");
    one.run("REVOKE ALL ON SEQUENCE #_q FROM #_ann");
    bob.run("COMMIT");
    assertThat(one.run("UPDATE # SET e = 'b'")).isEqualTo("2");
    bob.refuses(SqlState.NOT_PERMITTED, "DELETE FROM #");
    bob.refuses(SqlState.NOT_PERMITTED, "DROP TYPE #_e CASCADE");
    bob.refuses(SqlState.NOT_PERMITTED, "BEGIN; LOCK TABLE #");
  }
}
