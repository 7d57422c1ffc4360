package io.isochron.engine.rows.packing;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;

/**
 * The numbers of {@link ByteSink#writeUnsigned}, a word at a time. A loop over their bytes would
 * mispredict once for nearly every value of a row.
 */
final class Varints {
  static final int MOST_BYTES = 10;

  private static final long MORE = 0x8080_8080_8080_8080L;

  private Varints() {}

  /** Returns the position after the number. May overwrite {@link #MOST_BYTES} in any case. */
  static int write(byte[] out, int at, long value) {
    if (value >>> 56 != 0) {
      Bytes.setLong(out, at, spread(value) | MORE);
      out[at + 8] = (byte) (value >>> 56);
      out[at + 9] = 1;
      return at + (value < 0 ? 10 : 9);
    }
    long word = spread(value);
    int further = 63 - Long.numberOfLeadingZeros(word | 1) >>> 3;
    Bytes.setLong(out, at, word | MORE & (1L << 8 * further) - 1);
    return at + further + 1;
  }

  /** As {@link #write(long, ByteSink)}, for a number that is nearly always under 128. */
  static void writeSmall(int value, ByteSink out) {
    if (value < 0x80) {
      out.writeByte(value);
    } else {
      write(value, out);
    }
  }

  static void write(long value, ByteSink out) {
    int at = out.extend(MOST_BYTES);
    out.truncate(write(out.array(), at, value));
  }

  static int size(long value) {
    return (Long.SIZE + 6 - Long.numberOfLeadingZeros(value | 1)) / 7;
  }

  static long read(byte[] in, int at) {
    if (at + Long.BYTES <= in.length) {
      long word = Bytes.getLong(in, at);
      long stops = ~word & MORE;
      if (stops != 0) {
        return gather(word & (stops ^ stops - 1));
      }
    }
    return new ByteSource(in, at, in.length).readUnsigned();
  }

  /** The position after the number that begins here. */
  static int skip(byte[] in, int at) {
    if (at + Long.BYTES <= in.length) {
      long stops = ~Bytes.getLong(in, at) & MORE;
      if (stops != 0) {
        return at + 1 + (Long.numberOfTrailingZeros(stops) >>> 3);
      }
    }
    int last = at;
    while (in[last] < 0) {
      last++;
    }
    return last + 1;
  }

  /** Gives each seven of the low 56 bits a byte. */
  private static long spread(long value) {
    long x = value & 0x0FFF_FFFFL | value << 4 & 0x0FFF_FFFF_0000_0000L;
    x = x & 0x0000_3FFF_0000_3FFFL | x << 2 & 0x3FFF_0000_3FFF_0000L;
    return x & 0x007F_007F_007F_007FL | x << 1 & 0x7F00_7F00_7F00_7F00L;
  }

  private static long gather(long word) {
    long x = word & 0x007F_007F_007F_007FL | (word & 0x7F00_7F00_7F00_7F00L) >>> 1;
    x = x & 0x0000_3FFF_0000_3FFFL | (x & 0x3FFF_0000_3FFF_0000L) >>> 2;
    return x & 0x0FFF_FFFFL | (x & 0x0FFF_FFFF_0000_0000L) >>> 4;
  }
}
