package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.client.Gateways;
import io.isochron.core.disk.LocalDisk;
import io.isochron.testkit.sim.SimDisk;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RestartsTest extends OnCluster {
  /** Upserts 2,000 rows, half of them new, and returns the delta. */
  private long load(String table, int round) throws Exception {
    first.copyIn(
        table,
        IntStream.range(round * 1000, round * 1000 + 2000)
            .mapToObj(id -> id + "," + round + "\n")
            .collect(Collectors.joining()));
    return first.commit();
  }

  private void assertHolds(String table, List<Long> deltas) throws SQLException {
    for (int round = 0; round < deltas.size(); round++) {
      assertThat(
              second.rowsOfEveryEngine(
                  "SELECT count(*), sum(n) FROM %s FOR SYSTEM_TIME AS OF DELTA %d"
                      .formatted(table, deltas.get(round))))
          .containsExactly((round + 2) * 1000 + "," + (500L * round * (round + 1) + 1000L * round));
    }
  }

  private void reconnect() throws SQLException {
    disconnect();
    connect();
  }

  @Test
  void writesAndReadsGoOnWhileEachNodeInTurnIsKilledAndRestarted() throws Exception {
    first.run("CREATE TABLE rolling (id INTEGER PRIMARY KEY, n INTEGER)");
    String groups = "SELECT id % 7 AS g, count(*), sum(n), min(n) FROM rolling";
    first.run("CREATE MATERIALIZED VIEW summed AS " + groups + " GROUP BY 1");
    List<Long> deltas = new ArrayList<>();
    for (String node : cluster.config().names()) {
      cluster.kill(node);
      disconnect();
      first = connectTo(node.equals("gateway-1") ? 1 : 0);
      deltas.add(load("rolling", deltas.size()));
      assertThat(first.rows("SELECT max(n) FROM rolling"))
          .containsExactly("" + (deltas.size() - 1));
      for (long delta : List.of(deltas.getLast(), deltas.get(deltas.size() / 2))) {
        String at = " FOR SYSTEM_TIME AS OF DELTA " + delta;
        assertThat(first.rows("SELECT * FROM summed" + at + " ORDER BY 1"))
            .hasSize(7)
            .isEqualTo(first.rows(groups + at + " GROUP BY 1 ORDER BY 1"));
      }
      cluster.start(node);
      cluster.awaitServing(node);
      reconnect();
    }
    assertHolds("rolling", deltas);
  }

  @Test
  void sequencesAndConstraintsOutliveACrashOfEveryNode() throws Exception {
    first.run(
        "CREATE TABLE client (id SERIAL, vat TEXT UNIQUE, token UUID DEFAULT gen_random_uuid())",
        "INSERT INTO client (vat) VALUES ('a'), ('b')",
        "ALTER TABLE client ADD PRIMARY KEY (id)",
        "CREATE TABLE bill (client INT REFERENCES client, total INT CHECK (total > 0))",
        "BEGIN",
        "INSERT INTO client (vat) VALUES ('never committed')");
    cluster.config().names().forEach(cluster::kill);
    cluster.up();
    reconnect();
    assertThat(second.number("INSERT INTO client DEFAULT VALUES RETURNING id")).isEqualTo(4);
    second.refusal("23505", "INSERT INTO client (vat) VALUES ('b')");
    second.refusal("23503", "INSERT INTO bill VALUES (3, 1)");
    second.refusal("23514", "INSERT INTO bill VALUES (2, 0)");
    assertThat(first.rowsOfEveryEngine("SELECT * FROM client ORDER BY id")).hasSize(3);
  }

  @Test
  void aStoppingGatewayLetsATransactionFinishAndThenSendsItsClientAway() throws Exception {
    first.run("CREATE TABLE drained (id INTEGER PRIMARY KEY)");
    try (Client idle = connectTo(0)) {
      first.run("BEGIN", "INSERT INTO drained VALUES (1)");
      var stopped = CompletableFuture.runAsync(() -> cluster.stop("gateway-1"));
      while (idle.connection().isValid(0)) {
        Thread.sleep(50);
      }
      assertThat(second.rows("SELECT state FROM sys.nodes WHERE name = 'gateway-1'"))
          .containsExactly("down");
      first.run("INSERT INTO drained VALUES (2)", "COMMIT");
      stopped.join();
    } finally {
      cluster.up();
    }
    assertThat(first.connection().isValid(0)).isFalse();
    assertThat(second.rows("SELECT count(*) FROM drained")).containsExactly("2");
  }

  /** Reads as the manual says a client should, and counts the answers. */
  private long readUntil(CompletableFuture<?> done) throws SQLException {
    Gateways gateways = new Gateways(cluster.connection());
    long answers = 0;
    while (!done.isDone()) {
      try (Client client = new Client(gateways.connect(0, Duration.ZERO))) {
        for (; !done.isDone(); answers++) {
          assertThat(client.rows("SELECT n FROM steady WHERE id = ?", (int) answers % 2000))
              .containsExactly("0");
          assertThat(client.number("SELECT count(*) FROM steady")).isEqualTo(2000);
        }
      } catch (SQLException e) {
        assertThat(e.getSQLState()).as(e.toString()).isIn("57P01", "08006");
      }
    }
    return answers;
  }

  @Test
  void noReadFailsDuringARollingRestart() throws Exception {
    first.run("CREATE TABLE steady (id INTEGER PRIMARY KEY, n INTEGER)");
    load("steady", 0);
    var restarted =
        CompletableFuture.runAsync(
            () -> {
              for (String node :
                  List.of(
                      "gateway-1", "catalog-1", "catalog-2", "catalog-3", "memory-1", "column-1")) {
                cluster.stop(node);
                cluster.up();
              }
            });
    try {
      assertThat(readUntil(restarted)).isPositive();
    } finally {
      restarted.join();
    }
  }

  @Test
  void everyDeltaSurvivesKillingAllNodesAtOnceAndAnOpenWriteDoesNot() throws Exception {
    first.run("CREATE TABLE durable (id INTEGER PRIMARY KEY, n INTEGER)");
    List<Long> deltas = new ArrayList<>(List.of(load("durable", 0), load("durable", 1)));
    second.run("BEGIN", "UPSERT INTO durable VALUES (-1, 1000)");
    cluster.pids().values().forEach(pid -> ProcessHandle.of(pid).orElseThrow().destroyForcibly());
    cluster.down();
    cluster.up();
    reconnect();
    deltas.add(load("durable", 2));
    assertHolds("durable", deltas);
  }

  @Test
  void awaitAppliedSkipsNoCopyAndAWipedNodeRebuildsItself() throws Exception {
    first.run("CREATE TABLE wiped (id INTEGER PRIMARY KEY, n INTEGER)");
    List<Long> deltas = new ArrayList<>(List.of(load("wiped", 0), load("wiped", 1)));
    // Once the stages have gone, only a rebuild can bring the node back.
    awaitNoStages("column-1");
    cluster.kill("column-1");
    new LocalDisk(cluster.dataFolder("column-1").getParent(), SimDisk.CLUSTER).delete("data");
    deltas.add(load("wiped", 2));
    first.run("SET max_wait = '1s'");
    assertThat(
            first.refusal("55000", "SELECT await_applied(" + deltas.getLast() + ")").getMessage())
        .contains("column-1");
    assertThat(first.rows("SELECT DISTINCT state FROM sys.shards WHERE node = 'column-1'"))
        .containsExactly("down");

    cluster.start("column-1");
    first.run("SET max_wait = '5min'", "SELECT await_applied(" + deltas.getLast() + ")");
    assertHolds("wiped", deltas);
  }
}
