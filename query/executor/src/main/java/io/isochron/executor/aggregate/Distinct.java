package io.isochron.executor.aggregate;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.executor.rows.KeyTable;
import io.isochron.executor.rows.Rows;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Passes on to another accumulator only the arguments that their group has not had before. */
final class Distinct implements Accumulator {
  private final Accumulator target;
  private final KeyTable seen;

  Distinct(Accumulator target, List<DataType> types) {
    this.target = target;
    seen = new KeyTable(Stream.concat(Stream.of(DataType.INTEGER), types.stream()).toList());
  }

  @Override
  public void grow(int groups) {
    target.grow(groups);
  }

  @Override
  public void add(int[] groups, Rows arguments, int from, int to) {
    long[] numbers = Arrays.stream(groups, from, to).asLongStream().toArray();
    Rows keys = new Rows(to - from, new LongVector(numbers, to - from));
    int next = seen.size();
    int[] found = seen.add(keys.beside(arguments.slice(from, to)));
    for (int row = from; row < to; row++) {
      if (found[row - from] == next) {
        target.add(groups, arguments, row, row + 1);
        next++;
      }
    }
  }

  @Override
  public void appendResult(int group, Vector out) {
    target.appendResult(group, out);
  }

  @Override
  public long byteSize() {
    return seen.byteSize() + target.byteSize();
  }
}
