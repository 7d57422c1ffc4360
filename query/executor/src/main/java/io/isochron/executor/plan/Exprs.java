package io.isochron.executor.plan;

import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.DataType.Kind;
import io.isochron.pgvalues.Utf8;
import io.isochron.pgvalues.ValueFormats;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes the expressions that are syntax rather than functions, with PostgreSQL's types. */
public final class Exprs {
  private Exprs() {}

  /** A quoted string, or NULL, whose use decides its type. */
  public static Expr untyped(@Nullable String text) {
    return new Expr.Untyped(
        text == null ? new Expr.Literal(DataType.TEXT, null) : Expr.Literal.text(text));
  }

  /** A quoted string that, if it is taken for an instant, means one in its writer's zone. */
  public static Expr untyped(String text, ZoneId zone, boolean zoneInDoubt) {
    return new Expr.Untyped(Expr.Literal.text(text), zone.getId(), zoneInDoubt);
  }

  /** CAST, or {@code ::}. */
  public static Expr cast(Expr operand, DataType type) {
    if (!Types.convertsExplicitly(operand.type(), type)) {
      throw SqlState.CANNOT_CAST.error("cannot cast type " + operand.type() + " to " + type);
    }
    // Text is read as elements of any length, which the cast may then cut.
    return convert(
        type.isArray() && !operand.type().isArray() ? coerce(operand, type.unlimited()) : operand,
        type,
        true);
  }

  /** The value as it is stored in a column of this type; also for LIMIT and the like. */
  public static Expr assign(Expr operand, DataType type, String target) {
    if (!(operand instanceof Expr.Untyped) && !Types.convertsOnAssignment(operand.type(), type)) {
      throw SqlState.TYPE_MISMATCH.error(
          "%s is of type %s but expression is of type %s; cast the expression"
              .formatted(target, type, operand.type()));
    }
    return convert(operand, type, false);
  }

  /** Converts to a type that the rules in {@link Types} have already chosen. */
  public static Expr coerce(Expr operand, DataType type) {
    return convert(operand, type, false);
  }

  private static Expr convert(Expr operand, DataType type, boolean explicit) {
    if (operand.type().scalar().isObjectId() && !operand.type().equals(type)) {
      return convert(ObjectIdCasts.towards(operand, type), type, explicit);
    } else if (type.scalar().isObjectId() && !operand.type().equals(type)) {
      return ObjectIdCasts.to(operand, type);
    }
    if (operand instanceof Expr.Untyped(Expr.Literal(_, byte[] text), String zone, boolean inDoubt)
        && text != null
        && zone != null
        && type.scalar().kind() == Kind.TIMESTAMPTZ) {
      if (inDoubt
          && !instant(text, type, ZoneOffset.UTC)
              .equals(instant(text, type, ZoneOffset.ofHours(1)))) {
        throw SqlState.INVALID_DATETIME.error(
            "a view of format 1 has a time without an offset, and did not store the zone that it was meant in; its owner can run CREATE OR REPLACE VIEW in that zone");
      }
      return ReadInstants.note(text, instant(text, type, ZoneId.of(zone)));
    }
    if (operand instanceof Expr.Untyped(Expr text, _, _)) {
      Expr typed =
          text instanceof Expr.Parameter parameter
              ? new Expr.Parameter(parameter.index(), type.unlimited())
              : text;
      return convert(typed, type, explicit);
    }
    return operand.type().equals(type) ? operand : new Expr.Cast(operand, type, explicit);
  }

  private static Expr.Literal instant(byte[] text, DataType type, ZoneId zone) {
    Vector parsed = type.newVector(1);
    ValueFormats.text(type, zone).parse(text, 0, text.length, parsed);
    return Expr.Literal.of(type, parsed, 0);
  }

  /** An integer as the narrowest DECIMAL that holds it; anything else as it is. */
  public static Expr asDecimal(Expr operand) {
    if (!Types.isInteger(operand.type().kind())) {
      return operand;
    }
    if (operand instanceof Expr.Literal(_, byte[] value) && value != null) {
      return Expr.Literal.decimal(BigDecimal.valueOf(Bytes.getLong(value, 0)));
    }
    return coerce(operand, Types.decimal(Types.wholeDigits(operand.type()), 0));
  }

  /** Checks that an expression is BOOLEAN, as the argument of a clause such as WHERE must be. */
  public static Expr condition(Expr operand, String clause) {
    if (!(operand instanceof Expr.Untyped) && operand.type().kind() != Kind.BOOLEAN) {
      throw SqlState.TYPE_MISMATCH.error(
          "argument of " + clause + " must be type boolean, not type " + operand.type());
    }
    return coerce(operand, DataType.BOOLEAN);
  }

  public static Expr compare(Comparison comparison, Expr left, Expr right) {
    List<Expr> both = comparable(List.of(left, right), comparison);
    return new Expr.Compare(comparison, both.getFirst(), both.getLast());
  }

  public static Expr in(Expr operand, List<Expr> given) {
    // PostgreSQL gives several constants the type of a REAL, though it compares one as a double.
    boolean reals =
        operand.type().equals(DataType.REAL)
            && given.stream().filter(Exprs::readsNoColumn).count() > 1
            && given.stream()
                .filter(Exprs::readsNoColumn)
                .noneMatch(it -> it.type().equals(DataType.DOUBLE));
    List<Expr> candidates =
        !reals
            ? given
            : ExprTrees.map(
                given,
                it ->
                    readsNoColumn(it) && Types.isExact(it.type().kind())
                        ? coerce(it, DataType.REAL)
                        : it);
    List<Expr> all =
        comparable(
            Stream.concat(Stream.of(operand), candidates.stream()).toList(), Comparison.EQUAL);
    return new Expr.In(all.getFirst(), all.subList(1, all.size()));
  }

