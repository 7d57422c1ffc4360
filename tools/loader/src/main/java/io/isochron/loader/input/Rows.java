package io.isochron.loader.input;

import org.jspecify.annotations.Nullable;

/** One pass over the rows of a file, with each value as COPY would read it. */
interface Rows extends AutoCloseable {
  /** The next row, whose array may be used again, or null after the last. */
  @Nullable String @Nullable [] next();

  /** Where the row is in the file, such as {@code line 7}. */
  String place();

  /** This pass's share of the source's digest, once it has ended. */
  long digest();

  @Override
  void close();
}
