package io.isochron.gateway;

import static io.isochron.core.error.SqlState.DIVISION_BY_ZERO;
import static io.isochron.core.error.SqlState.INVALID_GRANT;
import static io.isochron.core.error.SqlState.NOT_PERMITTED;
import static io.isochron.core.error.SqlState.NOT_SUPPORTED;
import static io.isochron.core.error.SqlState.ROLLED_BACK;
import static io.isochron.core.error.SqlState.UNDEFINED_OBJECT;
import static io.isochron.core.error.SqlState.UNDEFINED_TABLE;
import static io.isochron.core.error.SqlState.UNIQUE_VIOLATION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.isochron.core.error.SqlState;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

final class RightsTest extends WithUsers {
  @Test
  void aRevokeStopsTheNextPointReadOnAnotherGateway() throws SQLException {
    one.run("GRANT SELECT ON # TO #_ann, #_bob");
    try (PreparedStatement read =
        ann.connection().prepareStatement("SELECT name FROM " + table + " WHERE id = ?")) {
      read.setLong(1, 1);
      for (int round = 0; round < 20; round++) {
        assertThat(Sql.text(read.executeQuery())).isEqualTo("a");
        assertThat(bob.run("SELECT name FROM # WHERE id = 2")).isEqualTo("b");
        one.run("REVOKE SELECT ON # FROM #_ann, #_bob");
        Sql.refused(NOT_PERMITTED, read::executeQuery);
        bob.refuses(NOT_PERMITTED, "SELECT name FROM # WHERE id = 2");
        one.run("GRANT SELECT ON # TO #_ann, #_bob");
      }
    }
  }

  @Test
  void aRevokeReachesAnOpenTransactionAndItsCursor() throws SQLException {
    one.run("UPSERT INTO # SELECT i, 'x', 0 FROM generate_series(3, 50000) s (i)");
    one.run("GRANT SELECT ON # TO PUBLIC");
    bob.run("BEGIN; SELECT count(*) FROM #");
    ann.connection().setAutoCommit(false);
    try (Statement statement = ann.connection().createStatement()) {
      statement.setFetchSize(100);
      ResultSet rows = statement.executeQuery("TABLE " + table);
      one.run("REVOKE ALL ON # FROM PUBLIC");
      bob.refuses(NOT_PERMITTED, "SELECT count(*) FROM #");
      Sql.refused(NOT_PERMITTED, () -> Sql.text(rows));
    }
  }

  @Test
  void aChangeThatLosesItsRightToReadWhileItRunsSavesNothing() throws SQLException {
    one.run("CREATE TABLE #_loot (id BIGINT PRIMARY KEY); GRANT ALL ON #_loot TO #_ann");
    for (String change : List.of("UPSERT INTO #_loot SELECT id FROM #", "UPDATE # SET n = n + 1")) {
      one.run("GRANT SELECT, WRITE ON # TO #_ann");
      // With its write open, the statement is held up where it first tells the catalog of a label.
      ann.run("BEGIN; LOCK TABLE #_loot, #");
      AtomicBoolean revoked = new AtomicBoolean();
      SmallCluster.CATALOGS
          .get(1)
          .intercept(
              command -> {
                if (!revoked.getAndSet(true)) {
                  assertThat(catchThrowable(() -> one.run("REVOKE SELECT ON # FROM #_ann")))
                      .isNull();
                }
                return command;
              });
      ann.refuses(
          NOT_PERMITTED, change + " WHERE length(set_config('label', '#', true)) < write_id()");
      assertThat(revoked).isTrue();
      ann.run("ROLLBACK");
    }
  }

  @Test
  void aReadOfAViewStopsWhenTheViewPassesToAnOwnerWhoMayNotRead() throws SQLException {
    one.run("INSERT INTO # (id) SELECT i FROM generate_series(3, 20000) i");
    one.run("CREATE VIEW #_v AS TABLE #; GRANT SELECT ON #_v TO #_ann");
    ann.run("BEGIN; DECLARE c CURSOR FOR TABLE #_v; FETCH 1 FROM c");
    one.run("ALTER VIEW #_v OWNER TO #_bob");
    bob.refuses(NOT_PERMITTED, "TABLE #_v");
    ann.refuses(NOT_PERMITTED, "FETCH ALL FROM c");
  }

