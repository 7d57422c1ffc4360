package io.isochron.executor.operator;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.executor.eval.Evaluators;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Types;
import io.isochron.executor.rows.KeyForecast;
import io.isochron.executor.rows.KeyTable;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.RowBuffer;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The side of a join that is held in memory, with the rows of each key chained in their order. Any
 * number of threads may read it.
 */
final class JoinTable {
  static final int END = -1;

  /** Integer keys that fill this share of their range are their own numbers, with no hashing. */
  private static final int SPARSEST = 8;

  /** An array that stays in the cache may be far emptier. */
  private static final int SPARSEST_IF_SMALL = 128;

  private static final int SMALL_SPAN = 1 << 16;

  private final BitSet matchesNull;
  private final Rows rows;
  private final int[] firstOfKey;
  private final int[] nextOfKey;
  private final boolean isUnique;

  /** Null if a key's number is its distance from {@link #least}. */
  private final @Nullable KeyTable hashed;

  private final long least;

  private final long widestRow;

  /** Reads all the batches, and closes them. */
  JoinTable(
      RowCursor batches,
      List<DataType> types,
      List<Expr> keyExprs,
      BitSet matchesNull,
      Evaluators evaluators,
      Memory.Share share) {
    this.matchesNull = matchesNull;
    List<DataType> keyTypes = ExprTrees.types(keyExprs);
    UnaryOperator<Rows> keyValues = evaluators.projection(keyExprs);
    RowBuffer buffer = new RowBuffer(types, share, 2 * Integer.BYTES);
    List<Rows> keys = new ArrayList<>();
    batches
        .map(batch -> keyValues.apply(batch).beside(batch))
        .drain(
            keyed -> {
              keys.add(keyed.columnRange(0, keyTypes.size()));
              share.add(keys.getLast().byteSize());
              buffer.add(keyed.columnRange(keyTypes.size(), keyed.width()));
            });
    nextOfKey = new int[buffer.count()];
    buffer.add(Rows.ofNulls(types));
    rows = buffer.rows();
    widestRow = rows.widestRow();

    LongSummaryStatistics range = denseRange(keyTypes, keys);
    hashed = range == null ? new KeyTable(keyTypes) : null;
    least = range == null ? 0 : range.getMin();
    int span = range == null ? 0 : (int) (range.getMax() - least + 1);
    share.add((long) Integer.BYTES * span);
    number(keys, span, share);
    firstOfKey = new int[hashed == null ? span : hashed.size()];
    isUnique = chain();
  }

  /** The range of a single integer key, if it has no NULL and few gaps. */
  private static @Nullable LongSummaryStatistics denseRange(List<DataType> types, List<Rows> keys) {
    if (types.size() != 1 || !Types.isInteger(types.getFirst().kind()) || keys.isEmpty()) {
      return null;
    }
    LongSummaryStatistics range = new LongSummaryStatistics();
    for (Rows batch : keys) {
      LongVector values = (LongVector) batch.column(0);
      for (int row = 0; row < batch.count(); row++) {
        if (values.isNull(row)) {
          return null;
        }
        range.accept(values.get(row));
      }
    }
    long most =
        Math.min(
            SPARSEST * range.getCount()
                + Math.min(SPARSEST_IF_SMALL * range.getCount(), SMALL_SPAN),
            1 << 28);
    return Long.compareUnsigned(range.getMax() - range.getMin(), most) < 0 ? range : null;
  }

  /** Leaves the number of each row's key in {@link #nextOfKey}. */
  private void number(List<Rows> keys, int span, Memory.Share share) {
    int at = 0;
    KeyForecast forecast =
        new KeyForecast(nextOfKey.length, hashed == null ? _ -> {} : hashed::reserve);
    for (Rows batch : keys) {
      long before = hashed == null ? 0 : hashed.byteSize();

      int[] numbers = hashed == null ? distances(batch, span) : hashed.add(batch);
      forecast.note(numbers.length, hashed == null ? 0 : hashed.size());
      share.add((hashed == null ? 0 : hashed.byteSize()) - before - batch.byteSize());
      System.arraycopy(numbers, 0, nextOfKey, at, numbers.length);
      at += numbers.length;
    }
  }

  private int[] distances(Rows keys, int span) {
    long[] values = ((LongVector) keys.column(0)).values();
    int[] numbers = new int[keys.count()];
    for (int row = 0; row < numbers.length; row++) {
      long distance = values[row] - least;
      numbers[row] = Long.compareUnsigned(distance, span) < 0 ? (int) distance : KeyTable.ABSENT;
    }
    return numbers;
  }

  /** Returns whether no key has two rows. */
  private boolean chain() {
    Arrays.fill(firstOfKey, END);
    boolean unique = true;
    for (int row = nextOfKey.length - 1; row >= 0; row--) {
      int key = nextOfKey[row];
      nextOfKey[row] = firstOfKey[key];
      firstOfKey[key] = row;
      unique &= nextOfKey[row] == END;
    }
    return unique;
  }

  /** The rows, and then one of NULLs at {@link #size}. */
  Rows rows() {
    return rows;
  }

  long widestRow() {
    return widestRow;
  }

  int size() {
    return nextOfKey.length;
  }

  /** Whether no key has two rows. */
  boolean isUnique() {
    return isUnique;
  }

  /** For each row of keys, the first row that has them, or {@link #END}. */
  int[] firstMatches(Rows keyValues) {
    int[] matches =
        hashed == null ? distances(keyValues, firstOfKey.length) : hashed.find(keyValues);
    for (int row = 0; row < matches.length; row++) {
      matches[row] = matches[row] == KeyTable.ABSENT ? END : firstOfKey[matches[row]];
    }
    for (int i = 0; i < keyValues.width(); i++) {
      Vector values = keyValues.column(i);
      boolean nullFindsNone = values.mayHaveNulls() && (hashed == null || !matchesNull.get(i));
      for (int row = 0; nullFindsNone && row < matches.length; row++) {
        matches[row] = values.isNull(row) ? END : matches[row];
      }
    }
    return matches;
  }

  /** The next row with the same keys, or {@link #END}. */
  int next(int row) {
    return isUnique ? END : nextOfKey[row];
  }
}
