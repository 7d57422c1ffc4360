package io.isochron.executor.window;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.executor.exchange.ChunkStore;
import io.isochron.executor.exchange.Spool;
import io.isochron.executor.exchange.Task;
import io.isochron.executor.plan.Columns;
import io.isochron.executor.plan.WindowCall;
import io.isochron.executor.rows.Collation;
import io.isochron.executor.rows.Cursors;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.RowErrors;
import io.isochron.executor.rows.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of some whole partitions, in order, with the value of each window call beside them. */
final class WindowRows implements RowCursor {
  private final Windows window;
  private final Task task;
  private final Spool sorted;
  private final RowReader marks;
  private final Growth growth;
  private final List<Computation> computations = new ArrayList<>();
  private int batch;
  private long row;
  private long partitionEnd;

  /** The error of a row, to be raised once those before it are given. */
  private @Nullable IsochronException failure;

  private WindowRows(Windows window, Spool sorted, Growth growth, Task task) {
    this.window = window;
    this.sorted = sorted;
    this.growth = growth;
    this.task = task;
    marks = new RowReader(sorted, window.values.size());
    for (WindowCall call : window.plan.calls()) {
      RowReader arguments = new RowReader(sorted, window.values.placesOf(Windows.arguments(call)));
      RowReader range = new RowReader(sorted, window.values.placesOf(call.frame().range()));
      Frames frames = new Frames(call.frame(), window.plan.order(), marks, range);
      computations.add(
          switch (call) {
            case WindowCall.Aggregated it -> new FrameAggregate(it, arguments, frames, growth);
            case WindowCall.Positional it -> new Positions(it, arguments, marks, frames, growth);
          });
    }
  }

  /** Closing the result closes the sorted rows. */
  static RowCursor of(Windows window, RowCursor sorted, Task task) {
    ChunkStore store = new ChunkStore(task);
    Growth growth = new Growth(task);
    return Cursors.lazy(() -> new WindowRows(window, marked(window, sorted, store), growth, task))
        .onClose(sorted::close)
        .onClose(store::close)
        .onClose(growth::close);
  }

  /**
   * The rows, with a last column that says how each stands to the one before; see {@link Peers}.
   */
  private static Spool marked(Windows window, RowCursor sorted, ChunkStore store) {
    Spool spool = new Spool();
    Collation collation = new Collation(window.keys);
    int[] keyColumns = Columns.places(window.keys);
    int partitionKeys = window.plan.partition().size();
    try (sorted) {
      Rows before = null;
      for (Rows rows = sorted.next(); rows != null; rows = sorted.next()) {
        Rows keys = rows.pick(keyColumns);
        long[] marks = new long[rows.count()];
        for (int key = keyColumns.length - 1; key >= 0; key--) {
          long mark = key < partitionKeys ? Peers.NEW_PARTITION : Peers.NEW_GROUP;
          collation.markChanges(key, before, keys, mark, marks);
        }
        spool.add(rows.beside(new Rows(marks.length, new LongVector(marks, marks.length))), store);
        before = keys;
      }
    }
    return spool;
  }

  @Override
  public @Nullable Rows next() {
    if (failure != null) {
      throw failure;
    }
    growth.beginBatch();
    if (batch == sorted.batches()) {
      return null;
    }
    task.checkCancelled();
    Rows input = sorted.batch(batch++).columnRange(0, window.width);
    Vector[] results = new Vector[computations.size()];
    Arrays.setAll(results, i -> window.plan.calls().get(i).type().newVector(input.count()));
    long first = row;
    long end = first + input.count();
    while (row < end) {
      if (row == partitionEnd) {
        beginPartition();
      }
      for (int i = 0; i < results.length; i++) {
        try {
          computations.get(i).append(row, Math.min(end, partitionEnd), results[i]);
        } catch (IsochronException e) {
          end = first + results[i].size();
          failure = e;
          if (!RowErrors.include(e) || end == first) {
            throw e;
          } else if (end == row) {
            break;
          }
        }
      }
      row = Math.min(end, partitionEnd);
    }
    int count = (int) (end - first);
    for (Vector result : results) {
      result.truncate(count);
    }
    return input.slice(0, count).beside(new Rows(count, results));
  }

  private void beginPartition() {
    partitionEnd = window.plan.partition().isEmpty() ? sorted.rows() : row + 1;
    while (partitionEnd < sorted.rows() && marks.longAt(partitionEnd, 0) != Peers.NEW_PARTITION) {
      partitionEnd++;
    }
    for (Computation computation : computations) {
      computation.begin(row, partitionEnd);
    }
  }
}
