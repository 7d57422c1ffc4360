package io.isochron.host.copy;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.Change;
import io.isochron.core.bytes.Codec;
import io.isochron.core.disk.BlockReader;
import io.isochron.core.disk.BlockWriter;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Chore;
import io.isochron.core.run.Locks;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The small changes that this node's copies have applied and not yet checkpointed, in one log for
 * them all. Thread-safe.
 *
 * <p>Such a change arrives in its commit, and the catalog keeps it until every copy has it on disk.
 * A checkpoint for each would cost several syncs. Here one sync serves all that arrived in a
 * moment, so the catalog can let go at once while the checkpoints take their time.
 */
public final class RedoLog {
  private static final Logger LOG = LoggerFactory.getLogger(RedoLog.class);
  private static final FileKind KIND = new FileKind("REDO", 1);
  private static final Codec<Block> CODEC = Codec.of(Block.class);
  private static final int FILES_A_BUDGET = 4;

  /** Roughly what the heap spends on a change, beyond its rows. */
  private static final int CHANGE_OVERHEAD_BYTES = 200;

  private record Entry(CopyId copy, Change change) {
    long weight() {
      return change.manifest().bytes() + CHANGE_OVERHEAD_BYTES;
    }
  }

  /** Says how often the catalog had been recovered, since each time may void some deltas. */
  private record Block(int recoveries, List<Entry> entries) {}

  /** One file of the log, and the last delta that it holds for each copy. */
  static final class Part {
    final Map<CopyId, Long> lastDeltas = new TreeMap<>();
    private final String file;
    private long weight;

    private Part(String file) {
      this.file = file;
    }
  }

  /** A copy's changes on disk. None is missing after {@code from} and up to {@code through}. */
  private static final class Chain {
    final NavigableMap<Long, Change> byPrevious = new TreeMap<>();
    long from;
    long through;
  }

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final Disk disk;
  private final long budgetBytes;
  private final Duration syncDelay;
  private final Chore syncing;

  private final ReentrantLock writing = new ReentrantLock();

  // Guarded by writing. The writer, if there is one, is that of the newest part.
  private @Nullable BlockWriter writer;
  private long lastFile;

  // Guarded by this.
  private final List<Entry> unsynced = new ArrayList<>();
  private final Deque<Part> parts = new ArrayDeque<>();
  private final Map<CopyId, Chain> chains = new HashMap<>();
  private long weight;
  private boolean syncDue;

  /**
   * Reads back the log on a disk.
   *
   * @param budgetBytes the memory that it should keep within; it takes no more at twice that
   * @param syncDelay how long changes gather for one sync
   */
  public RedoLog(
      Catalog catalog, Scheduler scheduler, Disk disk, long budgetBytes, Duration syncDelay) {
    this.catalog = catalog;
    this.scheduler = scheduler;
    this.disk = disk;
    this.budgetBytes = budgetBytes;
    this.syncDelay = syncDelay;
    syncing = new Chore(scheduler, "syncing the redo log", this::sync);
    scheduler.run(
        Scheduler.Pool.SYNC,
        () -> {
          disk.list().stream().map(Long::valueOf).sorted().forEach(this::recover);
          disk.sync();
        });
  }

  /** Takes a change that a copy has applied, unless it is full. Does not block. */
  synchronized boolean offer(CopyId copy, Change change) {
    if (weight > 2 * budgetBytes) {
      return false;
    }
    unsynced.add(new Entry(copy, change));
    weight += unsynced.getLast().weight();
    if (!syncDue) {
      syncDue = true;
      scheduler.after(syncDelay, syncing::wake);
    }
    return true;
  }

  /** The change that follows a delta in a copy's shard, if it is here. */
  synchronized @Nullable Change after(CopyId copy, long delta) {
    Chain chain = chains.get(copy);
    return chain == null ? null : chain.byPrevious.get(delta);
  }

  /** How far a copy is sure to get after a power loss, if its engine comes back with a delta. */
  synchronized long reachFrom(CopyId copy, long checkpointed) {
    Chain chain = chains.get(copy);
    return chain == null || checkpointed < chain.from
        ? checkpointed
        : Math.max(checkpointed, chain.through);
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
    scheduler.run(Scheduler.Pool.SYNC, () -> disk.delete(oldest.file));
  }

  private void forget(CopyId copy, long delta) {
    Chain chain = chains.get(copy);
    if (chain != null) {
      chain.byPrevious.headMap(delta).clear();
      chain.from = Math.max(chain.from, delta);
      if (chain.byPrevious.isEmpty()) {
        chains.remove(copy);
      }
    }
  }

  private void sync() {
    List<Entry> entries;
    synchronized (this) {
      syncDue = false;
      entries = List.copyOf(unsynced);
    }
    if (!entries.isEmpty()) {
      Locks.holding(writing, () -> scheduler.run(Scheduler.Pool.SYNC, () -> append(entries)));
    }
  }

  private void append(List<Entry> entries) {
    try {
      BlockWriter open = writer != null ? writer : beginPart();
      open.append(CODEC.encode(new Block(catalog.state().recoveries().size(), entries)));
      open.sync();
    } catch (IsochronException e) {
      closeWriter(); // It may end in a torn block, which would hide all that followed.
      throw e;
    }
    synchronized (this) {
      unsynced.subList(0, entries.size()).clear();
      entries.forEach(this::index);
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

  /** Notes an entry of the newest part that is on disk. */
  private void index(Entry entry) {
    Change change = entry.change;
    parts.getLast().lastDeltas.merge(entry.copy, change.delta(), Math::max);
    parts.getLast().weight += entry.weight();
    Chain chain = chains.computeIfAbsent(entry.copy, _ -> new Chain());
    chain.byPrevious.put(change.previous(), change);
    if (change.previous() < chain.from || change.previous() > chain.through) {
      chain.from = change.previous();
      chain.through = change.delta();
    } else {
      chain.through = Math.max(chain.through, change.delta());
    }
  }

  /** Takes over a file of an earlier run, which may have died before syncing it. */
  private void recover(long number) {
    Part part = addPart(number);
    try (BlockReader reader = BlockReader.open(disk, part.file, KIND)) {
      reader.sync();
      if (!reader.forEachIntact((_, payload) -> recover(CODEC.read(payload)))) {
        LOG.warn(
            "{} is torn or damaged; peers will supply what it lacks", disk.describe(part.file));
      }
    } catch (IsochronException e) {
      if (e.state() != SqlState.DAMAGED) {
        throw e;
      }
      LOG.warn("{}; peers will supply what it held", e.getMessage());
    }
  }

  private synchronized void recover(Block block) {
    long kept =
        catalog.state().recoveries().stream()
            .skip(block.recoveries)
            .reduce(Long.MAX_VALUE, Math::min);
    for (Entry entry : block.entries) {
      if (entry.change.delta() <= kept) {
        weight += entry.weight();
        index(entry);
      }
    }
  }
}
