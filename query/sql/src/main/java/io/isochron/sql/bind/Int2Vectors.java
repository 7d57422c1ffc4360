package io.isochron.sql.bind;

import io.isochron.core.schema.DataType;
import io.isochron.executor.function.Functions;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import java.util.List;
import java.util.Set;

/**
 * Lets an {@code int2vector}, which is text, stand where PostgreSQL takes it for an array from 0.
 */
final class Int2Vectors {
  private static final Set<String> GIVE_SUBSCRIPTS =
      Set.of("array_lower", "array_upper", "array_position");

  private Int2Vectors() {}

  /** An array of the same numbers, or else the expression as it is. */
  static Expr asArray(Expr value) {
    if (!value.type().equals(DataType.INT2VECTOR)) {
      return value;
    }
    Expr list = Functions.call("replace", value, Expr.Literal.text(" "), Expr.Literal.text(","));
    Expr braced =
        Functions.call(
            "||", Functions.call("||", Expr.Literal.text("{"), list), Expr.Literal.text("}"));
    return Exprs.cast(braced, DataType.arrayOf(DataType.SMALLINT));
  }

  /** A call of any scalar function. */
  static Expr call(String name, List<Expr> arguments) {
    boolean ofArrays = name.startsWith("array_") || name.equals("cardinality");
    if (!ofArrays
        || arguments.isEmpty()
        || !arguments.getFirst().type().equals(DataType.INT2VECTOR)) {
      return Functions.call(name, arguments);
    }
    Expr call = Functions.call(name, ExprTrees.map(arguments, Int2Vectors::asArray));
    return GIVE_SUBSCRIPTS.contains(name) ? subscript(arguments.getFirst(), call) : call;
  }

  /** The subscript that a value has at a position from 1. */
  static Expr subscript(Expr value, Expr position) {
    return value.type().equals(DataType.INT2VECTOR)
        ? Functions.call("-", position, Expr.Literal.of(DataType.INTEGER, 1))
        : position;
  }
}
