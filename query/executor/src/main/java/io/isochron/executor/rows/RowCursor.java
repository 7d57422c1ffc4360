package io.isochron.executor.rows;

import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A stream of rows in batches, none of them empty. One thread at a time. Calls may block. */
@FunctionalInterface
public interface RowCursor extends AutoCloseable {
  /** The next batch, which the caller may keep, or null from the end on. */
  @Nullable Rows next();

  /** Stops whatever still runs for this stream. May be called at any point, and again. */
  @Override
  default void close() {}

  /** These rows, in batches of the usual size. */
  static RowCursor of(Rows rows) {
    return of(rows, Rows.perBatch(rows.widestRow()));
  }

  /** These rows, so many at a time. */
  static RowCursor of(Rows rows, int step) {
    return new RowCursor() {
      private int from;

      @Override
      public @Nullable Rows next() {
        if (from == rows.count()) {
          return null;
        }
        int start = from;
        from += Math.min(step, rows.count() - start);
        return rows.slice(start, from);
      }
    };
  }

  /**
   * This stream with each batch transformed, less those that come out empty. The transform treats
   * each row by itself, so that an error can be put in its row's place; see {@link RowErrors}.
   */
  default RowCursor map(UnaryOperator<Rows> transform) {
    return RowErrors.map(this, transform).onClose(this::close);
  }

  /** This stream, running {@code action} when it is first closed. */
  default RowCursor onClose(Runnable action) {
    RowCursor source = this;
    return new RowCursor() {
      private boolean closed;

      @Override
      public @Nullable Rows next() {
        return source.next();
      }

      @Override
      public void close() {
        if (!closed) {
          closed = true;
          source.close();
          action.run();
        }
      }
    };
  }

  /** Hands each remaining batch to {@code action}, and closes the stream whatever happens. */
  default void drain(Consumer<Rows> action) {
    try (RowCursor source = this) {
      for (Rows rows = source.next(); rows != null; rows = source.next()) {
        action.accept(rows);
      }
    }
  }
}
