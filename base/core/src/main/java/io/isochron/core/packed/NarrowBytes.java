package io.isochron.core.packed;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;

/**
 * A run of bytes that lie close together, as codes and digits do, in fewer than eight bits each.
 * Each group of eight bytes, less a base in every byte, is squeezed into {@code width} bytes.
 */
final class NarrowBytes {
  /** Spare room after unpacked bytes, so that they can be written and copied in whole words. */
  static final int SLACK = 3 * Long.BYTES;

  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final int SAMPLE = 256;

  /** Ordinary text takes seven bits. Left whole, it is faster, and a compressor sees its words. */
  private static final int WIDEST = 6;

  private final byte[] bytes;
  private final int start;
  private final int length;
  private final int width;
  private final long base;
  private final int lastWord;

  NarrowBytes(ByteSource in) {
    bytes = in.array();
    length = Math.toIntExact(in.readUnsigned());
    width = in.readByte();
    base = width == Byte.SIZE ? 0 : in.readByte() * EACH_BYTE;
    start = in.skip(width == Byte.SIZE ? length : byteCount(length, width));
    lastWord = in.position() - Long.BYTES - start;
  }

  /** Whether these bytes would take less than eight bits each. */
  static boolean pays(byte[] data, int from, int to) {
    return width(data, from, to, guessBase(data, from, to)) < Byte.SIZE;
  }

  static void pack(byte[] data, int from, int to, ByteSink out) {
    long base = guessBase(data, from, to);
    int width = width(data, from, to, base);
    out.writeUnsigned(to - from);
    out.writeByte(width);
    if (width == Byte.SIZE) {
      out.write(data, from, to - from);
      return;
    }
    out.writeByte((int) base);
    int at = out.extend(byteCount(to - from, width));
    byte[] bytes = out.array();
    long mask = mask(width);
    int groups = (to - from) / Long.BYTES;
    for (int i = 0; i < groups; i++, at += width) {
      long group = Bytes.getLong(data, from + Long.BYTES * i) - base;
      Bytes.setLong(bytes, at, Long.compress(group, mask));
    }
    int next = from + Long.BYTES * groups;
    Bytes.setLong(bytes, at, Long.compress(lastGroup(data, next, to, base), mask));
  }

  private static int byteCount(int length, int width) {
    return length / Long.BYTES * width + Long.BYTES;
  }

  private static long mask(int width) {
    return ((1L << width) - 1) * EACH_BYTE;
  }

  /** A wrong guess only costs space: a smaller byte borrows, which sets its top bit. */
  private static long guessBase(byte[] data, int from, int to) {
    int least = 0xFF;
    for (int at = from; at < Math.min(to, from + SAMPLE); at++) {
      least = Math.min(least, data[at] & 0xFF);
    }
    return (least & 0xF0) * EACH_BYTE;
  }

  private static int width(byte[] data, int from, int to, long base) {
    if (to - from < Long.SIZE) {
      return Byte.SIZE;
    }
    long used = 0;
    int groups = (to - from) / Long.BYTES;
    for (int first = 0; first < groups && (used & ~mask(WIDEST)) == 0; first += SAMPLE) {
      for (int i = first, end = Math.min(groups, first + SAMPLE); i < end; i++) {
        used |= Bytes.getLong(data, from + Long.BYTES * i) - base;
      }
    }
    used |= lastGroup(data, from + Long.BYTES * groups, to, base);
    int width = 0;
    while ((used & ~mask(width)) != 0) {
      width++;
    }
    return width <= WIDEST ? width : Byte.SIZE;
  }

  /** Fewer than eight bytes, less the base. */
  private static long lastGroup(byte[] data, int from, int to, long base) {
    long present = (1L << Byte.SIZE * (to - from)) - 1;
    return Long.reverseBytes(Bytes.prefix(data, from, to)) - base & present;
  }

  int length() {
    return length;
  }

  /** The bytes from {@code from} up to {@code to}, followed by at least {@link #SLACK} more. */
  byte[] unpack(int from, int to) {
    byte[] out = new byte[to - from + SLACK];
    unpack(from, to, out, 0);
    return out;
  }

  /** May overwrite a word more. */
  void unpack(int from, int to, byte[] out, int at) {
    if (width == Byte.SIZE) {
      System.arraycopy(bytes, start + from, out, at, to - from);
      return;
    }
    long mask = mask(width);
    int skipped = from % Long.BYTES;
    int next = start + from / Long.BYTES * width;
    Bytes.setLong(out, at, group(next, mask) >>> Byte.SIZE * skipped);
    for (int i = at + Long.BYTES - skipped; i < at + to - from; i += Long.BYTES) {
      next += width;
      Bytes.setLong(out, i, group(next, mask));
    }
  }

  KeysInFile.Text inFile(long position) {
    return new KeysInFile.Text(position + start, length, width, mask(width), base);
  }

  boolean isNarrow() {
    return width < Byte.SIZE;
  }

  /**
   * Copies some strings of one length of at most a word, by their numbers, end to end. Needs narrow
   * bytes, and may overwrite a word more.
   */
  void select(int[] indexes, int count, int each, byte[] out) {
    long mask = mask(width);
    long bitsEach = (long) each * width;
    for (int i = 0; i < count; i++) {
      long bit = indexes[i] * bitsEach;
      int at = Math.min((int) (bit >>> 3), lastWord);
      long bits = Bytes.getLong(bytes, start + at) >>> bit - (long) Byte.SIZE * at;
      Bytes.setLong(out, i * each, Long.expand(bits, mask) + base);
    }
  }

  private long group(int at, long mask) {
    return Long.expand(Bytes.getLong(bytes, at), mask) + base;
  }
}
