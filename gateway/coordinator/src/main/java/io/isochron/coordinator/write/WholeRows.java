package io.isochron.coordinator.write;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.nodeapi.ChangeFold;
import io.isochron.nodeapi.NewerBy;

/** A table's rules for its rows, which only those who read SQL's values know. Thread-safe. */
public interface WholeRows extends ChangeFold.Defaults {
  /** One row of every value column's constant default. */
  Batch defaults();

  @Override
  default Vector defaults(int column, int rows) {
    return defaults().column(column).select(new int[rows], rows);
  }

  /** Refuses changes that leave a row too large, or with a NULL that its column does not take. */
  void check(Batch changes);

  /** How the values of its {@code newer_by} column compare. Is asked only if it has one. */
  default NewerBy.Order newerByOrder() {
    throw new IllegalStateException("these rules know no newer_by");
  }

  /**
   * That column of the committed rows of some ascending keys of a shard; NULL for no row. Blocks.
   */
  default Vector committedNewerBy(int shard, BytesVector keys) {
    throw new IllegalStateException("these rules know no newer_by");
  }
}
