package io.isochron.executor.exchange;

import io.isochron.executor.eval.Evaluators;
import io.isochron.executor.rows.Cursors;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.util.Iterator;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A stream of rows, cut into parts that different threads can read at once. The stream is each part
 * in turn, and its order never depends on where the cuts are.
 *
 * <p>Only the thread that made the parts may count them, and read a part that is the only one. Each
 * part is opened at most once, and all are closed before the whole is.
 */
public interface Parts extends AutoCloseable {
  /** Opens one part for the task that will read it. */
  @FunctionalInterface
  interface Opener {
    RowCursor open(int part, Task task);
  }

  /** At least one. The first call may do all the work that has to come before any row. */
  int count();

  RowCursor open(int part, Task task);

  /** Whether reading costs so little that it is not worth another thread by itself. */
  boolean isLight();

  @Override
  void close();

  static Parts of(RowCursor rows) {
    return light(1, (_, _) -> rows).onClose(rows::close);
  }

  static Parts none() {
    return light(1, (_, _) -> () -> null);
  }

  static Parts of(int count, Opener opener) {
    return new Fixed(count, opener, false);
  }

  static Parts light(int count, Opener opener) {
    return new Fixed(count, opener, true);
  }

  /** Parts that are made when they are first counted. */
  static Parts lazy(Supplier<Parts> make) {
    return new Parts() {
      private @Nullable Parts made;

      private Parts made() {
        if (made == null) {
          made = make.get();
        }
        return made;
      }

      @Override
      public int count() {
        return made().count();
      }

      @Override
      public RowCursor open(int part, Task task) {
        return made().open(part, task);
      }

      @Override
      public boolean isLight() {
        return made().isLight();
      }

      @Override
      public void close() {
        if (made != null) {
          made.close();
        }
      }
    };
  }

  /** These parts, each passed through an operator of the task that reads it. */
  default Parts through(BiFunction<RowCursor, Task, RowCursor> operator) {
    Opener opener =
        (part, task) -> {
          RowCursor rows = Cursors.lazy(() -> open(part, task));
          return operator.apply(rows, task).onClose(rows::close);
        };
    return lazy(() -> of(count(), opener)).onClose(this::close);
  }

  /** These parts, each with a wrapper that costs next to nothing. */
  default Parts observed(BiFunction<RowCursor, Task, RowCursor> wrapper) {
    Opener opener = (part, task) -> wrapper.apply(open(part, task), task);
    return lazy(() -> new Fixed(count(), opener, isLight())).onClose(this::close);
  }

  /** See {@link RowCursor#map}. */
  default Parts map(Function<Evaluators, UnaryOperator<Rows>> transform) {
    return through((rows, task) -> rows.map(transform.apply(task.evaluators())));
  }

  /** These parts, running {@code action} once they are closed. It must bear being run again. */
  default Parts onClose(Runnable action) {
    Parts source = this;
    return new Parts() {
      @Override
      public int count() {
        return source.count();
      }

      @Override
      public RowCursor open(int part, Task task) {
        return source.open(part, task);
      }

      @Override
      public boolean isLight() {
        return source.isLight();
      }

      @Override
      public void close() {
        source.close();
        action.run();
      }
    };
  }

  /** The whole stream, for one task to read. Closing the result closes the parts. */
  default RowCursor gather(Task task) {
    return Cursors.lazy(
            () -> {
              if (count() > 1 && task.threads() > 1 && !isLight()) {
                return new Gather(this, task);
              }
              Iterator<Integer> rest = IntStream.range(0, count()).iterator();
              return Cursors.inTurn(() -> rest.hasNext() ? open(rest.next(), task) : null);
            })
        .onClose(this::close);
  }

  /** Parts that own nothing. */
  record Fixed(int count, Opener opener, boolean isLight) implements Parts {
    @Override
    public RowCursor open(int part, Task task) {
      return opener.open(part, task);
    }

    @Override
    public void close() {}
  }
}
