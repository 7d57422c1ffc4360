package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Who did it: the login behind each delta and event, and who may see that. */
class AuthorsTest extends WithUsers {
  private static final String WHO = "SELECT user_name, login, client_addr, application_name FROM ";

  @BeforeEach
  void createAudited() throws SQLException {
    one.run("CREATE TABLE #_t (id INTEGER PRIMARY KEY, n INTEGER)");
  }

  private String authorOf(long delta) throws SQLException {
    return one.run(WHO + "sys.deltas WHERE delta = " + delta).replace(table, "");
  }

  private void letAnnActAsBob() throws SQLException {
    one.run("GRANT #_bob TO #_ann; ALTER TABLE #_t OWNER TO #_bob");
    ann.run("SET application_name = 'ledger'");
    ann.run("SET ROLE #_bob");
  }

  @Test
  void everyWayOfWritingUnderARoleNamesTheLogin() throws SQLException, IOException {
    letAnnActAsBob();
    long first = ann.commit("INSERT INTO #_t VALUES (1, 1)");
    assertThat(authorOf(first)).isEqualTo("_bob,_ann,127.0.0.1,ledger");
    for (String statement :
        List.of(
            "UPDATE #_t SET n = 2 WHERE id = 1",
            "BEGIN; UPSERT INTO #_t VALUES (2, 2); COMMIT",
            "SET label = '#'; DELETE FROM #_t WHERE id = 2",
            "RESET label; INSERT INTO #_t SELECT g, g FROM generate_series(10, 50000) g",
            "RESTORE TABLE #_t TO DELTA " + first,
            "ALTER TABLE #_t ADD COLUMN note TEXT",
            "ALTER TABLE #_t ALTER id TYPE BIGINT",
            "TRUNCATE #_t")) {
      assertThat(authorOf(ann.commit(statement))).as(statement).isEqualTo(authorOf(first));
    }
    new Sql(ann.connection(), table + "_t").copy("id, n", "7,7\n");
    assertThat(authorOf(ann.commit("SELECT 1"))).isEqualTo(authorOf(first));

    ann.run("RESET SESSION AUTHORIZATION");
    assertThat(authorOf(ann.commit("DELETE FROM #_t"))).isEqualTo("_ann,_ann,127.0.0.1,ledger");
  }

  @Test
  void everyEventUnderARoleNamesTheLogin() throws SQLException {
    one.run("CREATE SEQUENCE #_s START 10; ALTER SEQUENCE #_s OWNER TO #_bob");
    letAnnActAsBob();
    String since = "sys.events WHERE event > " + one.run("SELECT max(event) FROM sys.events");
    for (String statement :
        List.of(
            "CREATE TAG #_tag FOR TABLE #_t",
            "GRANT SELECT ON #_t TO #_ann",
            "CREATE CONSUMER #_c FOR TABLE #_t",
            "DROP CONSUMER #_c",
            "SELECT nextval('#_s'), setval('#_s', 2)")) {
      ann.run(statement);
    }
    assertThat(
            one.run(
                    "SELECT kind, login, application_name FROM %s AND object LIKE '#%%' ORDER BY event"
                        .formatted(since))
                .replace(table, ""))
        .isEqualTo(
            "create_tag,_ann,ledger;grant,_ann,ledger;create_consumer,_ann,ledger;drop_consumer,_ann,ledger;rewind_sequence,_ann,ledger");
  }

  @Test
  void aSharedWriteNamesAllWhoJoinedOrResumedIt() throws SQLException {
    letAnnActAsBob();
    bob.run("SET application_name = 'opener'; BEGIN; LOCK TABLE #_t");
    String write = bob.run("SELECT write_id()");
    ann.run("SET write = " + write);
    ann.run("UPSERT INTO #_t VALUES (1, 1)");
    Sql heir = open(0, "ApplicationName=heir");
    heir.run("SET ROLE #_bob");
    heir.run("BEGIN; SELECT resume_write(%s)".formatted(write));

    assertThat(authorOf(heir.commit("COMMIT")))
        .isEqualTo("_bob,_bob,_ann,isochron,127.0.0.1,opener,ledger,heir");
  }

  @Test
  void aDefinitionInASharedWriteIsItsOwnersAlone() throws SQLException {
    letAnnActAsBob();
    bob.run("BEGIN; GRANT SELECT ON #_t TO #_ann");
    ann.run("SET write = " + bob.run("SELECT write_id()"));
    ann.run("UPSERT INTO #_t VALUES (1, 1)");

    assertThat(authorOf(bob.commit("COMMIT"))).startsWith("_bob,_bob,_ann,");
    assertThat(one.run("SELECT login FROM sys.events WHERE kind = 'grant' AND object = '#_t'"))
        .isEqualTo(table + "_bob");
  }

