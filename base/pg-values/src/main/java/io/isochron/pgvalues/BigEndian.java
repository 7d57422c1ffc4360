package io.isochron.pgvalues;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;

/** Signed numbers of one to eight bytes in network order, as the binary formats have them. */
final class BigEndian {
  private BigEndian() {}

  static long read(byte[] source, int at, int width) {
    long word =
        at <= source.length - Long.BYTES
            ? Bytes.getBigEndian(source, at)
            : Bytes.prefix(source, at, source.length);
    return word >> Long.SIZE - Byte.SIZE * width;
  }

  static void write(long value, int width, ByteSink out) {
    set(value, width, out.extend(width), out);
  }

  /** Overwrites bytes that the sink already holds. */
  static void set(long value, int width, int at, ByteSink out) {
    byte[] bytes = out.array();
    for (int i = 0; i < width; i++) {
      bytes[at + i] = (byte) (value >> Byte.SIZE * (width - 1 - i));
    }
  }

  static void requireLength(DataType type, int expected, int actual) {
    if (actual != expected) {
      throw SqlState.INVALID_BINARY.error(
          "incorrect binary data format: expected %d bytes for type %s, got %d"
              .formatted(expected, type, actual));
    }
  }
}
