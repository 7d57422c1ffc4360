package io.isochron.gateway.read;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a query with {@code FOR SYSTEM_TIME ALL}. It asks for whatever is retained, so it
 * begins again if a truncation overtakes it. That is possible until a row has been given out, and
 * so the first rows are held back.
 */
final class HistoryRead implements RowCursor {
  private static final long HELD_BACK_BYTES = 1 << 20;

  private final Supplier<RowCursor> start;
  private final BooleanSupplier followFloors;
  private final Deque<Rows> first = new ArrayDeque<>();
  private RowCursor rest;
  private boolean isSettled;

  /**
   * The second argument has the next start go by today's floors, and says whether any has risen.
   */
  HistoryRead(Supplier<RowCursor> start, BooleanSupplier followFloors) {
    this.start = start;
    this.followFloors = followFloors;
    rest = start.get();
  }

  @Override
  public @Nullable Rows next() {
    while (!isSettled) {
      try {
        readAhead();
        isSettled = true;
      } catch (IsochronException e) {
        rest.close();
        isSettled = e.state() != SqlState.HISTORY_GONE || !followFloors.getAsBoolean();
        if (isSettled) {
          rest =
              () -> {
                throw e; // It keeps its place among the rows.
              };
        } else {
          first.clear();
          rest = start.get();
        }
      }
    }
    return first.isEmpty() ? rest.next() : first.remove();
  }

  private void readAhead() {
    for (long bytes = 0; bytes < HELD_BACK_BYTES; ) {
      Rows rows = rest.next();
      if (rows == null) {
        return;
      }
      first.add(rows);
      bytes += rows.count() + rows.byteSize();
    }
  }

  @Override
  public void close() {
    first.clear();
    rest.close();
  }
}
