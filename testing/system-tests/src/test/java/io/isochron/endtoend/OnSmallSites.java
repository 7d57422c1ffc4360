package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.config.ClusterConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;

/** Tests that kill commands, against two sites with one catalog member each. */
abstract class OnSmallSites extends OnTwoSites {
  static final String ALL =
      "SELECT sys_from, sys_to, count(*), sum(n) FROM t FOR SYSTEM_TIME ALL GROUP BY 1, 2 ORDER BY 1, 2";

  @Override
  ClusterConfig configure(ClusterConfig usual, Path folder) {
    return ClusterConfig.local(
        usual.node("gateway-1").sqlPort().listen().port(),
        Map.of("catalog", 1, "row", 1, "column", 1, "memory", 0, "analytic", 0));
  }

  long write() throws SQLException {
    return first.commit(
        "CREATE TABLE IF NOT EXISTS t (id INTEGER PRIMARY KEY, n BIGINT) WITH (shards = 2)",
        "UPSERT INTO t SELECT g, g + read_delta() FROM generate_series(1, 20000) g");
  }

  /** Runs a command once for each moment, after a write, until a run ends before its kill. */
  void killAt(List<Callable<Boolean>> moments, ProcessBuilder command) throws Exception {
    for (Callable<Boolean> moment : moments) {
      write();
      if (!killAt(moment, command)) {
        return;
      }
    }
  }

  /** Kills a command as soon after a moment as it can. Returns false if it succeeded first. */
  boolean killAt(Callable<Boolean> moment, ProcessBuilder command) throws Exception {
    Path output = cluster.folder().resolve("killed.log");
    Process process = command.redirectOutput(output.toFile()).start();
    while (process.isAlive() && !moment.call()) {
      Thread.sleep(2);
    }
    int exit = process.destroyForcibly().waitFor();
    assertThat(exit).as(Files.readString(output)).isIn(0, 137);
    return exit != 0;
  }

  static Callable<Boolean> exists(Path site, String name) {
    return () -> Files.exists(site.resolve(name));
  }
}
