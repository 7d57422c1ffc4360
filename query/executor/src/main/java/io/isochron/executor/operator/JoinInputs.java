package io.isochron.executor.operator;

import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The two inputs of a join. It reads them side by side until the one with fewer rows has ended, so
 * that choosing the side to hold needs no statistics and cannot differ between engines.
 */
public final class JoinInputs implements AutoCloseable {
  private final Side left;
  private final Side right;

  public JoinInputs(RowCursor left, RowCursor right, Memory memory) {
    this.left = new Side(left, memory.share("a join"));
    this.right = new Side(right, memory.share("a join"));
  }

  /** Reads as far as it takes to tell. The right input wins a tie. */
  boolean leftIsSmaller() {
    while (true) {
      Side behind = left.count < right.count ? left : right;
      if (!behind.readAhead()) {
        return behind.equals(left);
      }
    }
  }

  /** Every batch of the smaller input. The caller now pays for them. */
  Deque<Rows> takeSmaller() {
    Side smaller = leftIsSmaller() ? left : right;
    smaller.share.close();
    return smaller.ahead;
  }

  RowCursor larger() {
    Side larger = leftIsSmaller() ? right : left;
    return () -> {
      if (larger.ahead.isEmpty() && !larger.readAhead()) {
        return null;
      }
      larger.share.add(-cost(larger.ahead.element()));
      return larger.ahead.remove();
    };
  }

  private static long cost(Rows rows) {
    return rows.byteSize() + rows.count();
  }

  @Override
  public void close() {
    for (Side side : List.of(left, right)) {
      side.cursor.close();
      side.share.close();
    }
  }

  private static final class Side {
    final RowCursor cursor;
    final Memory.Share share;
    final Deque<Rows> ahead = new ArrayDeque<>();
    long count;

    Side(RowCursor cursor, Memory.Share share) {
      this.cursor = cursor;
      this.share = share;
    }

    boolean readAhead() {
      Rows rows = cursor.next();
      if (rows != null) {
        share.add(cost(rows));
        ahead.add(rows);
        count += rows.count();
      }
      return rows != null;
    }
  }
}
