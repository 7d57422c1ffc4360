package io.isochron.executor;

import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reads a system view, telling it which values a filter above it wants. */
final class SystemViewSteps {
  private SystemViewSteps() {}

  static Step of(Plan.SystemView view, Expr condition) {
    Map<Integer, Expr> equal = new TreeMap<>();
    for (Expr conjunct : Exprs.conjuncts(condition)) {
      if (conjunct instanceof Expr.Compare(Comparison how, Expr left, Expr right)
          && how == Comparison.EQUAL) {
        if (left instanceof Expr.Input column && isGiven(right)) {
          equal.put(column.index(), right);
        } else if (right instanceof Expr.Input column && isGiven(left)) {
          equal.put(column.index(), left);
        }
      } else if (conjunct instanceof Expr.Input column) {
        equal.put(column.index(), Expr.Literal.TRUE);
      }
    }
    return Step.serial(
        "System view " + view.name() + (equal.isEmpty() ? "" : ", by value"),
        List.of(),
        run -> {
          Map<Integer, Vector> wanted = new TreeMap<>();
          equal.forEach((column, value) -> wanted.put(column, run.evaluators().value(value)));
          return wanted.values().stream().anyMatch(value -> value.isNull(0))
              ? () -> null
              : run.context().systemView(view.name(), wanted, view.unread());
        });
  }

  /** Whether a value is known before any row is read, and computing it cannot fail. */
  private static boolean isGiven(Expr value) {
    return switch (value) {
      case Expr.Literal _, Expr.Parameter _ -> true;
      case Expr.Untyped untyped -> isGiven(untyped.text());
      case Expr.Cast cast -> cast.type().equals(DataType.TEXT) && isGiven(cast.operand());
      default -> false;
    };
  }
}
