package io.isochron.executor.exchange;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.KeySort;
import io.isochron.executor.plan.Columns;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.rows.Collation;
import io.isochron.executor.rows.Cursors;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Runs an operator over ranges of some keys, in their order. The bounds come from a sample, and
 * each is a range by itself, so that a split always gains and a heavy key ends up alone. Rows with
 * equal keys keep their order.
 */
public final class RangePartitions {
  private static final int MOST_BOUNDS = 255;
  private static final int SAMPLES_A_BOUND = 32;
  private static final int MOST_SAMPLED_BATCHES = 256;

  /** What works on the ranges. Its rows must not depend on where they were cut. */
  public interface Operator {
    /** Its rows for a range that weighs no more than a leaf. */
    RowCursor open(Spool rows, Task task);

    /** Its rows for a heavier range, whose keys are all equal. */
    RowCursor openOneKey(Spool rows, Task task);
  }

  private record Range(Spool rows, boolean hasOneKey) {}

  private final Collation collation;
  private final int[] keyColumns;
  private final Operator operator;

  /** The value of each key is a column of the rows. */
  public RangePartitions(List<SortKey> keys, Operator operator) {
    collation = new Collation(keys);
    keyColumns = Columns.places(keys);
    this.operator = operator;
  }

  /** Reads the input now, and closes it. */
  public Parts run(Task task, Parts input) {
    return run(task, input, 0, _ -> {});
  }

  /**
   * The same, but leaves out whole ranges among the first rows.
   *
   * @param skipped hears how many rows those had, before this returns
   */
  public Parts run(Task task, Parts input, long mostSkipped, LongConsumer skipped) {
    Exchange all = Exchange.collect(task, input);
    Range whole = new Range(all.partition(0), keyColumns.length == 0);
    if (!mustSplit(whole, task)) {
      RowCursor rows =
          Cursors.lazy(
              () -> {
                task.admit(whole.rows.weight());
                return open(whole, task);
              });
      return Parts.of(rows).onClose(all::close);
    }
    Exchange split;
    try (all) {
      split = split(whole.rows, task);
    }
    List<Range> ranges = ranges(split);
    long dropped = 0;
    while (ranges.size() > 1 && dropped + ranges.getFirst().rows.rows() <= mostSkipped) {
      dropped += ranges.getFirst().rows.rows();
      ranges.removeFirst().rows.release();
    }
    skipped.accept(dropped);
    return parts(ranges, whole.rows.weight(), task).onClose(split::close);
  }

  /** A key with too large a share of the rows for one thread is left to the task that leads. */
  private Parts parts(List<Range> ranges, long weight, Task task) {
    long fairShare = Math.max(task.sizes().leaf(), weight / task.threads());
    List<Supplier<RowCursor>> inTurn = new ArrayList<>();
    int from = 0;
    for (int i = 0; i < ranges.size(); i++) {
      Range range = ranges.get(i);
      if (range.hasOneKey && range.rows.weight() > fairShare) {
        List<Range> before = ranges.subList(from, i);
        inTurn.add(() -> before.isEmpty() ? () -> null : sideBySide(before).gather(task));
        inTurn.add(() -> open(range, task));
        from = i + 1;
      }
    }
    List<Range> rest = ranges.subList(from, ranges.size());
    if (inTurn.isEmpty()) {
      return sideBySide(rest);
    }
    inTurn.add(() -> rest.isEmpty() ? () -> null : sideBySide(rest).gather(task));
    return Parts.of(Cursors.inTurn(inTurn));
  }

  /** A bound's own range is mostly tiny, so it shares a part with the next. */
  private Parts sideBySide(List<Range> ranges) {
    List<List<Range>> parts = new ArrayList<>();
    boolean joins = false;
    for (Range range : ranges) {
      if (!joins) {
        parts.add(new ArrayList<>());
      }
      parts.getLast().add(range);
      joins = !joins && range.rows.rows() < Batch.ROWS;
    }
    return Parts.of(
        parts.size(),
        (part, task) -> {
          Iterator<Range> rest = parts.get(part).iterator();
          return Cursors.inTurn(() -> rest.hasNext() ? open(rest.next(), task) : null);
        });
  }

  private static boolean mustSplit(Range range, Task task) {
    return !range.hasOneKey && range.rows.weight() > task.sizes().leaf();
  }

  private RowCursor open(Range range, Task task) {
    if (mustSplit(range, task)) {
      Exchange split = split(range.rows, task);
      return sideBySide(ranges(split)).onClose(split::close).gather(task);
    }
    boolean isHeavy = range.rows.weight() > task.sizes().leaf();
    return Cursors.lazy(
            () -> isHeavy ? operator.openOneKey(range.rows, task) : operator.open(range.rows, task))
        .onClose(range.rows::release);
  }

  private static List<Range> ranges(Exchange split) {
    return IntStream.range(0, split.fanOut())
        .mapToObj(i -> new Range(split.partition(i), i % 2 == 1))
        .filter(range -> range.rows.rows() > 0)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private Exchange split(Spool rows, Task task) {
    Bounds bounds = new Bounds(bounds(rows, task));
    return Exchange.scatter(
        task, rows.drainParts(task), bounds.ranges(), _ -> it -> bounds.rangesOf(keys(it)));
  }

  private BytesVector keys(Rows rows) {
    return collation.encode(rows.pick(keyColumns));
  }

  /** Distinct keys in order, which cut the rows into ranges of about half a leaf. */
  private BytesVector bounds(Spool rows, Task task) {
    long leaf = task.sizes().leaf();
    int count = Math.clamp(2 * rows.weight() / leaf, 1, MOST_BOUNDS);
    int batches = Math.min(rows.batches(), MOST_SAMPLED_BATCHES);
    double share = (double) SAMPLES_A_BOUND * count / rows.rows() * rows.batches() / batches;
    Random random = new Random(rows.rows());
    BytesVector sample = new BytesVector(0);
    for (int i = 0; i < batches && sample.byteSize() < leaf; i++) {
      task.checkCancelled();
      Rows batch = rows.batch((int) ((long) i * rows.batches() / batches));
      int taken = Math.clamp(Math.round(share * batch.count()), 1, batch.count());
      BytesVector keys = keys(batch.select(random.ints(taken, 0, batch.count()).toArray(), taken));
      sample.appendRange(keys, 0, taken);
    }
    int[] order = KeySort.order(sample);
    int[] chosen = new int[count];
    Arrays.setAll(chosen, i -> order[(int) ((i + 1L) * order.length / (count + 1))]);
    return (BytesVector) sample.select(chosen, KeySort.keepLast(sample, chosen, 0, count));
  }
}
