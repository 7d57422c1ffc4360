package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.config.ClusterConfig;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Many lookups of long rows at once, on nodes of 400 MB. */
class LookupMemoryTest extends OnCluster {
  private static final List<String> ENGINES = List.of("row-1", "column-1");
  private static final int CLIENTS = 32;

  @Override
  ClusterConfig configure(ClusterConfig usual, Path folder) {
    ClusterConfig config = usual;
    for (String node : usual.names()) {
      boolean kept =
          ENGINES.contains(node) || node.equals("catalog-1") || node.startsWith("gateway");
      config = kept ? config : config.without(node);
    }
    return config;
  }

  @Override
  long memoryMb(String node) {
    return ENGINES.contains(node) ? 400 : node.equals("gateway-1") ? 3000 : super.memoryMb(node);
  }

  @BeforeAll
  void fill() throws SQLException {
    try (Client client = connectTo(0)) {
      client.run(
          "SET max_wait = '5min'",
          "CREATE TABLE t (a int, b int, g int, v text, PRIMARY KEY (a, b)) WITH (shards = 1)",
          "CREATE INDEX ON t (g)");
      for (int b = 1; b <= 8; b++) {
        client.run("UPSERT INTO t SELECT 1, %d, 1, repeat(md5('%d'), 220000)".formatted(b, b));
      }
      client.run("SELECT await_applied(last_commit_delta())");
    }
  }

  @ParameterizedTest
  @CsvSource({"row, g = 1, 8", "column, a = 1 AND b < 3, 2"})
  void theyEndNoNode(String engine, String condition, int rows) throws Exception {
    Callable<List<String>> query =
        () -> {
          try (Client client = connectTo(0)) {
            client.run("SET max_wait = '5min'", "SET engine = '" + engine + "'");
            return client.rows("SELECT octet_length(v) FROM t WHERE " + condition);
          }
        };

    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<List<String>> found : threads.invokeAll(Collections.nCopies(CLIENTS, query))) {
        assertThat(found.get()).hasSize(rows).containsOnly("7040000");
      }
    }
  }

  @Test
  void theVersionsOfOneLongRowAreRead() throws SQLException {
    first.run("CREATE TABLE h (k int PRIMARY KEY, v text) WITH (shards = 1)");
    for (int n = 0; n < 10; n++) {
      first.run("UPSERT INTO h SELECT 1, repeat(md5('%d'), 220000)".formatted(n));
    }

    assertThat(first.rows("SELECT v FROM h FOR SYSTEM_TIME ALL")).hasSize(10);
  }
}
