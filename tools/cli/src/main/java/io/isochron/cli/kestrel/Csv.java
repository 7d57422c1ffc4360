package io.isochron.cli.kestrel;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;

/** ASCII text being written, as bytes, so that generating a row costs no object and no encoding. */
public final class Csv {
  private byte[] bytes = new byte[256];
  private int length;

  /** The text is the first {@link #length} of these. */
  public byte[] bytes() {
    return bytes;
  }

  public int length() {
    return length;
  }

  public void clear() {
    length = 0;
  }

  /** Makes room, and returns where it begins. */
  private int extend(int count) {
    int start = length;
    length += count;
    if (length > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * length);
    }
    return start;
  }

  Csv symbol(char symbol) {
    int at = extend(1);
    bytes[at] = (byte) symbol;
    return this;
  }

  Csv text(byte[] text) {
    int at = extend(text.length);
    System.arraycopy(text, 0, bytes, at, text.length);
    return this;
  }

  /** A number that is not negative. */
  Csv number(long value) {
    int count = 1;
    for (long rest = value; rest >= 10; rest /= 10) {
      count++;
    }
    return digits(value, count);
  }

  /** The last digits of a number, zeros included. */
  Csv digits(long value, int count) {
    int start = extend(count);
    long rest = value;
    for (int at = length - 1; at >= start; at--, rest /= 10) {
      bytes[at] = (byte) ('0' + rest % 10);
    }
    return this;
  }

  /** The last hexadecimal digits of a number. */
  Csv hex(long value, int count) {
    int start = extend(count);
    long rest = value;
    for (int at = length - 1; at >= start; at--, rest >>>= 4) {
      bytes[at] = (byte) "0123456789abcdef".charAt((int) rest & 15);
    }
    return this;
  }

  @Override
  public String toString() {
    return new String(bytes, 0, length, US_ASCII);
  }
}
