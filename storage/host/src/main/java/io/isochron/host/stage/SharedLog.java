package io.isochron.host.stage;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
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
import io.isochron.core.run.Scheduler;
import io.isochron.host.follow.Deletions;
import io.isochron.nodeapi.StagedChunk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.ReentrantLock;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One log for the chunks of all small stages on a node. Such a stage then costs no file, and shares
 * its sync with the others that are being sealed. Thread-safe.
 *
 * <p>Its calls use the disk on the caller's own thread, so that they never queue behind a large
 * write. At most one thread writes and one syncs.
 */
final class SharedLog {
  private static final FileKind KIND = new FileKind("STLG");
  private static final Codec<Entry> CODEC = Codec.of(Entry.class);
  private static final String PREFIX = "shared.";
  private static final Pattern FILE_NAME = Pattern.compile("shared\\.[0-9]+\\.[0-9]+");

  /** A new file costs a second sync, so the open one is kept through a pause this long. */
  private static final Duration KEPT_OPEN = Duration.ofSeconds(2);

  private static final int STAGES_A_FILE = 8;

  /** The chunk is null once its table has been purged. */
  private record Entry(long write, @Nullable StagedChunk chunk) {}

  /** Takes a chunk that an earlier run stored. */
  interface Visitor {
    void visit(long write, StagedChunk chunk, StageFiles.Location location);
  }

  private static final class Part {
    final String file;
    final Set<Long> writes = new HashSet<>();
    final Set<Integer> tables = new HashSet<>();
    long bytes;

    Part(String file) {
      this.file = file;
    }
  }

  private record Open(Part part, BlockWriter writer) {}

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final Disk disk;
  private final long mostStageBytes;

  /** Taken before the other. */
  private final ReentrantLock syncing = new ReentrantLock();

  private final ReentrantLock writing = new ReentrantLock();

  // Guarded by writing.
  private final List<Part> parts = new ArrayList<>();
  private final Set<String> unsynced = new TreeSet<>();
  private @Nullable Open open;
  private long lastFile;
  private long lastAppendAt;

  private volatile long appends;
  private volatile long syncedAppends;

  SharedLog(Catalog catalog, Scheduler scheduler, Disk disk, long mostStageBytes) {
    this.catalog = catalog;
    this.scheduler = scheduler;
    this.disk = disk;
    this.mostStageBytes = mostStageBytes;
    disk.delete(LogFile.UNFINISHED);
  }

  static boolean owns(String file) {
    return file.startsWith(PREFIX) && FILE_NAME.matcher(file).matches();
  }

  /** Whether a stage of this size belongs here. */
  boolean takes(long stageBytes) {
    return stageBytes <= mostStageBytes;
  }

  /** Counts the appends so far, for {@link #syncThrough}. */
  long appends() {
    return appends;
  }

  List<StageFiles.Location> append(long write, List<StagedChunk> chunks) {
    writing.lock();
    try {
      if (open != null && open.writer.isOutdated()) {
        close();
      }
      Open file = open != null ? open : begin();
      List<StageFiles.Location> locations = new ArrayList<>();
      ByteSink encoded = new ByteSink().inFormat(file.writer.format());
      file.part.writes.add(write);
      for (StagedChunk chunk : chunks) {
        file.part.tables.add(chunk.shard().table());
        encoded.truncate(0);
        CODEC.write(new Entry(write, chunk), encoded);
        BlockRef block = file.writer.append(encoded.array(), 0, encoded.size());
        locations.add(new StageFiles.Location(file.part.file, block));
      }
      file.writer.flush();
      file.part.bytes = file.writer.size();
      unsynced.add(file.part.file);
      lastAppendAt = scheduler.nanoTime();
      long count = appends + 1;
      appends = count;
      if (file.part.bytes >= STAGES_A_FILE * mostStageBytes) {
        close();
      }
      return locations;
    } catch (IsochronException e) {
      close(); // It may end in a torn block, which would hide all that followed.
      throw e;
    } finally {
      writing.unlock();
    }
  }

