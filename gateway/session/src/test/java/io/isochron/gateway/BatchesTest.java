package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.core.error.SqlState;
import io.isochron.nodeapi.RangeCalls;
import io.isochron.nodeapi.ReadCalls;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queued changes share their work, and still take effect in their order. */
class BatchesTest extends GatewayTest {
  private static final int RUNS = 1000;

  private void batch(String sql, int runs) throws SQLException {
    try (PreparedStatement statement = two.connection().prepareStatement(sql.replace("#", table))) {
      for (int i = 1; i <= runs; i++) {
        statement.setInt(1, i);
        statement.addBatch();
      }
      statement.executeBatch();
    }
  }

  private static long lookups() {
    return CountingNetwork.calls(ReadCalls.LOOKUP)
        + CountingNetwork.calls(ReadCalls.LOOKUPS)
        + CountingNetwork.calls(RangeCalls.LOOKUP);
  }

  @Test
  void aBatchSharesItsProofsItsLookupsAndItsNumbers() throws SQLException {
    two.run(
        "CREATE TABLE #s (id SERIAL PRIMARY KEY, u INT UNIQUE, p BIGINT DEFAULT 1 REFERENCES #)");
    LaggingCatalog catalog = SmallCluster.CATALOGS.getLast();
    AtomicInteger draws = new AtomicInteger();
    catalog.intercept(
        command -> {
          draws.addAndGet(command instanceof Command.TakeNumbers ? 1 : 0);
          return command;
        });
    two.connection().setAutoCommit(false);
    long proofs = catalog.proofs();
    long lookups = lookups();
    batch("INSERT INTO #s (u) VALUES (?)", RUNS);
    two.connection().commit();
    assertThat(draws.get()).isBetween(1, RUNS / 20);
    assertThat(catalog.proofs() - proofs).isLessThan(RUNS / 20);
    assertThat(lookups() - lookups).isLessThan(RUNS);
    assertThat(one.run("SELECT count(*), max(id) FROM #s WHERE id = u")).isEqualTo("1000,1000");
  }

  @Test
  void unlikeChangesThatArrivedTogetherShareAProofAndALaterOneHasItsOwn() throws SQLException {
    LaggingCatalog catalog = SmallCluster.CATALOGS.getFirst();
    one.run("BEGIN; DELETE FROM # WHERE id = 2");
    long before = catalog.proofs();
    one.run("UPDATE # SET n = n + 1 WHERE id = 1; UPSERT INTO # VALUES (3, 'c', 0);".repeat(20));
    assertThat(catalog.proofs() - before).isEqualTo(1);
    one.run("UPDATE # SET n = n + 1 WHERE id = 1; COMMIT");
    assertThat(catalog.proofs() - before).isEqualTo(2);
    assertThat(one.rows()).isEqualTo("1,a,31;3,c,0");
  }

  @Test
  void aUniqueValuePassesOnlyToALaterStatement() throws SQLException {
    one.run("ALTER TABLE # ADD UNIQUE (n)");
    String first = "UPDATE # SET n = 20 WHERE id = 1;";
    String second = "UPDATE # SET n = 30 WHERE id = 2;";
    one.refuses(SqlState.UNIQUE_VIOLATION, first + second);
    one.run(second + first);
    assertThat(one.rows()).isEqualTo("1,a,20;2,b,30");
  }

  @Test
  void aRowRefersOnlyToThatOfAnEarlierStatement() throws SQLException {
    one.run("CREATE TABLE #h (id INT PRIMARY KEY, up INT REFERENCES #h)");
    String parent = "INSERT INTO #h VALUES (1, 1);";
    String child = "INSERT INTO #h VALUES (2, 1);";
    one.refuses(SqlState.FOREIGN_KEY_VIOLATION, child + parent);
    one.run(parent + child);
    one.refuses(
        SqlState.FOREIGN_KEY_VIOLATION, "DELETE FROM #h WHERE id = 1; DELETE FROM #h WHERE id = 2");
  }

