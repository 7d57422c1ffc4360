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
}
