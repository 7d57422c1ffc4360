package io.isochron.engine.fragment;

import io.isochron.core.batch.Batch;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import org.jspecify.annotations.Nullable;

/**
 * The arithmetic of one materialized view. A summary is the partial groups of some rows, as bytes
 * that only the executor reads. Thread-safe.
 */
public interface Summarizer {
  /**
   * Begins a summary of no rows.
   *
   * @param shard that of the batches that it will be given
   * @param memory counts the long values that its expressions compute
   */
  Sum begin(int shard, Hold memory);

  /** Whether two summaries give the same rows. Their bytes may differ all the same. */
  boolean agree(byte[] one, byte[] other);

  /**
   * A summary in the making. By the end, all that was subtracted must also have been added. A row
   * that cannot be computed throws, and spoils it. One thread at a time.
   */
  interface Sum {
    void add(Batch rows);

    void subtract(Batch rows);

    void add(byte[] summary);

    void subtract(byte[] summary);

    /** Roughly the memory that its groups take. */
    long byteSize();

    /** Null if so many of a group's least or greatest values went that the next is not known. */
    byte @Nullable [] finish();
  }
}
