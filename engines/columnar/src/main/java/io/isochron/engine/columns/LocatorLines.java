package io.isochron.engine.columns;

import io.isochron.core.bytes.Bytes;
import io.isochron.core.disk.FileView;
import java.util.Arrays;

/**
 * A hash table from keys to the rows of a few chunks, in cache lines that each have a checksum.
 *
 * <p>A line is two halves of sixteen 16-bit lanes. The first has fourteen tags, 0 for none, a bit
 * that says whether keys have gone on to the next line, and a checksum of all that. The second has
 * the tags' places, which need none, since the key at a place must be compared anyway.
 */
final class LocatorLines {
  static final int LINE_BYTES = 64;

  /** The key is in none of the rows. */
  static final int ABSENT = -1;

  /** A line fails its checksum. */
  static final int UNKNOWN = -2;

  private static final int SLOTS = 14;

  /** With this many keys in the average line, one line in twelve spills. */
  private static final int LINE_KEYS = 10;

  private static final int HALF = LINE_BYTES / 2;
  private static final long EACH_LANE = 0x0001000100010001L;
  private static final long FIRST_LANES = -1L >>> Integer.SIZE;
  private static final long SPILLS = 1L << Integer.SIZE;

  private byte[] lines = Bytes.EMPTY;
  private byte[] counts = Bytes.EMPTY;
  private int homes;

  /** How many lines the keys of so many rows are hashed to. */
  static int homes(int rows) {
    return rows / LINE_KEYS + 1;
  }

  /** Where the search for a hash begins, among lines that begin at a position. */
  static long home(long start, int homes, long hash) {
    return start + LINE_BYTES * ((hash & 0xFFFF_FFFFL) * homes >>> Integer.SIZE);
  }

  /** It leaves out the top bits of the hash, which a shard's keys share. */
  private static int tag(long hash) {
    return Math.max(1, (int) (hash >>> Integer.SIZE) & 0xFFFF);
  }

  /** The place of the first entry with a hash's tag, {@link #ABSENT} or {@link #UNKNOWN}. */
  static int find(FileView file, long home, long hash) {
    long wanted = tag(hash) * EACH_LANE;
    for (long line = home; ; line += LINE_BYTES) {
      long a = file.word(line);
      long b = file.word(line + 8);
      long c = file.word(line + 16);
      long d = file.word(line + 24);
      if (checksum(line, a, b, c, d) != d >>> 33) {
        return UNKNOWN;
      }
      long matches =
          zeroLanes(a ^ wanted) >>> 3
              | zeroLanes(b ^ wanted) >>> 2
              | zeroLanes(c ^ wanted) >>> 1
              | zeroLanes(d ^ wanted) & FIRST_LANES;
      if (matches != 0) {
        int bit = Long.numberOfTrailingZeros(matches);
        return (int) (file.word(line + HALF + (long) Long.BYTES * (bit & 3)) >>> (bit & 48))
            & 0xFFFF;
      }
      if ((d & SPILLS) == 0) {
        return ABSENT;
      }
    }
  }

  /** The top bit of each lane that is zero. */
  private static long zeroLanes(long word) {
    long lowBits = 0x7FFF * EACH_LANE;
    return ~((word & lowBits) + lowBits | word | lowBits);
  }

  /** Of a line's position and first half, less the checksum's own 31 bits. */
  private static long checksum(long line, long a, long b, long c, long d) {
    long sum =
        fold(a ^ 0xA0761D6478BD642FL, b ^ 0xE7037ED1A0B428DBL ^ line)
            ^ fold(c ^ 0x8EBC6AF09C88C6E3L, d & (FIRST_LANES | SPILLS) ^ 0x589965CC75374CC3L);
    return (sum ^ sum << Integer.SIZE) >>> 33;
  }

  private static long fold(long x, long y) {
    return x * y ^ Math.multiplyHigh(x, y);
  }

  /** Begins the table of so many rows. */
  void begin(int rows) {
    homes = homes(rows);
    int most = homes + rows / SLOTS + 1;
    if (counts.length < most) {
      counts = new byte[most];
      lines = new byte[LINE_BYTES * most];
    } else {
      Arrays.fill(counts, (byte) 0);
      Arrays.fill(lines, (byte) 0);
    }
  }

  void add(long hash, int place) {
    int at = (int) home(0, homes, hash);
    for (; counts[at / LINE_BYTES] == SLOTS; at += LINE_BYTES) {
      lines[at + 2 * SLOTS] = 1;
    }
    at += 2 * counts[at / LINE_BYTES]++;
    int tag = tag(hash);
    lines[at] = (byte) tag;
    lines[at + 1] = (byte) (tag >>> Byte.SIZE);
    lines[at + HALF] = (byte) place;
    lines[at + HALF + 1] = (byte) (place >>> Byte.SIZE);
  }

  /** The lines, after some padding, as they are to lie from a position on. */
  byte[] finish(int padding, long start) {
    int count = homes;
    while (count < counts.length && counts[count] > 0) {
      count++;
    }
    byte[] out = new byte[padding + LINE_BYTES * count];
    System.arraycopy(lines, 0, out, padding, LINE_BYTES * count);
    for (int at = padding; at < out.length; at += LINE_BYTES) {
      long d = Bytes.getLong(out, at + 24);
      long sum =
          checksum(
              start + at - padding,
              Bytes.getLong(out, at),
              Bytes.getLong(out, at + 8),
              Bytes.getLong(out, at + 16),
              d);
      Bytes.setLong(out, at + 24, d | sum << 33);
    }
    return out;
  }
}