  @Test
  void aReadOfADroppedViewStopsThoughTheNextViewIsGranted() throws SQLException {
    one.run("INSERT INTO # (id) SELECT i FROM generate_series(3, 20000) i");
    one.run("CREATE VIEW #_v AS TABLE #; GRANT SELECT ON #_v TO #_ann");
    ann.run("BEGIN; DECLARE c CURSOR FOR TABLE #_v; FETCH 1 FROM c");
    one.run("DROP VIEW #_v; CREATE VIEW #_next AS SELECT 1; GRANT SELECT ON #_next TO #_ann");
    bob.refuses(NOT_PERMITTED, "TABLE #_next");
    ann.refuses(NOT_PERMITTED, "FETCH ALL FROM c");
  }

  @Test
  void aReadOfADroppedViewStopsThoughItsNameIsGrantedAgain() throws SQLException {
    one.run("INSERT INTO # (id) SELECT i FROM generate_series(3, 20000) i");
    one.run("CREATE VIEW #_v AS TABLE #; GRANT SELECT ON #_v TO #_ann");
    ann.run("BEGIN; DECLARE c CURSOR FOR TABLE #_v; FETCH 1 FROM c");

    one.run("DROP VIEW #_v; CREATE VIEW #_v AS SELECT 1; GRANT SELECT ON #_v TO #_ann");

    ann.refuses(NOT_PERMITTED, "FETCH ALL FROM c");
  }

  @Test
  void aWriteWhoseRightWasRevokedCannotCommit() throws SQLException {
    one.run("GRANT WRITE ON # TO #_ann");
    ann.run("BEGIN; UPSERT INTO # VALUES (3, 'c', 30)");
    one.run("REVOKE WRITE ON # FROM #_ann");
    one.run("GRANT WRITE ON # TO #_ann");
    ann.refuses(ROLLED_BACK, "COMMIT");
    assertThat(one.rows()).isEqualTo("1,a,10;2,b,20");
  }

  @Test
  void eachKindOfChangeNeedsItsOwnRight() throws SQLException {
    Map<String, Set<String>> needs =
        Map.of(
            "INSERT INTO # VALUES (3, 'c', 30)",
            Set.of("INSERT"),
            "INSERT INTO # VALUES (1, 'c', 30) ON CONFLICT DO NOTHING",
            Set.of("INSERT"),
            "INSERT INTO # VALUES (1, 'c', 30) ON CONFLICT (id) DO UPDATE SET n = 0",
            Set.of("INSERT", "UPDATE"),
            "UPSERT INTO # VALUES (1, 'c', 30)",
            Set.of("INSERT", "UPDATE"),
            "UPDATE # SET n = 0 WHERE id = 1",
            Set.of("UPDATE"),
            "DELETE FROM # WHERE id = 1",
            Set.of("DELETE"),
            "TRUNCATE #",
            Set.of("TRUNCATE"),
            "RESTORE TABLE # TO DELTA " + loaded,
            Set.of("INSERT", "UPDATE", "DELETE"));
    for (var change : needs.entrySet()) {
      for (String lacking : List.of("INSERT", "UPDATE", "DELETE", "TRUNCATE")) {
        one.run("RESTORE TABLE # TO DELTA " + loaded);
        one.run("GRANT ALL ON # TO #_ann");
        one.run("REVOKE " + lacking + " ON # FROM #_ann");
        if (change.getValue().contains(lacking)) {
          assertThat(ann.refuses(NOT_PERMITTED, change.getKey()).getMessage()).contains(lacking);
          assertThat(one.rows()).isEqualTo("1,a,10;2,b,20");
        } else {
          ann.run(change.getKey());
        }
      }
    }
  }

