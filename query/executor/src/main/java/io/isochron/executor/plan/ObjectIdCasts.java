package io.isochron.executor.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.schema.DataType;
import java.util.List;

/**
 * The conversions of {@code regclass} and its like. Only the gateway knows their names, so those to
 * and from text are {@link Expr.SessionCall}s. See journal/object-id-types.md.
 */
public final class ObjectIdCasts {
  private ObjectIdCasts() {}

  /** The names of such a value or of an array of them. Any other value is as it was. */
  public static Expr names(Expr value) {
    DataType type = value.type();
    if (type.isObjectId()) {
      return new Expr.SessionCall(type + "out", List.of(oids(value)), DataType.TEXT);
    } else if (!type.scalar().isObjectId()) {
      return value;
    }
    List<Expr> arguments =
        List.of(Exprs.cast(oids(value), DataType.TEXT), Expr.Literal.text(type.element() + "out"));
    return Exprs.cast(
        new Expr.SessionCall("sys_names", arguments, DataType.TEXT), DataType.TEXT.array());
  }

  /** The same for their numbers. */
  public static Expr oids(Expr value) {
    if (!value.type().scalar().isObjectId()) {
      return value;
    }
    DataType type = value.type().isArray() ? DataType.BIGINT.array() : DataType.BIGINT;
    return switch (value) {
      case Expr.SessionCall call -> new Expr.SessionCall(call.name(), call.arguments(), type);
      case Expr.Cast cast when cast.operand().type().equals(type) -> cast.operand();
      default -> new Expr.Cast(value, type, false);
    };
  }

  /** Such a value, or an array of them, as what converts to another type in its place. */
  static Expr towards(Expr value, DataType type) {
    return Types.isText(type.scalar().kind()) ? names(value) : oids(value);
  }

  /** A name or a number as a value of such a type, or several as an array of them. */
  static Expr to(Expr operand, DataType type) {
    if (type.isArray()) {
      return new Expr.Cast(Exprs.cast(oidsOf(operand, type), DataType.BIGINT.array()), type, false);
    }
    boolean isNumber =
        operand instanceof Expr.Untyped(Expr.Literal(_, byte[] text), _, _) && text != null
            ? new String(text, UTF_8).matches("\\d+")
            : !Types.isText(operand.type().kind());
    return isNumber
        ? new Expr.Cast(Exprs.cast(operand, DataType.BIGINT), type, false)
        : new Expr.SessionCall(type + "in", List.of(Exprs.coerce(operand, DataType.TEXT)), type);
  }

  private static Expr oidsOf(Expr array, DataType type) {
    if (!Types.isText(array.type().scalar().kind())) {
      return array;
    }
    List<Expr> arguments =
        List.of(Exprs.cast(array, DataType.TEXT.array()), Expr.Literal.text(type.element() + "in"));
    return new Expr.SessionCall("sys_oids", arguments, DataType.TEXT);
  }

  /** Values that are compared: by their numbers, or by their names if one of the others is text. */
  static List<Expr> compared(List<Expr> values) {
    DataType type =
        values.stream().map(Expr::type).filter(DataType::isObjectId).findFirst().orElse(null);
    if (type == null) {
      return values;
    }
    if (values.stream()
        .anyMatch(it -> !(it instanceof Expr.Untyped) && Types.isText(it.type().kind()))) {
      return ExprTrees.map(values, ObjectIdCasts::names);
    }
    return ExprTrees.map(
        values, it -> oids(it instanceof Expr.Untyped(Expr.Literal _, _, _) ? to(it, type) : it));
  }
}
