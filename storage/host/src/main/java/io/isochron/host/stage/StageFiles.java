package io.isochron.host.stage;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Codec;
import io.isochron.core.disk.BlockReader;
import io.isochron.core.disk.BlockRef;
import io.isochron.core.disk.BlockWriter;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.core.disk.LogFile;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Locks;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.nodeapi.StagedChunk;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The files of one write's stage: logs of chunks, for all its shards together so that one sync
 * seals them all. There is one, unless a seal, a restart or a full disk came in between; or none
 * while the stage is small enough for the {@link SharedLog}. Thread-safe.
 */
final class StageFiles {
  private static final FileKind KIND = new FileKind("STAG");
  private static final Codec<StagedChunk> CODEC = Codec.of(StagedChunk.class);

  /** Syncing as the rows arrive leaves the seal little to wait for. */
  private static final long SYNC_AHEAD_BYTES = 16 << 20;

  record Location(String file, BlockRef block) {}

  private record OpenLog(String file, BlockWriter writer, ByteSink encoded) {}

  private final Scheduler scheduler;
  private final Disk disk;
  private final Supplier<String> names;
  private final SharedLog shared;
  private final long write;
  private final AtomicLong offeredBytes = new AtomicLong();
  private final AtomicLong sharedAppends = new AtomicLong();
  private final RetryingTask syncAhead;
  private final AtomicLong bytes = new AtomicLong();
  private volatile boolean deleted;

  /** Held through a sync, so that finding nothing unsynced means that all is durable. */
  private final ReentrantLock syncing = new ReentrantLock();

  private final ReentrantLock writing = new ReentrantLock();

  // Guarded by writing.
  private final List<String> files = new ArrayList<>();
  private final Set<String> unsynced = new TreeSet<>();
  private boolean hasUnsyncedNames;
  private volatile long unsyncedBytes;
  private @Nullable OpenLog log;

  StageFiles(Scheduler scheduler, Disk disk, Supplier<String> names, SharedLog shared, long write) {
    this.scheduler = scheduler;
    this.disk = disk;
    this.names = names;
    this.shared = shared;
    this.write = write;
    syncAhead = new RetryingTask(scheduler, "syncing a stage", this::syncUnlessDeleted);
  }

  long bytes() {
    return bytes.get();
  }

  boolean isDeleted() {
    return deleted;
  }

  List<Location> append(List<StagedChunk> chunks) {
    long added = chunks.stream().mapToLong(chunk -> chunk.packed().length).sum();
    if (chunks.isEmpty() || !shared.takes(offeredBytes.addAndGet(added))) {
      return appendToOwn(chunks);
    }
    requireKept();
    List<Location> locations = shared.append(write, chunks);
    sharedAppends.accumulateAndGet(shared.appends(), Math::max);
    return locations;
  }

  private List<Location> appendToOwn(List<StagedChunk> chunks) {
    List<Location> locations = new ArrayList<>();

    Locks.holding(
        writing,
        () -> {
          requireKept();
          if (log != null && log.writer.isOutdated()) {
            endLog();
          }
          boolean beginsLog = log == null;
          long bytesBefore = bytes.get();
          try {
            for (StagedChunk chunk : chunks) {
              OpenLog open = log != null ? log : beginLog();
              ByteSink encoded = open.encoded.inFormat(open.writer.format());
              encoded.truncate(0);
              CODEC.write(chunk, encoded);
              locations.add(
                  new Location(open.file, open.writer.append(encoded.array(), 0, encoded.size())));
              unsynced.add(open.file);
              long behind = unsyncedBytes + encoded.size();
              unsyncedBytes = behind;
              bytes.addAndGet(encoded.size());
            }
            if (log != null) {
              log.writer.flush();
            }
          } catch (IsochronException e) {
            if (beginsLog) {
              discardLog(); // Or each retry on a full disk would leave one more file.
              bytes.set(bytesBefore);
            } else {
              endLog(); // It may end in a torn block, which would hide all that followed.
            }
            throw e;
          }
        });
    return locations;
  }

  /** Whether a seal would have much to wait for. */
  private boolean isFarBehind() {
    return unsyncedBytes >= SYNC_AHEAD_BYTES;
  }

  /** Syncs in the background, if there is much to sync. */
  void syncAhead() {
    if (isFarBehind()) {
      syncAhead.wake();
    }
  }

  StagedChunk read(Location location) {
    if (SharedLog.owns(location.file)) {
      return shared.read(location);
    }
    try (BlockReader reader = BlockReader.open(disk, location.file, KIND)) {
      return CODEC.read(reader.read(location.block));
    }
  }

  /** Makes durable all that was appended before the call. Not for a pool's thread. */
  void seal() {
    Locks.holding(writing, this::endLog);
    shared.syncThrough(sharedAppends.get());
    syncUnlessDeleted();
    requireKept();
  }

  /** Takes over a file of an earlier run, which may have died before syncing it. */
  void recover(String file, BiConsumer<StagedChunk, Location> visitor) {
    Locks.holding(writing, () -> adopt(file));
    bytes.addAndGet(disk.usedBytes(file));
    LogFile.recover(
        disk,
        file,
        KIND,
        (block, payload) -> visitor.accept(CODEC.read(payload), new Location(file, block)));
  }

  void delete() {
    Locks.holding(
        writing,
        () -> {
          deleted = true;
          endLog();
        });
    if (!files.isEmpty()) {
      Locks.holding(
          syncing, () -> scheduler.run(Scheduler.Pool.SYNC, () -> files.forEach(disk::delete)));
    }
  }

  private OpenLog beginLog() {
    String file = names.get();
    log = new OpenLog(file, new BlockWriter(disk, file, KIND), new ByteSink());
    adopt(file);
    return log;
  }

  private void adopt(String file) {
    files.add(file);
    unsynced.add(file);
    hasUnsyncedNames = true;
  }

  private void endLog() {
    if (log != null) {
      log.writer.close();
      log = null;
    }
  }

  /** Deletes a log that no caller has a location in, and that no sync has seen. */
  private void discardLog() {
    if (log != null) {
      String file = log.file;
      endLog();
      files.remove(file);
      unsynced.remove(file);
      disk.delete(file);
    }
  }

  private void syncUnlessDeleted() {
    Locks.holding(
        syncing,
        () -> {
          List<String> dirty = new ArrayList<>();
          boolean names;
          writing.lock();
          try {
            dirty.addAll(unsynced);
            names = hasUnsyncedNames;
            unsynced.clear();
            hasUnsyncedNames = false;
            unsyncedBytes = 0;
          } finally {
            writing.unlock();
          }
          if (!deleted && !dirty.isEmpty()) {
            scheduler.run(Scheduler.Pool.SYNC, () -> sync(dirty, names));
          }
        });
  }

  private void sync(List<String> dirty, boolean names) {
    dirty.forEach(file -> syncOrStop(disk, file));
    if (names) {
      disk.sync();
    }
    if (bytes.get() >= SYNC_AHEAD_BYTES) {
      // The next rows can then use the same pages. Fresh ones are slow in a virtual machine.
      dirty.forEach(disk::evict);
    }
  }

  /** The file is no longer marked unsynced, so carrying on could confirm what is not on disk. */
  static void syncOrStop(Disk disk, String file) {
    try (Disk.Input input = disk.open(file)) {
      input.sync();
    } catch (IsochronException e) {
      throw new IllegalStateException("cannot sync " + disk.describe(file), e);
    }
  }

  private void requireKept() {
    if (deleted) {
      throw SqlState.UNAVAILABLE.error("the write is over, and its stage is gone");
    }
  }
}