  @Test
  void aCopyByAUserWhoMayOnlyInsertReplacesAndDeletesNothing() throws Exception {
    one.run("GRANT INSERT ON # TO #_ann");
    Sql.refused(SqlState.UNIQUE_VIOLATION, () -> ann.copy("id, name", "4,d\n1,x\n"));
    Sql.refused(NOT_PERMITTED, () -> ann.copy("id, sys_op", "1,1\n"));
    ann.copy("id, name", "4,d\n");
    assertThat(one.rows()).isEqualTo("1,a,10;2,b,20;4,d,7");
    assertThat(ann.run("SELECT privilege FROM sys.grants WHERE user_name = '#_ann'"))
        .isEqualTo("INSERT");
  }

  @Test
  void aDeleteCannotCommitOnceOnlyThatRightIsRevoked() throws SQLException {
    one.run("GRANT WRITE ON # TO #_ann");
    ann.run("BEGIN; DELETE FROM #");
    one.run("REVOKE DELETE ON # FROM #_ann");
    ann.refuses(ROLLED_BACK, "COMMIT");
    assertThat(one.rows()).isEqualTo("1,a,10;2,b,20");
  }

  @Test
  void aChangeThatDependsOnValuesNeedsSelectToo() throws Exception {
    one.run("GRANT WRITE ON # TO #_ann, #_bob");
    List<String> showing =
        List.of(
            "UPDATE # SET n = 1 WHERE id = 1",
            "UPDATE # SET n = n + 1",
            "UPDATE # SET name = (SELECT #.n::text)",
            "UPDATE # SET n = (SELECT max(n) FROM #)",
            "DELETE FROM # WHERE id = 9",
            "INSERT INTO # VALUES (1, 'x', 1) ON CONFLICT (id) DO UPDATE SET n = 0",
            "UPSERT INTO # SELECT * FROM #",
            "UPSERT INTO # VALUES (5, 'x', 1) RETURNING n",
            "UPDATE # SET n = 1 RETURNING name",
            "DELETE FROM # RETURNING name");
    for (String change : showing) {
      for (Sql user : List.of(ann, bob)) {
        user.refuses(NOT_PERMITTED, change);
        user.refuses(NOT_PERMITTED, "EXPLAIN " + change);
      }
    }
    ann.run("INSERT INTO # VALUES (3, 'c', 30) ON CONFLICT DO NOTHING; UPDATE # SET n = 5");
    ann.copy("id, name", "4,d\n");
    assertThat(one.rows()).isEqualTo("1,a,5;2,b,5;3,c,5;4,d,7");
    bob.run("TRUNCATE #");
    one.run("GRANT SELECT ON # TO #_ann");
    for (String change : showing) {
      ann.run(change);
    }
  }

  @Test
  void aWriterMayLearnAQuerysColumnsButNotRunIt() throws SQLException {
    for (String query : List.of("SELECT * FROM " + table + " WHERE id = 1", "TABLE " + table)) {
      one.run("REVOKE ALL ON # FROM #_ann");
      try (PreparedStatement read = ann.connection().prepareStatement(query)) {
        Sql.refused(NOT_PERMITTED, read::getMetaData);
        one.run("GRANT WRITE ON # TO #_ann");
        assertThat(read.getMetaData().getColumnCount()).isEqualTo(3);
        Sql.refused(NOT_PERMITTED, read::executeQuery);
      }
    }
  }

  @Test
  void rightsOnADroppedTableCanStillBeRevoked() throws SQLException {
    String old = "SELECT count(*) FROM # FOR SYSTEM_TIME AS OF DELTA " + loaded;
    one.run("GRANT SELECT ON # TO #_ann; DROP TABLE #; CREATE TABLE # (id INT PRIMARY KEY)");
    one.run("GRANT SELECT ON # TO #_bob");
    assertThat(ann.run(old)).isEqualTo("2");
    ann.refuses(NOT_PERMITTED, "TABLE #");
    bob.refuses(NOT_PERMITTED, old);
    one.run("REVOKE SELECT ON # FROM #_ann");
    ann.refuses(NOT_PERMITTED, old);
  }

