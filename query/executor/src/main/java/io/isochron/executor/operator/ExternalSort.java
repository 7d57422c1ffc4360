package io.isochron.executor.operator;

import io.isochron.core.schema.DataType;
import io.isochron.executor.exchange.Parts;
import io.isochron.executor.exchange.RangePartitions;
import io.isochron.executor.exchange.Sizes;
import io.isochron.executor.exchange.Spool;
import io.isochron.executor.exchange.Task;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.rows.Cursors;
import io.isochron.executor.rows.RowCursor;
import java.util.List;

/** Sorts any number of rows, a range of keys at a time. Equal rows keep their order. */
public final class ExternalSort implements RangePartitions.Operator {
  private final List<DataType> types;
  private final List<SortKey> keys;
  private final long wanted;

  private ExternalSort(List<DataType> types, List<SortKey> keys, long wanted) {
    this.types = types;
    this.keys = keys;
    this.wanted = wanted;
  }

  /**
   * The rows from place {@code offset} up to {@code wanted}. Ranges outside those are not sorted.
   * Reads the whole input now, and closes it.
   *
   * @param keys whose values are columns of the input
   */
  public static RowCursor sort(
      Task task, Parts input, List<DataType> types, List<SortKey> keys, long offset, long wanted) {
    long leaf = task.sizes().leaf();
    Parts candidates =
        wanted > leaf / Sizes.weight(1, (long) Long.BYTES * types.size()) / 2
            ? input
            : input.through(
                (rows, reader) ->
                    Sorter.sortInStretches(rows, types, keys, wanted, leaf, reader.memory()));
    long[] skipped = {0};
    Parts sorted =
        new RangePartitions(keys, new ExternalSort(types, keys, wanted))
            .run(task, candidates, offset, count -> skipped[0] = count);
    return Cursors.limit(sorted.gather(task), offset - skipped[0], wanted - offset);
  }

  @Override
  public RowCursor open(Spool rows, Task task) {
    return Sorter.sort(rows.drain(task), types, keys, wanted, task.memory());
  }

  @Override
  public RowCursor openOneKey(Spool rows, Task task) {
    return rows.drain(task);
  }
}
