package io.isochron.sql.bind;

import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Types;
import io.isochron.sql.CatalogFunction;
import io.isochron.sql.VolatileFunction;
import io.isochron.sql.logical.Definition;
import java.util.ArrayList;
import java.util.List;

/** Binds the calls of {@link VolatileFunction}s. */
final class VolatileCalls {
  private VolatileCalls() {}

  /** The one of some values that is written as this one is, calls and all, or else this one. */
  static Expr among(List<Expr> values, Expr value) {
    return VolatileFunction.isCalledBy(value)
        ? values.stream()
            .filter(it -> unnumbered(it).equals(unnumbered(value)))
            .findFirst()
            .orElse(value)
        : value;
  }

  /** An expression that reads some drawn values from their columns, wherever it has their like. */
  static Expr reading(List<Definition<Expr>> drawn, Expr expr) {
    if (drawn.isEmpty()) {
      return expr;
    }
    List<Expr> values = drawn.stream().map(Definition::value).toList();
    int place = values.indexOf(values.contains(expr) ? expr : among(values, expr));
    return place >= 0
        ? drawn.get(place).column()
        : ExprTrees.mapOperands(expr, it -> reading(drawn, it));
  }

  /** Whether an expression makes such a call other than in a subquery. */
  static boolean isMadeDirectlyBy(Expr expr) {
    return expr instanceof Expr.SessionCall call && VolatileFunction.named(call.name()).isPresent()
        || !(expr instanceof Expr.Subquery)
            && ExprTrees.operands(expr).stream().anyMatch(VolatileCalls::isMadeDirectlyBy);
  }

  private static Expr unnumbered(Expr expr) {
    return withoutNumber(ExprTrees.mapOperands(expr, VolatileCalls::unnumbered));
  }

  /** A call without the number that tells it from others which are written alike. */
  static Expr withoutNumber(Expr whole) {
    return whole instanceof Expr.SessionCall call && VolatileFunction.named(call.name()).isPresent()
        ? new Expr.SessionCall(
            call.name(), call.arguments().subList(0, call.arguments().size() - 1), call.type())
        : whole;
  }

  static Expr bind(VolatileFunction function, List<Expr> given, Binding binding) {
    List<Expr> arguments = new ArrayList<>(given);
    if (function == VolatileFunction.SETVAL && arguments.size() == 2) {
      arguments.add(Expr.Literal.TRUE);
    }
    if (!arguments.isEmpty()) {
      arguments.set(0, nameOf(arguments.getFirst()));
    }
    arguments =
        new ArrayList<>(CallBinder.coerced(function.sqlName(), arguments, function.arguments()));
    arguments.add(Expr.Literal.of(DataType.INTEGER, binding.countVolatileCall(function)));
    return new Expr.SessionCall(function.sqlName(), List.copyOf(arguments), function.type());
  }

  /** A sequence's name, also where it is given as a {@code regclass}. */
  private static Expr nameOf(Expr sequence) {
    if (sequence instanceof Expr.SessionCall call
        && call.name().equals(CatalogFunction.REGCLASSIN.sqlName())) {
      return call.arguments().getFirst();
    }
    return Types.isInteger(sequence.type().kind())
        ? new Expr.SessionCall(
            CatalogFunction.REGCLASSOUT.sqlName(),
            List.of(Exprs.coerce(sequence, DataType.BIGINT)),
            DataType.TEXT)
        : sequence;
  }
}