  private Open begin() {
    Part part = new Part(PREFIX + catalog.boot().index() + "." + ++lastFile);
    open = new Open(part, new BlockWriter(disk, part.file, KIND));
    parts.add(part);
    disk.sync();
    return open;
  }

  /** Appends no more to the open file. One that holds nothing whole is deleted. */
  private void close() {
    Open file = open;
    open = null;
    if (file != null) {
      file.writer.close();
      if (file.part.bytes == 0) {
        parts.remove(file.part);
        disk.delete(file.part.file);
      }
    }
  }

  /** Makes the first so many appends durable, and with them all that have followed. */
  void syncThrough(long wanted) {
    if (syncedAppends < wanted) {
      Locks.holding(
          syncing,
          () -> {
            if (syncedAppends < wanted) {
              sync();
            }
          });
    }
  }

  private void sync() {
    List<String> files;
    long covered;
    writing.lock();
    try {
      files = List.copyOf(unsynced);
      covered = appends;
      unsynced.clear();
    } finally {
      writing.unlock();
    }
    files.forEach(file -> StageFiles.syncOrStop(disk, file));
    syncedAppends = covered;
  }

  StagedChunk read(StageFiles.Location location) {
    try (BlockReader reader = BlockReader.open(disk, location.file(), KIND)) {
      StagedChunk chunk = CODEC.read(reader.read(location.block())).chunk;
      if (chunk == null) {
        throw SqlState.UNAVAILABLE.error("its table has been purged");
      }
      return chunk;
    }
  }

  /** Takes over a file of an earlier run, before anything is appended. */
  void recover(String file, Visitor visitor) {
    Part part = new Part(file);
    part.bytes = disk.usedBytes(file);
    LogFile.recover(
        disk,
        file,
        KIND,
        (block, payload) -> {
          Entry entry = CODEC.read(payload);
          if (entry.chunk != null) {
            part.writes.add(entry.write);
            part.tables.add(entry.chunk.shard().table());
            visitor.visit(entry.write, entry.chunk, new StageFiles.Location(file, block));
          }
        });
    Locks.holding(writing, () -> parts.add(part));
  }

  /**
   * Deletes the files whose writes are all spent, and erases purged tables from the others. Returns
   * the bytes of those that committed writes keep.
   */
  long sweep(CatalogState state, Deletions deletions) {
    List<Part> spent = new ArrayList<>();
    List<Part> soiled = new ArrayList<>();
    long committed = 0;
    writing.lock();
    try {
      for (Part part : List.copyOf(parts)) {
        part.writes.removeIf(write -> deletions.isSpent(write, part.tables));
        boolean holdsPurged = part.tables.stream().anyMatch(deletions::isPurged);
        boolean isIdle = scheduler.nanoTime() - lastAppendAt >= KEPT_OPEN.toNanos();
        if (open != null && open.part.equals(part)) {
          if (holdsPurged || isIdle && part.writes.isEmpty()) {
            close();
          }
        } else if (part.writes.isEmpty()) {
          parts.remove(part);
          unsynced.remove(part.file);
          spent.add(part);
        } else if (holdsPurged) {
          soiled.add(part);
        }
        committed += part.writes.stream().anyMatch(state.stages()::containsKey) ? part.bytes : 0;
      }
    } finally {
      writing.unlock();
    }
    if (!spent.isEmpty() || !soiled.isEmpty()) {
      Locks.holding(syncing, () -> {}); // A sync that is running may be about to open one of them.
      scheduler.run(
          Scheduler.Pool.SYNC,
          () -> {
            spent.forEach(part -> disk.delete(part.file));
            soiled.forEach(part -> erase(part, deletions));
          });
    }
    return committed;
  }

  private void erase(Part part, Deletions deletions) {
    List<Integer> purged = part.tables.stream().filter(deletions::isPurged).toList();
    LogFile.blank(
        disk,
        part.file,
        KIND,
        CODEC,
        entry -> {
          boolean kept = entry.chunk != null && !purged.contains(entry.chunk.shard().table());
          return kept ? entry : new Entry(entry.write, null);
        });
    purged.forEach(part.tables::remove);
  }
}
