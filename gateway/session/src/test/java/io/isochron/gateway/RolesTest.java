package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Groups, SET ROLE, and users' default settings and privileges. */
class RolesTest extends WithUsers {
  @Test
  void isSuperuserFollowsTheRole() throws SQLException {
    String show = "; SHOW is_superuser";
    assertThat(one.run("BEGIN; SET LOCAL ROLE #_bob" + show)).isEqualTo("off");
    assertThat(one.run("COMMIT" + show)).isEqualTo("on");
    assertThat(one.run("SET ROLE #_bob; RESET ALL" + show)).isEqualTo("off");
    assertThat(one.run("BEGIN; SET ROLE NONE" + show)).isEqualTo("on");
    assertThat(one.run("ROLLBACK" + show)).isEqualTo("off");
    assertThat(open(0, "options=-c%20role%3D" + table + "_bob").run("RESET ROLE" + show))
        .isEqualTo("off");
  }

  @Test
  void anIdentityIsUpdatedWithNoRightOnItsSequence() throws SQLException {
    one.run("ALTER TABLE # ADD i INT GENERATED ALWAYS AS IDENTITY, ADD s SERIAL");
    one.run("GRANT UPDATE ON # TO #_bob");
    bob.run("UPDATE # SET i = DEFAULT");
    bob.refuses(SqlState.NOT_PERMITTED, "UPDATE # SET s = DEFAULT");
    bob.refuses(SqlState.NOT_PERMITTED, "SELECT nextval('#_i_seq')");
    assertThat(one.run("SELECT sum(i) FROM #")).isEqualTo("7");
  }

  @Test
  void theRightsOnASequenceAreListed() throws SQLException {
    one.run("CREATE SEQUENCE #_q; GRANT USAGE ON #_q TO #_bob");
    String listed =
        "SELECT object_type, privilege FROM sys.grants WHERE object_name = '#_q' ORDER BY 2";
    assertThat(bob.run(listed)).isEqualTo("sequence,OWNER;sequence,USAGE");
    assertThat(ann.run(listed)).isEmpty();
  }

  private static final String READ = "SELECT name FROM # WHERE id = 1";

  @Test
  void membersHaveTheirGroupsRightsUntilTheyLeave() throws SQLException {
    one.run(
        "CREATE ROLE #_staff NOLOGIN PASSWORD 'x'; CREATE ROLE #_clerks IN ROLE #_staff; GRANT ALL ON # TO #_staff; GRANT #_clerks TO #_ann");
    Sql.refused(SqlState.INVALID_AUTHORIZATION, () -> logIn(0, "staff", "x"));
    assertThat(ann.run(READ)).isEqualTo("a");
    bob.refuses(SqlState.NOT_PERMITTED, READ);
    ann.refuses(SqlState.NOT_PERMITTED, "GRANT #_clerks TO #_bob");
    one.refuses(SqlState.INVALID_GRANT, "GRANT #_ann TO #_staff");
    assertThat(
            one.run(
                "SELECT pg_has_role('#_ann', '#_staff', 'member'), has_table_privilege('#_ann', '#', 'insert'), has_table_privilege('#_bob', '#', 'select')"))
        .isEqualTo("t,t,f");
    ann.run("BEGIN; DELETE FROM #");
    one.run("REVOKE #_staff FROM #_clerks");
    ann.refuses(SqlState.ROLLED_BACK, "COMMIT");
    ann.refuses(SqlState.NOT_PERMITTED, READ);
    one.run("DROP ROLE #_clerks; CREATE ROLE #_clerks IN ROLE #_staff");
    ann.refuses(SqlState.NOT_PERMITTED, READ);
  }

  @Test
  void aRoleReplacesTheUsersRightsAndOwnsWhatIsCreated() throws SQLException {
    one.run(
        "CREATE ROLE #_owner; GRANT CREATE ON SCHEMA public TO #_owner; GRANT #_owner TO #_bob; GRANT SELECT ON # TO #_bob");
    ann.refuses(SqlState.NOT_PERMITTED, "SET ROLE #_owner");
    ann.refuses(SqlState.NOT_PERMITTED, "SELECT set_config('role', 'isochron', false)");
    assertThat(bob.run(READ)).isEqualTo("a");
    bob.run(
        "BEGIN; SET LOCAL ROLE #_owner; CREATE TABLE #_new (id INT PRIMARY KEY); INSERT INTO #_new VALUES (1); COMMIT");
    assertThat(bob.run("SELECT current_user, tableowner FROM pg_tables WHERE tablename = '#_new'"))
        .isEqualTo(table + "_bob," + table + "_owner");
    bob.refuses(
        SqlState.NOT_SUPPORTED,
        "INSERT INTO #_new VALUES (2); SET ROLE #_owner; INSERT INTO #_new VALUES (3)");
    assertThat(bob.run("SET ROLE '#_owner'; RESET ALL; SELECT current_user, session_user"))
        .isEqualTo(table + "_owner," + table + "_bob");
    bob.refuses(SqlState.NOT_PERMITTED, READ);
    assertThat(bob.run("SELECT id FROM #_new WHERE id = 1")).isEqualTo("1");
    one.run("REVOKE #_owner FROM #_bob");
    bob.refuses(SqlState.NOT_PERMITTED, "SELECT id FROM #_new WHERE id = 1");
    assertThat(bob.run("SET ROLE NONE; " + READ)).isEqualTo("a");
  }

