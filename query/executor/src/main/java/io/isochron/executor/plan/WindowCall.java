package io.isochron.executor.plan;

import io.isochron.core.schema.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A function over a window. {@code Functions.window} makes these. */
public sealed interface WindowCall {
  DataType type();

  /** An aggregate of each row's frame. */
  record Aggregated(AggregateCall call, Frame frame) implements WindowCall {
    @Override
    public DataType type() {
      return call.type();
    }
  }

  /** A function of a row's place in its partition, such as {@code rank} or {@code lag}. */
  record Positional(String name, List<Expr> arguments, Frame frame, DataType type)
      implements WindowCall {}

  /**
   * The rows around the current one that a function sees.
   *
   * @param start how far after the current row it begins, so negative for PRECEDING, and 0 for
   *     CURRENT ROW; null is unbounded
   * @param end likewise; included
   */
  record Frame(Unit unit, @Nullable Long start, @Nullable Long end) {
    /** The frame of a window that names none. */
    public static final Frame DEFAULT = new Frame(Unit.GROUPS, null, 0L);
  }

  /** What a frame counts. RANGE without an offset is GROUPS; with one it is not supported. */
  enum Unit {
    ROWS,
    GROUPS
  }
}
