package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.raft.Recovery;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RecoveryTest extends OnRecoveredCluster {
  private static final int MANY = 200_000;

  private static String rows(int count, int value) {
    return IntStream.range(0, count)
        .mapToObj(id -> id + "," + value + "\n")
        .collect(Collectors.joining());
  }

  private long load(int value) throws Exception {
    return load("t", 1000, value);
  }

  /** Sets the same rows each time, and waits until every copy has them on its disk. */
  private long load(String table, int count, int value) throws Exception {
    first.copyIn(table, rows(count, value));
    long delta = first.commit();
    for (String node : cluster.config().names()) {
      Path stages = cluster.dataFolder(node).resolve("host/stage");
      while (Files.exists(stages) && stages.toFile().list().length > 0) {
        Thread.sleep(100);
      }
    }
    return delta;
  }

  @Test
  @Order(1)
  void noCopyServesALostDeltaUnderItsReusedNumber() throws Exception {
    first.run("CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)");
    load(1);
    cluster.kill("catalog-1");
    backUp("catalog-1", "backup");
    long lost = load(2);
    disconnect();
    cluster.down();
    backUp("column-1", "backup");

    rollBack("catalog-1", "backup");
    cluster.start("catalog-1");
    cluster.recover(plan());
    connect();
    assertThat(first.rowsOfEveryEngine("SELECT sum(n) FROM t")).containsExactly("1000");
    assertThat(load(3)).isEqualTo(lost);

    // As if this node had been down all along.
    cluster.kill("column-1");
    rollBack("column-1", "backup");
    cluster.start("column-1");
    first.run("SET max_wait = '5min'", "SELECT await_applied(" + lost + ")");
    assertThat(first.rowsOfEveryEngine("SELECT sum(n) FROM t")).containsExactly("3000");
  }

  /** Every node stops, so nothing but the engines' disks shows what the lost entries did. */
  @Test
  @Order(2) // By then catalog-1 is the only member.
  void theDeltasThatAreKeptCanBeReadThoughLostEntriesMovedTheirData() throws Exception {
    // One of two members has every entry, and cannot elect itself while the other stays down.
    cluster.add("catalog");
    String create = "CREATE TABLE %s (id INTEGER PRIMARY KEY, n INTEGER) WITH (engines = '%s')";
    first.run(
        create.formatted("moved", "row, column"),
        create.formatted("trimmed", "row, column"),
        create.formatted("staged", "row, column, analytic"));
    load("moved", MANY, 1);
    load("trimmed", MANY, 1);
    long trimmedAt = load("trimmed", MANY, 2);
    cluster.kill(
        "analytic-1"); // So that the next stage is still unreleased in the log that is kept.
    first.copyIn("staged", rows(MANY, 1));
    long kept = first.commit();
    cluster.kill("catalog-1");
    backUp("catalog-1", "backup");
    cluster.up();
    first.run(
        "ALTER TABLE moved SET (engines = 'memory, analytic')",
        "ALTER TABLE trimmed TRUNCATE HISTORY BEFORE DELTA " + trimmedAt);
    while (!first
        .rows("SELECT 1 FROM sys.shards WHERE table_name = 'moved' AND engine IN ('row', 'column')")
        .isEmpty()) {
      Thread.sleep(100);
    }
    load("trimmed", MANY, 3);
    disconnect();
    cluster.down();

    rollBack("catalog-1", "backup");
    wipe("column-1");
    cluster.start("catalog-1");
    Recovery plan = plan();
    assertThat(plan.lastDelta()).isEqualTo(kept);
    cluster.recover(plan);
    connect();
    first.run("SET max_wait = '1min'");
    assertThat(first.rows("SELECT sum(n) FROM trimmed")).containsExactly("400000");
    // As the manual says. It lets the emptied node be rebuilt without what has gone.
    first.run(
        "ALTER TABLE trimmed TRUNCATE HISTORY BEFORE DELTA " + trimmedAt,
        "SELECT await_applied(" + kept + ")");
    for (String engine : List.of("row", "column")) {
      first.run("SET engine = '" + engine + "'");
      assertThat(
              first.rows(
                  "SELECT (SELECT sum(n) FROM moved), (SELECT sum(n) FROM trimmed), (SELECT sum(n) FROM staged)"))
          .containsExactly("200000,400000,200000");
    }
  }
}
