package io.isochron.host.stage;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Codec;
import io.isochron.core.disk.BlockReader;
import io.isochron.core.disk.BlockRef;
import io.isochron.core.disk.BlockWriter;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Chore;
import io.isochron.core.run.Locks;
import io.isochron.core.run.Scheduler;
import io.isochron.protocol.Chunk;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of one write's stage: logs of chunks, for all its shards together so that one sync
 * seals them all. There is one, unless a seal, a restart or a full disk came in between.
 * Thread-safe.
 */
final class StageFiles {
  private static final Logger LOG = LoggerFactory.getLogger(StageFiles.class);
  private static final FileKind KIND = new FileKind("STAG", 1);
  private static final Codec<Chunk> CODEC = Codec.of(Chunk.class);

  /** Syncing as the rows arrive leaves the seal little to wait for. */
  private static final long SYNC_AHEAD_BYTES = 16 << 20;

  record Location(String file, BlockRef block) {}

  private record OpenLog(String file, BlockWriter writer) {}

  private final Scheduler scheduler;
  private final Disk disk;
  private final Supplier<String> names;
  private final Chore syncAhead;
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

  StageFiles(Scheduler scheduler, Disk disk, Supplier<String> names) {
    this.scheduler = scheduler;
    this.disk = disk;
    this.names = names;
    syncAhead = new Chore(scheduler, "syncing a stage", this::syncUnlessDeleted);
  }

  long bytes() {
    return bytes.get();
  }

  boolean isDeleted() {
    return deleted;
  }

  List<Location> append(List<Chunk> chunks) {
    List<Location> locations = new ArrayList<>();
    ByteSink encoded =
        new ByteSink(chunks.stream().mapToInt(it -> it.packed().length).max().orElse(0) + 64);
    Locks.holding(
        writing,
        () -> {
          requireKept();
          boolean beginsLog = log == null;
          long bytesBefore = bytes.get();
          try {
            for (Chunk chunk : chunks) {
              OpenLog open = log != null ? log : beginLog();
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
  boolean isFarBehind() {
    return unsyncedBytes >= SYNC_AHEAD_BYTES;
  }

  /** Syncs in the background, if there is much to sync. */
  void syncAhead() {
    if (isFarBehind()) {
      syncAhead.wake();
    }
  }

  Chunk read(Location location) {
    try (BlockReader reader = BlockReader.open(disk, location.file, KIND)) {
      return CODEC.read(reader.read(location.block));
    }
  }

  /** Makes durable all that was appended before the call. Not for a pool's thread. */
  void seal() {
    Locks.holding(writing, this::endLog);
    syncUnlessDeleted();
    requireKept();
  }

  /** Takes over a file of an earlier run, which may have died before syncing it. */
  void recover(String file, BiConsumer<Chunk, Location> visitor) {
    Locks.holding(writing, () -> adopt(file));
    try (BlockReader reader = BlockReader.open(disk, file, KIND)) {
      bytes.addAndGet(reader.size());
      if (!reader.forEachIntact(
          (block, payload) -> visitor.accept(CODEC.read(payload), new Location(file, block)))) {
        LOG.warn("{} is torn or damaged; peers will supply what it lacks", disk.describe(file));
      }
    } catch (IsochronException e) {
      if (e.state() != SqlState.DAMAGED) {
        throw e;
      }
      LOG.warn("{}; peers will supply what it held", e.getMessage());
    }
  }

  void delete() {
    Locks.holding(
        writing,
        () -> {
          deleted = true;
          endLog();
        });
    Locks.holding(
        syncing, () -> scheduler.run(Scheduler.Pool.SYNC, () -> files.forEach(disk::delete)));
  }

  private OpenLog beginLog() {
    String file = names.get();
    log = new OpenLog(file, new BlockWriter(disk, file, KIND));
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
    for (String file : dirty) {
      try (Disk.Input input = disk.open(file)) {
        input.sync();
      } catch (IsochronException e) {
        // The file is no longer marked unsynced, so carrying on could confirm what is not on disk.
        throw new IllegalStateException("cannot sync " + disk.describe(file), e);
      }
    }
    if (names) {
      disk.sync();
    }
    if (bytes.get() >= SYNC_AHEAD_BYTES) {
      // The next rows can then use the same pages. Fresh ones are slow in a virtual machine.
      dirty.forEach(disk::evict);
    }
  }

  private void requireKept() {
    if (deleted) {
      throw SqlState.UNAVAILABLE.error("the write is over, and its stage is gone");
    }
  }
}
