package io.isochron.host.copy;

import io.isochron.catalog.state.Change;
import io.isochron.core.bytes.Codec;
import io.isochron.core.disk.BlockReader;
import io.isochron.core.disk.BlockRef;
import io.isochron.core.disk.BlockWriter;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.core.disk.LogFile;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Locks;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The small changes that this node's copies have applied and not yet checkpointed, in one log for
 * them all. Thread-safe.
 *
 * <p>The catalog keeps a change until every copy has it on disk, and a checkpoint for each would
 * cost several syncs. Here one sync serves all that were applied in a moment, so the catalog can
 * let go at once while the checkpoints take their time.
 */
public final class RedoLog {
  private static final Logger LOG = LoggerFactory.getLogger(RedoLog.class);
  private static final FileKind KIND = new FileKind("REDO");
  private static final Codec<Block> CODEC = Codec.of(Block.class);
  private static final int FILES_A_BUDGET = 4;

  /** Roughly what the heap spends on knowing where a block is. */
  private static final int LINK_BYTES = 200;

  private static final int DISK_A_HEAP_BYTE = 4;

  /** Its change carries its rows. */
  private record Entry(CopyId copy, Change change) {}

  /**
   * Changes of one copy, oldest first; in format 1, of many.
   *
   * @param recoveries how often the catalog had been recovered, since each time may void deltas
   */
  private record Block(int recoveries, List<Entry> entries) {
    long bytes() {
      return entries.stream().mapToLong(it -> it.change.manifest().bytes() + LINK_BYTES).sum();
    }
  }

  /** One file of the log, and the last delta that it holds for each copy. */
  static final class Part {
    final Map<CopyId, Long> lastDeltas = new TreeMap<>();
    private final Set<Integer> tables = new HashSet<>();
    private final String file;
    private long weight;

    private Part(String file) {
      this.file = file;
    }
  }

  private final List<Long> recoveries;
  private final Scheduler scheduler;
  private final Disk disk;
  private final long budgetBytes;
  private final Duration syncDelay;
  private final LongConsumer beforeSync;
  private final RetryingTask syncing;

  private final ReentrantLock writing = new ReentrantLock();

  // Guarded by writing. The writer, if there is one, is that of the newest part.
  private @Nullable BlockWriter writer;
  private long lastFile;

  // Guarded by this.
  private final List<Block> unsynced = new ArrayList<>();
  private long unsyncedBytes;
  private final Deque<Part> parts = new ArrayDeque<>();
  private final Map<CopyId, RedoChain> chains = new HashMap<>();
  private long weight;
  private boolean syncDue;

  /**
   * Reads back the log on a disk.
   *
   * @param recoveries those of the catalog when this run began, under which it applies every change
   * @param kept if a recovery is new to this node, the delta after which changes are erased
   * @param budgetBytes the memory that it should keep within, with {@link #DISK_A_HEAP_BYTE} times
   *     that on disk; it takes no more at twice as much
   * @param syncDelay how long changes gather for one sync
   * @param beforeSync is given the last delta that is about to reach the disk, and may block
   */
  public RedoLog(
      List<Long> recoveries,
      OptionalLong kept,
      Scheduler scheduler,
      Disk disk,
      long budgetBytes,
      Duration syncDelay,
      LongConsumer beforeSync) {
    this.beforeSync = beforeSync;
    this.recoveries = List.copyOf(recoveries);
    this.scheduler = scheduler;
    this.disk = disk;
    this.budgetBytes = budgetBytes;
    this.syncDelay = syncDelay;
    syncing = new RetryingTask(scheduler, "syncing the redo log", this::sync);
    scheduler.run(
        Scheduler.Pool.SYNC,
        () -> {
          disk.delete(LogFile.UNFINISHED);
          disk.list().stream()
              .filter(this::isPart)
              .map(Long::valueOf)
              .sorted()
              .forEach(number -> recover(number, kept));
          disk.sync();
        });
  }

