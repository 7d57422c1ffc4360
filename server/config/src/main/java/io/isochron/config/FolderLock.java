package io.isochron.config;

import static java.util.Objects.requireNonNull;

import io.isochron.core.disk.OwnerOnly;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Keeps other processes out of a folder, until it is closed or this process ends. */
public final class FolderLock implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(10);

  /** Closing any channel to a file drops the whole process's lock on it, so threads take turns. */
  private static final Set<Path> OPEN = ConcurrentHashMap.newKeySet();

  private final Path file;
  private final FileChannel channel;

  private FolderLock(Path file, FileChannel channel) {
    this.file = file;
    this.channel = channel;
  }

  /** Takes the lock, creating the folder if need be, and waiting for a holder that may be dying. */
  public static FolderLock take(Path folder, Duration patience) {
    long deadline = System.nanoTime() + patience.toNanos();
    do {
      Optional<FolderLock> lock = tryOn(folder.resolve("lock"));
      if (lock.isPresent()) {
        return lock.get();
      }
      LockSupport.parkNanos(POLL.toNanos());
    } while (System.nanoTime() - deadline < 0);
    throw SqlState.BAD_CONFIGURATION.error(
        folder + " is in use by another process; stop that one first");
  }

  /** Whether a process has taken this folder. Those that only ask do not see each other. */
  public static synchronized boolean isTaken(Path folder) {
    try {
      Path file = folder.toRealPath().resolve("lock");
      if (!OPEN.add(file)) {
        return true;
      }
      try (FileChannel channel = FileChannel.open(file)) {
        return channel.tryLock(0, Long.MAX_VALUE, true) == null;
      } finally {
        OPEN.remove(file);
      }
    } catch (NoSuchFileException neverTaken) {
      return false;
    } catch (IOException e) {
      throw TextFiles.failure("look at the lock of", folder, e);
    }
  }

  /** A lock on one kind of work in a folder, by a file of its own; empty if it is held. */
  public static Optional<FolderLock> tryOn(Path lockFile) {
    Path folder = requireNonNull(lockFile.toAbsolutePath().getParent());
    try {
      Path file = OwnerOnly.createFolder(folder).toRealPath().resolve(lockFile.getFileName());
      return Optional.ofNullable(OPEN.add(file) ? tryLock(file) : null);
    } catch (IOException e) {
      throw TextFiles.failure("lock", folder, e);
    }
  }

  private static @Nullable FolderLock tryLock(Path file) throws IOException {
    FileChannel channel = null;
    boolean held = false;
    try {
      channel = OwnerOnly.openToWrite(file);
      held = channel.tryLock() != null;
      return held ? new FolderLock(file, channel) : null;
    } finally {
      if (!held) {
        release(file, channel);
      }
    }
  }

  private static void release(Path file, @Nullable FileChannel channel) throws IOException {
    try {
      if (channel != null) {
        channel.close();
      }
    } finally {
      OPEN.remove(file);
    }
  }

  @Override
  public void close() {
    try {
      release(file, channel);
    } catch (IOException e) {
      throw TextFiles.failure("unlock", file, e);
    }
  }
}
