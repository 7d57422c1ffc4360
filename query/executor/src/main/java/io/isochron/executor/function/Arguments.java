package io.isochron.executor.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Decimals;
import io.isochron.core.schema.Interval;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.value.Doubles;
import io.isochron.executor.value.Numerics;
import io.isochron.executor.value.SmallDecimals;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A batch of arguments for a {@link Kernel}, with ways to read them and to build the result.
 *
 * @param result the type to return
 * @param zone the session's
 */
public record Arguments(Rows rows, List<DataType> types, DataType result, ZoneId zone) {
  /**
   * The most that the values of one expression may take for one batch. Making them takes several
   * copies.
   */
  public static final int MAX_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 24, 8 << 20, 128 << 20);

  /** Appends one row's result. */
  @FunctionalInterface
  interface RowWriter {
    void append(int row, Vector out);
  }

  /** Refuses a value or a batch of values that would take this many bytes, if that is too many. */
  public static void checkSize(long bytes) {
    if (bytes > MAX_BYTES) {
      throw SqlState.OUT_OF_MEMORY.error(
          "the values of one expression take more than %d MB for one batch of rows; use shorter ones"
              .formatted(MAX_BYTES >> 20));
    }
  }

  int count() {
    return rows.count();
  }

  int arity() {
    return types.size();
  }

  Vector vector(int argument) {
    return rows.column(argument);
  }

  long[] longs(int argument) {
    return ((LongVector) rows.column(argument)).values();
  }

  BytesVector bytes(int argument) {
    return (BytesVector) rows.column(argument);
  }

  long integer(int argument, int row) {
    return longs(argument)[row];
  }

  double real(int argument, int row) {
    return Doubles.get(vector(argument), row);
  }

  BigDecimal decimal(int argument, int row) {
    return Decimals.get(types.get(argument), vector(argument), row);
  }

  Interval span(int argument, int row) {
    return Interval.get(vector(argument), row);
  }

  String text(int argument, int row) {
    BytesVector strings = bytes(argument);
    return new String(strings.data(), strings.start(row), strings.length(row), UTF_8);
  }

  /** Reads an argument that is usually constant, such as a pattern, parsing it only on a change. */
  <T> IntFunction<T> parsed(int argument, Function<String, T> parse) {
    BytesVector strings = bytes(argument);
    return new IntFunction<>() {
      private int parsedRow;
      private @Nullable T value;

      @Override
      public T apply(int row) {
        if (value == null || strings.compare(row, strings, parsedRow) != 0) {
          value = parse.apply(text(argument, row));
          parsedRow = row;
        }
        return value;
      }
    };
  }

  Vector build(RowWriter writer) {
    Vector out = result.newVector(count());
    for (int row = 0; row < count(); row++) {
      writer.append(row, out);
      checkSize(out.byteSize());
    }
    return out;
  }

  Vector toLongs(IntToLongFunction value) {
    long[] values = new long[count()];
    Arrays.setAll(values, value);
    return new LongVector(values, values.length);
  }

  Vector toBooleans(IntPredicate value) {
    return toLongs(row -> value.test(row) ? 1 : 0);
  }

  Vector toDoubles(IntToDoubleFunction value) {
    return toLongs(row -> Double.doubleToLongBits(value.applyAsDouble(row)));
  }

  Vector toDecimals(IntFunction<BigDecimal> value) {
    return build(
        (row, out) -> {
          BigDecimal next = value.apply(row);
          boolean isSmall = next.scale() == 0 && next.precision() <= DataType.MAX_LONG_DIGITS;
          if (!isSmall || !SmallDecimals.tryAppend(result, next.longValue(), 0, out)) {
            Decimals.append(result, Numerics.checked(next), out);
          }
        });
  }

  Vector toSpans(IntFunction<Interval> value) {
    return build((row, out) -> value.apply(row).appendTo(out));
  }

  Vector toBytes(IntFunction<byte[]> value) {
    return build((row, out) -> ((BytesVector) out).append(value.apply(row)));
  }

  Vector toTexts(IntFunction<String> value) {
    return toBytes(row -> value.apply(row).getBytes(UTF_8));
  }
}
