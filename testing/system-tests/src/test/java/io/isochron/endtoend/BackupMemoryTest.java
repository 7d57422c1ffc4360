package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.backup.Backup;
import io.isochron.backup.BackupLocation;
import io.isochron.config.ClusterConfig;
import io.isochron.config.ConfigFile;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup spares the memory engine, so all its requests go to one small node. */
class BackupMemoryTest extends OnCluster {
  private static final String NODE = "column-1";

  @Override
  ClusterConfig configure(ClusterConfig usual, Path folder) {
    List<String> kept = List.of(NODE, "memory-1", "catalog-1", "gateway-1", "gateway-2");
    ClusterConfig config = usual;
    for (String node : usual.names()) {
      config = kept.contains(node) ? config : config.without(node);
    }
    return config;
  }

  @Override
  long memoryMb(String node) {
    return node.equals(NODE) ? 500 : 1500;
  }

  @Test
  void aBackupOfLargeRowsEndsNoNode(@TempDir Path folder) throws Exception {
    first.run("CREATE TABLE t (c INT, k INT, doc BYTEA, PRIMARY KEY (c, k)) WITH (shard_by = 'c')");
    SplittableRandom random = new SplittableRandom(1);
    byte[] doc = new byte[7_000_000];
    try (PreparedStatement upsert =
        first.connection().prepareStatement("UPSERT INTO t VALUES (?, ?, ?)")) {
      for (int row = 0; row < 28; row++) {
        random.nextBytes(doc);
        upsert.setInt(1, row / 2);
        upsert.setInt(2, row);
        upsert.setBytes(3, doc);
        upsert.execute();
      }
    }
    first.run("SELECT await_applied(last_commit_delta())");

    Backup.take(ConfigFile.in(cluster.folder()), BackupLocation.of(folder.toString(), Map.of()));

    assertThat(cluster.pids()).containsKey(NODE);
  }
}
