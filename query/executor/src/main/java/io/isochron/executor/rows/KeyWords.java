package io.isochron.executor.rows;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.DataType.Kind;
import io.isochron.core.schema.Decimals;
import io.isochron.core.schema.Interval;
import io.isochron.core.schema.Moments;
import io.isochron.executor.value.Doubles;
import io.isochron.executor.value.ShortStrings;
import io.isochron.executor.value.SmallDecimals;
import java.math.BigDecimal;
import java.util.List;

/**
 * Turns each value of some key columns into two longs that are equal only if the values are. A
 * short string is its own words; a longer one is numbered.
 */
final class KeyWords {
  static final int PER_VALUE = 2;

  // A short string's second word ends in its length, which these cannot be taken for.
  private static final long NULL = 0x7FL << ShortStrings.LENGTH_SHIFT;
  private static final long NUMBERED = 0x7EL << ShortStrings.LENGTH_SHIFT;

  private final List<DataType> types;
  private final int width;
  private final StringTable longStrings = new StringTable();

  KeyWords(List<DataType> types) {
    this.types = types;
    width = PER_VALUE * types.size();
  }

  /** Makes room for so many times the strings that it has. */
  void reserve(double factor) {
    longStrings.reserve(factor);
  }

  long byteSize() {
    return longStrings.byteSize();
  }

  /**
   * The words of each row in turn. Calls that do not add may run side by side.
   *
   * @param add whether to number new strings; if not, they get words that no numbered one has
   */
  long[] encode(Rows rows, boolean add) {
    long[] words = new long[width * rows.count()];
    for (int i = 0; i < types.size(); i++) {
      DataType type = types.get(i);
      Vector values = rows.column(i);
      int first = PER_VALUE * i;
      switch (values) {
        case LongVector longs -> longs(words, longs, type.kind() == Kind.DOUBLE, first);
        case BytesVector strings when type.kind() == Kind.INTERVAL -> spans(words, strings, first);
        case BytesVector strings when type.kind() == Kind.DECIMAL ->
            decimals(words, type, strings, first, add);
        case BytesVector strings ->
            strings(words, (BytesVector) RowHashes.canonical(strings, type), first, add);
      }
      for (int row = 0; values.mayHaveNulls() && row < rows.count(); row++) {
        if (values.isNull(row)) {
          set(words, row, first, 0, NULL);
        }
      }
    }
    return words;
  }

  private void set(long[] words, int row, int first, long low, long high) {
    words[width * row + first] = low;
    words[width * row + first + 1] = high;
  }

  private void longs(long[] words, LongVector longs, boolean doubles, int first) {
    long[] values = longs.values();
    for (int row = 0; row < longs.size(); row++) {
      set(words, row, first, doubles ? Doubles.sortable(values[row]) : values[row], 0);
    }
  }

  private void strings(long[] words, BytesVector strings, int first, boolean add) {
    byte[] data = ShortStrings.readable(strings);
    int[] offsets = strings.offsets();
    int[] longRows = null;
    int longCount = 0;
    for (int row = 0, at = first; row < strings.size(); row++, at += width) {
      int start = offsets[row];
      int length = offsets[row + 1] - start;
      if (length <= ShortStrings.MAX_LENGTH) {
        words[at] = ShortStrings.low(data, start, length);
        words[at + 1] = ShortStrings.high(data, start, length);
      } else {
        longRows = longRows == null ? new int[strings.size() - row] : longRows;
        longRows[longCount++] = row;
      }
    }
    if (longRows != null) {
      int[] numbers = longStrings.numbers(strings, longRows, longCount, add);
      for (int i = 0; i < longCount; i++) {
        set(words, longRows[i], first, numbers[i], NUMBERED);
      }
    }
  }

  private void spans(long[] words, BytesVector spans, int first) {
    for (int row = 0; row < spans.size(); row++) {
      if (!spans.isNull(row)) {
        Interval span = Interval.get(spans, row);
        set(words, row, first, span.wholeDays(), Moments.timeOfDay(span.micros()));
      }
    }
  }

  /** The unscaled value and the scale, once the zeros at the end of the fraction are gone. */
  private void decimals(long[] words, DataType type, BytesVector values, int first, boolean add) {
    for (int row = 0; row < values.size(); row++) {
      if (values.isNull(row)) {
        continue;
      }
      long unscaled = SmallDecimals.unscaled(type, values, row);
      if (unscaled == SmallDecimals.TOO_LARGE) {
        largeDecimal(words, Decimals.get(type, values, row), row, first, add);
      } else {
        int scale = SmallDecimals.scale(type, values, row);
        for (; scale > 0 && unscaled % 10 == 0; scale--) {
          unscaled /= 10;
        }
        set(words, row, first, unscaled, scale);
      }
    }
  }

  private void largeDecimal(long[] words, BigDecimal value, int row, int first, boolean add) {
    BigDecimal stripped = value.stripTrailingZeros();
    BigDecimal plain = stripped.setScale(Math.max(stripped.scale(), 0));
    if (plain.unscaledValue().bitLength() < Long.SIZE) {
      set(words, row, first, plain.unscaledValue().longValue(), plain.scale());
    } else {
      BytesVector digits = BytesVector.of(plain.unscaledValue().toByteArray());
      set(words, row, first, longStrings.number(digits, 0, add), NUMBERED | plain.scale());
    }
  }
}
