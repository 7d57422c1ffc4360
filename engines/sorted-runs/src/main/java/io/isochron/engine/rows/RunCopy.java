package io.isochron.engine.rows;

import static io.isochron.core.error.Invariants.invariant;
import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeySort;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.disk.Disk;
import io.isochron.core.error.IsochronException;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Copy;
import io.isochron.engine.Scan;
import io.isochron.engine.Snapshot;
import io.isochron.engine.rows.packing.PackedRows;
import io.isochron.engine.rows.packing.RowPacker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A copy kept as sorted runs. An apply adds one run and reads no other; upkeep merges runs, and
 * moves the versions that it finds replaced into runs of history.
 */
public final class RunCopy implements Copy {
  /** A delta up to this size stays on the heap until a checkpoint. */
  private static final int SMALL_DELTA_BYTES = 256 << 10;

  /** Upkeep writes a copy's runs from the heap once they take this much. */
  private static final int HEAP_BYTES = 1 << 20;

  /** What all of an engine's copies share. */
  public record Design(RunMemory memory, Paging paging, MergePolicy policy) {}

  /** Is shown a delta's rows before the delta takes effect. */
  public interface Observer {
    Observer NONE = _ -> {};

    void add(PackedRows rows);

    /** Comes after the last rows, once nothing can fail. */
    default void finish() {}
  }

  private final Design design;
  private final RunFiles files;
  private final RunTree tree = new RunTree();
  private volatile long applied;
  private volatile long floor;

  /** A checkpoint is writing out the runs up to this delta, so none is folded with a later one. */
  private long checkpointing;

  /** Opens the copy in a folder. */
  public RunCopy(Disk folder, Design design) {
    this.design = design;
    files = new RunFiles(folder, design.memory, design.paging);
    tree.add(files.openCommitted());
    applied = files.committed().applied();
    floor = files.committed().floor();
  }

  /** An engine's part in a {@link #restore}. */
  public interface Opener extends AutoCloseable {
    /** Is shown the current rows as they are written. */
    default void add(PackedRows rows) {}

    /** Runs before the snapshot takes effect, and closes the runs if it fails. */
    Copy open();

    @Override
    default void close() {}
  }

  /**
   * Fills an empty folder with a snapshot.
   *
   * @param openers is given the runs while they are still empty
   */
  public static Copy restore(
      Disk folder,
      Design design,
      Snapshot snapshot,
      BatchCursor versions,
      Function<RunCopy, Opener> openers) {
    RunCopy filled = new RunCopy(folder, design);
    filled.learnKey(snapshot.schema());
    filled.applied = snapshot.delta();
    filled.floor = snapshot.historyFloor();
    Copy copy;
    try (Opener opener = openers.apply(filled)) {
      filled.tree.add(
          filled.files.write(
              (current, history) ->
                  SnapshotPacking.pack(versions, current.andThen(opener::add), history)));
      copy = opener.open();
    }
    try {
      copy.checkpoint();
      return copy;
    } catch (IsochronException e) {
      copy.close();
      throw e;
    }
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
    learnKey(schema);
    apply(delta, changes, Observer.NONE);
  }

  /** Has later runs filter a composite key's first column. */
  public void learnKey(Schema schema) {
    files.learnKey(schema);
  }

  /** As {@link Paging#firstWidth}. */
  public @Nullable Integer firstWidth() {
    return files.paging().firstWidth();
  }

  @Override
  public void applyAll(Schema schema, List<Delta> deltas) {
    apply(deltas.getLast().delta(), schema, asOneRun(deltas));
  }

  /** The changes of some deltas with their SYS_FROM, in order of key and then delta. */
  public static BatchCursor asOneRun(List<Delta> deltas) {
    Batch all = Batch.concat(deltas.stream().map(Delta::changes).toList());
    LongVector froms = new LongVector(all.rows());
    for (Delta delta : deltas) {
      int first = froms.extend(delta.changes().rows());
      Arrays.fill(froms.values(), first, froms.size(), delta.delta());
    }
    int[] order = KeySort.order(all.keys());
    return BatchCursor.of(
        List.of(all.with(ColumnIds.SYS_FROM, froms).select(order, 0, order.length)));
  }

  /** Applies the changes up to a delta. Those of earlier deltas carry their SYS_FROM. */
  public void apply(long delta, BatchCursor changes, Observer observer) {
    invariant(delta > applied, "deltas are applied in order");
    Deque<Batch> ahead = new ArrayDeque<>();
    long bytes = 0;
    for (Batch batch; bytes <= SMALL_DELTA_BYTES && (batch = changes.next()) != null; ) {
      ahead.add(batch);
      bytes += batch.byteSize();
    }
    boolean small = bytes <= SMALL_DELTA_BYTES;
    Consumer<Consumer<PackedRows>> content =
        run -> {
          RowPacker packer = new RowPacker();
          Consumer<PackedRows> both = run.andThen(observer::add);
          while (!ahead.isEmpty()) {
            packer.pack(ahead.remove(), delta, both);
          }
          if (!small) {
            changes.forEachBorrowed(batch -> packer.pack(batch, delta, both));
          }
        };
    Runs added =
        ahead.isEmpty() || small && design.memory.hasRoomForRun(bytes)
            ? Runs.of(onHeap(content))
            : new Runs(files.writeOne(content), List.of());
    observer.finish();
    synchronized (this) {
      tree.add(added);
      tree.fold(
          run -> run instanceof HeapRun && run.footer().minFrom() > checkpointing,
          inputs -> onHeap(run -> Merges.fold(inputs, run)));
      applied = delta;
    }
  }

