package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import io.isochron.nodeapi.RangeCalls;
import io.isochron.nodeapi.ReadCalls;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class IndexesTest extends GatewayTest {
  @BeforeEach
  void createParcels() throws SQLException {
    one.run(
        "CREATE TABLE #_p (depot INT, id BIGINT, tracking TEXT, weight DECIMAL(8,2), state TEXT, PRIMARY KEY (depot, id))");
    one.run(
        "UPSERT INTO #_p SELECT g % 7, g, 'T' || g, g % 500, 'booked' FROM generate_series(0, 4999) g");
  }

  private String withoutScans(String query) throws SQLException {
    long scans = CountingNetwork.calls(ReadCalls.OPEN_SCAN);
    String answer = two.run(query);
    assertThat(CountingNetwork.calls(ReadCalls.OPEN_SCAN)).as(query).isEqualTo(scans);
    return answer;
  }

  @Test
  void anIndexFindsRowsWithNoScanAtDeltasBeforeAndAfterItsCreation() throws SQLException {
    long before = one.commit("UPSERT INTO #_p VALUES (1, 9001, 'old', 1, 'booked')");
    one.run("UPDATE #_p SET tracking = 'new' WHERE depot = 1 AND id = 9001");
    one.run("CREATE INDEX #_t ON #_p (tracking)");
    one.run("UPSERT INTO #_p SELECT 0, g, 'U' || g, 1, '' FROM generate_series(10000, 99999) g");

    String old = "SELECT id FROM #_p FOR SYSTEM_TIME AS OF DELTA " + before + " WHERE tracking = ";
    assertThat(withoutScans(old + "'old'")).isEqualTo("9001");
    assertThat(withoutScans(old + "'new'")).isEmpty();
    assertThat(withoutScans("SELECT id FROM #_p WHERE tracking = 'old'")).isEmpty();
    assertThat(withoutScans("SELECT id FROM #_p WHERE tracking = 'U54321'")).isEqualTo("54321");
    withoutScans("DELETE FROM #_p WHERE tracking = 'T5'");
    long scans = CountingNetwork.calls(ReadCalls.OPEN_SCAN);
    try (PreparedStatement find =
        two.connection().prepareStatement("SELECT id FROM " + table + "_p WHERE tracking = ?")) {
      for (int id = 0; id < 10; id++) {
        find.setString(1, "T" + id);
        assertThat(Sql.text(find.executeQuery())).isEqualTo(id == 5 ? "" : "" + id);
      }
    }
    assertThat(CountingNetwork.calls(ReadCalls.OPEN_SCAN)).isEqualTo(scans);
  }

  @Test
  void onlyASecondaryIndexCanBeDroppedAsOne() throws SQLException {
    one.refuses(SqlState.DEPENDED_ON, "DROP INDEX IF EXISTS #_p_pkey");
    one.refuses(SqlState.DEPENDED_ON, "DROP INDEX #_p_pkey");
    one.refuses(SqlState.WRONG_OBJECT_TYPE, "DROP INDEX IF EXISTS #_p");
    one.refuses(SqlState.DUPLICATE_TABLE, "CREATE INDEX #_p_pkey ON #_p (state)");
  }

  @Test
  void aMissingColumnIsRefusedThoughTheIndexExists() throws SQLException {
    one.run("CREATE INDEX #_i ON #_p (state)");
    one.refuses(SqlState.UNDEFINED_COLUMN, "CREATE INDEX IF NOT EXISTS #_i ON #_p (missing)");
  }

  @Test
  void anIndexThatGoesWithItsColumnLeavesAnEvent() throws SQLException {
    one.run("CREATE INDEX #_gone ON #_p (state, weight); CREATE INDEX #_kept ON #_p (state)");
    one.run("ALTER TABLE #_p DROP COLUMN weight");
    assertThat(
            one.run(
                "SELECT object FROM sys.events WHERE kind = 'drop_index' AND detail = 'on #_p'"))
        .isEqualTo(table + "_gone");
  }

  @Test
  void aLookupByIndexDoesNotWaitOutASilentNode() throws SQLException {
    one.run("CREATE INDEX ON #_p (tracking)");
    two.run("SET statement_timeout = " + RangeCalls.APPLY_PATIENCE.toMillis());
    CompletableFuture<Void> resumed = CountingNetwork.pause("row-1");
    try {
      assertThat(two.run("SELECT id FROM #_p WHERE tracking = 'T77'")).isEqualTo("77");
    } finally {
      resumed.complete(null);
    }
    one.run("SET engine = 'row'; SELECT count(*) FROM #_p");
    two.run("SET engine = 'row'; SELECT count(*) FROM #_p");
  }

  @Test
  void indexesCoverKeyColumnsSeveralColumnsAndTheFirstOfSeveral() throws SQLException {
    one.run("CREATE INDEX ON #_p (id)");
    one.run("CREATE INDEX CONCURRENTLY ON #_p USING btree (weight DESC NULLS LAST, depot)");
    assertThat(withoutScans("SELECT tracking FROM #_p WHERE id = 77")).isEqualTo("T77");
    assertThat(withoutScans("SELECT count(*) FROM #_p WHERE weight = 3")).isEqualTo("10");
    assertThat(withoutScans("SELECT min(id) FROM #_p WHERE depot = 3 AND weight = 3.0"))
        .isEqualTo("3");
    assertThat(withoutScans("SELECT count(*) FROM #_p WHERE weight = 3.001")).isEqualTo("0");
  }

  @Test
  void anIndexChangesNoAnswerFromTheMomentOfEachCommit() throws SQLException {
    one.run("CREATE INDEX ON #_p (weight)");
    one.run("CREATE INDEX ON #_p (state)");
    one.run("ALTER TABLE #_p ADD COLUMN zone INT DEFAULT 4");
    one.run("CREATE INDEX ON #_p (zone)");
    for (int round = 0; round < 8; round++) {
      long delta =
          one.commit(
              "UPDATE #_p SET weight = id % (3 + R) * 100, zone = nullif(R, 5) WHERE id % (700 - 99 * R) = 1; DELETE FROM #_p WHERE id = 100 * R"
                  .replace(" R", " " + round)
                  .replace("(R", "(" + round));
      for (String read :
          List.of(
              "SELECT *, sys_from FROM #_p WHERE weight = 100 LIMIT 40",
              "SELECT count(*), sum(id) FROM #_p WHERE state = 'booked'",
              "SELECT count(*), sum(id) FROM #_p WHERE zone = 4",
              "SELECT count(*), sum(id) FROM #_p WHERE zone = 2 AND depot = 1",
              "SELECT sum(id) FROM #_p FOR SYSTEM_TIME AS OF DELTA %d WHERE weight = 200"
                  .formatted(delta - 1))) {
        String indexed = two.run(read);
        two.run("SET engine = 'column'");
        assertThat(indexed).as(read).isEqualTo(two.run(read));
        two.run("RESET engine");
      }
    }
  }

  @Test
  void anIndexIsListedUntilItOrItsColumnOrItsTableIsDropped() throws SQLException {
    String listed =
        "SELECT indexdef FROM pg_indexes WHERE tablename = '#_p' AND indexname NOT LIKE '%pkey' ORDER BY 1";
    one.run("CREATE INDEX #_a ON #_p (tracking, state)");
    one.run("CREATE INDEX #_b ON #_p (weight)");
    one.run("CREATE INDEX IF NOT EXISTS #_b ON #_p (state)");
    one.refuses(SqlState.DUPLICATE_TABLE, "CREATE INDEX #_b ON #_p (state)");
    one.run("ALTER TABLE #_p RENAME weight TO kg");
    one.run("ALTER TABLE #_p DROP COLUMN state");
    assertThat(two.run(listed))
        .isEqualTo("CREATE INDEX %s_b ON public.%1$s_p USING btree (kg)".formatted(table));
    one.run("DROP INDEX #_b");
    one.run("DROP INDEX IF EXISTS #_b");
    one.refuses(SqlState.UNDEFINED_OBJECT, "DROP INDEX #_b");
    assertThat(two.run("SELECT count(*) FROM #_p WHERE kg = 3")).isEqualTo("10");
    one.run("CREATE INDEX #_b ON #_p (kg)");
    one.run("DROP TABLE #_p");
    one.run("CREATE INDEX #_b ON # (id)");
  }

  @Test
  void whatAnIndexCannotDoIsRefusedByName() {
    for (String form :
        List.of(
            "INDEX ON #_p (lower(tracking))",
            "INDEX ON #_p (tracking COLLATE \"de_DE\")",
            "INDEX ON #_p USING gin (tracking)")) {
      one.refuses(SqlState.NOT_SUPPORTED, "CREATE " + form);
    }
    one.refuses(SqlState.UNDEFINED_COLUMN, "CREATE INDEX ON #_p (nothing)");
  }
}