  @Test
  void sessionsBeginWithTheirUsersDefaultsAndResetReturnsToThem() throws SQLException {
    ann.run(
        "ALTER USER #_ann SET lock_timeout TO 2000; ALTER ROLE CURRENT_USER SET default_transaction_isolation = 'read committed'");
    ann.refuses(SqlState.NOT_PERMITTED, "ALTER USER #_bob SET lock_timeout = 1");
    ann.refuses(SqlState.INVALID_PARAMETER, "ALTER USER #_ann SET lock_timeout = 'long'");
    ann.refuses(SqlState.CANNOT_CHANGE_SETTING, "ALTER USER #_ann SET is_superuser = on");
    one.run("BEGIN; ALTER USER #_ann RESET ALL; ROLLBACK");
    String show =
        "SELECT current_setting('lock_timeout'), current_setting('transaction_isolation')";
    assertThat(ann.run(show)).isEqualTo("0,repeatable read");
    assertThat(logIn(0, "ann", PASSWORD).run("SET lock_timeout = 1; RESET ALL; " + show))
        .isEqualTo("2s,read committed");
    one.run("ALTER USER #_ann RESET lock_timeout");
    assertThat(logIn(1, "ann", PASSWORD).run(show)).isEqualTo("0,read committed");
    ann.run("ALTER USER #_ann SET role = isochron");
    logIn(1, "ann", PASSWORD).refuses(SqlState.NOT_PERMITTED, READ);
    logIn(1, "ann", PASSWORD).refuses(SqlState.NOT_PERMITTED, "UPSERT INTO # VALUES (1, 'x', 1)");
  }

  @Test
  void defaultPrivilegesReachOnlyTheirCreatorsLaterRelations() throws SQLException {
    one.run(
        "CREATE SCHEMA #_s AUTHORIZATION #_ann; GRANT USAGE ON SCHEMA #_s TO #_bob; GRANT CREATE ON SCHEMA public TO #_ann");
    bob.refuses(
        SqlState.NOT_PERMITTED,
        "ALTER DEFAULT PRIVILEGES FOR ROLE #_ann GRANT ALL ON TABLES TO #_bob");
    ann.run("ALTER DEFAULT PRIVILEGES IN SCHEMA #_s GRANT SELECT, INSERT ON TABLES TO #_bob");
    ann.run(
        "CREATE TABLE #_s.a (id INT PRIMARY KEY); CREATE VIEW #_s.v AS TABLE #_s.a; CREATE TABLE #_b (id INT PRIMARY KEY)");
    ann.run(
        "ALTER DEFAULT PRIVILEGES IN SCHEMA #_s REVOKE ALL ON TABLES FROM #_bob; CREATE TABLE #_s.c (id INT PRIMARY KEY)");
    bob.run("INSERT INTO #_s.a VALUES (1)");
    assertThat(bob.run("TABLE #_s.v")).isEqualTo("1");
    for (String refused : List.of("DELETE FROM #_s.a", "TABLE #_b", "TABLE #_s.c")) {
      bob.refuses(SqlState.NOT_PERMITTED, refused);
    }
  }

  @Test
  void aSequencesLastValueNeedsARightOnIt() throws SQLException {
    String last = "SELECT last_value FROM pg_sequences WHERE sequencename = '#_s_id_seq'";
    one.run(
        "CREATE TABLE #_s (id SERIAL); INSERT INTO #_s DEFAULT VALUES; GRANT DELETE ON #_s TO #_ann");
    assertThat(ann.run(last)).isEqualTo("null");
    one.run("GRANT USAGE ON SEQUENCE #_s_id_seq TO #_ann");
    assertThat(ann.run(last)).isEqualTo("1");
  }

  @Test
  void soDoesLastval() throws SQLException {
    one.run("CREATE SEQUENCE #_q; GRANT USAGE ON SEQUENCE #_q TO #_ann");
    ann.run("SELECT nextval('#_q')");
    assertThat(ann.run("SELECT lastval()")).isEqualTo("1");
    one.run("REVOKE USAGE ON SEQUENCE #_q FROM #_ann");
    ann.refuses(SqlState.NOT_PERMITTED, "SELECT lastval()");
    one.run("GRANT SELECT ON SEQUENCE #_q TO #_ann");
    assertThat(ann.run("SELECT lastval()")).isEqualTo("1");
  }

  @Test
  void whoeverMayInsertMaySkipConflictsAndAskForTheNumber() throws SQLException {
    one.run("CREATE TABLE #_s (id SERIAL PRIMARY KEY, n INT); GRANT INSERT ON #_s TO #_ann");
    ann.run("INSERT INTO #_s (n) VALUES (7) ON CONFLICT (id) DO NOTHING");
    assertThat(ann.run("SELECT lastval()")).isEqualTo("1");
  }

  @Test
  void aWriterLearnsOfForeignKeysInTablesThatItCannotSee() throws SQLException {
    String tied = "SELECT count(*) FROM pg_class WHERE relhastriggers AND oid = '#_p'::regclass";
    one.run("CREATE TABLE #_p (id INT PRIMARY KEY); GRANT WRITE ON #_p TO #_ann");
    one.run("CREATE TABLE #_c (p INT REFERENCES #_p NOT ENFORCED)");
    assertThat(ann.run(tied)).isEqualTo("0");
    one.run("CREATE TABLE #_g (p INT REFERENCES #_p)");
    ann.run("BEGIN; LOCK TABLE #_p");
    assertThat(ann.run("SELECT relname FROM pg_class")).doesNotContain(table + "_g");
    assertThat(ann.run(tied)).isEqualTo("1");
    ann.run("ROLLBACK");
  }
}
