package io.isochron.core.bytes;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Unaligned numbers in byte arrays. Little-endian unless the name says otherwise. */
public final class Bytes {
  public static final byte[] EMPTY = new byte[0];

  private static final VarHandle INT = view(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG = view(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle BIG_LONG = view(long[].class, ByteOrder.BIG_ENDIAN);

  private Bytes() {}

  private static VarHandle view(Class<?> type, ByteOrder order) {
    return MethodHandles.byteArrayViewVarHandle(type, order);
  }

  public static int getInt(byte[] bytes, int at) {
    return (int) INT.get(bytes, at);
  }

  public static void setInt(byte[] bytes, int at, int value) {
    INT.set(bytes, at, value);
  }

  public static long getLong(byte[] bytes, int at) {
    return (long) LONG.get(bytes, at);
  }

  public static void setLong(byte[] bytes, int at, long value) {
    LONG.set(bytes, at, value);
  }

  public static long getBigEndian(byte[] bytes, int at) {
    return (long) BIG_LONG.get(bytes, at);
  }

  public static void setBigEndian(byte[] bytes, int at, long value) {
    BIG_LONG.set(bytes, at, value);
  }

  /** The first eight bytes of a range, padded with zeros, as a number that sorts unsigned. */
  public static long prefix(byte[] bytes, int from, int to) {
    if (to - from >= Long.BYTES) {
      return getBigEndian(bytes, from);
    }
    if (to > from && from <= bytes.length - Long.BYTES) {
      return getBigEndian(bytes, from) & ~(-1L >>> Byte.SIZE * (to - from));
    }
    long prefix = 0;
    for (int i = from; i < to; i++) {
      prefix |= (bytes[i] & 0xFFL) << (56 - 8 * (i - from));
    }
    return prefix;
  }

  /** The capacity to which an array grows so as to hold {@code needed} elements. */
  public static int grown(int capacity, long needed) {
    return Math.toIntExact(Math.max(needed, Math.min(2L * capacity, Integer.MAX_VALUE - 8)));
  }
}
