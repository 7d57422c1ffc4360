package io.isochron.executor.function;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.DataType.Kind;
import io.isochron.core.schema.Decimals;
import io.isochron.core.schema.Moments;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Types;
import io.isochron.executor.value.SmallDecimals;
import io.isochron.pgvalues.ValueFormat;
import io.isochron.pgvalues.ValueFormats;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.UUID;

/** The conversions that {@link Types} allows. */
public final class Casts {
  /** The digits of a double that PostgreSQL keeps when it makes a decimal of it. */
  private static final MathContext DOUBLE_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);

  private static final MathContext REAL_DIGITS = new MathContext(6, RoundingMode.HALF_EVEN);

  private Casts() {}

  /** Whether every value of one type is stored just as it would be in the other. */
  public static boolean changesNothing(DataType from, DataType to) {
    if (Types.isText(from.kind()) && Types.isText(to.kind())) {
      return to.precision() == 0 || from.precision() > 0 && from.precision() <= to.precision();
    }
    return from.equals(to)
        || losesNothing(from, to)
            && from.scale() == to.scale()
            && from.holdsBytes() == to.holdsBytes()
            && !to.equals(DataType.NUMERIC);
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
              ? in -> in.toDoubles(row -> toReal(toDouble(in, row)))
              : in -> in.toDoubles(row -> toDouble(in, row));
      case DATE, TIMESTAMP, TIMESTAMPTZ -> in -> in.toLongs(row -> toMoment(in, from, row));
      case ARRAY -> in -> in.toBytes(row -> ArrayFunctions.convert(in, row));
      case VARCHAR, TEXT, UUID, BYTEA, INTERVAL ->
          throw new IllegalArgumentException("no cast " + cast);
    };
  }

  private static Vector toText(Arguments in, boolean explicit) {
    DataType from = in.types().getFirst();
    BytesVector texts;
    if (Types.isText(from.kind())) {
      texts = in.bytes(0);
    } else if (from.kind() == Kind.BOOLEAN) {
      texts = (BytesVector) in.toTexts(row -> Boolean.toString(in.integer(0, row) != 0));
    } else {
      ValueFormat format = ValueFormats.text(from, in.zone());
      ByteSink out = new ByteSink();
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
    int length = in.result().precision();
    if (length == 0) {
      return texts;
    }
    return explicit
        ? in.build((row, out) -> Characters.appendRange(texts, row, 0, length, out))
        : parse(in, texts);
  }

  private static Vector parse(Arguments in, BytesVector texts) {
    ValueFormat format = ValueFormats.text(in.result(), in.zone());
    return in.build(
        (row, out) -> {
          if (in.result().kind() == Kind.DECIMAL) {
            in.spendOnNumber(texts.length(row) / 2);
          }
          format.parse(texts.data(), texts.start(row), texts.end(row), out);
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

  private static double toReal(double value) {
    float real = (float) value;
    if (Double.isFinite(value) && Float.isInfinite(real) || real == 0 && value != 0) {
      throw SqlState.NUMBER_OUT_OF_RANGE.error("value is out of range for type real");
    }
    return real;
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
    long value = in.integer(0, row);
    long local =
        switch (from) {
          case DATE -> Moments.timestamp(value, 0);
          case TIMESTAMPTZ -> Moments.timestamp(0, Moments.toLocal(value, in.zone()));
          default -> value;
        };
    return switch (in.result().kind()) {
      case DATE -> Moments.day(local);
      case TIMESTAMPTZ -> Moments.toInstant(local, in.zone());
      default -> local;
    };
  }
}
