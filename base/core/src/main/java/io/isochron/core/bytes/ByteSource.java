package io.isochron.core.bytes;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.Arrays;

/** Reads what a {@link ByteSink} wrote. Running past the end is a {@code DAMAGED} error. */
public final class ByteSource {
  private final byte[] bytes;
  private final int end;
  private int position;
  private int format = Format.CURRENT;

  public ByteSource(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public ByteSource(byte[] bytes, int from, int to) {
    this.bytes = bytes;
    this.position = from;
    this.end = to;
  }

  /** The {@link Format} in which these bytes were written. */
  public int format() {
    return format;
  }

  /** Takes the rest of the bytes to be in a known format, and returns this source. */
  public ByteSource inFormat(int written) {
    format = written;
    return this;
  }

  public byte[] array() {
    return bytes;
  }

  public int position() {
    return position;
  }

  public int remaining() {
    return end - position;
  }

  /** Passes over {@code count} bytes; returns where they begin in {@link #array}. */
  public int skip(int count) {
    if (count < 0 || count > remaining()) {
      throw truncated();
    }
    position += count;
    return position - count;
  }

  /** A byte, from 0 to 255. */
  public int readByte() {
    return bytes[skip(1)] & 0xFF;
  }

  public int readInt() {
    return Bytes.getInt(bytes, skip(Integer.BYTES));
  }

  public long readLong() {
    return Bytes.getLong(bytes, skip(Long.BYTES));
  }

  public long readUnsigned() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw SqlState.DAMAGED.error("a number is longer than ten bytes");
  }

  public long readSigned() {
    long zigzag = readUnsigned();
    return zigzag >>> 1 ^ -(zigzag & 1);
  }

  /** A count of things that take at least a byte each, so never more than the bytes left. */
  public int readCount() {
    long count = readUnsigned();
    if (count < 0 || count > remaining()) {
      throw truncated();
    }
    return (int) count;
  }

  public byte[] readSized() {
    int from = skip(readCount());
    return Arrays.copyOfRange(bytes, from, position);
  }

  public String readString() {
    int length = readCount();
    return new String(bytes, skip(length), length, UTF_8);
  }

  private static IsochronException truncated() {
    return SqlState.DAMAGED.error("the data ends in the middle of a value");
  }
}
