package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import io.isochron.nodeapi.RangeCalls;
import io.isochron.nodeapi.ReadCalls;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads by a key's first columns, and the tables that are sharded by them. */
class KeyPrefixTest extends GatewayTest {
  private static final String SHARDED = "WITH (shard_by = 'invoice')";

  private void createLines(String options) throws SQLException {
    one.run(
        "CREATE TABLE #_l (invoice BIGINT, line INT, amount DECIMAL(12,2), PRIMARY KEY (invoice, line)) "
            + options);
    one.run("UPSERT INTO #_l SELECT g / 5, g % 5, g FROM generate_series(0, 999) g");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", SHARDED})
  void anInvoicesLinesTakeOneMessageToANodeAndNoScan(String options) throws SQLException {
    createLines(options);
    one.run("SELECT await_applied(last_commit_delta())");
    one.run("SET engine = 'row'");
    long scans = CountingNetwork.calls(ReadCalls.OPEN_SCAN);
    long lookups = CountingNetwork.calls(RangeCalls.LOOKUP);
    assertThat(one.run("SELECT line, amount FROM #_l WHERE invoice = 7 ORDER BY line DESC LIMIT 2"))
        .isEqualTo("4,39.00;3,38.00");
    assertThat(CountingNetwork.calls(RangeCalls.LOOKUP) - lookups).isBetween(1L, 2L);
    try (PreparedStatement total =
        two.connection()
            .prepareStatement(
                "SELECT count(*), sum(amount * 2) FROM "
                    + table
                    + "_l WHERE invoice = ? AND line > 0")) {
      for (int invoice = 0; invoice < 10; invoice++) {
        total.setLong(1, invoice);
        assertThat(Sql.text(total.executeQuery())).isEqualTo("4," + (40 * invoice + 20) + ".00");
      }
    }
    assertThat(CountingNetwork.calls(ReadCalls.OPEN_SCAN)).isEqualTo(scans);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", SHARDED})
  void aLookupGivesWhatAScanDoesFromTheMomentOfEachCommit(String options) throws SQLException {
    createLines(options);
    for (int round = 0; round < 12; round++) {
      if (round == 5) {
        one.run("ALTER TABLE #_l ADD COLUMN note TEXT DEFAULT 'none'");
      }
      long delta =
          one.commit(
              "UPSERT INTO #_l (invoice, line, amount) SELECT g / 9, g % 9, -g FROM generate_series(R, 20 + R * R * 9, 2) g; DELETE FROM #_l WHERE invoice = 1 AND line = R"
                  .replace("R,", round + ",")
                  .replace(" R", " " + round));
      for (String read :
          List.of(
              "SELECT *, sys_from, sys_shard, read_delta() FROM #_l WHERE ?",
              "SELECT * FROM #_l WHERE ? AND amount < 0 LIMIT 2 OFFSET 1",
              "SELECT line, row_number() OVER () FROM #_l WHERE ? AND line BETWEEN 2 AND 7",
              "SELECT * FROM #_l FOR SYSTEM_TIME AS OF DELTA " + (delta - 1) + " WHERE ?")) {
        assertThat(two.run(read.replace("?", "invoice = 1")))
            .as(read)
            .isEqualTo(two.run(read.replace("?", "invoice + 0 = 1")));
      }
    }
    assertThat(two.run("SELECT DISTINCT note FROM #_l WHERE invoice = 150 AND note >= 'n'"))
        .isEqualTo("none");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", SHARDED})
  void manyRowsUnderOnePrefixAreScanned(String options) throws SQLException {
    createLines(options);
    one.run("UPSERT INTO #_l SELECT 7, g, 1 FROM generate_series(0, 4999) g");
    assertThat(two.run("SELECT count(*), sum(amount) FROM #_l WHERE invoice = 7"))
        .isEqualTo("5000,5000.00");
  }

  @Test
  void shardByKeepsAPrefixTogetherAndBesideItsParent() throws SQLException {
    createLines(SHARDED);
    one.run("ALTER TABLE #_l ADD COLUMN note TEXT");
    one.run("UPDATE #_l SET note = 'x' WHERE line = 1");
    assertThat(two.run("SELECT count(*) FROM (SELECT DISTINCT invoice, sys_shard FROM #_l) s"))
        .isEqualTo("200");
    assertThat(two.run("SELECT note FROM #_l WHERE invoice = 9 AND line = 1")).isEqualTo("x");
    String join =
        "SELECT count(*) FROM # p JOIN #_l l ON invoice = id WHERE p.sys_shard = l.sys_shard";
    assertThat(two.run(join)).isEqualTo("10");
    assertThat(two.run("EXPLAIN " + join)).contains("by shard");
    assertThat(two.run("SELECT shard_by FROM sys.tables WHERE table_name = '#_l'"))
        .isEqualTo("invoice");
  }

  @Test
  void tablesWithLikeKeysAndUnlikeShardsJoinWhole() throws SQLException {
    createLines(SHARDED);
    one.run("CREATE TABLE #_m (invoice BIGINT, line INT, PRIMARY KEY (invoice, line))");
    one.run("UPSERT INTO #_m SELECT invoice, line FROM #_l");
    String join = "SELECT count(*) FROM #_l JOIN #_m USING (invoice, line)";
    assertThat(two.run("EXPLAIN " + join)).doesNotContain("by shard");
    assertThat(two.run(join)).isEqualTo("1000");
  }

  @Test
  void aPrefixOfBytesIsNotTheStartOfALongerOne() throws SQLException {
    one.run("CREATE TABLE #_b (a BYTEA, b INT, PRIMARY KEY (a, b)) WITH (shard_by = 'a')");
    one.run(
        "UPSERT INTO #_b VALUES ('', 1), ('\\x00', 2), ('\\x00', 0), ('\\x0000', 4), ('\\x0001', 5)");
    assertThat(two.run("SELECT b FROM #_b WHERE a = '\\x00'")).isEqualTo("0;2");
    assertThat(two.run("SELECT b FROM #_b WHERE a = ''")).isEqualTo("1");
  }

  @Test
  void shardByNamesLeadingKeyColumnsAndNeverChanges() {
    for (String columns : List.of("b", "b, a", "a, b, c", "nothing")) {
      one.refuses(
          SqlState.INVALID_PARAMETER,
          "CREATE TABLE #_x (a INT, b INT, c INT, PRIMARY KEY (a, b)) WITH (shard_by = '%s')"
              .formatted(columns));
    }
    one.refuses(SqlState.NOT_SUPPORTED, "ALTER TABLE # SET (shard_by = 'id')");
  }
}
