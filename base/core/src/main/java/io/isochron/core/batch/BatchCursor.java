package io.isochron.core.batch;

import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A stream of batches, none of them empty. One thread at a time; not always the same one. */
@FunctionalInterface
public interface BatchCursor extends AutoCloseable {
  /** The next batch, which the caller may keep but not change, or null from the end on. */
  @Nullable Batch next();

  /**
   * As {@link #next()}, given a batch of this cursor's that nobody will look at again. The next one
   * may then be made in its vectors.
   */
  default @Nullable Batch next(@Nullable Batch spent) {
    return next();
  }

  @Override
  default void close() {}

  static BatchCursor of(List<Batch> batches) {
    Iterator<Batch> rest = batches.stream().filter(batch -> batch.rows() > 0).iterator();
    return () -> rest.hasNext() ? rest.next() : null;
  }

  /** One stream after another, each opened when its turn comes and closed at its end. */
  static BatchCursor chain(List<Supplier<BatchCursor>> parts) {
    Iterator<Supplier<BatchCursor>> rest = parts.iterator();
    return new BatchCursor() {
      private BatchCursor part = () -> null;

      @Override
      public @Nullable Batch next() {
        Batch batch = part.next();
        while (batch == null && rest.hasNext()) {
          close();
          part = rest.next().get();
          batch = part.next();
        }
        return batch;
      }

      @Override
      public void close() {
        part.close();
        part = () -> null;
      }
    };
  }

  /** This stream with each batch transformed, less those that come out empty. */
  default BatchCursor map(UnaryOperator<Batch> transform) {
    BatchCursor source = this;
    BatchCursor mapped =
        () -> {
          for (Batch batch = source.next(); batch != null; batch = source.next()) {
            Batch transformed = transform.apply(batch);
            if (transformed.rows() > 0) {
              return transformed;
            }
          }
          return null;
        };
    return mapped.onClose(source::close);
  }

  /** This stream, running {@code action} after it is closed. */
  default BatchCursor onClose(Runnable action) {
    BatchCursor source = this;
    return new BatchCursor() {
      @Override
      public @Nullable Batch next() {
        return source.next();
      }

      @Override
      public @Nullable Batch next(@Nullable Batch spent) {
        return source.next(spent);
      }

      @Override
      public void close() {
        source.close();
        action.run();
      }
    };
  }

  /** This stream, which runs {@code action} before it reports its end. */
  default BatchCursor beforeEnd(Runnable action) {
    BatchCursor source = this;
    return new BatchCursor() {
      @Override
      public @Nullable Batch next() {
        return next(null);
      }

      @Override
      public @Nullable Batch next(@Nullable Batch spent) {
        Batch batch = source.next(spent);
        if (batch == null) {
          action.run();
        }
        return batch;
      }

      @Override
      public void close() {
        source.close();
      }
    };
  }

  /** Lends each remaining batch to {@code action}, which must keep none of its vectors. */
  default void forEachBorrowed(Consumer<Batch> action) {
    for (Batch batch = next(); batch != null; batch = next(batch)) {
      action.accept(batch);
    }
  }

  /** Hands each remaining batch to {@code action}. */
  default void forEach(Consumer<Batch> action) {
    for (Batch batch = next(); batch != null; batch = next()) {
      action.accept(batch);
    }
  }
}
