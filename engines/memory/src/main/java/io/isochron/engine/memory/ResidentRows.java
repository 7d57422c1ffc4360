package io.isochron.engine.memory;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.RowGatherer;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.MemoryFile;
import io.isochron.engine.MappedCopy;
import io.isochron.engine.Scan;
import io.isochron.engine.rows.MergePolicy;
import io.isochron.engine.rows.Merges;
import io.isochron.engine.rows.Run;
import io.isochron.engine.rows.RunCopy;
import io.isochron.engine.rows.RunTree;
import io.isochron.engine.rows.Runs;
import io.isochron.engine.rows.packing.PackedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One copy's rows in native memory, from when they are loaded until they are evicted. Each delta
 * adds a run. A merge drops the versions that it finds replaced, and so forgets the deltas at which
 * they were valid.
 */
final class ResidentRows {
  private static final int NOTABLE_BYTES = 128 << 10;

  private final Residents residents;
  private final Supplier<@Nullable Integer> firstWidth;
  private final RunTree tree = new RunTree();
  private final ReentrantLock merging = new ReentrantLock();
  private volatile long wholeFrom;
  private volatile boolean evicted;

  /** Used by the thread that adds runs. */
  private long addedBytes;

  /** What a merge may need beyond its estimate, as the last that failed showed. Under merging. */
  private long shortfall;

  /** Has no rows, until it is given those that are current at a delta. */
  ResidentRows(Residents residents, long delta, Supplier<@Nullable Integer> firstWidth) {
    this.firstWidth = firstWidth;
    this.residents = residents;
    wholeFrom = delta;
  }

  boolean isEvicted() {
    return evicted;
  }

  /** Whether every version that is valid at this delta, or at a later one, is still here. */
  boolean isWholeAt(long delta) {
    return !evicted && delta >= wholeFrom;
  }

  long memoryBytes() {
    return memoryBytes(tree.runs().current());
  }

  private static long memoryBytes(List<Run> runs) {
    return runs.stream().mapToLong(run -> ((ResidentRun) run).memoryBytes()).sum();
  }

  /** Frees the rows, once their readers have finished. Any thread may call it. */
  void evict() {
    evicted = true;
    tree.close();
    residents.remove(this);
  }

  /** Whether enough has been added, since this was last so, to ask again about a merge. */
  boolean hasGrown() {
    boolean grown = addedBytes >= NOTABLE_BYTES;
    addedBytes = grown ? 0 : addedBytes;
    return grown;
  }

  /** Begins the run of a delta. */
  NextRun nextRun() {
    return new NextRun();
  }

  /** A run that is being added. It evicts larger copies to make room, and failing that this one. */
  final class NextRun implements RunCopy.Observer, AutoCloseable {
    private final Blocks bytes = new Blocks(residents.memory, this::makeRoom);
    private final ResidentRun.Builder builder =
        new ResidentRun.Builder(bytes, firstWidth.get(), residents.indexBuilders);
    private boolean handedOver;

    private boolean makeRoom() {
      return residents.evictOneLargerThan(memoryBytes() + bytes.memoryBytes());
    }

    @Override
    public void add(PackedRows rows) {
      unlessEvicted(() -> builder.add(rows));
    }

    @Override
    public void finish() {
      unlessEvicted(
          () -> {
            Run run = builder.finish();
            handedOver = true;
            addedBytes += run.footer().bytes();
            tree.add(Runs.of(run));
            tree.fold(_ -> true, inputs -> tryToBuild(out -> Merges.fold(inputs, out), _ -> {}));
          });
    }

    private void unlessEvicted(Runnable step) {
      if (!evicted && !fits(step)) {
        evict();
      }
      if (evicted) {
        close();
      }
    }

    @Override
    public void close() {
      if (!handedOver) {
        bytes.free();
      }
    }
  }

  /** Does a merge that a policy asks for, if it fits and no other is running. Returns if it did. */
  boolean merge(MergePolicy policy) {
    if (!merging.tryLock()) {
      return false;
    }
    try {
      return !tree.merge(
              runs -> policy.ofCurrent(runs.current(), 0, this::hasRoomFor), this::withoutGarbage)
          .isEmpty();
    } finally {
      merging.unlock();
    }
  }

