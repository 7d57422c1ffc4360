package io.isochron.engine.rows;

import static io.isochron.core.error.Invariants.invariant;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.disk.Disk;
import io.isochron.core.error.IsochronException;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Copy;
import io.isochron.engine.Scan;
import io.isochron.engine.Snapshot;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A copy kept as sorted runs. An apply adds one run and reads no other; upkeep merges runs, and
 * moves the versions that it finds replaced into runs of history.
 */
public final class RunCopy implements Copy {
  /** A delta up to this size stays on the heap until a checkpoint. */
  private static final int SMALL_DELTA_BYTES = 128 << 10;

  /** Applies fold runs on the heap together up to this size. */
  private static final int FOLDED_BYTES = 256 << 10;

  /** Upkeep writes a copy's runs from the heap once they take this much. */
  private static final int HEAP_BYTES = 1 << 20;

  private final RunFiles files;
  private final RunMemory memory;
  private final MergePolicy policy;

  // Once the copy is shared, these two are written under its lock.
  private volatile Runs runs;
  private volatile long applied;

  /** Upkeep may be writing out the heap's runs up to this delta, so an apply leaves them alone. */
  private long claimed;

  private volatile long floor;

  /** Opens the copy in a folder. */
  public RunCopy(Disk folder, RunMemory memory, MergePolicy policy) {
    this.memory = memory;
    this.policy = policy;
    files = new RunFiles(folder, memory);
    runs = files.openCommitted();
    applied = files.committed().applied();
    floor = files.committed().floor();
  }

  /**
   * Fills an empty folder with a snapshot.
   *
   * @param opener runs before the snapshot takes effect, and closes the runs if it fails
   */
  public static Copy restore(
      Disk folder,
      RunMemory memory,
      MergePolicy policy,
      Snapshot snapshot,
      BatchCursor versions,
      Function<RunCopy, Copy> opener) {
    RunCopy filled = new RunCopy(folder, memory, policy);
    filled.fill(snapshot, versions);
    Copy copy = opener.apply(filled);
    try {
      copy.checkpoint();
      return copy;
    } catch (IsochronException e) {
      copy.close();
      throw e;
    }
  }

  private void fill(Snapshot snapshot, BatchCursor versions) {
    RowEncoder encoder = new RowEncoder();
    runs =
        files.write(
            (current, history) ->
                versions.forEach(
                    batch -> {
                      EncodedRows rows = encoder.versions(batch);
                      LongVector tos = batch.longs(ColumnIds.SYS_TO);
                      for (int row = 0; row < rows.size(); row++) {
                        long to = tos.get(row);
                        (to == ColumnIds.CURRENT ? current : history).add(rows, row, to);
                      }
                    }));
    applied = snapshot.delta();
    floor = snapshot.historyFloor();
  }

  @Override
  public long applied() {
    return applied;
  }

  @Override
  public long durable() {
    return files.committed().applied();
  }

  @Override
  public long historyFloor() {
    return floor;
  }

  @Override
  public void apply(long delta, Schema schema, BatchCursor changes) {
    apply(delta, changes, _ -> {});
  }

  /** Applies a delta, and shows its rows to an observer before it takes effect. */
  public void apply(long delta, BatchCursor changes, Consumer<EncodedRows> observer) {
    invariant(delta > applied, "deltas are applied in order");
    Deque<Batch> ahead = new ArrayDeque<>();
    long bytes = 0;
    for (Batch batch; bytes <= SMALL_DELTA_BYTES && (batch = changes.next()) != null; ) {
      ahead.add(batch);
      bytes += batch.byteSize();
    }
    BatchCursor all = () -> ahead.isEmpty() ? changes.next() : ahead.remove();
    RowEncoder encoder = new RowEncoder();
    Consumer<RunWriter> content =
        writer ->
            all.forEach(
                batch -> {
                  EncodedRows rows = encoder.changes(delta, batch);
                  observer.accept(rows);
                  writer.addCurrent(rows);
                });
    List<Run> added;
    if (ahead.isEmpty()) {
      added = List.of();
    } else if (bytes <= SMALL_DELTA_BYTES && memory.hasRoomForRun(bytes)) {
      added = List.of(Run.onHeap(memory, content));
    } else {
      added = List.of(files.writeCurrent(content));
    }
    synchronized (this) {
      runs = new Runs(Runs.concat(runs.current(), added), runs.history());
      foldHeapRuns();
      applied = delta;
    }
  }

