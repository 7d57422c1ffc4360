package io.isochron.executor.plan;

import io.isochron.core.schema.DataType;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A function over a window. {@code Functions.window} makes these. */
public sealed interface WindowCall {
  DataType type();

  Frame frame();

  /** The same call with each expression replaced. */
  WindowCall map(UnaryOperator<Expr> f);

  /** An aggregate of each row's frame. */
  record Aggregated(AggregateCall call, Frame frame) implements WindowCall {
    @Override
    public DataType type() {
      return call.type();
    }

    @Override
    public Aggregated map(UnaryOperator<Expr> f) {
      return new Aggregated(call.map(f), frame.map(f));
    }
  }

  /** A function of a row's place in its partition, such as {@code rank} or {@code lag}. */
  record Positional(String name, List<Expr> arguments, Frame frame, DataType type)
      implements WindowCall {
    @Override
    public Positional map(UnaryOperator<Expr> f) {
      return new Positional(name, ExprTrees.map(arguments, f), frame.map(f), type);
    }
  }

  /**
   * The rows around the current one that a function sees.
   *
   * @param start how far after the current row it begins, so negative for PRECEDING, and 0 for
   *     CURRENT ROW; null is unbounded
   * @param end likewise; included
   * @param range for {@link Unit#RANGE}, three values of one type: a row's key, and the keys at
   *     which its frame begins and ends. The distances then say only which ends are bounded
   */
  record Frame(Unit unit, @Nullable Long start, @Nullable Long end, List<Expr> range) {
    /** The frame of a window that names none. */
    public static final Frame DEFAULT = new Frame(Unit.GROUPS, null, 0L);

    public Frame(Unit unit, @Nullable Long start, @Nullable Long end) {
      this(unit, start, end, List.of());
    }

    public Frame map(UnaryOperator<Expr> f) {
      return new Frame(unit, start, end, ExprTrees.map(range, f));
    }
  }

  /** What a frame counts. RANGE without an offset is GROUPS. */
  enum Unit {
    ROWS,
    GROUPS,
    RANGE
  }
}
