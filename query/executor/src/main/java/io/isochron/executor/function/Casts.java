package io.isochron.executor.function;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.DataType.Kind;
import io.isochron.core.schema.Decimals;
import io.isochron.core.schema.Interval;
import io.isochron.core.schema.Moments;
import io.isochron.core.schema.Widening;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Types;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.value.Doubles;
import io.isochron.executor.value.SmallDecimals;
import io.isochron.pgvalues.Json;
import io.isochron.pgvalues.Utf8;
import io.isochron.pgvalues.ValueFormat;
import io.isochron.pgvalues.ValueFormats;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import java.util.UUID;

/** The conversions that {@link Types} allows. */
public final class Casts {
  /** The digits of a double that PostgreSQL keeps when it makes a decimal of it. */
  private static final MathContext DOUBLE_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);

  private static final MathContext REAL_DIGITS = new MathContext(6, RoundingMode.HALF_EVEN);

  /** Only the planner calls it. */
  private static final String PADDED = "bpchar.padded";

  private Casts() {}

  /** Whether every value of one type is stored just as it would be in the other. */
  public static boolean changesNothing(DataType from, DataType to) {
    return Widening.keepsValues(from, to)
        || from.kind() == Kind.BIGINT && to.kind() == Kind.BIGINT
        || to.equals(DataType.BPCHAR) && Types.isText(from.kind()) && !pads(from, to)
        || Types.isInteger(from.kind())
            && losesNothing(from, to)
            && to.scale() == 0
            && !to.holdsBytes();
  }

  private static boolean pads(DataType from, DataType to) {
    return isUnpadded(from) && to.equals(DataType.BPCHAR);
  }

  private static boolean isUnpadded(DataType type) {
    return type.kind() == Kind.CHAR && type.precision() > 0;
  }

  /**
   * A CHAR as text with its blanks, which patterns and a few functions see. Anything else as it is.
   */
  static Expr padded(Expr value) {
    return value.type().kind() == Kind.CHAR
        ? Functions.call(PADDED, Exprs.coerce(value, DataType.BPCHAR))
        : value;
  }

  static void addTo(Overloads table) {
    table.add(PADDED, List.of(Kind.CHAR), Kind.TEXT, in -> in.vector(0));
  }

  /** Whether the conversion between exact numbers can neither fail nor round. */
  private static boolean losesNothing(DataType from, DataType to) {
    if (!Types.isExact(from.kind()) || !Types.isExact(to.kind())) {
      return false;
    }
    if (Types.isInteger(to.kind())) {
      return Types.convertsImplicitly(from.kind(), to.kind());
    }
    return to.precision() == 0
        || Types.wholeDigits(from) <= Types.wholeDigits(to) && from.scale() <= to.scale();
  }

  /** Whether a cast takes every value of its operand's type. */
  public static boolean cannotFail(Expr.Cast cast) {
    DataType from = cast.operand().type();
    return changesNothing(from, cast.type())
        || losesNothing(from, cast.type())
        || cast.type().equals(DataType.DOUBLE)
            && Types.isExact(from.kind())
            && !from.equals(DataType.NUMERIC);
  }

  /** The expression less the casts around it that neither fail nor change how values compare. */
  public static Expr widened(Expr expr) {
    return expr instanceof Expr.Cast cast
            && (changesNothing(cast.operand().type(), cast.type())
                || losesNothing(cast.operand().type(), cast.type()))
        ? widened(cast.operand())
        : expr;
  }

  /** The kernel of a cast, which is strict. */
  public static Kernel kernel(Expr.Cast cast) {
    Kind from = cast.operand().type().kind();
    if (Types.isText(cast.type().kind())) {
      return in -> toText(in, cast.explicit());
    }
    if (Types.isText(from)) {
      return in -> parse(in, in.bytes(0));
    }
    if (from == Kind.JSONB && cast.type().kind() != Kind.JSON) {
      return Casts::ofJsonScalar;
    }
    return switch (cast.type().kind()) {
      case BOOLEAN -> in -> in.toBooleans(row -> in.integer(0, row) != 0);
      case SMALLINT, INTEGER, BIGINT ->
          in -> IntegerFunctions.checked(in, row -> toInteger(in, from, row));
      case DECIMAL ->
          from == Kind.DOUBLE
              ? in -> in.toDecimals(row -> toDecimal(in.real(0, row), in.types().getFirst()))
              : Casts::rescale;
      case DOUBLE ->
          cast.type().equals(DataType.REAL)
              ? in -> in.toDoubles(row -> Doubles.toReal(toDouble(in, row)))
              : in -> in.toDoubles(row -> toDouble(in, row));
      case DATE -> in -> in.toLongs(row -> toMoment(in, from, row));
      case TIME, TIMESTAMP, TIMESTAMPTZ ->
          in -> in.toLongs(row -> Moments.rounded(toMoment(in, from, row), in.result()));
      case INTERVAL -> in -> in.toSpans(row -> new Interval(0, 0, in.integer(0, row)));
      case JSON, JSONB -> in -> parse(in, in.bytes(0));
      case ARRAY -> in -> in.toBytes(row -> ArrayFunctions.convert(in, row, cast.explicit()));
      case VARCHAR, TEXT, CHAR, UUID, BYTEA, ENUM ->
          throw new IllegalArgumentException("no cast " + cast);
    };
  }

  private static Vector ofJsonScalar(Arguments in) {
    boolean truth = in.result().kind() == Kind.BOOLEAN;
    BytesVector present = (BytesVector) DataType.JSONB.newVector(in.count());
    int[] places = new int[in.count()];
    for (int row = 0; row < in.count(); row++) {
      Json.Kind kind = Json.at(in.vector(0), row).kind();
      places[row] = kind == Json.Kind.NULL ? -1 : present.size();
      if (kind == (truth ? Json.Kind.BOOLEAN : Json.Kind.NUMBER)) {
        present.append(in.vector(0), row);
      } else if (kind != Json.Kind.NULL) {
        throw SqlState.INVALID_PARAMETER.error(
            "cannot cast jsonb %s to type %s"
                .formatted(kind.name().toLowerCase(Locale.ROOT), in.result()));
      }
    }
    DataType own = truth ? DataType.BOOLEAN : DataType.NUMERIC;
    Arguments given = in.with(new Rows(present.size(), present), in.types(), own);
    Vector values = convert(in, parse(given, present), own, in.result(), true);
    return in.build(
        (row, out) -> {
          if (places[row] < 0) {
            out.appendNull();
          } else {
            out.append(values, places[row]);
          }
        });
  }

  /** Converts values that are not NULL, for another kernel. */
  static Vector convert(Arguments in, Vector values, DataType from, DataType to, boolean explicit) {
    return changesNothing(from, to)
        ? values
        : kernel(new Expr.Cast(new Expr.Input(0, from), to, explicit))
            .apply(in.with(new Rows(values.size(), values), List.of(from), to));
  }

  private static Vector toText(Arguments in, boolean explicit) {
    DataType from = in.types().getFirst();
    BytesVector texts;
    if (Types.isText(from.kind()) && !pads(from, in.result())) {
      texts = in.bytes(0);
    } else if (from.kind() == Kind.BOOLEAN) {
      texts = (BytesVector) in.toTexts(row -> Boolean.toString(in.integer(0, row) != 0));
    } else {
      ValueFormat format = ValueFormats.text(from, in.zone());
      ByteSink out = ByteSink.forPrinting(64);
      int[] offsets = new int[in.count() + 1];
      for (int row = 0; row < in.count(); row++) {
        format.write(in.vector(0), row, out);
        in.grow(out.size());
        offsets[row + 1] = out.size();
        if (from.kind() == Kind.DECIMAL) {
          in.spendOnNumber((offsets[row + 1] - offsets[row]) / 2);
        }
      }
      texts = new BytesVector(out.array(), offsets, in.count());
    }
    BytesVector whole =
        from.equals(DataType.BPCHAR)
            ? (BytesVector) in.toBytes(row -> Utf8.withoutPadding(texts.get(row)))
            : texts;
    int length = in.result().precision();
    if (length > 0 && explicit) {
      BytesVector cut =
          (BytesVector) in.build((row, out) -> Characters.appendRange(whole, row, 0, length, out));
      return isUnpadded(in.result()) ? parse(in, cut) : cut;
    }
    return length == 0 ? whole : parse(in, whole);
  }

  private static Vector parse(Arguments in, BytesVector texts) {
    ValueFormat format = ValueFormats.text(in.result(), in.zone());
    return in.build(
        (row, out) -> {
          boolean isNumber = in.result().kind() == Kind.DECIMAL;
          if (isNumber) {
            in.spendOnNumber(texts.length(row) / 2);
          }
          format.parse(texts.data(), texts.start(row), texts.end(row), out);
          if (isNumber && out instanceof BytesVector numbers) {
            in.spendOnNumber(numbers.length(row)); // An exponent makes a short text a long number.
          }
        });
  }

  /** Throws ArithmeticException if the value is no long. Doubles round to even, decimals away. */
  private static long toInteger(Arguments in, Kind from, int row) {
    if (from == Kind.DOUBLE) {
      double rounded = Math.rint(in.real(0, row));
      if (!(rounded >= -0x1p63 && rounded < 0x1p63)) {
        throw new ArithmeticException("not a long: " + rounded);
      }
      return (long) rounded;
    }
    return from == Kind.DECIMAL
        ? in.decimal(0, row).setScale(0, RoundingMode.HALF_UP).longValueExact()
        : in.integer(0, row);
  }

  private static Vector rescale(Arguments in) {
    DataType from = in.types().getFirst();
    Vector values = in.vector(0);
    Vector out = in.result().newVector(in.count());
    for (int row = 0; row < in.count(); row++) {
      long unscaled = SmallDecimals.unscaled(from, values, row);
      int scale = SmallDecimals.scale(from, values, row);
      if (!SmallDecimals.tryAppend(in.result(), unscaled, scale, out)) {
        Decimals.append(in.result(), in.decimal(0, row), out);
      }
    }
    return out;
  }

  private static BigDecimal toDecimal(double value, DataType from) {
    if (!Double.isFinite(value)) {
      throw SqlState.NOT_SUPPORTED.error("a numeric cannot be NaN or infinite");
    }
    return new BigDecimal(value, from.equals(DataType.REAL) ? REAL_DIGITS : DOUBLE_DIGITS)
        .stripTrailingZeros();
  }

  private static double toDouble(Arguments in, int row) {
    if (in.types().getFirst().kind() == Kind.DOUBLE) {
      return in.real(0, row);
    }
    if (Types.isInteger(in.types().getFirst().kind())) {
      return (double) in.integer(0, row);
    }
    BigDecimal exact = in.decimal(0, row);
    double value = exact.doubleValue();
    if (Double.isInfinite(value) || value == 0 && exact.signum() != 0) {
      throw SqlState.NUMBER_OUT_OF_RANGE.error("value is out of range for type double precision");
    }
    return value;
  }

  private static long toMoment(Arguments in, Kind from, int row) {
    if (from == Kind.INTERVAL) {
      return Moments.timeOfDay(in.span(0, row).micros());
    }
    long value = in.integer(0, row);
    if (from == in.result().kind()) {
      return value;
    }
    long local =
        switch (from) {
          case DATE -> Moments.timestamp(value, 0);
          case TIMESTAMPTZ -> Moments.timestamp(0, Moments.toLocal(value, in.zone()));
          default -> value;
        };
    return switch (in.result().kind()) {
      case DATE -> Moments.day(local);
      case TIME -> Moments.timeOfDay(local);
      case TIMESTAMPTZ -> Moments.toInstant(local, in.zone());
      default -> local;
    };
  }
}