  private static boolean readsNoColumn(Expr expr) {
    return ExprTrees.walk(expr).noneMatch(Expr.Input.class::isInstance);
  }

  public static Expr not(Expr operand) {
    return new Expr.Not(condition(operand, "NOT"));
  }

  /** TRUE if there are no operands. */
  public static Expr and(List<Expr> operands) {
    List<Expr> flat =
        operands.stream().flatMap(it -> conjuncts(condition(it, "AND")).stream()).toList();
    return flat.isEmpty()
        ? Expr.Literal.TRUE
        : flat.size() == 1 ? flat.getFirst() : new Expr.And(flat);
  }

  public static Expr or(List<Expr> operands) {
    List<Expr> flat = new ArrayList<>();
    for (Expr operand : operands) {
      flat.addAll(
          operand instanceof Expr.Or or ? or.operands() : List.of(condition(operand, "OR")));
    }
    return flat.size() == 1 ? flat.getFirst() : new Expr.Or(flat);
  }

  /** The conditions that must all be true for this one to be. */
  public static List<Expr> conjuncts(Expr condition) {
    if (condition instanceof Expr.And and) {
      return and.operands().stream().flatMap(it -> conjuncts(it).stream()).toList();
    }
    return condition.equals(Expr.Literal.TRUE) ? List.of() : List.of(condition);
  }

  /** CASE WHEN. Without an ELSE, {@code otherwise} is {@code untyped(null)}. */
  public static Expr when(List<Expr> conditions, List<Expr> results, Expr otherwise) {
    // Between TEXT and VARCHAR the first decides, and PostgreSQL looks at the ELSE first.
    List<Expr> all = unify(Stream.concat(Stream.of(otherwise), results.stream()).toList(), "CASE");
    return new Expr.Case(
        conditions.stream().map(it -> condition(it, "CASE/WHEN")).toList(),
        all.subList(1, all.size()),
        all.getFirst());
  }

  public static Expr coalesce(List<Expr> operands) {
    return new Expr.Coalesce(unify(operands, "COALESCE"));
  }

  /** Whether a plan has any row; see {@link Expr.Subquery}. */
  public static Expr exists(Plan plan, List<Expr> arguments) {
    Plan first = new Plan.Limit(plan, null, Expr.Literal.of(DataType.BIGINT, 1));
    Expr found = new Expr.Subquery(new Plan.Project(first, List.of(Expr.Literal.TRUE)), arguments);
    return new Expr.Not(new Expr.IsNull(found));
  }

  /** The values converted to their common type, as for a column of VALUES or UNION. */
  public static List<Expr> unify(List<Expr> values, String construct) {
    return convertAll(
        values,
        (one, other) ->
            Types.common(one, other)
                .orElseThrow(
                    () ->
                        SqlState.TYPE_MISMATCH.error(
                            "%s types %s and %s cannot be matched"
                                .formatted(construct, one, other))));
  }

  private static List<Expr> comparable(List<Expr> given, Comparison comparison) {
    List<Expr> values = ObjectIdCasts.compared(given);
    values.forEach(it -> Types.requireEquality(it.type()));
    boolean decimals = values.stream().anyMatch(it -> it.type().kind() == Kind.DECIMAL);
    boolean unpadded =
        values.stream().anyMatch(it -> it.type().kind() == Kind.CHAR)
            && values.stream()
                .noneMatch(it -> !(it instanceof Expr.Untyped) && it.type().equals(DataType.TEXT));
    return convertAll(
        values.stream()
            .map(it -> decimals && it instanceof Expr.Literal ? asDecimal(it) : it)
            .map(
                it ->
                    it.type().kind() == Kind.CHAR || unpadded && Types.isText(it.type().kind())
                        ? withoutPadding(it)
                        : it)
            .toList(),
        (one, other) ->
            Types.comparable(one, other)
                .orElseThrow(
                    () ->
                        SqlState.UNDEFINED_FUNCTION.error(
                            "operator does not exist: %s %s %s; add an explicit cast"
                                .formatted(one, comparison.symbol(), other))));
  }

  /** Beside {@code char(n)}, PostgreSQL compares a VARCHAR or a quoted string as one of those. */
  private static Expr withoutPadding(Expr value) {
    if (value instanceof Expr.Untyped(Expr.Literal(_, byte[] text), _, _)) {
      return new Expr.Literal(DataType.TEXT, text == null ? null : Utf8.withoutPadding(text));
    }
    return coerce(
        value.type().kind() == Kind.CHAR ? value : coerce(value, DataType.BPCHAR), DataType.TEXT);
  }

  private static List<Expr> convertAll(List<Expr> values, BinaryOperator<DataType> combine) {
    DataType known =
        values.stream()
            .filter(it -> !(it instanceof Expr.Untyped))
            .map(Expr::type)
            .reduce(combine)
            .orElse(DataType.TEXT);
    // An untyped value must not be rounded or cut to fit the others.
    boolean open =
        values.stream()
            .anyMatch(
                it ->
                    it instanceof Expr.Untyped(Expr text, _, _)
                        && !(text instanceof Expr.Literal literal && literal.value() == null));
    DataType type = open ? known.unlimited() : known;
    return values.stream().map(it -> coerce(it, type)).toList();
  }
}
