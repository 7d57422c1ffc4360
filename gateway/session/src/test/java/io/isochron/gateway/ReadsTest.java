package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.io.StringWriter;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadsTest extends GatewayTest {
  @Test
  void aMissingFormOfAFunctionIsCalledUnsupported() {
    one.refuses(SqlState.NOT_SUPPORTED, "SELECT date_trunc('hour', INTERVAL '90 minutes')");
    one.refuses(SqlState.NOT_SUPPORTED, "SELECT array_to_string(ARRAY[1, NULL], ',', '*')");
    one.refuses(SqlState.NOT_SUPPORTED, "SELECT string_to_array('1,*', ',', '*')");
  }

  @Test
  void aPointReadSeesEveryAcknowledgedDeltaFromAnotherGateway() throws SQLException {
    try (PreparedStatement read =
            two.connection()
                .prepareStatement(
                    "SELECT n, id, read_delta() - sys_from FROM " + table + " WHERE id = ?");
        PreparedStatement whole =
            two.connection().prepareStatement("SELECT * FROM " + table + " WHERE id = ?")) {
      read.setLong(1, 1);
      whole.setLong(1, 1);
      for (int n = 0; n < 50; n++) {
        one.run("UPSERT INTO # VALUES (1, NULL, " + n + ")");
        assertThat(Sql.text(whole.executeQuery())).isEqualTo("1,null," + n);
        assertThat(Sql.text(read.executeQuery())).isEqualTo(n + ",1,0");
      }
    }
  }

  @Test
  void queriesThatDifferOnlyInLiteralsEachGetTheirOwnAnswer() throws SQLException {
    for (int round = 0; round < 2; round++) {
      assertThat(one.run("SELECT name FROM # WHERE id = 1")).isEqualTo("a");
      assertThat(one.run("SELECT name FROM # WHERE id = '2'")).isEqualTo("b");
      assertThat(one.run("SELECT read_delta() FROM # WHERE id = 99999999999")).isEmpty();
      assertThat(one.run("SELECT last_read_delta()")).isEqualTo("" + loaded);
      one.refuses(SqlState.INVALID_TEXT, "SELECT name FROM # WHERE id = 'x'");
    }
  }

  @Test
  void aCachedPlanNeverOutlivesItsTable() throws SQLException {
    try (PreparedStatement read =
        open(1, "prepareThreshold=1")
            .connection()
            .prepareStatement("SELECT * FROM " + table + " WHERE id = ?")) {
      read.setLong(1, 1);
      assertThat(Sql.text(read.executeQuery())).isEqualTo(one.run("SELECT * FROM # WHERE id = 1"));
      one.run("DROP TABLE #");
      Sql.refused(SqlState.UNDEFINED_TABLE, read::executeQuery);
      one.refuses(SqlState.UNDEFINED_TABLE, "SELECT * FROM # WHERE id = 1");
      one.run(
          "CREATE TABLE # (id BIGINT PRIMARY KEY, day DATE); INSERT INTO # VALUES (1, '2027-01-05')");

      assertThat(Sql.text(read.executeQuery())).isEqualTo("1,2027-01-05");
      assertThat(one.run("SET LOCAL delta = " + loaded + "; SELECT * FROM # WHERE id = 1"))
          .isEqualTo("1,a,10");
    }
  }

  @Test
  void deltasThatAreNotOnOfferAreErrorsAndNeverEmpty() {
    for (Sql sql : List.of(one, two, one)) {
      for (String rest : List.of("", " WHERE id = 1")) {
        sql.refuses(
            SqlState.INVALID_PARAMETER,
            "SELECT * FROM # FOR SYSTEM_TIME AS OF DELTA 999999" + rest);
        sql.refuses(
            SqlState.UNDEFINED_TABLE,
            "SELECT * FROM # FOR SYSTEM_TIME AS OF DELTA " + (loaded - 2) + rest);
        sql.refuses(
            SqlState.INVALID_PARAMETER,
            "SELECT * FROM # FOR SYSTEM_TIME AS OF TIMESTAMPTZ '2999-01-01'" + rest);
      }
    }
  }

  @Test
  void thePastIsReadByDeltaByTimeOrAsChanges() throws SQLException {
    String then = one.run("SELECT now()");
    assertThat(two.run("SELECT count(*) FROM # FOR SYSTEM_TIME AS OF TIMESTAMPTZ '" + then + "'"))
        .isEqualTo("2");
    one.run("DELETE FROM # WHERE id = 1");

    assertThat(two.run("SELECT count(*) FROM # FOR SYSTEM_TIME AS OF TIMESTAMPTZ '" + then + "'"))
        .isEqualTo("2");
    assertThat(two.run("SELECT id, sys_to FROM # FOR SYSTEM_TIME ALL ORDER BY id"))
        .isEqualTo("1," + (loaded + 1) + ";2,null");
    assertThat(two.run("SELECT id, sys_op FROM changes('#', " + loaded + ", " + (loaded + 1) + ")"))
        .isEqualTo("1,1");
    try (PreparedStatement read =
        two.connection()
            .prepareStatement(
                "SELECT name FROM " + table + " FOR SYSTEM_TIME AS OF DELTA ? WHERE id = 1")) {
      read.setLong(1, loaded);
      assertThat(Sql.text(read.executeQuery())).isEqualTo("a");
      read.setLong(1, loaded + 1);
      assertThat(Sql.text(read.executeQuery())).isEmpty();
    }
  }

  @Test
  void theClusterTellsOfItself() throws SQLException {
    assertThat(two.run("SELECT await_applied(" + loaded + ")")).isEqualTo("" + loaded);
    assertThat(two.run("CHECK TABLE #"))
        .matches("row,%d,2,(\\w+),t;column,%<d,2,\\1,t".formatted(loaded));
    assertThat(
            two.run(
                "SELECT table_name, engines, last_delta, oldest_hot_delta, oldest_delta FROM sys.tables WHERE table_name = '#'"))
        .isEqualTo("%s,row,column,%d,%d,%<d".formatted(table, loaded, loaded - 1));
    assertThat(
            two.run("SELECT state, count(*) FROM sys.shards WHERE table_name = '#' GROUP BY state"))
        .isEqualTo("current,128");
    assertThat(two.run("SELECT count(*) FROM sys.nodes")).isEqualTo("5");
    assertThat(two.run("SET engine = 'column'; EXPLAIN SELECT * FROM # WHERE id = 1"))
        .endsWith("at delta " + loaded + ", engine: column");
  }

  @Test
  void explainAnalyzeCountsEachStepAndNamesTheDeltaAndTheNodes() throws Exception {
    assertThat(two.run("SET engine = 'column'; EXPLAIN ANALYZE SELECT count(*) FROM #"))
        .containsPattern("Aggregate  \\(rows=1 time=[0-9.]+ ms\\)")
        .contains("at delta " + loaded + ", engine: column", "(column): 64", "Execution Time");
  }

  @Test
  void copyOutWritesInTheSessionsTimeZone() throws Exception {
    one.run("SET TIME ZONE 'asia/tokyo'");
    StringWriter out = new StringWriter();
    one.copies()
        .copyOut(
            "COPY (SELECT name, TIMESTAMPTZ '2027-01-05 00:00+00' AS t FROM "
                + table
                + " WHERE id = 1) TO STDOUT (FORMAT csv, HEADER)",
            out);
    assertThat(out.toString()).isEqualTo("name,t\na,2027-01-05 09:00:00+09\n");
  }

  @Test
  void aStatementThatRunsTooLongIsStopped() throws SQLException {
    two.refuses(
        SqlState.CANCELLED,
        "SET LOCAL statement_timeout = 50; SELECT count(*) FROM generate_series(1, 100000000000000)");
    assertThat(two.rows()).isEqualTo("1,a,10;2,b,20");
  }
}
