package io.isochron.engine.rows.packing;

import io.isochron.core.bytes.Bytes;
import io.isochron.core.packed.Divisor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Lays {@link Field}s side by side for a group of rows. It keeps each word of all the rows in an
 * array of its own, so that adding a field is a loop that the compiler can vectorize.
 */
final class FieldWriter {
  private final List<long[]> words = new ArrayList<>();
  private long[] numbers = {};
  private int rows;
  private int bits;
  private int wordsInUse;

  void begin(int rowCount) {
    rows = rowCount;
    bits = 0;
    wordsInUse = 0;
    if (numbers.length < rows) {
      numbers = new long[Bytes.grown(numbers.length, rows)];
      words.clear();
    }
  }

  /** What the fields so far take in each row. */
  int bytes() {
    return Math.ceilDiv(bits, Byte.SIZE);
  }

  /** Adds the narrowest field that holds one value for each row. */
  Field add(long[] values) {
    long min = values[0];
    long max = min;
    long spread = 0;
    long first = min;
    for (int row = 0; row < rows; row++) {
      min = Math.min(min, values[row]);
      max = Math.max(max, values[row]);
      spread |= values[row] ^ first;
    }
    if (spread == 0) {
      return Field.constant(first);
    }
    Divisor step = Divisor.commonStep(values, rows, min, max - min);
    int width = Long.SIZE - Long.numberOfLeadingZeros(step.divide(max - min));
    if (Long.bitCount(spread) < width) {
      gatherBits(values, spread);
      width = Long.bitCount(spread);
      return new Field(place(width), width, first & ~spread, 0, spread);
    }
    countSteps(values, min, step);
    return new Field(place(width), width, min, step.value(), 0);
  }

  private void gatherBits(long[] values, long spread) {
    long[] out = numbers;
    for (int row = 0; row < rows; row++) {
      out[row] = Long.compress(values[row], spread);
    }
  }

  private void countSteps(long[] values, long min, Divisor step) {
    long[] out = numbers;
    long inverse = step.inverse();
    int shift = step.shift();
    for (int row = 0; row < rows; row++) {
      out[row] = (values[row] - min) * inverse >>> shift;
    }
  }

  /**
   * Puts the numbers after the last field, where one unaligned word holds them. Returns the bit.
   */
  private int place(int width) {
    int bit = (bits & 7) + width > Long.SIZE ? Byte.SIZE * bytes() : bits;
    bits = bit + width;
    long[] in = numbers;
    int shift = bit % Long.SIZE;
    long[] low = word(bit / Long.SIZE);
    for (int row = 0; row < rows; row++) {
      low[row] |= in[row] << shift;
    }
    if (shift + width > Long.SIZE) {
      long[] high = word(bit / Long.SIZE + 1);
      int taken = Long.SIZE - shift;
      for (int row = 0; row < rows; row++) {
        high[row] = in[row] >>> taken;
      }
    }
    return bit;
  }

  private long[] word(int index) {
    if (index == words.size()) {
      words.add(new long[numbers.length]);
    }
    if (index == wordsInUse) {
      Arrays.fill(words.get(wordsInUse++), 0, rows, 0);
    }
    return words.get(index);
  }

  /** Writes each row's fields at its place, and leaves the bytes after them as they are. */
  void writeTo(byte[] out, int[] places) {
    for (int offset = 0; offset < bytes(); offset += Long.BYTES) {
      long[] word = words.get(offset / Long.BYTES);
      if (bytes() - offset >= Long.BYTES) {
        writeWhole(word, out, places, offset);
      } else {
        writePart(word, out, places, offset, -1L << Byte.SIZE * (bytes() - offset));
      }
    }
  }

  private void writeWhole(long[] word, byte[] out, int[] places, int offset) {
    for (int row = 0; row < rows; row++) {
      Bytes.setLong(out, places[row] + offset, word[row]);
    }
  }

  private void writePart(long[] word, byte[] out, int[] places, int offset, long kept) {
    for (int row = 0; row < rows; row++) {
      int at = places[row] + offset;
      Bytes.setLong(out, at, Bytes.getLong(out, at) & kept | word[row]);
    }
  }
}
