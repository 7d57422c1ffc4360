package io.isochron.nodeapi;

import io.isochron.core.batch.Vector;
import org.jspecify.annotations.Nullable;

/**
 * Follows one row's {@code newer_by} value through its changes. NULL is lower than any value, and
 * so is no row at all. One thread at a time.
 */
public final class NewerBy {
  /** Compares two values of the column, neither of which is NULL. */
  public interface Order {
    int compare(Vector one, int row, Vector other, int otherRow);
  }

  private final Order order;
  private @Nullable Vector held;
  private int place;

  public NewerBy(Order order) {
    this.order = order;
  }

  /** The row has this value, whatever it had. */
  public void set(Vector values, int row) {
    held = values.isNull(row) ? null : values;
    place = row;
  }

  /** There is no row. */
  public void clear() {
    held = null;
  }

  /** Takes an upsert's value and returns true, unless it is lower than the row's. */
  public boolean offer(Vector values, int row) {
    if (held != null && (values.isNull(row) || order.compare(values, row, held, place) < 0)) {
      return false;
    }
    set(values, row);
    return true;
  }
}
