package io.isochron.pgwire;

import io.isochron.core.batch.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A result's rows, a block at a time. One thread at a time; not always the same one. */
public interface RowSource extends AutoCloseable {
  /** A block that takes less, with its replies, is part of what any connection costs. */
  int COUNTED_BYTES = 32 << 10;

  /** Some rows, with a vector for each column of the result. */
  record Block(int rows, Vector[] columns) {}

  /** The next rows, or null from the end on. */
  @Nullable Block next();

  /** Throws if the rows that have been taken may no longer be shown. */
  default void requireStillAllowed() {}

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
    return of(List.of(new Block(rows, columns)));
  }

  static RowSource of(List<Block> blocks) {
    return new RowSource() {
      private int taken;

      @Override
      public @Nullable Block next() {
        return taken < blocks.size() ? blocks.get(taken++) : null;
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
