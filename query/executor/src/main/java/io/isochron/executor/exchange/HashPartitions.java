package io.isochron.executor.exchange;

import io.isochron.executor.rows.Cursors;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Runs an operator over its inputs a partition at a time, where rows with equal keys share one. The
 * leading bits of a hash name the partition. One that is too heavy is split by the next bits, so
 * the splits depend on the rows alone, and partitions come in the order of their hashes.
 */
public final class HashPartitions {
  private static final int BITS = 6;
  public static final int FAN_OUT = 1 << BITS;

  /** What works on the partitions. */
  public interface Operator {
    /** Hashes the keys of one input's rows. */
    Function<Rows, long[]> hasher(int input, Task task);

    /** The weight that it would hold for these inputs. */
    long load(List<Spool> inputs);

    /** Its rows for one partition. That is heavier than a leaf only if a few keys make it so. */
    RowCursor open(List<Spool> inputs, Task task);
  }

  private final Operator operator;

  private HashPartitions(Operator operator) {
    this.operator = operator;
  }

  /** Deals the inputs out now, and closes them. */
  public static Parts run(Task task, List<Parts> inputs, Operator operator) {
    return of(new HashPartitions(operator).scatter(task, inputs, 0, BITS), operator);
  }

  /** Takes over inputs that have been dealt out by {@link #firstPartitions}. */
  public static Parts of(List<Exchange> inputs, Operator operator) {
    return new HashPartitions(operator).parts(inputs, BITS, Long.MAX_VALUE);
  }

  /** Turns hashes into the numbers of their partitions, in place. */
  public static long[] firstPartitions(long[] hashes) {
    return partitions(hashes, 0, BITS);
  }

  private static long[] partitions(long[] hashes, int usedBits, int bits) {
    for (int row = 0; row < hashes.length; row++) {
      hashes[row] = hashes[row] << usedBits >>> Long.SIZE - bits;
    }
    return hashes;
  }

  private List<Exchange> scatter(Task task, List<Parts> inputs, int usedBits, int bits) {
    List<Exchange> exchanges = new ArrayList<>();
    try {
      for (Parts input : inputs) {
        int number = exchanges.size();
        Function<Task, Exchange.Router> routers =
            reader -> {
              Function<Rows, long[]> hasher = operator.hasher(number, reader);
              return rows -> partitions(hasher.apply(rows), usedBits, bits);
            };
        exchanges.add(Exchange.scatter(task, input, 1 << bits, routers));
      }
      return exchanges;
    } catch (RuntimeException e) {
      inputs.forEach(Parts::close);
      exchanges.forEach(Exchange::close);
      throw e;
    }
  }

  private Parts parts(List<Exchange> inputs, int usedBits, long wholeLoad) {
    return Parts.of(
            inputs.getFirst().fanOut(),
            (part, task) ->
                open(
                    inputs.stream().map(it -> it.partition(part)).toList(),
                    usedBits,
                    wholeLoad,
                    task))
        .onClose(() -> inputs.forEach(Exchange::close));
  }

  /**
   * A partition that has nearly all of what it was split from would gain nothing by another split.
   */
  private RowCursor open(List<Spool> inputs, int usedBits, long wholeLoad, Task task) {
    if (inputs.stream().allMatch(it -> it.rows() == 0)) {
      return () -> null;
    }
    long leaf = task.sizes().leaf();
    long load = operator.load(inputs);
    if (load <= leaf || wholeLoad - load < leaf / 8 || usedBits + BITS > Long.SIZE) {
      return Cursors.lazy(() -> operator.open(inputs, task))
          .onClose(() -> inputs.forEach(Spool::release));
    }
    // A split costs the same for many partitions as for two, and small ones stay in the cache.
    int bits = Math.min(BITS, Long.SIZE - Long.numberOfLeadingZeros(8 * load / leaf));
    List<Parts> rows = inputs.stream().map(it -> it.drainParts(task)).toList();
    return parts(scatter(task, rows, usedBits, bits), usedBits + bits, load).gather(task);
  }
}