  /** A merge frees its inputs only at its end, so one that runs out of room is wholly wasted. */
  private boolean hasRoomFor(List<Run> inputs) {
    return estimate(inputs) + Math.min(shortfall, memoryBytes(inputs))
        <= residents.memory.freeBytes();
  }

  /** About the memory that a merge's output takes. Deletions stay in all but the oldest run. */
  private long estimate(List<Run> inputs) {
    long all = memoryBytes(inputs);
    if (!beginsWithOldest(inputs)) {
      return all;
    }
    ResidentRun oldest = (ResidentRun) inputs.getFirst();
    double rowBytes = (double) oldest.memoryBytes() / oldest.footer().entries();
    return Math.min(all, (long) (MergePolicy.currentRows(inputs) * rowBytes));
  }

  private boolean beginsWithOldest(List<Run> inputs) {
    return tree.runs().current().indexOf(inputs.getFirst()) == 0;
  }

  private @Nullable Runs withoutGarbage(List<Run> inputs) {
    boolean oldest = beginsWithOldest(inputs);
    Run merged =
        tryToBuild(
            out -> Merges.current(inputs, oldest, ColumnIds.CURRENT, out, _ -> {}),
            taken -> shortfall = Math.max(shortfall, taken + taken / 4 - estimate(inputs)));
    if (merged == null) {
      return null;
    }
    shortfall = oldest ? 0 : shortfall;
    long forgotten = Math.max(wholeFrom, inputs.getLast().footer().maxFrom());
    wholeFrom = forgotten;
    return Runs.of(merged);
  }

  /** Null if there is no room, and then {@code failed} is told how much it had taken. */
  private @Nullable Run tryToBuild(Consumer<Consumer<PackedRows>> content, LongConsumer failed) {
    Blocks bytes = new Blocks(residents.memory, () -> false);
    ResidentRun.Builder builder =
        new ResidentRun.Builder(bytes, firstWidth.get(), residents.indexBuilders);
    List<Run> built = new ArrayList<>(1);
    if (!fits(
        () -> {
          content.accept(builder::add);
          built.add(builder.finish());
        })) {
      failed.accept(bytes.memoryBytes());
      bytes.free();
      return null;
    }
    return built.getFirst();
  }

  static boolean fits(Runnable step) {
    try {
      step.run();
      return true;
    } catch (IsochronException e) {
      if (e.state() != SqlState.OUT_OF_MEMORY) {
        throw e;
      }
      return false;
    }
  }

  /**
   * Rows that were current at a delta. One that is absent may have been forgotten. Null if evicted.
   */
  @Nullable List<StoredRow> lookup(long delta, BytesVector keys) {
    return tree.read(runs -> lookupIn(runs.current(), delta).of(keys));
  }

  /** As {@link HashLookup#gather}. Null if any may have been forgotten. */
  @Nullable Batch gather(long delta, BytesVector keys, RowGatherer out) {
    Batch rows =
        isWholeAt(delta)
            ? tree.read(runs -> lookupIn(runs.current(), delta).gather(keys, out))
            : null;
    // A merge forgets its deltas before it takes effect.
    return isWholeAt(delta) ? rows : null;
  }

  private static HashLookup lookupIn(List<Run> runs, long delta) {
    return new HashLookup(runs.size(), i -> (ResidentRun) runs.get(i), delta);
  }

  /** Null unless every row of that delta is in shared memory. */
  MappedCopy.@Nullable Layout layout(long delta, long[] known) {
    MemoryFile shared = residents.memory.shared;
    if (shared == null) {
      return null;
    }
    byte[] parts = tree.read(runs -> MappedRuns.describe(runs.current(), known));
    // A merge forgets its deltas before it takes effect.
    return parts != null && isWholeAt(delta)
        ? new MappedCopy.Layout(shared.name(), delta, parts)
        : null;
  }

  /** Null if some of its versions are not here. */
  @Nullable BatchCursor scan(Scan scan) {
    BatchCursor rows = isWholeAt(scan.first()) ? tree.scan(scan) : null;
    // A merge forgets its deltas before it takes effect.
    if (rows != null && scan.first() < wholeFrom) {
      rows.close();
      return null;
    }
    return rows;
  }
}
