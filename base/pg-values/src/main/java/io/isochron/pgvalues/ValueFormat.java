package io.isochron.pgvalues;

import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;

/**
 * Reads and writes the values of one type in one of PostgreSQL's formats. Thread-safe. NULL is the
 * caller's business.
 */
public interface ValueFormat {
  /**
   * Appends the value in {@code source[from, to)} to a vector of the type's form, or throws
   * PostgreSQL's 22xxx error and appends nothing.
   */
  void parse(byte[] source, int from, int to, Vector out);

  void write(Vector vector, int row, ByteSink out);

  /** Whether writing a value can take far longer than its size in a vector suggests. */
  default boolean mayWriteSlowly() {
    return false;
  }

  /** For such a format, roughly how many bytes could be copied in the time that a value takes. */
  default long writingCost(Vector vector, int row) {
    return 0;
  }

  /** The same for all of a vector's values. */
  default long writingCost(Vector vector) {
    long cost = 0;
    for (int row = 0; row < vector.size(); row++) {
      cost += vector.isNull(row) ? 0 : writingCost(vector, row);
    }
    return cost;
  }
}
