package io.isochron.loader.input;

import io.isochron.core.bytes.ByteSink;
import org.jspecify.annotations.Nullable;

/** One pass over the rows of a file, with each value as COPY would read it. */
interface Rows extends AutoCloseable {
  /** The next row, whose array may be used again, or null after the last. */
  @Nullable String @Nullable [] next();

  /** Writes the next row as a line of COPY's text; false after the last. */
  default boolean writeNext(ByteSink out) {
    @Nullable String[] row = next();
    for (int i = 0; row != null && i < row.length; i++) {
      RowPiece.write(row[i], out);
      out.writeByte(i == row.length - 1 ? '\n' : '\t');
    }
    return row != null;
  }

  /** Where the row is in the file, such as {@code line 7}. */
  String place();

  /** This pass's share of the source's digest, once it has ended. */
  long digest();

  @Override
  void close();
}
