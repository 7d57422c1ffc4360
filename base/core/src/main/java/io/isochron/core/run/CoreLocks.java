package io.isochron.core.run;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * Shows a machine's nodes which cores are claimed. A claim is a lock on that core's byte of an
 * empty file, so it ends with its process. Where the system refuses a lock, the core is simply
 * shared, which is no reason to stop a node. One thread at a time.
 */
final class CoreLocks implements OwnCores.Claims {
  private final FileChannel file;
  private final Map<Integer, FileLock> held = new HashMap<>();

  CoreLocks(Path folder) throws IOException {
    // Catalog members read every file in that folder, which would end their own locks on it.
    Path own = Files.createDirectories(folder.resolve("cores"));
    file = FileChannel.open(own.resolve("claims"), CREATE, READ, WRITE);
  }

  CoreLocks(FileChannel file) {
    this.file = file;
  }

  @Override
  public boolean take(int core) {
    try {
      FileLock lock = file.tryLock(core, 1, false);
      if (lock != null) {
        held.put(core, lock);
      }
      return lock != null;
    } catch (IOException refused) {
      return false;
    }
  }

  @Override
  public void giveUp(int core) {
    try (var _ = held.remove(core)) {
      // Closing a lock releases it.
    } catch (IOException refused) {
      // Other nodes then keep off the core until this one ends.
    }
  }

  @Override
  public boolean isTaken(int core) {
    if (held.containsKey(core)) {
      return true;
    }
    try (FileLock trial = file.tryLock(core, 1, true)) {
      return trial == null;
    } catch (IOException refused) {
      return false;
    }
  }
}
