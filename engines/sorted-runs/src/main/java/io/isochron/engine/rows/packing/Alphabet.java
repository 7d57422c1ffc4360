package io.isochron.engine.rows.packing;

import io.isochron.core.bytes.Bytes;

/**
 * Bytes that lie close together, as codes and digits do. Each is stored as its distance from a
 * base, in so many bits. Both directions read and write up to {@link Frame#SLACK} bytes too many.
 */
record Alphabet(int bits, int base) {
  static final Alphabet ANY = new Alphabet(Byte.SIZE, 0);

  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final int SAMPLE = 256;

  /** So many bytes are moved whatever the length, since a loop would mispredict its end. */
  static final int SHORT = 3 * Long.BYTES;

  /** The narrowest that a glance finds. A byte below the base borrows, which sets its top bit. */
  static Alphabet of(byte[] data, int from, int to) {
    if (to - from < Long.SIZE) {
      return ANY;
    }
    int least = 0x80;
    for (int at = from; at < Math.min(to, from + SAMPLE); at++) {
      least = Math.min(least, data[at] & 0xFF);
    }
    long bases = (least & 0xF0) * EACH_BYTE;
    long used = Bytes.getLong(data, to - Long.BYTES) - bases;
    for (int at = from; at <= to - Long.BYTES; at += Long.BYTES) {
      used |= Bytes.getLong(data, at) - bases;
    }
    used |= used >>> 32;
    used |= used >>> 16;
    used |= used >>> 8;
    int bits = Integer.SIZE - Integer.numberOfLeadingZeros((int) used & 0xFF | 1);
    return bits == Byte.SIZE ? ANY : new Alphabet(bits, least & 0xF0);
  }

  int packedBytes(int length) {
    return length * bits + 7 >>> 3;
  }

  void pack(byte[] text, int from, int length, byte[] out, int at) {
    if (length > SHORT && bits == Byte.SIZE) {
      System.arraycopy(text, from, out, at, length);
      return;
    }
    packWord(text, from, out, at);
    packWord(text, from + Long.BYTES, out, at + bits);
    packWord(text, from + 2 * Long.BYTES, out, at + 2 * bits);
    for (int word = SHORT / Long.BYTES; Long.BYTES * word < length; word++) {
      packWord(text, from + Long.BYTES * word, out, at + bits * word);
    }
  }

  void unpack(byte[] packed, int from, int length, byte[] out, int at) {
    if (length > SHORT && bits == Byte.SIZE) {
      System.arraycopy(packed, from, out, at, length);
      return;
    }
    unpackWord(packed, from, out, at);
    unpackWord(packed, from + bits, out, at + Long.BYTES);
    unpackWord(packed, from + 2 * bits, out, at + 2 * Long.BYTES);
    for (int word = SHORT / Long.BYTES; Long.BYTES * word < length; word++) {
      unpackWord(packed, from + bits * word, out, at + Long.BYTES * word);
    }
  }

  private void packWord(byte[] text, int from, byte[] out, int at) {
    Bytes.setLong(out, at, Long.compress(Bytes.getLong(text, from) - base * EACH_BYTE, mask()));
  }

  private void unpackWord(byte[] packed, int from, byte[] out, int at) {
    Bytes.setLong(out, at, Long.expand(Bytes.getLong(packed, from), mask()) + base * EACH_BYTE);
  }

  private long mask() {
    return ((1L << bits) - 1) * EACH_BYTE;
  }
}
