package io.isochron.executor.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Decimals;
import io.isochron.core.schema.Elements;
import io.isochron.core.schema.Interval;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.value.Doubles;
import io.isochron.executor.value.Numerics;
import io.isochron.executor.value.SmallDecimals;
import io.isochron.pgvalues.Json;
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
public record Arguments(
    Rows rows, List<DataType> types, DataType result, ZoneId zone, Allowance allowance) {
  static final int MAX_TEMPLATE = 1000;

  /** How many times its size a JSON array of digits takes as a list. */
  private static final int JSON_COPIES = 16;

  /** Rows of at most so many bytes are quick enough to be counted by the batch. */
  private static final int SHORT_BYTES = 64;

  /** Appends one row's result. */
  @FunctionalInterface
  interface RowWriter {
    void append(int row, Vector out);
  }

  /** Other arguments, for a kernel that this one calls. */
  Arguments with(Rows otherRows, List<DataType> otherTypes, DataType otherResult) {
    return new Arguments(otherRows, otherTypes, otherResult, zone, allowance);
  }

  /** See {@link Allowance#grow}. */
  void grow(long bytes) {
    allowance.grow(bytes);
  }

  private long bytesPerRow() {
    return rows.byteSize() / Math.max(count(), 1);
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
    if (vector(argument) instanceof BytesVector numbers) {
      spendOnNumber(numbers.length(row));
    }
    return Decimals.get(types.get(argument), vector(argument), row);
  }

  /** Work on a number takes time by the square of its length. */
  void spendOnNumber(long bytes) {
    if (bytes > SHORT_BYTES) {
      allowance.spend(bytes * bytes / Long.BYTES);
    }
  }

  /** The elements of an array that is not NULL. */
  Vector elements(int argument, int row) {
    allowance.use((long) ArrayFunctions.UNPACKED_COPIES * bytes(argument).length(row));
    return Elements.unpack(types.get(argument), vector(argument), row);
  }

  /** Makes room for taking the value apart. */
  Json json(int argument, int row) {
    allowance.use((long) JSON_COPIES * bytes(argument).length(row));
    return Json.at(vector(argument), row);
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

  /** As {@link #parsed}, for a template. Parsed, each of its characters takes far more room. */
  <T> IntFunction<T> template(int argument, Function<String, T> parse) {
    return parsed(
        argument,
        text -> {
          if (text.length() > MAX_TEMPLATE) {
            throw SqlState.LIMIT_EXCEEDED.error(
                "a template can have at most " + MAX_TEMPLATE + " characters");
          }
          return parse.apply(text);
        });
  }

  Vector build(RowWriter writer) {
    Vector out = result.newVector(count());
    long steps = bytesPerRow();
    for (int row = 0; row < count(); row++) {
      writer.append(row, out);
      allowance.grow(out.byteSize());
      allowance.spend(steps);
    }
    return out;
  }

  Vector toLongs(IntToLongFunction value) {
    long[] values = new long[count()];
    long steps = bytesPerRow();
    Arrays.setAll(
        values,
        steps <= SHORT_BYTES
            ? value
            : row -> {
              allowance.spend(steps);
              return value.applyAsLong(row);
            });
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
            spendOnNumber(next.precision() / 2);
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
