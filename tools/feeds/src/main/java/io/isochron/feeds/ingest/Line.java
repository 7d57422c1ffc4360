package io.isochron.feeds.ingest;

import io.isochron.core.bytes.Bytes;

/**
 * What one record comes to.
 *
 * @param columns the list of the COPY that takes it; empty if it changes nothing
 * @param csv with its line end
 * @param keyHash equal for two lines that may concern one row
 */
record Line(int partition, long offset, String columns, byte[] csv, long keyHash, Effect effect) {
  /** What a line does to its row. */
  enum Effect {
    UPSERT,
    /** An upsert that leaves a column to a sequence. */
    NUMBERED,
    DELETE,
    /** It may change several rows, each in its own way. */
    ANY
  }

  /** The hash of a line that leaves its key to a default, and so may concern any row. */
  static final long ANY_KEY = Long.MIN_VALUE;

  /** One that only moves its partition's position past an offset. */
  static Line passing(int partition, long offset) {
    return new Line(partition, offset, "", Bytes.EMPTY, 0, Effect.UPSERT);
  }

  boolean hasRow() {
    return !columns.isEmpty();
  }
}
