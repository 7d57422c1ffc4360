package io.isochron.sql.bind;

import io.isochron.core.schema.DataType;
import io.isochron.core.schema.DataType.Kind;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Types;
import java.util.Set;

/**
 * An expression as PostgreSQL sees it when it compares one with a group's key. There a cast is the
 * same whether it was written or implied, so {@code kg * 1.5} contains {@code kg::numeric}. A shape
 * is only compared, never evaluated.
 */
final class KeyShape {
  private static final Set<String> ARITHMETIC = Set.of("+", "-", "*", "/");

  private KeyShape() {}

  static Expr of(Expr expr) {
    return switch (ExprTrees.mapOperands(expr, operand -> ofOperand(expr, operand))) {
      case Expr.Call call -> new Expr.Call(call.name(), call.arguments(), call.type().unlimited());
      case Expr other -> VolatileCalls.withoutNumber(other);
    };
  }

  /** The shape of one operand, with the cast that PostgreSQL would put on it. */
  static Expr ofOperand(Expr parent, Expr operand) {
    if (operand instanceof Expr.Cast(Expr inner, DataType type, boolean explicit) && !explicit) {
      return inner.type().kind() == type.kind() || takesBothTypes(parent, inner.type(), type)
          ? ofOperand(parent, inner)
          : new Expr.Cast(of(inner), type.unlimited(), true);
    }
    return compares(parent) && operand.type().kind() == Kind.VARCHAR
        ? new Expr.Cast(of(operand), DataType.TEXT, true)
        : of(operand);
  }

  /** Whether PostgreSQL has this operator for the narrower type too, and so needs no cast. */
  private static boolean takesBothTypes(Expr parent, DataType from, DataType to) {
    boolean arithmetic = parent instanceof Expr.Call call && ARITHMETIC.contains(call.name());
    if (Types.isInteger(from.kind()) && Types.isInteger(to.kind())) {
      return compares(parent) || arithmetic;
    }
    boolean moments = from.kind() == Kind.DATE || from.kind() == Kind.TIMESTAMP;
    return moments && (compares(parent) || arithmetic && parent.type().kind() != Kind.INTERVAL);
  }

  private static boolean compares(Expr expr) {
    return expr instanceof Expr.Compare || expr instanceof Expr.In;
  }
}
