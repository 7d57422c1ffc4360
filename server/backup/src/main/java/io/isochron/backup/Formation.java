package io.isochron.backup;

import io.isochron.catalog.state.CatalogState;
import io.isochron.config.ConfigFile;
import io.isochron.config.TextFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/**
 * A note beside {@code cluster.yaml}, from just before a restore forms its cluster until it has
 * ended. By it, a rerun tells the cluster that an interrupted run formed from any other.
 */
public record Formation(ConfigFile file) {
  private Path path() {
    return file.folder().resolve("forming");
  }

  /** Whether a restore got so far that it may have formed the cluster. */
  public boolean hasBegun() {
    return Files.exists(path());
  }

  void begin(UUID cluster, CatalogState backedUp) {
    TextFiles.write(path(), text(cluster, backedUp));
  }

  boolean isOf(UUID cluster, CatalogState backedUp) {
    return hasBegun() && TextFiles.read(path()).equals(text(cluster, backedUp));
  }

  public void end() {
    TextFiles.delete(path());
  }

  private static String text(UUID cluster, CatalogState backedUp) {
    return "Cluster %s is being restored from entry %s of cluster %s.\n"
        .formatted(cluster, backedUp.index(), backedUp.clusterId());
  }
}
