package io.isochron.executor.rows;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cache before a {@link KeyTable}, for keys whose columns each have few values, as most reports'
 * do. The columns' {@link ValueCodes} side by side are an index into an array of key numbers, so a
 * row touches only small tables. It takes at most about a megabyte.
 */
public final class FewKeys {
  private static final int MOST_BITS = 18;

  /** For smaller batches, filling the cache costs more than it saves. */
  private static final int LEAST_ROWS = 64;

  private final KeyTable table;
  private final int width;

  /** Null once the keys have turned out to be many. */
  private @Nullable List<ValueCodes> columns;

  /** One more than the number of the key with each index, or 0. */
  private int[] known = new int[0];

  public FewKeys(KeyTable table, int width) {
    this.table = table;
    this.width = width;
    columns = width == 0 ? null : Stream.generate(ValueCodes::new).limit(width).toList();
  }

  /** Turns the cache off. */
  public void bypass() {
    columns = null;
    known = new int[0];
  }

  /** As {@link KeyTable#add}. */
  public int[] add(Rows rows) {
    int[] numbers = columns == null || rows.count() < LEAST_ROWS ? null : indexes(rows, columns);
    if (numbers == null) {
      return table.add(rows);
    }
    int[] cache = known;
    int unknown = 0;
    for (int row = 0; row < numbers.length; row++) {
      // An index that is not known yet stays, negated.
      int number = cache[numbers[row]] - 1;
      numbers[row] = number & ~numbers[row] | number & ~(number >> 31);
      unknown += number >>> 31;
    }
    if (unknown > 0) {
      learn(rows, numbers, unknown);
    }
    return numbers;
  }

  private int @Nullable [] indexes(Rows rows, List<ValueCodes> codes) {
    int[] indexes = new int[rows.count()];
    int bits = 0;
    for (int i = 0; i < width; i++) {
      codes.get(i).encode(rows.column(i), bits, indexes);
      bits += codes.get(i).bits();
      if (codes.get(i).hasOverflowed() || bits > MOST_BITS) {
        bypass();
        return null;
      }
    }
    if (known.length != 1 << bits) {
      known = new int[1 << bits]; // A column's codes have grown, which moves the later ones.
    }
    return indexes;
  }

  private void learn(Rows rows, int[] numbers, int unknown) {
    int[] missed = new int[unknown];
    for (int row = 0, next = 0; next < unknown; row++) {
      missed[next] = row;
      next += numbers[row] >>> 31;
    }
    int[] found = table.add(rows.columnRange(0, width).select(missed, unknown));
    for (int i = 0; i < unknown; i++) {
      known[~numbers[missed[i]]] = found[i] + 1;
      numbers[missed[i]] = found[i];
    }
  }
}
