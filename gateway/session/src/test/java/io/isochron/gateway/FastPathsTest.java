package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import io.isochron.nodeapi.ReadCalls;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** JDBC's batches and lists of keys never scan, as the requests that gateways send show. */
class FastPathsTest extends GatewayTest {
  private static final int ROWS = 500;

  /** The calls of reads that some work makes. */
  private record Reads(long lookups, long scans) {}

  private interface Work {
    void run() throws SQLException;
  }

  private static long lookups() {
    return CountingNetwork.calls(ReadCalls.LOOKUP) + CountingNetwork.calls(ReadCalls.LOOKUPS);
  }

  private static Reads readsOf(Work work) throws SQLException {
    long lookups = lookups();
    long scans = CountingNetwork.calls(ReadCalls.OPEN_SCAN);
    work.run();
    return new Reads(lookups() - lookups, CountingNetwork.calls(ReadCalls.OPEN_SCAN) - scans);
  }

  /** Runs a statement for each of some keys, as one batch that must make one delta. */
  private Reads batch(Sql client, String sql) throws SQLException {
    long before = Long.parseLong(client.run("SELECT read_delta()"));
    Reads reads =
        readsOf(
            () -> {
              try (PreparedStatement each =
                  client.connection().prepareStatement(sql.replace("#", table))) {
                client.connection().setAutoCommit(false);
                for (int id = 3; id < 3 + ROWS; id++) {
                  each.setLong(1, id);
                  each.addBatch();
                }
                assertThat(each.executeBatch()).hasSize(ROWS);
                client.connection().setAutoCommit(true);
              }
            });
    assertThat(client.run("SELECT last_commit_delta()")).isEqualTo(Long.toString(before + 1));
    return reads;
  }

  @Test
  void aBatchOfUpsertsReadsNothing() throws SQLException {
    assertThat(batch(two, "UPSERT INTO # VALUES (?, 'x', 1)")).isEqualTo(new Reads(0, 0));
    assertThat(one.run("SELECT count(*) FROM # WHERE name = 'x'")).isEqualTo("" + ROWS);
  }

  @Test
  void batchesOfOtherChangesOnlyLookUpTheirKeys() throws SQLException {
    Sql rewriting = open(1, "reWriteBatchedInserts=true");
    for (Sql client : List.of(two, rewriting)) {
      for (String sql :
          List.of(
              "INSERT INTO # VALUES (?, 'x', 1)",
              "INSERT INTO # VALUES (?, 'y', 2) ON CONFLICT (id) DO UPDATE SET n = excluded.n",
              "UPDATE # SET n = n + 1 WHERE id = ?",
              "DELETE FROM # WHERE id = ?")) {
        Reads reads = batch(client, sql);
        assertThat(reads.scans).as(sql).isZero();
        assertThat(reads.lookups).as(sql).isPositive();
      }
    }
    assertThat(one.rows()).isEqualTo("1,a,10;2,b,20");
  }

  @Test
  void listsOfKeysAndPipelinedReadsAreLookups() throws SQLException {
    String select = "SELECT name FROM " + table + " WHERE id ";
    try (PreparedStatement any =
            two.connection().prepareStatement(select + "= ANY (?) ORDER BY id");
        PreparedStatement in = two.connection().prepareStatement(select + "IN (?, ?) ORDER BY id");
        PreparedStatement several =
            two.connection().prepareStatement(select + "= ?;" + select + "= ?")) {
      any.setObject(1, new long[] {2, 1, 9});
      for (PreparedStatement statement : List.of(in, several)) {
        statement.setLong(1, 1);
        statement.setLong(2, 2);
      }
      Reads reads =
          readsOf(
              () -> {
                assertThat(Sql.text(any.executeQuery())).isEqualTo("a;b");
                assertThat(Sql.text(in.executeQuery())).isEqualTo("a;b");
                assertThat(several.execute()).isTrue();
                assertThat(Sql.text(several.getResultSet())).isEqualTo("a");
                assertThat(several.getMoreResults()).isTrue();
                assertThat(Sql.text(several.getResultSet())).isEqualTo("b");
              });
      assertThat(reads.scans).isZero();
    }
    assertThat(readsOf(() -> two.run("SELECT id FROM # WHERE n = 10")).scans).isPositive();
  }

  @Test
  void aBugInOneEngineIsGoneAroundAndOneInAllFailsTheReadAtOnce() throws SQLException {
    String lookup = "SELECT n FROM # WHERE id = ";
    two.run("SET max_wait = '1h'");
    try {
      CountingNetwork.failLookups("row-1", SqlState.INTERNAL);
      assertThat(two.run(lookup + 1)).isEqualTo("10");
      CountingNetwork.failLookups(".*", SqlState.INTERNAL);
      two.refuses(SqlState.INTERNAL, lookup + 2);
    } finally {
      CountingNetwork.refuseLookupsOf("");
    }
  }

  @Test
  void explainAnalyzeOfALookupNamesTheEngineThatAnswered() throws SQLException {
    String lookup = "SELECT * FROM # WHERE id = 1";
    two.run("SELECT await_applied(" + loaded + ")");
    CountingNetwork.refuseLookupsOf("row-1");
    try {
      assertThat(two.run("EXPLAIN " + lookup)).endsWith("engine: row");
      assertThat(two.run("EXPLAIN ANALYZE " + lookup))
          .contains("engine: column;", "Shard lookups on column-1 (column): 1")
          .doesNotContain("(row)");
    } finally {
      CountingNetwork.refuseLookupsOf("");
    }
  }
}
