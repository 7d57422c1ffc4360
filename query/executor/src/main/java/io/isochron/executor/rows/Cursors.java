package io.isochron.executor.rows;

import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Ways to make one stream of rows from others. */
public final class Cursors {
  private Cursors() {}

  /** A stream that is opened when it is first read, so that its errors come from {@code next}. */
  public static RowCursor lazy(Supplier<RowCursor> open) {
    return inTurn(List.of(open));
  }

  /** Each stream in turn. Each is opened when it is reached and closed when it ends. */
  public static RowCursor inTurn(List<Supplier<RowCursor>> parts) {
    Iterator<Supplier<RowCursor>> rest = parts.iterator();
    return inTurn(() -> rest.hasNext() ? rest.next().get() : null);
  }

  /** Each stream that {@code open} gives, until it gives null. */
  public static RowCursor inTurn(Supplier<@Nullable RowCursor> open) {
    return new RowCursor() {
      private @Nullable RowCursor current;
      private boolean ended;

      @Override
      public @Nullable Rows next() {
        while (!ended) {
          if (current == null) {
            current = open.get();
            ended = current == null;
          } else {
            Rows rows = current.next();
            if (rows != null) {
              return rows;
            }
            current.close();
            current = null;
          }
        }
        return null;
      }

      @Override
      public void close() {
        ended = true;
        if (current != null) {
          current.close();
          current = null;
        }
      }
    };
  }

  /** The same rows, each as a batch of its own. */
  public static RowCursor singly(RowCursor input) {
    return inTurn(
            () -> {
              Rows rows = input.next();
              return rows == null ? null : RowCursor.of(rows, 1);
            })
        .onClose(input::close);
  }

  /** Each of these open streams in turn. Closing the result closes them all. */
  public static RowCursor concat(List<RowCursor> parts) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    return inTurn(parts.stream().<Supplier<RowCursor>>map(part -> () -> part).toList())
        .onClose(() -> parts.forEach(RowCursor::close));
  }

  /**
   * At most {@code count} rows after the first {@code offset}. Closes the input once it has them.
   */
  public static RowCursor limit(RowCursor input, long offset, long count) {
    RowCursor limited =
        new RowCursor() {
          private long toSkip = offset;
          private long left = count;

          @Override
          public @Nullable Rows next() {
            while (left > 0) {
              Rows rows = input.next();
              if (rows == null) {
                return null;
              }
              int from = (int) Math.min(toSkip, rows.count());
              int length = (int) Math.min(left, rows.count() - from);
              toSkip -= from;
              left -= length;
              if (length > 0) {
                return rows.slice(from, from + length);
              }
            }
            input.close();
            return null;
          }
        };
    return limited.onClose(input::close);
  }

  /** The first {@code count} of these rows, in that order and in batches of the usual size. */
  public static RowCursor inOrder(Rows rows, int[] order, int count) {
    int step = Rows.perBatch(rows.widestRow());
    return new RowCursor() {
      private int from;

      @Override
      public @Nullable Rows next() {
        if (from == count) {
          return null;
        }
        int[] picked = Arrays.copyOfRange(order, from, from + Math.min(step, count - from));
        from += picked.length;
        return rows.select(picked, picked.length);
      }
    };
  }
}