  /** Takes changes that a copy has applied, with their rows, unless it is full. Does not block. */
  synchronized boolean offer(CopyId copy, List<Change> changes) {
    if (weight + unsyncedBytes > 2 * budgetBytes) {
      return false;
    }
    List<Entry> entries = changes.stream().map(it -> new Entry(copy, it)).toList();
    unsynced.add(new Block(recoveries.size(), entries));
    unsyncedBytes += unsynced.getLast().bytes();
    if (!syncDue) {
      syncDue = true;
      scheduler.after(syncDelay, syncing::wake);
    }
    return true;
  }

  /** Some of the changes that follow a delta in a copy's shard; none if they are not here. */
  List<Change> after(CopyId copy, long delta) {
    RedoChain.Link link;
    synchronized (this) {
      RedoChain chain = chains.get(copy);
      link = chain == null ? null : chain.after(delta);
    }
    List<Change> changes = new ArrayList<>();
    for (Entry entry : link == null ? List.<Entry>of() : read(link)) {
      long reached = changes.isEmpty() ? delta : changes.getLast().delta();
      if (entry.copy.equals(copy) && entry.change.previous() == reached) {
        changes.add(entry.change);
      }
    }
    return changes;
  }

  private List<Entry> read(RedoChain.Link link) {
    return scheduler.call(
        Scheduler.Pool.SYNC,
        () -> {
          try (BlockReader file = BlockReader.open(disk, link.file(), KIND)) {
            return stillValid(CODEC.read(file.read(link.block())));
          } catch (IsochronException e) {
            LOG.warn("{}; peers will supply what it held", e.getMessage());
            return List.of();
          }
        });
  }

  /** How far a copy is sure to get after a power loss, if its engine comes back with a delta. */
  synchronized long reachFrom(CopyId copy, long checkpointed) {
    RedoChain chain = chains.get(copy);
    return chain == null ? checkpointed : chain.reachFrom(checkpointed);
  }

  /** How much of its budget it takes. */
  synchronized double fullness() {
    return (double) weight / Math.max(1, budgetBytes);
  }

  /** The oldest part, to which nothing more is added from now on; or null if there is none. */
  @Nullable Part closeOldest() {
    writing.lock();
    try {
      synchronized (this) {
        if (parts.size() == 1) {
          closeWriter();
        }
        return parts.peekFirst();
      }
    } finally {
      writing.unlock();
    }
  }

  /** Deletes the oldest part, which no copy may need any more. */
  void delete(Part oldest) {
    synchronized (this) {
      parts.remove(oldest);
      weight -= oldest.weight;
      oldest.lastDeltas.forEach(this::forget);
    }
    Locks.holding(
        writing, () -> scheduler.run(Scheduler.Pool.SYNC, () -> disk.delete(oldest.file)));
  }

  /** Takes the rows of purged tables off the disk, however long other tables need the log. */
  public void erase(IntPredicate isPurged) {
    Locks.holding(
        writing,
        () -> {
          for (Part part : partsWith(isPurged)) {
            closeWriter();
            scheduler.run(Scheduler.Pool.SYNC, () -> rewrite(part, isPurged));
          }
        });
  }

  private synchronized List<Part> partsWith(IntPredicate isPurged) {
    return parts.stream().filter(part -> part.tables.stream().anyMatch(isPurged::test)).toList();
  }

  private void rewrite(Part part, IntPredicate isPurged) {
    Set<Integer> tables = new HashSet<>();
    blank(part, it -> !isPurged.test(it.copy.table()), it -> tables.add(it.copy.table()));
    synchronized (this) {
      part.tables.retainAll(tables);
    }
  }

  private void blank(Part part, Predicate<Entry> stays, Consumer<Entry> visitor) {
    LogFile.blank(
        disk,
        part.file,
        KIND,
        CODEC,
        block -> {
          List<Entry> kept = block.entries.stream().filter(stays).toList();
          kept.forEach(visitor);
          return new Block(block.recoveries, kept);
        });
  }

