package io.isochron.engine.rows.packing;

import io.isochron.core.bytes.Bytes;
import java.util.Arrays;

/**
 * A number that lies at the same bits of each row. Those bits are an n, which stands for {@code
 * base + step * n}; or, if there is a spread, for the base with n's bits put at the spread's.
 */
record Field(int bit, int width, long base, long step, long spread) {
  static Field constant(long value) {
    return new Field(0, 0, value, 0, 0);
  }

  long get(byte[] data, int at) {
    long n = Bytes.getLong(data, at + (bit >>> 3)) >>> (bit & 7) & mask();
    return base + (spread == 0 ? step * n : Long.expand(n, spread));
  }

  /** The field of the rows at {@code places[from]} up to {@code places[to]}. */
  void get(byte[] data, int[] places, int from, int to, long[] out, int at) {
    int offset = bit >>> 3;
    int shift = bit & 7;
    long mask = mask();
    int ahead = at - from;
    if (width == 0) {
      Arrays.fill(out, at, ahead + to, base);
    } else if (spread == 0) {
      for (int i = from; i < to; i++) {
        out[ahead + i] = base + step * (Bytes.getLong(data, places[i] + offset) >>> shift & mask);
      }
    } else {
      for (int i = from; i < to; i++) {
        out[ahead + i] =
            base + Long.expand(Bytes.getLong(data, places[i] + offset) >>> shift, spread);
      }
    }
  }

  long mask() {
    return width == 0 ? 0 : -1L >>> -width;
  }
}
