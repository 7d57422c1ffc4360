package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A connection has a role's rights only while it has that role. */
class LostRolesTest extends WithUsers {
  private static final String ROWS = "1,a,10;2,b,20";

  @BeforeEach
  void createRole() throws SQLException {
    one.run("CREATE ROLE #_staff; GRANT ALL ON # TO #_staff; GRANT #_staff TO #_ann, #_bob");
  }

  @Test
  void goingBackToTheSessionsUserCanLastForATransaction() throws SQLException {
    bob.run("SET ROLE #_staff");
    assertThat(bob.run("BEGIN; SET LOCAL SESSION AUTHORIZATION DEFAULT; SELECT current_user"))
        .isEqualTo(table + "_bob");
    assertThat(bob.run("COMMIT; SELECT current_user")).isEqualTo(table + "_staff");
  }

  @Test
  void aWriteIsRolledBackAsItsUserLosesItsRole() throws SQLException {
    ann.run("SET ROLE #_staff; BEGIN; DELETE FROM #; RESET ROLE");
    one.run("REVOKE #_staff FROM #_ann");
    one.run("UPDATE # SET n = n");
    ann.refuses(SqlState.ROLLED_BACK, "COMMIT");
    assertThat(one.rows()).isEqualTo(ROWS);
  }

  @Test
  void anotherMembersLossLeavesAWriteAlone() throws SQLException {
    ann.run("SET ROLE #_staff; BEGIN; DELETE FROM #");
    one.run("REVOKE #_staff FROM #_bob");
    ann.run("COMMIT");
    assertThat(one.rows()).isEmpty();
  }

  @Test
  void aFormerSuperuserCannotCommitANewOne() throws SQLException {
    one.run("ALTER USER #_bob SUPERUSER");
    bob.run("SET ROLE isochron; BEGIN; CREATE USER #_spare SUPERUSER");
    one.run("ALTER USER #_bob NOSUPERUSER");
    bob.refuses(SqlState.ROLLED_BACK, "COMMIT");
    assertThat(one.run("SELECT 1 FROM pg_roles WHERE rolname = '#_spare'")).isEmpty();
  }

  @Test
  void aNewUserOfTheSameNameDoesNotKeepTheWriteOpen() throws SQLException {
    ann.run("SET ROLE #_staff; BEGIN; DELETE FROM #");
    one.run("BEGIN; DROP USER #_ann; CREATE USER #_ann IN ROLE #_staff; COMMIT");
    assertThat(one.run("UPDATE # SET n = n")).isEqualTo("2");
  }

  @Test
  void rowsThatAFormerMemberSentToASharedWriteAreNotSaved() throws SQLException {
    String write = ann.run("SET ROLE #_staff; BEGIN; SELECT write_id()");
    bob.run("SET ROLE #_staff; SET write = '%s'".formatted(write));
    bob.run("UPSERT INTO # VALUES (1, 'x', 0)");
    one.run("REVOKE #_staff FROM #_bob");
    ann.refuses(SqlState.ROLLED_BACK, "COMMIT");
  }

  @Test
  void aFormerMemberCannotCommitAWriteThatTheyHaveResumed() throws SQLException {
    String write =
        logIn(0, "ann", PASSWORD).run("SET ROLE #_staff; BEGIN; DELETE FROM #; SELECT write_id()");
    bob.run("SET ROLE #_staff; BEGIN; SELECT resume_write('%s')".formatted(write));
    one.run("REVOKE #_staff FROM #_bob");
    bob.run("RESET ROLE");
    bob.refuses(SqlState.ROLLED_BACK, "COMMIT");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET SESSION AUTHORIZATION DEFAULT", "RESET SESSION AUTHORIZATION"})
  void goingBackToTheSessionsUserLeavesTheRole(String reset) throws SQLException {
    bob.run("SET ROLE #_staff");
    assertThat(bob.run("BEGIN; " + reset + "; ROLLBACK; SELECT current_user"))
        .isEqualTo(table + "_staff");
    assertThat(bob.run(reset + "; SELECT current_user")).isEqualTo(table + "_bob");
  }
}
