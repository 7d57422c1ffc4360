package io.isochron.executor.operator;

import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.executor.eval.Evaluators;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.rows.KeyTable;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.RowBuffer;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.UnaryOperator;

/** The side of a join that is held in memory, with the rows of each key chained in their order. */
final class JoinTable {
  static final int END = -1;

  private final BitSet matchesNull;
  private final KeyTable keys;
  private final Rows rows;
  private final int[] firstOfKey;
  private final int[] nextOfKey;

  /** Empties the queue as it takes the batches over. */
  JoinTable(
      Deque<Rows> batches,
      List<DataType> types,
      List<Expr> keyExprs,
      BitSet matchesNull,
      Evaluators evaluators,
      Memory.Share share) {
    this.matchesNull = matchesNull;
    keys = new KeyTable(ExprTrees.types(keyExprs));
    UnaryOperator<Rows> keyValues = evaluators.projection(keyExprs);
    RowBuffer buffer = new RowBuffer(types, share, 2 * Integer.BYTES);
    nextOfKey = new int[batches.stream().mapToInt(Rows::count).sum()];
    RowCursor taken = batches::poll;
    taken
        .map(batch -> keyValues.apply(batch).beside(batch))
        .drain(
            keyed -> {
              long before = keys.byteSize();
              System.arraycopy(keys.add(keyed), 0, nextOfKey, buffer.count(), keyed.count());
              share.add(keys.byteSize() - before);
              buffer.add(keyed.columnRange(keyExprs.size(), keyed.width()));
            });
    buffer.add(Rows.ofNulls(types));
    rows = buffer.rows();

    firstOfKey = new int[keys.size()];
    Arrays.fill(firstOfKey, END);
    for (int row = nextOfKey.length - 1; row >= 0; row--) {
      int key = nextOfKey[row];
      nextOfKey[row] = firstOfKey[key];
      firstOfKey[key] = row;
    }
  }

  /** The rows, and then one of NULLs at {@link #size}. */
  Rows rows() {
    return rows;
  }

  int size() {
    return nextOfKey.length;
  }

  /** For each row of keys, the first row that has them, or {@link #END}. */
  int[] firstMatches(Rows keyValues) {
    int[] matches = keys.find(keyValues);
    for (int row = 0; row < matches.length; row++) {
      matches[row] = matches[row] == KeyTable.ABSENT ? END : firstOfKey[matches[row]];
    }
    for (int i = 0; i < keyValues.width(); i++) {
      Vector values = keyValues.column(i);
      for (int row = 0;
          values.mayHaveNulls() && !matchesNull.get(i) && row < matches.length;
          row++) {
        matches[row] = values.isNull(row) ? END : matches[row];
      }
    }
    return matches;
  }

  /** The next row with the same keys, or {@link #END}. */
  int next(int row) {
    return nextOfKey[row];
  }
}
