package io.isochron.sql.bind;

import io.isochron.core.batch.Vector;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.executor.function.Casts;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.ReadInstants;
import io.isochron.executor.plan.Types;
import io.isochron.pgvalues.ValueFormats;
import io.isochron.sql.lex.Token;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Makes literals and parameters into expressions. */
final class Constants {
  /** PostgreSQL's bounds on the digits before and after a point. */
  private static final int MAX_WHOLE_DIGITS = 131_072;

  private static final int MAX_SCALE = 16_383;

  private Constants() {}

  /** The value of a token that {@link Syntax.Slot} allows. */
  static Expr of(Token token, Binding binding) {
    return switch (token.kind()) {
      case NUMBER -> number(token.text());
      case STRING -> ReadInstants.place(binding.string(token.text()), token.text(), token.start());
      case PARAMETER -> binding.parameters().use(token.parameterIndex());
      default ->
          switch (token.text()) {
            case "true" -> Expr.Literal.TRUE;
            case "false" -> Expr.Literal.FALSE;
            case "null" -> Exprs.untyped(null);
            default -> throw SqlState.SYNTAX_ERROR.error("DEFAULT is not allowed in this context");
          };
    };
  }

  /** A number, which may have a sign, as the first of INTEGER, BIGINT and DECIMAL that holds it. */
  static Expr.Literal number(String text) {
    BigDecimal value = decimal(text);
    if (text.indexOf('.') < 0 && text.indexOf('e') < 0 && text.indexOf('E') < 0) {
      int bits = value.unscaledValue().bitLength();
      if (bits < Long.SIZE) {
        return Expr.Literal.of(
            bits < Integer.SIZE ? DataType.INTEGER : DataType.BIGINT, value.longValue());
      }
    }
    return Expr.Literal.decimal(value);
  }

  private static BigDecimal decimal(String text) {
    String overflow = "value overflows numeric format";
    try {
      if (text.length() <= MAX_WHOLE_DIGITS + MAX_SCALE) {
        BigDecimal value = new BigDecimal(text);
        if (value.scale() <= MAX_SCALE
            && (long) value.precision() - value.scale() <= MAX_WHOLE_DIGITS) {
          return value;
        }
      }
    } catch (NumberFormatException e) {
      throw SqlState.NUMBER_OUT_OF_RANGE.error(overflow, e);
    }
    throw SqlState.NUMBER_OUT_OF_RANGE.error(overflow);
  }

  /** A whole number that was written without a point. */
  static OptionalLong integer(@Nullable Token token) {
    return token != null && token.kind() == Token.Kind.NUMBER && token.text().matches("\\d{1,18}")
        ? OptionalLong.of(Long.parseLong(token.text()))
        : OptionalLong.empty();
  }

  /**
   * A cast of a literal as a literal, where that is plain: text read as any type that does not
   * depend on a time zone, and a widened integer. So a bad literal is an error even with no rows.
   */
  static Expr fold(Expr expr) {
    if (!(expr instanceof Expr.Cast(Expr.Literal literal, DataType type, boolean explicit))) {
      return expr;
    }
    byte[] value = literal.value();
    DataType.Kind from = literal.type().kind();
    if (value == null
        || (Types.isInteger(from) && type.equals(DataType.BIGINT))
        || (Types.isText(from)
            && type.precision() == 0
            && Casts.changesNothing(literal.type(), type))) {
      return new Expr.Literal(type, value);
    }
    if (!Types.isText(from)
        || from == DataType.Kind.CHAR
        || type.scalar().kind() == DataType.Kind.TIMESTAMPTZ
        || (explicit && Types.isText(type.kind()))) {
      return expr;
    }
    Vector parsed = type.newVector(1);
    ValueFormats.text(type, ZoneOffset.UTC).parse(value, 0, value.length, parsed);
    return Expr.Literal.of(type, parsed, 0);
  }

  /** The expression with itself and its direct operands folded. */
  static Expr foldOperands(Expr expr) {
    return fold(ExprTrees.mapOperands(expr, Constants::fold));
  }

  /** The value as text if nothing has given it a type. */
  static Expr typed(Expr expr) {
    return Exprs.coerce(expr, expr.type());
  }

  /** The value as a column stores it. */
  static Expr assign(Expr value, Column column) {
    return fold(Exprs.assign(value, column.type(), "column \"" + column.name() + '"'));
  }
}