  @Test
  void anAuditorSeesDeltasTagsAndEventsButNoRow() throws SQLException {
    one.run("SET application_name = 'books'; CREATE TABLE #_secret (id INTEGER PRIMARY KEY)");
    long written = one.commit("INSERT INTO #_t VALUES (1, 1)");
    long both = one.commit("UPDATE #_t SET n = 2; INSERT INTO #_secret VALUES (1)");
    for (String statement :
        List.of(
            "REVERT DELTA " + both,
            "CREATE TAG #_close AS OF DELTA " + written + " FOR TABLE #_t, #_secret",
            "DROP TAG #_close",
            "CREATE TAG #_close FOR TABLE #_t",
            "CREATE VIEW #_v AS SELECT id FROM #_secret",
            "BEGIN; RESTORE TABLE #_t TO DELTA " + both + "; ALTER TABLE #_t RENAME TO #_u; COMMIT",
            "ALTER TABLE #_secret RENAME TO #_t",
            "ALTER TABLE #_u ALTER id TYPE BIGINT",
            "GRANT AUDIT ON #_u TO #_ann")) {
      one.run(statement);
    }

    assertThat(ann.run("SELECT kind, object FROM sys.events ORDER BY event").replace(table, ""))
        .isEqualTo(
            "create_table,_t;revert_delta,_t;create_tag,_close;drop_tag,_close;create_tag,_close;alter_table,_u;restore_table,_t;alter_table,_u;grant,_u");
    assertThat(ann.run("SELECT detail FROM sys.events WHERE kind = 'drop_tag'"))
        .isEqualTo("delta %d of %s_t".formatted(written, table));
    assertThat(ann.run("SELECT name FROM sys.tags WHERE name LIKE '#%'"))
        .isEqualTo(table + "_close");
    assertThat(ann.run(WHO + "sys.deltas WHERE delta = " + written))
        .isEqualTo("isochron,isochron,127.0.0.1,books");
    assertThat(ann.run("SELECT has_table_privilege('#_u', 'AUDIT')")).isEqualTo("t");
    for (String read :
        List.of(
            "SELECT * FROM #_u",
            "SELECT count(*) FROM #_u FOR SYSTEM_TIME ALL",
            "SELECT * FROM changes('#_t', %d, %d)".formatted(written, both),
            "COPY #_u TO STDOUT",
            "CHECK TABLE #_u",
            "DELETE FROM #_u")) {
      ann.refuses(SqlState.NOT_PERMITTED, read);
    }

    one.run("REVOKE ALL ON #_u FROM #_ann; GRANT ALL ON #_u TO #_ann");
    assertThat(ann.run("SELECT count(*) FROM sys.events")).isEqualTo("0");
    assertThat(ann.run(WHO + "sys.deltas WHERE delta = " + written))
        .isEqualTo("isochron,isochron,null,null");
  }

  @Test
  void anAuditorSeesWhatATransactionDidToATableThatItMadeAndRebuilt() throws SQLException {
    one.run(
        "BEGIN; CREATE TABLE #_new (id INTEGER PRIMARY KEY); GRANT AUDIT ON #_new TO #_ann; ALTER TABLE #_new ALTER id TYPE BIGINT; COMMIT");
    assertThat(ann.run("SELECT kind FROM sys.events ORDER BY event"))
        .isEqualTo("create_table;grant;alter_table");
  }

  @Test
  void onlyATableCanBeAuditedAndOnlyItsOwnerSaysByWhom() throws SQLException {
    one.run("CREATE VIEW #_v AS SELECT id FROM #_t; GRANT AUDIT ON #_t TO #_ann");
    one.refuses(SqlState.INVALID_GRANT, "GRANT AUDIT ON #_v TO #_ann");
    one.refuses(SqlState.INVALID_GRANT, "GRANT AUDIT ON SCHEMA public TO #_ann");
    ann.refuses(SqlState.NOT_PERMITTED, "GRANT AUDIT ON #_t TO #_bob");
  }

  @Test
  void aFailedLoginIsAnEventThatOnlySuperusersSee() throws SQLException {
    one.run("ALTER USER #_bob NOLOGIN");
    Sql.refused(SqlState.INVALID_PASSWORD, () -> logIn(0, "ann", "wrong"));
    Sql.refused(SqlState.INVALID_PASSWORD, () -> logIn(0, "nobody", "wrong"));
    Sql.refused(SqlState.INVALID_AUTHORIZATION, () -> logIn(0, "bob", PASSWORD));

    String query =
        "SELECT user_name, login, client_addr, regexp_replace(detail, ', at .*Z', '') FROM sys.events WHERE kind = 'login_failed' AND object LIKE '#%' ORDER BY login";
    for (int i = 0; i < 600 && one.run(query).split(";", -1).length < 3; i++) {
      SmallCluster.SCHEDULER.sleep(Duration.ofMillis(100));
    }
    assertThat(one.run(query).replace(table, "").split(";"))
        .containsExactly(
            "null,_ann,127.0.0.1,1 attempt: password authentication failed",
            "null,_bob,127.0.0.1,1 attempt: the role is not permitted to log in",
            "null,_nobody,127.0.0.1,1 attempt: password authentication failed");
    assertThat(ann.run(query)).isEmpty();
  }
}
