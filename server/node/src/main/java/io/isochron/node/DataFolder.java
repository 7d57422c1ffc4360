package io.isochron.node;

import io.isochron.config.FolderLock;
import io.isochron.config.TextFiles;
import io.isochron.core.bytes.Codec;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.core.disk.LocalDisk;
import io.isochron.core.disk.SmallFile;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's data folder, locked for as long as it is open, and the record of whose it is. */
final class DataFolder implements AutoCloseable {
  /** The file that says whose the folder is. It is written once. */
  static final String IDENTITY = "identity";

  private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);
  private static final FileKind KIND = new FileKind("IDEN");

  /** The file that names the cluster cannot need that name in order to be read. */
  private static final UUID NO_CLUSTER = new UUID(0, 0);

  private record Identity(UUID cluster, String node) {}

  private final Path path;
  private final String node;
  private final FolderLock lock;
  private final SmallFile<Identity> file;

  DataFolder(Path path, String node, Duration patience) {
    this.path = path;
    this.node = node;
    lock = FolderLock.take(path, patience);
    TextFiles.restrict(path);
    LocalDisk.syncPathTo(path);
    file =
        new SmallFile<>(new LocalDisk(path, NO_CLUSTER), IDENTITY, KIND, Codec.of(Identity.class));
  }

  VersionFile version() {
    return new VersionFile(disk(NO_CLUSTER));
  }

  Path path() {
    return path;
  }

  /** The cluster that the folder belongs to, if any yet. Refuses the folder of another node. */
  Optional<UUID> cluster() {
    Optional<Identity> identity;
    try {
      identity = file.read();
    } catch (IsochronException e) {
      if (e.state() != SqlState.DAMAGED) {
        throw e;
      }
      // Safe, since every other file's header names its cluster too.
      LOG.warn("The identity will be written again: {}", e.getMessage());
      return Optional.empty();
    }
    if (identity.isPresent() && !identity.get().node().equals(node)) {
      throw SqlState.BAD_CONFIGURATION.error(
          "%s holds the data of %s; give %s its own data folder or an empty one"
              .formatted(path, identity.get().node(), node));
    }
    return identity.map(Identity::cluster);
  }

  /** Opens it for a cluster's files, without recording that it belongs there. */
  Disk disk(UUID cluster) {
    return new LocalDisk(path, cluster);
  }

  /** Records that the folder belongs to a cluster, and opens it for that cluster's files. */
  Disk claim(UUID cluster) {
    if (cluster().isEmpty()) {
      file.write(new Identity(cluster, node));
    }
    return disk(cluster);
  }

  @Override
  public void close() {
    lock.close();
  }
}
