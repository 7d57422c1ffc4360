package io.isochron.host.copy;

import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.disk.BlockReader;
import io.isochron.core.disk.BlockRef;
import io.isochron.core.disk.BlockWriter;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.schema.Schema;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The changes that made some versions, a delta at a time. Versions come in key order, so they are
 * sorted by delta in runs, all but the last of which go to a file. One thread at a time.
 */
final class MissedChanges implements AutoCloseable {
  /** What {@link #nextDelta} gives at the end. */
  static final long NONE = Long.MAX_VALUE;

  private static final FileKind KIND = new FileKind("MISS");

  /** A run is sorted as longs: the rank of a row's delta, then the row's place in these bits. */
  private static final int PLACE_BITS = 24;

  private static final int BLOCK_BYTES = 64 << 10;

  /** The changes in a block have their deltas in SYS_FROM, ascending. */
  private record Block(long firstDelta, Supplier<Batch> changes) {}

  /** The changes to one range of keys, by delta and then by key. */
  private static final class Run {
    final Deque<Block> blocks = new ArrayDeque<>();

    /** The first block, if only its rows before {@link #row} have been taken. */
    @Nullable Batch begun;

    int row;

    long nextDelta() {
      if (begun != null) {
        return begun.longs(ColumnIds.SYS_FROM).get(row);
      }
      return blocks.isEmpty() ? NONE : blocks.getFirst().firstDelta;
    }

    /** The next changes, all of one delta. */
    Batch take() {
      Batch block = begun != null ? begun : blocks.removeFirst().changes.get();
      LongVector deltas = block.longs(ColumnIds.SYS_FROM);
      int from = row;
      int to = from + 1;
      while (to < block.rows() && deltas.get(to) == deltas.get(from)) {
        to++;
      }
      begun = to < block.rows() ? block : null;
      row = to < block.rows() ? to : 0;
      return block.slice(from, to);
    }
  }

  private final long after;
  private final Disk scratch;
  private final String file;
  private final List<Run> runs = new ArrayList<>();
  private @Nullable BlockWriter writer;
  private @Nullable BlockReader reader;

  /** Is to hold the changes after a delta, and may make a file for them. */
  MissedChanges(long after, Disk scratch, String file) {
    this.after = after;
    this.scratch = scratch;
    this.file = file;
  }

  /**
   * Takes every version that began or ended after the delta, ordered by key and then by SYS_FROM.
   *
   * @param runBytes how much to sort at once
   */
  void read(BatchCursor versions, long runBytes) {
    List<Batch> run = new ArrayList<>();
    long bytes = 0;
    int rows = 0;
    for (Batch batch = versions.next(), next; batch != null; batch = next) {
      next = versions.next();
      run.add(changes(batch, next));
      bytes += run.getLast().byteSize();
      rows += run.getLast().rows();
      if (next == null || bytes >= runBytes || rows >= 1 << (PLACE_BITS - 1)) {
        addRun(run, next != null);
        bytes = 0;
        rows = 0;
      }
    }
    if (writer != null) {
      writer.flush();
      reader = BlockReader.open(scratch, file, KIND);
    }
  }

  /** A version's beginning is an upsert. Its end is a delete, unless the next one begins there. */
  private Batch changes(Batch versions, @Nullable Batch following) {
    int count = versions.rows();
    LongVector from = versions.longs(ColumnIds.SYS_FROM);
    LongVector to = versions.longs(ColumnIds.SYS_TO);
    LongVector deltas = new LongVector(count);
    LongVector ops = new LongVector(count);
    int[] keyRows = new int[2 * count];
    int[] valueRows = new int[2 * count];
    for (int row = 0; row < count; row++) {
      if (from.get(row) > after) {
        keyRows[ops.size()] = row;
        valueRows[ops.size()] = row;
        deltas.append(from.get(row));
        ops.append(ColumnIds.UPSERT);
      }
      if (to.get(row) != ColumnIds.CURRENT && !isReplaced(versions, row, following)) {
        keyRows[ops.size()] = row;
        valueRows[ops.size()] = count;
        deltas.append(to.get(row));
        ops.append(ColumnIds.DELETE);
      }
    }
    Batch values =
        versions.without(ColumnIds.KEY).without(ColumnIds.SYS_FROM).without(ColumnIds.SYS_TO);
    Batch nulls = new Batch(1, new int[0], new Vector[0]);
    return Batch.concat(List.of(values, nulls))
        .select(valueRows, 0, ops.size())
        .with(ColumnIds.KEY, versions.keys().select(keyRows, ops.size()))
        .with(ColumnIds.SYS_FROM, deltas)
        .with(ColumnIds.OP, ops);
  }

  private static boolean isReplaced(Batch versions, int row, @Nullable Batch following) {
    boolean last = row + 1 == versions.rows();
    Batch next = last ? following : versions;
    int nextRow = last ? 0 : row + 1;
    return next != null
        && next.longs(ColumnIds.SYS_FROM).get(nextRow) == versions.longs(ColumnIds.SYS_TO).get(row)
        && next.keys().compare(nextRow, versions.keys(), row) == 0;
  }

  /** Sorts some batches into a run, and empties their list. */
  private void addRun(List<Batch> batches, boolean toFile) {
    Batch changes = Batch.concat(batches);
    batches.clear();
    LongVector deltas = changes.longs(ColumnIds.SYS_FROM);
    long[] sorted = new long[changes.rows()];
    long[] distinct =
        Arrays.stream(deltas.values(), 0, sorted.length).sorted().distinct().toArray();
    Arrays.setAll(
        sorted, row -> (long) Arrays.binarySearch(distinct, deltas.get(row)) << PLACE_BITS | row);
    Arrays.sort(sorted);
    int[] order = new int[sorted.length];
    Arrays.setAll(order, place -> (int) sorted[place] & ((1 << PLACE_BITS) - 1));

    Run run = new Run();
    int step =
        Math.clamp(
            (long) BLOCK_BYTES * order.length / Math.max(1, changes.byteSize()), 1, Batch.ROWS);
    for (int from = 0; from < order.length; from += step) {
      Batch block = changes.select(order, from, Math.min(order.length, from + step));
      run.blocks.add(new Block(deltas.get(order[from]), toFile ? store(block) : () -> block));
    }
    runs.add(run);
  }

  private Supplier<Batch> store(Batch block) {
    if (writer == null) {
      writer = new BlockWriter(scratch, file, KIND);
    }
    BlockRef stored = writer.append(PackedBatch.pack(block));
    return () -> PackedBatch.wrap(requireNonNull(reader).read(stored)).unpack();
  }

  /** The first delta that has not been taken, or {@link #NONE}. */
  long nextDelta() {
    long first = NONE;
    for (Run run : runs) {
      first = Math.min(first, run.nextDelta());
    }
    return first;
  }

  /** The changes of {@link #nextDelta}, in key order. They must be read to their end. */
  BatchCursor take(Schema schema) {
    long delta = nextDelta();
    int[] columns = ColumnIds.union(schema.valueIds(), ColumnIds.KEY, ColumnIds.OP);
    Deque<Run> rest = new ArrayDeque<>(runs);
    return () -> {
      while (!rest.isEmpty() && rest.getFirst().nextDelta() != delta) {
        rest.removeFirst();
      }
      return rest.isEmpty() ? null : rest.getFirst().take().project(columns);
    };
  }

  @Override
  public void close() {
    if (reader != null) {
      reader.close();
    }
    if (writer != null) {
      writer.close();
    }
    scratch.delete(file);
  }
}
