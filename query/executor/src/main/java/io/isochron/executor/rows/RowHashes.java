package io.isochron.executor.rows;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.schema.DataType;
import io.isochron.executor.value.ValueOrder;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;

/** Hashes rows of key columns, so that equal keys have equal hashes on every node. */
public final class RowHashes {
  private static final long GOLDEN = 0x9E3779B97F4A7C15L;
  private static final long OF_NULL = 0x2545F4914F6CDD1DL;

  private static final int MOST_IN_A_BUCKET = 64;

  private RowHashes() {}

  /** The hash of each row's first columns, which have these types. */
  public static long[] of(Rows rows, List<DataType> types) {
    long[] hashes = null;
    for (int i = 0; i < types.size(); i++) {
      Vector values = rows.column(i);
      long[] own = of(canonical(values, types.get(i)));
      for (int row = 0; values.mayHaveNulls() && row < own.length; row++) {
        own[row] = values.isNull(row) ? OF_NULL : own[row];
      }
      for (int row = 0; hashes != null && row < own.length; row++) {
        long mixed = hashes[row] * GOLDEN;
        own[row] += mixed ^ mixed >>> 29;
      }
      hashes = own;
    }
    return hashes == null ? new long[rows.count()] : hashes;
  }

  private static long[] of(Vector values) {
    if (!(values instanceof BytesVector strings)) {
      return KeyBits.hashes(values);
    }
    long[] hashes = new long[strings.size()];
    for (int row = 0; row < hashes.length; row++) {
      hashes[row] = of(strings, row);
    }
    return hashes;
  }

  /** Keys are mostly of three words or fewer, for which a general hash spends most on branches. */
  static long of(BytesVector strings, int row) {
    byte[] data = strings.data();
    int start = strings.start(row);
    int length = strings.end(row) - start;
    if (length > 3 * Long.BYTES) {
      return strings.hash(row);
    }
    long hash = length;
    if (length < Long.BYTES) {
      hash = mix(hash, Bytes.prefix(data, start, start + length));
    } else {
      hash = mix(hash, Bytes.getLong(data, start));
      hash = mix(hash, Bytes.getLong(data, start + (length - Long.BYTES) / 2));
      hash = mix(hash, Bytes.getLong(data, start + length - Long.BYTES));
    }
    return mix(hash, OF_NULL);
  }

  /** Another hash of the same key, whose top bits tell nothing of this one's. */
  public static long again(long hash) {
    return mix(mix(hash, OF_NULL), OF_NULL);
  }

  private static long mix(long hash, long word) {
    long mixed = (hash ^ word) * GOLDEN;
    return mixed ^ mixed >>> Integer.SIZE;
  }

  /** The row numbers in the order of their hashes as unsigned numbers, and then of the keys. */
  public static int[] order(Rows keys, List<DataType> types) {
    long[] hashes = of(keys, types);
    int[] order = new int[hashes.length];
    long differing = 0;
    for (long hash : hashes) {
      differing |= hash ^ hashes[0];
    }
    // Hashes are spread evenly below the bits that they share, so most buckets get a row or two.
    int shared = Long.numberOfLeadingZeros(differing);
    int bits = Math.max(1, Integer.SIZE - Integer.numberOfLeadingZeros(hashes.length));
    int[] next = new int[(1 << bits) + 1];
    for (long hash : hashes) {
      next[1 + (int) (hash << shared >>> Long.SIZE - bits)]++;
    }
    int fullest = 0;
    for (int bucket = 1; bucket < next.length; bucket++) {
      fullest = Math.max(fullest, next[bucket]);
      next[bucket] += next[bucket - 1];
    }
    for (int row = 0; row < hashes.length; row++) {
      order[next[(int) (hashes[row] << shared >>> Long.SIZE - bits)]++] = row;
    }
    Collation collation = Collation.ascending(types);
    IntBinaryOperator compare =
        (one, other) ->
            hashes[one] != hashes[other]
                ? Long.compareUnsigned(hashes[one], hashes[other])
                : collation.compare(keys, one, keys, other);
    if (fullest > MOST_IN_A_BUCKET) {
      return IntStream.of(order).boxed().sorted(compare::applyAsInt).mapToInt(it -> it).toArray();
    }
    for (int i = 1; i < order.length; i++) {
      int row = order[i];
      int place = i;
      for (; place > 0 && compare.applyAsInt(order[place - 1], row) > 0; place--) {
        order[place] = order[place - 1];
      }
      order[place] = row;
    }
    return order;
  }

  /** The values in a form in which equal ones are the same. */
  static Vector canonical(Vector values, DataType type) {
    return ValueOrder.isLoose(type)
        ? Collation.ascending(List.of(type)).encode(new Rows(values.size(), values))
        : values;
  }
}
