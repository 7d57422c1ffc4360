package io.isochron.endtoend;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.config.ClusterConfig;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** On a node with a heap of 150 MB, a query waits or fails with 53200, and the node goes on. */
class ScanMemoryTest extends OnCluster {
  private static final int ROWS = 200_000;
  private static final String NODE = "memory-1";

  @Override
  ClusterConfig configure(ClusterConfig usual, Path folder) {
    ClusterConfig config = usual;
    for (String node : usual.names()) {
      boolean kept = List.of(NODE, "row-1", "catalog-1", "gateway-1", "gateway-2").contains(node);
      config = kept ? config : config.without(node);
    }
    return config;
  }

  @Override
  Client connectTo(int gateway) throws SQLException {
    Client client = super.connectTo(gateway);
    client.run("SET engine = 'memory'");
    return client;
  }

  @Override
  long memoryMb(String node) {
    return node.equals(NODE) ? 400 : super.memoryMb(node);
  }

  @BeforeAll
  void fill() throws SQLException {
    try (Client client = connectTo(0)) {
      client.run(
          "CREATE TABLE t (id bigint PRIMARY KEY, kind bigint, note text)",
          "CREATE TABLE kinds (id bigint PRIMARY KEY, a bigint, b bigint)",
          "INSERT INTO t SELECT i, i % 15000, md5(i::text) FROM generate_series(1, " + ROWS + ") i",
          "INSERT INTO kinds SELECT i, i % 7, i * i FROM generate_series(0, 14999) i");
    }
  }

  @AfterEach
  void theNodeStillServes() throws SQLException {
    assertThat(first.number("SELECT count(*) FROM t")).isEqualTo(ROWS);
  }

  @Test
  void manyJoinsThatCarryTheirSmallSideWaitTheirTurn() throws Exception {
    String sql =
        "SELECT count(a), min(b), max(a + b) FROM t JOIN kinds ON kinds.id = kind WHERE a + kind >= 0";
    assertThat(first.rows("EXPLAIN ANALYZE " + sql))
        .anyMatch(it -> it.contains("partial aggregate"));
    Callable<List<String>> query =
        () -> {
          try (Client client = connectTo(0)) {
            return client.rows(sql);
          }
        };
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<List<String>> rows : threads.invokeAll(Collections.nCopies(3, query))) {
        assertThat(rows.get()).containsExactly(ROWS + ",0," + (14999L * 14999 + 14999 % 7));
      }
    }
  }

  @Test
  void readersThatPauseDoNotKeepOthersOut() throws SQLException {
    List<ResultSet> paused = new ArrayList<>();
    try (Client one = connectTo(0);
        Client other = connectTo(1)) {
      for (Client client : List.of(one, other)) {
        client.connection().setAutoCommit(false);
        Statement statement = client.connection().createStatement();
        statement.setFetchSize(1000);
        paused.add(statement.executeQuery("SELECT id, repeat(note, 25) FROM t ORDER BY id"));
      }
      assertThat(first.number("SELECT count(DISTINCT note) FROM t")).isEqualTo(ROWS);
      for (ResultSet rows : paused) {
        long count = 0;
        while (rows.next() && rows.getLong(1) == count + 1) {
          count++;
        }
        assertThat(count).isEqualTo(ROWS);
      }
    }
  }

  @Test
  void aSortThatOutgrowsTheNodeFails() {
    first.refusal(
        "53200",
        "SELECT repeat(note, 1000) AS long FROM t WHERE sys_shard < 6 ORDER BY long LIMIT 10000");
  }

  @Test
  void manyLongValuesInOneRowFail() {
    String columns =
        IntStream.range(0, 200)
            .mapToObj(i -> "repeat(note, " + (40_000 + i) + ")")
            .collect(joining(", "));
    first.refusal("53200", "SELECT " + columns + " FROM t WHERE id < 3");
  }
}