  @Test
  void aViewReadsWithItsOwnersRights() throws SQLException {
    one.run("GRANT SELECT ON # TO #_ann; GRANT CREATE ON SCHEMA public TO #_ann");
    ann.run("CREATE VIEW #_v AS SELECT id, n FROM #; GRANT SELECT ON #_v TO #_bob");
    assertThat(bob.run("SELECT * FROM #_v WHERE id = 1")).isEqualTo("1,10");
    bob.refuses(NOT_PERMITTED, "SELECT name FROM #_v JOIN # USING (id)");
    ann.refuses(NOT_PERMITTED, "ALTER VIEW #_v OWNER TO isochron");
    one.run("REVOKE SELECT ON # FROM #_ann");
    bob.refuses(NOT_PERMITTED, "SELECT * FROM #_v WHERE id = 1");
    one.run("ALTER TABLE # OWNER TO #_bob");
    bob.run("DROP VIEW #_v; DROP TABLE #");
  }

  @Test
  void noErrorShowsTheRowsThatAViewLeavesOut() throws SQLException {
    one.run("UPSERT INTO # VALUES (3, '3', 30), (4, '4', 40)");
    one.run(
        "CREATE VIEW #_v AS SELECT * FROM # WHERE id IN (SELECT i FROM generate_series(3, 4) s (i))");
    one.run("GRANT SELECT ON #_v TO #_ann");
    assertThat(ann.run("SELECT id FROM #_v WHERE name::int = 3")).isEqualTo("3");
    assertThat(ann.run("SELECT id FROM #_v WHERE 1 / (n - 10) = 0 ORDER BY 1")).isEqualTo("3;4");
    assertThat(ann.run("SELECT i FROM generate_series(1, 3) s (i) JOIN #_v ON name::int = i"))
        .isEqualTo("3");
    assertThat(
            ann.run(
                "SELECT i FROM generate_series(1, 3) s (i) WHERE EXISTS (SELECT 1 FROM #_v WHERE id = i AND name::int > 0)"))
        .isEqualTo("3");
    ann.refuses(NOT_PERMITTED, "EXPLAIN ANALYZE TABLE #_v");
  }

  @Test
  void aKeyIsStillLookedUpThroughAnotherUsersView() throws SQLException {
    one.run("CREATE VIEW #_v AS SELECT * FROM # WHERE n > 10; GRANT SELECT ON #_v TO #_ann");
    assertThat(ann.run("EXPLAIN SELECT name FROM #_v WHERE id = 2")).contains("Key lookup");
    assertThat(ann.run("SELECT name FROM #_v WHERE id = 2")).isEqualTo("b");
  }

  @Test
  void onlyItsUserOrASuperuserCanJoinOrEndAWrite() throws SQLException {
    one.run("GRANT ALL ON # TO #_ann, #_bob");
    String id = ann.run("BEGIN; SELECT write_id()");
    ann.run("UPSERT INTO # VALUES (3, 'c', 30)");
    bob.refuses(NOT_PERMITTED, "SELECT cancel_write('" + id + "')");
    bob.run("SET write = '" + id + "'");
    bob.refuses(NOT_PERMITTED, "UPSERT INTO # VALUES (4, 'd', 40)");
    bob.refuses(DIVISION_BY_ZERO, "SELECT 1 / 0");
    logIn(0, "ann", PASSWORD).run("SET write = '" + id + "'; UPSERT INTO # VALUES (5, 'e', 50)");
    ann.run("COMMIT");
    assertThat(one.run("SELECT id FROM # ORDER BY id")).isEqualTo("1;2;3;5");
  }

  @Test
  void anUnseenWritesLabelDoesNotPassForTheUsersOwn() throws SQLException {
    one.run("CREATE TABLE #_own (id INT PRIMARY KEY); GRANT ALL ON #_own TO #_ann");
    String write = "SET LOCAL label = '#'; UPSERT INTO #_own VALUES (1)";
    one.run("BEGIN; SET LOCAL label = '#'; DELETE FROM # WHERE id = 1");
    assertThat(ann.refuses(NOT_PERMITTED, write).getMessage()).doesNotContain("isochron");
    one.run("COMMIT");
    assertThat(ann.refuses(NOT_PERMITTED, write).getMessage()).doesNotContain("delta");
    one.run("GRANT SELECT ON # TO #_ann");
    ann.refuses(UNIQUE_VIOLATION, write);
  }

