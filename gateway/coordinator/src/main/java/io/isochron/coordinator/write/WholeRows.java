package io.isochron.coordinator.write;

import io.isochron.core.batch.Batch;

/** A table's rules for its rows, which only those who read SQL's values know. Thread-safe. */
public interface WholeRows {
  /** One row of every value column's default. */
  Batch defaults();

  /** Refuses changes that leave a row too large, or with a NULL that its column does not take. */
  void check(Batch changes);
}
