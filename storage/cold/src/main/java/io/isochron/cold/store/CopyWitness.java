package io.isochron.cold.store;

import io.isochron.core.disk.Disk;
import io.isochron.core.disk.LocalDisk;
import io.isochron.core.error.IsochronException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a copy of a store that is the root of a file system, since all such roots have one inode.
 * It is a folder in the store that holds its own inode as an entry's name, which a copy
 * contradicts.
 */
record CopyWitness(Path store, UUID clusterId) {
  static final String NAME = ".place";
  private static final Logger LOG = LoggerFactory.getLogger(CopyWitness.class);

  /** A store that is full or read-only goes without, and a copy of it then passes for it. */
  void leave() {
    try {
      Disk place = new LocalDisk(store.resolve(NAME), clusterId);
      if (place.list().isEmpty()) {
        place.folder(Long.toHexString(place.identity()));
      }
    } catch (UncheckedIOException | IsochronException e) {
      LOG.debug("no witness can be left in {}: {}", store, e.getMessage());
    }
  }

  /** Zero for the original, and for a store without a witness. Else it differs between copies. */
  long copy() {
    if (LocalDisk.isMountRoot(store)) {
      leave();
    }
    if (!Files.isDirectory(store.resolve(NAME))) {
      return 0;
    }
    Disk place = new LocalDisk(store.resolve(NAME), clusterId);
    List<String> names = place.list();
    long inode = place.identity();
    return names.isEmpty() || names.contains(Long.toHexString(inode))
        ? 0
        : Long.rotateLeft(inode, Integer.SIZE);
  }
}
