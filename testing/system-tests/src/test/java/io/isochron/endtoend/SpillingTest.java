package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.isochron.config.ClusterConfig;
import io.isochron.core.run.Cores;
import io.isochron.testkit.tools.Tools;
import java.io.File;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Reports over many times the 32 MB that a query may hold on a gateway with a heap of 256 MB. */
class SpillingTest extends OnCluster {
  private static final String GATEWAY = "gateway-1";
  private static final String ROWS =
      "(SELECT i, md5(i::text) AS name, i % 1000 AS payer FROM generate_series(1, 800000) g (i))";

  @Override
  ClusterConfig configure(ClusterConfig usual, Path folder) {
    ClusterConfig config = usual;
    for (String node : usual.names()) {
      boolean kept = List.of("column-1", "row-1", "catalog-1", GATEWAY, "gateway-2").contains(node);
      config = kept ? config : config.without(node);
    }
    return config;
  }

  @Override
  long memoryMb(String node) {
    return node.equals(GATEWAY) ? 256 : super.memoryMb(node);
  }

  private File[] scratchFiles() {
    return cluster.dataFolder(GATEWAY).resolve("scratch").toFile().listFiles();
  }

  private List<String> rowsOf(int gateway, String sql) throws SQLException {
    try (Client client = connectTo(gateway)) {
      return client.rows(sql);
    }
  }

  @Test
  void reportsThatComeTogetherAllGetTheRowsThatALargerGatewayGives() throws Exception {
    first.run(
        "CREATE TABLE t (i int PRIMARY KEY, name text, payer int)",
        "UPSERT INTO t SELECT * FROM " + ROWS + " r");
    String twice = "SELECT count(*) FROM (SELECT name FROM t GROUP BY 1 HAVING count(*) > 1) d";
    String join = "SELECT a.i, b.i FROM t a JOIN t b USING (name) LIMIT 3 OFFSET 700000";
    List<String> reports =
        List.of(
            twice,
            join,
            "SELECT DISTINCT name FROM t LIMIT 3 OFFSET 700000",
            "SELECT i FROM t ORDER BY name LIMIT 3 OFFSET 400000",
            "SELECT sum(r * i) FROM (SELECT i, rank() OVER (PARTITION BY payer = 0 ORDER BY name) r FROM t) w",
            "SELECT count(DISTINCT name), percentile_disc(0.5) WITHIN GROUP (ORDER BY name) FROM t");
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<List<String>>> answers =
          clients.invokeAll(
              reports.stream().<Callable<List<String>>>map(sql -> () -> rowsOf(0, sql)).toList());
      for (int i = 0; i < reports.size(); i++) {
        assertThat(answers.get(i).get()).isNotEmpty().isEqualTo(second.rows(reports.get(i)));
      }
      assertThat(answers.getFirst().get()).containsExactly("0");
    }
    assertThat(first.rows("EXPLAIN ANALYZE " + join))
        .anyMatch(it -> it.startsWith("Scratch files"));
    assertThat(scratchFiles()).isEmpty();
  }

  @Test
  void aGatewayWithOtherCoresComputesASliceAndItsDeathChangesNoAnswer() throws Exception {
    int[] cores = Cores.ofProcess().stream().toArray();
    assumeTrue(cores.length > 1);
    second.run(
        "CREATE TABLE sliced (i int PRIMARY KEY, name text, payer int)",
        "UPSERT INTO sliced SELECT * FROM " + ROWS + " r");
    String join = "SELECT sum(a.i + b.payer) FROM sliced a JOIN sliced b USING (name)";
    String sum = Long.toString(800_000L * 800_001 / 2 + 800L * 999 * 1000 / 2);
    assertThat(second.rows("EXPLAIN ANALYZE " + join)).noneMatch(it -> it.contains("Slice on"));

    for (int i = 0; i < 2; i++) {
      long pid = cluster.pids().get("gateway-" + (i + 1));
      Tools.run(cluster.folder(), List.of("taskset", "-pc", "" + cores[i], "" + pid));
    }
    // A gateway that is slow to offer its help is left out.
    Pattern whole = Pattern.compile("Slice on gateway-1  \\(rows=1 ");
    while (second.rows("EXPLAIN ANALYZE " + join).stream().noneMatch(whole.asPredicate())) {
      Thread.sleep(100);
    }
    assertThat(second.rows(join)).containsExactly(sum);

    try (ExecutorService client = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<List<String>> answer = client.submit(() -> rowsOf(1, join));
      Thread.sleep(150);
      cluster.kill(GATEWAY);
      assertThat(answer.get()).containsExactly(sum);
    } finally {
      cluster.start(GATEWAY);
      cluster.awaitServing(GATEWAY);
    }
  }

  @Test
  void aGatewayThatWasKilledDeletesItsScratchFilesWhenItStarts() throws Exception {
    first.connection().setAutoCommit(false);
    PreparedStatement sort =
        first.connection().prepareStatement("SELECT * FROM " + ROWS + " r ORDER BY name");
    sort.setFetchSize(1);
    ResultSet suspended = sort.executeQuery();
    assertThat(suspended.next()).isTrue();
    cluster.kill(GATEWAY);
    assertThat(scratchFiles()).isNotEmpty();
    cluster.start(GATEWAY);
    cluster.awaitServing(GATEWAY);
    assertThat(scratchFiles()).isEmpty();
  }
}