  /** Joins the newest runs while they are of like size, as a binary counter carries. */
  private void foldHeapRuns() {
    while (runs.current().size() >= 2) {
      List<Run> pair = runs.current().subList(runs.current().size() - 2, runs.current().size());
      Footer older = pair.getFirst().footer();
      Footer newer = pair.getLast().footer();
      if (!pair.stream().allMatch(Run::isOnHeap)
          || older.minFrom() <= claimed
          || older.bytes() > 2 * newer.bytes()
          || older.bytes() + newer.bytes() > FOLDED_BYTES) {
        return;
      }
      Run folded = Run.onHeap(memory, writer -> Merges.fold(pair, writer));
      runs = runs.replacing(pair, new Runs(List.of(folded), List.of()));
      pair.forEach(Run::release);
    }
  }

  @Override
  public List<StoredRow> lookup(long delta, BytesVector keys) {
    Runs held = retain(run -> run.matters(delta, delta));
    try {
      return held.lookup(delta, keys);
    } finally {
      held.release();
    }
  }

  @Override
  public BatchCursor scan(Scan scan) {
    Runs held = retain(run -> run.matters(scan.first(), scan.last()) && run.overlaps(scan.keys()));
    try {
      return held.scan(scan).onClose(held::release);
    } catch (IsochronException e) {
      held.release();
      throw e;
    }
  }

  private Runs retain(Predicate<Run> wanted) {
    while (true) {
      Runs seen = runs;
      Runs chosen = seen.only(wanted);
      if (chosen.retain()) {
        return chosen;
      }
      invariant(!seen.equals(runs), "a copy is not read after it is closed");
    }
  }

  /** Lends the current rows, a batch at a time, of a copy that nothing else is using yet. */
  public void forEachCurrent(Consumer<EncodedRows> action) {
    Merges.forEachCurrent(runs.current(), action);
  }

  @Override
  public void checkpoint() {
    long delta = writeHeapRuns();
    Runs written = runs.only(run -> run.footer().minFrom() <= delta);
    RunFiles.Manifest manifest = RunFiles.Manifest.of(delta, floor, written);
    if (!manifest.equals(files.committed())) {
      files.commit(manifest);
    }
  }

  /** Moves every run up to the applied delta into a file, and returns that delta. */
  private long writeHeapRuns() {
    long delta;
    synchronized (this) {
      delta = applied;
      claimed = delta;
    }
    while (true) {
      List<Run> neighbours =
          runs.current().stream()
              .dropWhile(run -> !run.isOnHeap())
              .takeWhile(run -> run.isOnHeap() && run.footer().minFrom() <= delta)
              .toList();
      if (neighbours.isEmpty()) {
        return delta;
      }
      mergeCurrent(neighbours);
    }
  }

  /**
   * Gives each kind of merge a turn. A busy copy has current runs to merge at every step, and each
   * such merge adds a file of history.
   */
  @Override
  public boolean maintain() {
    boolean current = tidyCurrent();
    boolean alike = mergeHistory(MergePolicy.alikeHistory(runs.history()));
    boolean expired = mergeHistory(MergePolicy.expiredHistory(runs.history(), floor));
    return current || alike || expired;
  }

  private boolean tidyCurrent() {
    Runs seen = runs;
    long heapBytes = seen.current().stream().mapToLong(Run::heapBytes).sum();
    if (heapBytes > HEAP_BYTES || heapBytes > 0 && memory.isCrowded()) {
      writeHeapRuns();
      return true;
    }
    // The runs on the heap after the last file are the apply's to fold.
    List<Run> settled = seen.current().reversed().stream().dropWhile(Run::isOnHeap).toList();
    List<Run> current = policy.ofCurrent(settled.reversed(), floor);
    if (!current.isEmpty()) {
      mergeCurrent(current);
    }
    return !current.isEmpty();
  }

  private boolean mergeHistory(List<Run> inputs) {
    if (!inputs.isEmpty()) {
      merge(inputs, (_, kept) -> Merges.history(inputs, floor, kept));
    }
    return !inputs.isEmpty();
  }

  private void mergeCurrent(List<Run> inputs) {
    boolean oldest = inputs.contains(runs.current().getFirst());
    merge(inputs, (current, history) -> Merges.current(inputs, oldest, floor, current, history));
  }

  private void merge(List<Run> inputs, BiConsumer<RunWriter, RunWriter> content) {
    Runs outputs = files.write(content);
    synchronized (this) {
      runs = runs.replacing(inputs, outputs);
    }
    inputs.forEach(files::retire);
  }

  @Override
  public void dropHistory(long newFloor) {
    long raised = Math.max(floor, newFloor);
    floor = raised;
  }

  @Override
  public void verify() {
    files.verify(runs.all());
  }

  @Override
  public void close() {
    runs.release();
  }
}
