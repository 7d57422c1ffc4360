package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventsTest extends WithUsers {
  private static final String MINE = " FROM sys.events WHERE object LIKE '#%'";

  @Test
  void whatChangesWhatSomeoneMayReadOrDestroysDataIsRecordedWithItsUser() throws SQLException {
    one.run("ALTER USER #_ann SUPERUSER");
    long created = ann.commit("CREATE TABLE #_t (id INTEGER PRIMARY KEY, n BIGINT)");
    long written = ann.commit("UPSERT INTO #_t VALUES (1, 2)");
    for (String statement :
        List.of(
            "CREATE TAG #_close AS OF DELTA " + created + " FOR TABLE #_t",
            "DROP TAG #_close",
            "CREATE VIEW #_v AS SELECT id FROM #_t",
            "CREATE OR REPLACE VIEW #_v AS SELECT id, n FROM #_t",
            "GRANT SELECT ON #_t TO #_bob",
            "REVOKE SELECT ON #_t FROM #_bob",
            "ALTER TABLE #_t OWNER TO #_bob",
            "ALTER TABLE #_t SET (retain_history = '7 years')",
            "ALTER TABLE #_t TRUNCATE HISTORY BEFORE DELTA " + written,
            "ALTER TABLE #_t DROP COLUMN n CASCADE",
            "DROP TABLE #_t PURGE",
            "ALTER USER #_bob PASSWORD 'never shown'",
            "DROP USER #_bob")) {
      ann.run(statement);
    }
    ann.refuses(SqlState.UNDEFINED_OBJECT, "DROP TAG #_close");

    String events =
        one.run("SELECT kind, object, detail" + MINE + " AND user_name = '#_ann' ORDER BY event");
    assertThat(events.replace(table, "").split(";"))
        .containsExactly(
            "create_table,_t,(id integer, n bigint), hot_history: for ever, retain_history: for ever",
            "create_tag,_close,delta %d of _t".formatted(created),
            "drop_tag,_close,delta %d of _t".formatted(created),
            "create_view,_v,SELECT id FROM _t",
            "replace_view,_v,SELECT id, n FROM _t",
            "grant,_t,SELECT to _bob",
            "revoke,_t,SELECT from _bob",
            "set_owner,_t,from _ann to _bob",
            "set_policy,_t,hot_history: for ever, retain_history: 7 years",
            "truncate_history,_t,the oldest readable delta is " + written,
            "alter_table,_t,drop column n",
            "drop_view,_v,SELECT id, n FROM _t",
            "purge_table,_t,every delta of it is destroyed",
            "alter_user,_bob,a new password",
            "drop_user,_bob,with every right that they held");
    assertThat(one.run("SELECT kind FROM sys.deltas WHERE tables = '#_t' ORDER BY delta"))
        .isEqualTo("create_table;write;alter_table;purge_table");
  }

  @Test
  void anUndoIsRecordedOnlyIfItCommits() throws SQLException {
    one.run("CREATE TABLE #_t (id INTEGER PRIMARY KEY)");
    long first = one.commit("UPSERT INTO #_t VALUES (1)");
    long second = one.commit("UPSERT INTO #_t VALUES (2)");
    one.run("BEGIN; REVERT DELTA " + first + "; ROLLBACK");
    long reverted = one.commit("REVERT DELTA " + second);
    long restored = one.commit("RESTORE TABLE #_t TO DELTA " + second);

    assertThat(
            one.run(
                "SELECT kind, latest_delta, detail" + MINE + " AND kind LIKE 're%' ORDER BY event"))
        .isEqualTo(
            "revert_delta,%d,delta %d;restore_table,%d,to delta %2$d"
                .formatted(reverted, second, restored));
    assertThat(one.run("SELECT kind FROM sys.deltas WHERE tables = '#_t' ORDER BY delta"))
        .isEqualTo("create_table;write;write;revert_delta;restore_table");
  }

  @Test
  void anOrdinaryUserSeesOnlyTheirOwnEvents() throws SQLException {
    ann.run("ALTER USER #_ann PASSWORD 'another'");
    assertThat(ann.run("SELECT kind FROM sys.events")).isEqualTo("alter_user");
    assertThat(bob.run("SELECT count(*) FROM sys.events")).isEqualTo("0");
  }

  @Test
  void droppingAnothersViewByCascadeDoesNotShowItsQuery() throws SQLException {
    one.run("CREATE TABLE #_t (id INTEGER PRIMARY KEY)");
    one.run("ALTER TABLE #_t OWNER TO #_ann");
    one.run("CREATE VIEW #_v AS SELECT id * 424242 AS price FROM #_t");
    ann.run("DROP TABLE #_t CASCADE");

    assertThat(ann.run("SELECT kind, detail" + MINE))
        .contains("drop_view")
        .doesNotContain("424242");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE #_t CASCADE",
        "DROP TABLE #_t CASCADE PURGE",
        "ALTER TABLE #_t DROP COLUMN id CASCADE",
        "ALTER TABLE #_t DROP CONSTRAINT #_t_pkey CASCADE",
        "ALTER TABLE #_child DROP CONSTRAINT owed CASCADE"
      })
  void aForeignKeyThatGoesByCascadeHasOneEventForItsAuditors(String drop) throws SQLException {
    one.run("CREATE TABLE #_t (id INTEGER PRIMARY KEY, n INTEGER)");
    one.run("CREATE TABLE #_child (id INTEGER PRIMARY KEY CONSTRAINT owed REFERENCES #_t)");
    one.run("GRANT AUDIT ON #_child TO #_bob");
    one.run(drop);

    assertThat(bob.run("SELECT kind, object, detail FROM sys.events WHERE detail LIKE 'drop %'"))
        .isEqualTo("alter_table,%s_child,drop constraint owed".formatted(table));
  }

  @Test
  void aDefaultThatGoesWithItsSequenceHasAnEvent() throws SQLException {
    one.run("CREATE SEQUENCE #_s");
    one.run("CREATE TABLE #_t (id INTEGER PRIMARY KEY, n BIGINT DEFAULT nextval('#_s'))");
    one.run("DROP SEQUENCE #_s CASCADE");

    assertThat(one.run("SELECT detail" + MINE + " AND detail LIKE 'drop %'"))
        .isEqualTo("drop the default of n");
  }

  @Test
  void aLongDetailIsCutAndHashed() throws SQLException {
    one.run("CREATE VIEW #_long AS SELECT '" + "é".repeat(5000) + "' AS text");
    assertThat(one.run("SELECT detail" + MINE + " AND kind = 'create_view'"))
        .hasSizeLessThan(2200)
        .containsPattern("é\\.\\.\\. \\([0-9]+ bytes, SHA-256 [0-9a-f]{64}\\)$");
  }
}
