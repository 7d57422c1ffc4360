package io.isochron.executor.rows;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Errors that one row causes, such as a division by zero. Engines cut their batches at different
 * rows, so every stream acts as if it were computed a row at a time: it gives all the rows before
 * the first that fails, and raises that row's error only when asked for more.
 */
public final class RowErrors {
  /** The classes of SQLSTATE: not supported, cardinality, data, resources and limits. */
  private static final Set<String> CLASSES = Set.of("0A", "21", "22", "53", "54");

  private RowErrors() {}

  /** Whether the values that were being computed may be at fault, rather than the cluster. */
  public static boolean include(IsochronException error) {
    return CLASSES.contains(error.state().code().substring(0, 2));
  }

  /** Whether the same values would always give this error. */
  public static boolean isAboutData(IsochronException error) {
    return error.state().code().startsWith("21") || error.state().code().startsWith("22");
  }

  /** Whether its text may hold a value, as it does where that was taken for a name or a pattern. */
  public static boolean mayQuoteValue(IsochronException error) {
    String code = error.state().code();
    return isAboutData(error)
        || error.state() == SqlState.NOT_SUPPORTED
        || code.startsWith("42") && error.state() != SqlState.NOT_PERMITTED;
  }

  /** See {@link RowCursor#map}. A batch that fails is tried again in halves. */
  static RowCursor map(RowCursor input, UnaryOperator<Rows> transform) {
    Deque<Rows> halves = new ArrayDeque<>(0);
    return () -> {
      while (true) {
        Rows rows = halves.isEmpty() ? input.next() : halves.pop();
        if (rows == null) {
          return null;
        }
        try {
          Rows transformed = transform.apply(rows);
          if (transformed.count() > 0) {
            return transformed;
          }
        } catch (IsochronException e) {
          if (rows.count() == 1 || !include(e)) {
            throw e;
          }
          halves.push(rows.slice(rows.count() / 2, rows.count()));
          halves.push(rows.slice(0, rows.count() / 2));
        }
      }
    };
  }
}
