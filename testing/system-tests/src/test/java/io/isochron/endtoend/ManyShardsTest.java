package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.config.ClusterConfig;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class ManyShardsTest extends OnCluster {
  private static final List<String> ENGINES = List.of("row", "column", "memory", "analytic");

  @Override
  ClusterConfig configure(ClusterConfig usual, Path folder) {
    ClusterConfig config = usual.without("catalog-2").without("catalog-3");
    for (String engine : ENGINES) {
      config = config.without(engine + "-2");
    }
    return config;
  }

  @Test
  void everyOneOf1024ShardsOutlivesARestartOfAllNodes() throws Exception {
    first.run(
        "SET max_wait = '5min'",
        "CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT) WITH (shards = 1024)",
        "INSERT INTO t SELECT g, g FROM generate_series(1, 50000) g",
        "SELECT await_applied(last_commit_delta())");
    for (String engine : ENGINES) {
      awaitNoStages(engine + "-1");
    }

    cluster.config().names().forEach(cluster::kill);
    cluster.up();

    try (Client again = connectTo(0)) {
      again.run("SET max_wait = '2min'");
      assertThat(
              again.rowsOfEveryEngine("SELECT count(DISTINCT sys_shard) || ' ' || sum(v) FROM t"))
          .containsExactly("1024 1250025000");
    }
  }
}