  @Test
  void theCatalogsShowOnlyWhatTheUserHasARightOn() throws SQLException {
    one.run("CREATE TABLE #_seen (id INT PRIMARY KEY); CREATE VIEW #_unseen AS TABLE #_seen");
    one.run("GRANT SELECT ON #_seen TO #_ann; GRANT OWNER ON #_seen TO #_bob");
    one.run("SET LOCAL label = '#'; UPSERT INTO #_seen VALUES (1); DELETE FROM # WHERE id = 1");
    one.run("CREATE TAG #_tag FOR TABLE #, #_seen");
    one.run("BEGIN; LOCK TABLE #");
    for (String names :
        List.of(
            "table_name FROM sys.tables",
            "table_name FROM sys.shards",
            "tables FROM sys.deltas",
            "tables FROM sys.tags",
            "object_name FROM sys.grants",
            "relname FROM pg_class WHERE relnamespace = 2200 AND relkind <> 'i'",
            "table_name FROM information_schema.columns WHERE table_schema = 'public'")) {
      assertThat(ann.run("SELECT DISTINCT " + names)).as(names).isEqualTo(table + "_seen");
    }
    assertThat(ann.run("SELECT label, row_count FROM sys.deltas ORDER BY delta DESC LIMIT 1"))
        .isEqualTo("null,null");
    assertThat(ann.run("SELECT * FROM sys.deltas WHERE label = '#'")).isEmpty();
    assertThat(ann.run("TABLE sys.writes")).isEmpty();
    assertThat(ann.run("SELECT count(address) FROM sys.nodes")).isEqualTo("0");
    assertThat(ann.run("SELECT rolname FROM pg_roles ORDER BY 1"))
        .isEqualTo("isochron;pg_database_owner;" + table + "_ann");
    assertThat(ann.run("SELECT user_name FROM sys.users")).isEqualTo(table + "_ann");
    String grants = "SELECT replace(user_name, '#_', ''), privilege FROM sys.grants ORDER BY 1";
    assertThat(ann.run(grants)).isEqualTo("ann,SELECT;isochron,OWNER");
    assertThat(bob.run(grants)).isEqualTo("ann,SELECT;bob,OWNER;isochron,OWNER");
    one.run("ROLLBACK");
    one.run("DROP TAG #_tag");
  }

  @Test
  void whatCannotBeGrantedIsRefusedByName() throws SQLException {
    one.run(
        "GRANT USAGE ON SCHEMA public TO #_ann; GRANT SELECT ON ALL TABLES IN SCHEMA public TO #_ann");
    assertThat(ann.rows()).isEqualTo("1,a,10;2,b,20");
    one.run("REVOKE ALL PRIVILEGES ON ALL TABLES IN SCHEMA public FROM #_ann");
    ann.refuses(NOT_PERMITTED, "TABLE #");
    one.refuses(NOT_SUPPORTED, "GRANT SELECT (name) ON # TO #_ann");
    one.refuses(NOT_SUPPORTED, "GRANT SELECT ON # TO #_ann WITH GRANT OPTION");
    one.refuses(NOT_SUPPORTED, "GRANT #_bob TO #_ann WITH ADMIN OPTION");
    one.refuses(NOT_SUPPORTED, "GRANT CREATE ON DATABASE db TO #_ann");
    one.refuses(NOT_SUPPORTED, "REVOKE USAGE ON SCHEMA public FROM #_ann");
    one.refuses(INVALID_GRANT, "GRANT CREATE ON # TO #_ann");
    one.refuses(UNDEFINED_OBJECT, "GRANT SELECT ON # TO #_ann, #_nobody");
    one.refuses(UNDEFINED_TABLE, "GRANT SELECT ON #, #_nothing TO #_ann");
    ann.refuses(NOT_PERMITTED, "TABLE #");
  }
}
