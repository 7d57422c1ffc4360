package io.isochron.pgwire;

import io.isochron.core.batch.Vector;
import org.jspecify.annotations.Nullable;

/** A result's rows, a block at a time. One thread at a time; not always the same one. */
public interface RowSource extends AutoCloseable {
  /** Some rows, with a vector for each column of the result. */
  record Block(int rows, Vector[] columns) {}

  /** The next rows, or null from the end on. */
  @Nullable Block next();

  /** Whether {@link #next} or {@link #close} may wait, and so must be kept off the event loop. */
  boolean blocks();

  /** The command tag to send after the last rows, which were so many. */
  default String tag(long rows) {
    return "SELECT " + rows;
  }

  @Override
  void close();

  /** A few rows that are already at hand. */
  static RowSource of(int rows, Vector... columns) {
    return new RowSource() {
      private boolean taken;

      @Override
      public @Nullable Block next() {
        Block block = taken ? null : new Block(rows, columns);
        taken = true;
        return block;
      }

      @Override
      public boolean blocks() {
        return false;
      }

      @Override
      public void close() {}
    };
  }
}