  private Run onHeap(Consumer<Consumer<PackedRows>> content) {
    return HeapRun.write(design.memory, files.paging(), content);
  }

  @Override
  public List<StoredRow> lookup(long delta, BytesVector keys) {
    return whileOpen(tree.lookup(delta, keys));
  }

  @Override
  public BatchCursor scan(Scan scan) {
    return whileOpen(tree.scan(scan));
  }

  /** Reads the runs as they are now. */
  public <T> T read(Function<Runs, T> reader) {
    return whileOpen(tree.read(reader));
  }

  private static <T> T whileOpen(@Nullable T answer) {
    return requireNonNull(answer, "a copy is not read after it is closed");
  }

  @Override
  public void checkpoint() {
    long delta = writeHeapRuns();
    Runs written = tree.runs().only(run -> run.footer().minFrom() <= delta);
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
      checkpointing = delta;
    }
    Predicate<Run> due = run -> run instanceof HeapRun && run.footer().minFrom() <= delta;
    while (mergeCurrent(runs -> runs.stream().dropWhile(due.negate()).takeWhile(due).toList())) {
      // Files may lie between the runs on the heap.
    }
    return delta;
  }

  /**
   * Gives each kind of merge a turn. A busy copy has current runs to merge at every step, and each
   * such merge adds a file of history.
   */
  @Override
  public boolean maintain() {
    boolean current = tidyCurrent() || mergeCurrent(RunCopy::firstOfFormatOne);
    boolean alike =
        mergeHistory(MergePolicy::alikeHistory) || mergeHistory(RunCopy::firstOfFormatOne);
    boolean expired = mergeHistory(runs -> MergePolicy.expiredHistory(runs, floor));
    return current || alike || expired;
  }

  /** Its pages are packed anew at every read, so it is worth a merge by itself. */
  private static List<Run> firstOfFormatOne(List<Run> runs) {
    return runs.stream().filter(run -> run.footer().isFormatOne()).limit(1).toList();
  }

  private boolean tidyCurrent() {
    long heapBytes =
        tree.runs().current().stream()
            .mapToLong(run -> run instanceof HeapRun held ? held.heapBytes : 0)
            .sum();
    if (heapBytes > HEAP_BYTES || heapBytes > 0 && design.memory.isCrowded()) {
      writeHeapRuns();
      return true;
    }
    // The runs on the heap after the last file are the apply's to fold.
    return mergeCurrent(
        runs ->
            design.policy.ofCurrent(
                runs.reversed().stream().dropWhile(HeapRun.class::isInstance).toList().reversed(),
                floor));
  }

  private boolean mergeCurrent(UnaryOperator<List<Run>> choose) {
    return merge(
        runs -> choose.apply(runs.current()),
        inputs -> {
          boolean oldest = inputs.contains(tree.runs().current().getFirst());
          return files.write(
              (current, history) -> Merges.current(inputs, oldest, floor, current, history));
        });
  }

  private boolean mergeHistory(UnaryOperator<List<Run>> choose) {
    return merge(
        runs -> choose.apply(runs.history()),
        inputs -> files.write((_, kept) -> Merges.history(inputs, floor, kept)));
  }

  private boolean merge(
      Function<Runs, List<Run>> choose, Function<List<Run>, @Nullable Runs> merge) {
    List<Run> replaced = tree.merge(choose, merge);
    replaced.forEach(files::retire);
    return !replaced.isEmpty();
  }

  @Override
  public void dropHistory(long newFloor) {
    long raised = Math.max(floor, newFloor);
    floor = raised;
  }

  @Override
  public void addHistory(long newFloor, BatchCursor ended, Consumer<Runnable> asUpkeep) {
    RowPacker packer = new RowPacker();
    List<Run> written = files.writeOne(run -> ended.forEach(batch -> packer.pack(batch, 0, run)));
    asUpkeep.accept(
        () -> {
          tree.add(new Runs(List.of(), written));
          floor = newFloor;
        });
  }

  @Override
  public List<Extent> extents() {
    List<Extent> extents = new ArrayList<>();
    for (Run run : tree.runs().all()) {
      BlockIndex sections = run.footer().sections();
      for (int i = 0; i < sections.size(); i++) {
        extents.add(new Extent(sections.key(i), run.footer().entries() / sections.size()));
      }
    }
    return extents;
  }

  @Override
  public void verify() {
    files.verify(tree.runs().all());
  }

  @Override
  public void close() {
    tree.close();
  }
}
