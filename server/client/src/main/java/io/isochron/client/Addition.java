package io.isochron.client;

import io.isochron.config.ConfigFile;
import io.isochron.config.FolderLock;
import io.isochron.config.TextFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The mark of a node that {@code cluster add} has yet to finish: a file beside {@code
 * cluster.yaml}, locked while that command runs. It is made and removed under the folder's lock.
 */
record Addition(Path mark, FolderLock lock) implements AutoCloseable {
  private static Path mark(ConfigFile file, String node) {
    return file.folder().resolve("adding-" + node);
  }

  static boolean isUnfinished(ConfigFile file, String node) {
    return Files.exists(mark(file, node));
  }

  /** Empty while another command has it. */
  static Optional<Addition> take(ConfigFile file, String node) {
    Path mark = mark(file, node);
    return FolderLock.tryOn(mark).map(lock -> new Addition(mark, lock));
  }

  static void forget(ConfigFile file, String node) {
    TextFiles.delete(mark(file, node));
  }

  void finish() {
    TextFiles.delete(mark);
  }

  @Override
  public void close() {
    lock.close();
  }
}