  @Test
  void anUpdateOnConflictRefersOnlyToTheRowOfAnEarlierStatement() throws SQLException {
    one.run("CREATE TABLE #h (id INT PRIMARY KEY, u INT UNIQUE, up INT REFERENCES #h)");
    one.run("INSERT INTO #h VALUES (1, 1, 1)");
    String form = "INSERT INTO #h VALUES (%s) ON CONFLICT (u) DO UPDATE SET up = excluded.up;";
    String child = form.formatted("9, 1, 2");
    String parent = form.formatted("2, 2, NULL");
    one.refuses(SqlState.FOREIGN_KEY_VIOLATION, child + parent);
    one.run(parent + child);
    assertThat(one.run("SELECT * FROM #h ORDER BY id")).isEqualTo("1,1,2;2,2,null");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO # SELECT id + 1, name, n + 1 FROM # WHERE id = ? + 1",
        "UPSERT INTO # SELECT id + 1, name, n + 1 FROM # WHERE id = ? + 1",
        "INSERT INTO # SELECT id + 1, name, n + 1 FROM # WHERE id = ? + 1 ON CONFLICT DO NOTHING",
        "UPSERT INTO # SELECT k + 1, name, coalesce(n, 0) + 1 FROM (VALUES (?::bigint + 1)) v (k) LEFT JOIN # ON id = k"
      })
  void anInsertReadsTheRowOfTheRunBefore(String sql) throws SQLException {
    batch(sql, 50);
    assertThat(one.run("SELECT count(*), max(n) FROM #")).isEqualTo("52,70");
  }

  @Test
  void eachRunHasALaterClockThanTheOneBefore() throws SQLException {
    one.run("CREATE TABLE #e (k INT PRIMARY KEY, at TIMESTAMPTZ DEFAULT clock_timestamp())");
    batch("INSERT INTO #e (k) VALUES (?)", RUNS);
    batch("INSERT INTO #e VALUES (-?, clock_timestamp())", RUNS);
    assertThat(one.run("SELECT count(DISTINCT at) FROM #e")).isEqualTo("" + 2 * RUNS);
  }

  @Test
  void lastvalIsThatOfTheLastRun() throws SQLException {
    one.run("CREATE TABLE #s (k INT PRIMARY KEY, a SERIAL, b SERIAL)");
    one.run("INSERT INTO #s VALUES (1, 0, 0); SELECT setval('#s_b_seq', 100)");
    String form = "INSERT INTO #s (k, b) VALUES (%d, 0) ON CONFLICT (k) DO UPDATE SET b = DEFAULT;";
    assertThat(one.run(form.formatted(1) + form.formatted(2) + "SELECT lastval()")).isEqualTo("2");
  }

  @Test
  void theRunThatFailsHasItsOwnNumberAndALaterStatementGetsNoneFromBeforeIt() throws SQLException {
    one.run("CREATE TABLE #s (id SERIAL PRIMARY KEY, v INT CHECK (v <> 70))");
    assertThat(Sql.refused(SqlState.CHECK_VIOLATION, () -> two.run(inserts(100))).getDetail())
        .contains("(70, 70)");
    assertThat(two.run("SELECT currval('#s_id_seq')")).isEqualTo("70");
    long others = Long.parseLong(one.run("SELECT nextval('#s_id_seq')"));
    assertThat(two.run("SELECT nextval('#s_id_seq')")).isEqualTo("" + (others + 1));
    assertThat(Sql.refused(SqlState.CHECK_VIOLATION, () -> one.run(inserts(100))).getDetail())
        .contains("(%d, 70)".formatted(others + 71));
    assertThat(one.run("SELECT currval('#s_id_seq')")).isEqualTo("" + (others + 71));
    others = Long.parseLong(two.run("SELECT nextval('#s_id_seq')"));
    assertThat(one.run("SELECT nextval('#s_id_seq')")).isEqualTo("" + (others + 1));
  }

  private static String inserts(int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(i -> "INSERT INTO #s (v) VALUES (" + i + ")")
        .collect(Collectors.joining(";"));
  }

  @Test
  void aBatchThatOutgrowsTheGatewayIsUndoneOnTheNodesToo() throws SQLException {
    two.run("BEGIN");
    batch("INSERT INTO # (id, name) VALUES (? + 10, repeat('x', 200000))", 200);
    two.run("SAVEPOINT s");
    try {
      batch("INSERT INTO # (id, name) VALUES (300 - ?, repeat('y', 200000))", 100);
    } catch (SQLException e) {
      assertThat(e.getMessage()).startsWith("Batch entry 89 ");
      two.run("ROLLBACK TO s");
    }
    two.run("COMMIT");
    assertThat(one.run("SELECT count(*), max(id) FROM #")).isEqualTo("202,210");
  }

  @Test
  void aRowDrawsItsNumbersInTheOrderOfItsColumns() throws SQLException {
    one.run("CREATE TABLE #s (id SERIAL PRIMARY KEY, v INT)");
    assertThat(one.run("INSERT INTO #s (v) VALUES (nextval('#s_id_seq')) RETURNING *"))
        .isEqualTo("1,2");
  }
}