  private void forget(CopyId copy, long delta) {
    chains.computeIfPresent(copy, (_, chain) -> chain.forget(delta) ? null : chain);
  }

  private void sync() {
    List<Block> blocks;
    synchronized (this) {
      syncDue = false;
      blocks = List.copyOf(unsynced);
    }
    if (!blocks.isEmpty()) {
      beforeSync.accept(
          blocks.stream()
              .mapToLong(it -> it.entries.getLast().change.delta())
              .reduce(0, Math::max));
      Locks.holding(writing, () -> scheduler.run(Scheduler.Pool.SYNC, () -> append(blocks)));
    }
  }

  private void append(List<Block> blocks) {
    List<BlockRef> places;
    try {
      if (writer != null && writer.isOutdated()) {
        closeWriter();
      }
      BlockWriter open = writer != null ? writer : beginPart();
      places = blocks.stream().map(block -> open.append(CODEC, block)).toList();
      open.sync();
    } catch (IsochronException e) {
      closeWriter(); // It may end in a torn block, which would hide all that followed.
      throw e;
    }
    synchronized (this) {
      unsynced.subList(0, blocks.size()).clear();
      for (int i = 0; i < blocks.size(); i++) {
        unsyncedBytes -= blocks.get(i).bytes();
        index(blocks.get(i), places.get(i));
      }
      if (parts.getLast().weight >= budgetBytes / FILES_A_BUDGET) {
        closeWriter();
      }
    }
  }

  private BlockWriter beginPart() {
    Part part = addPart(lastFile + 1);
    writer = new BlockWriter(disk, part.file, KIND);
    disk.sync();
    return writer;
  }

  private synchronized Part addPart(long number) {
    lastFile = number;
    parts.add(new Part(Long.toString(number)));
    return parts.getLast();
  }

  private void closeWriter() {
    if (writer != null) {
      writer.close();
      writer = null;
    }
  }

  /** Notes a block of the newest part that is on disk. */
  private synchronized void index(Block block, BlockRef place) {
    Part part = parts.getLast();
    block.entries.forEach(entry -> part.tables.add(entry.copy.table()));
    List<Entry> entries = stillValid(block);
    long added = place.length() / DISK_A_HEAP_BYTE;
    for (int first = 0, last = 0; last < entries.size(); last++) {
      Entry entry = entries.get(last);
      Entry next = last + 1 < entries.size() ? entries.get(last + 1) : null;
      if (next == null
          || !next.copy.equals(entry.copy)
          || next.change.previous() != entry.change.delta()) {
        long previous = entries.get(first).change.previous();
        chains
            .computeIfAbsent(entry.copy, _ -> new RedoChain())
            .add(new RedoChain.Link(previous, entry.change.delta(), part.file, place));
        part.lastDeltas.merge(entry.copy, entry.change.delta(), Math::max);
        added += LINK_BYTES;
        first = last + 1;
      }
    }
    part.weight += added;
    weight += added;
  }

  private boolean isPart(String file) {
    boolean isPart = file.matches("[1-9][0-9]{0,17}");
    if (!isPart) {
      LOG.warn("{} is no part of the redo log, and is left alone", disk.describe(file));
    }
    return isPart;
  }

  private void recover(long number, OptionalLong kept) {
    Part part = addPart(number);
    kept.ifPresent(last -> blank(part, it -> it.change.delta() <= last, _ -> {}));
    LogFile.recover(disk, part.file, KIND, (place, payload) -> index(CODEC.read(payload), place));
  }

  /** Format 1 left the entries that a recovery had lost in the log. */
  private List<Entry> stillValid(Block block) {
    long kept = recoveries.stream().skip(block.recoveries).reduce(Long.MAX_VALUE, Math::min);
    return block.entries.stream().filter(entry -> entry.change.delta() <= kept).toList();
  }
}
