package io.isochron.pgvalues;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.SqlState;
import org.jspecify.annotations.Nullable;

/** Reads PostgreSQL's hex and escape formats, and prints hex. */
final class ByteaText implements ValueFormat {
  private final boolean strict;

  /** If strict, it refuses the escape format, in which nearly any text is a value. */
  ByteaText(boolean strict) {
    this.strict = strict;
  }

  @Override
  public void parse(byte[] source, int from, int to, Vector out) {
    BytesVector strings = (BytesVector) out;
    boolean hex = to - from >= 2 && source[from] == '\\' && source[from + 1] == 'x';
    if (hex && parseHex(source, from + 2, to, strings)) {
      return;
    }
    if (strict && !hex) {
      throw SqlState.INVALID_TEXT.error(
          Ascii.quoted(source, from, to) + " does not begin with \\x, which STRICT asks for");
    }
    // The first pass checks and measures, so that a bad value appends nothing.
    int length = decode(hex, source, from, to, null, 0);
    int room = strings.appendRoom(length);
    decode(hex, source, from, to, strings.data(), room);
  }

  /** Takes pairs of digits with nothing between them, four pairs at a time; or appends nothing. */
  private static boolean parseHex(byte[] source, int from, int to, BytesVector out) {
    if ((to - from) % 2 != 0 || to > source.length - Long.BYTES) {
      return false;
    }
    int room = out.appendRoom((to - from) / 2);
    long invalid = 0;
    for (int at = from; at < to; at += Long.BYTES, room += Integer.BYTES) {
      long kept = -1L >>> Byte.SIZE * Math.max(0, at + Long.BYTES - to);
      long value =
          Words.eightHexDigits(Bytes.getLong(source, at) & kept | Words.repeat('0') & ~kept);
      invalid |= value;
      Bytes.setInt(out.data(), room, Integer.reverseBytes((int) value));
    }
    if (invalid < 0) {
      out.truncate(out.size() - 1);
    }
    return invalid >= 0;
  }

  /** Returns where the decoded bytes end; with no target, it only counts them. */
  private static int decode(
      boolean hex, byte[] source, int from, int to, byte @Nullable [] target, int start) {
    if (target == null) {
      Utf8.validate(source, from, to);
    }
    int end = start;
    int at = hex ? from + 2 : from;
    while (at < to) {
      int value = source[at++];
      if (hex && (value == ' ' || value == '\t' || value == '\n' || value == '\r')) {
        continue;
      } else if (hex) {
        value = hexDigit(source, at - 1, to) << 4 | hexDigit(source, at++, to);
      } else if (value == '\\' && at < to && source[at] == '\\') {
        at++;
      } else if (value == '\\') {
        value = octal(source, at, to);
        at += 3;
      }
      if (target != null) {
        target[end] = (byte) value;
      }
      end++;
    }
    return end;
  }

  private static int hexDigit(byte[] source, int at, int to) {
    if (at == to) {
      throw SqlState.INVALID_PARAMETER.error("invalid hexadecimal data: odd number of digits");
    }
    int digit = Ascii.hexDigit(source[at]);
    if (digit < 0) {
      String character = Character.toString(Utf8.excerpt(source, at, to).codePointAt(0));
      throw SqlState.INVALID_PARAMETER.error("invalid hexadecimal digit: \"" + character + '"');
    }
    return digit;
  }

  private static int octal(byte[] source, int from, int to) {
    int value = 0;
    for (int at = from; at < from + 3; at++) {
      if (at >= to || source[at] < '0' || source[at] > (at == from ? '3' : '7')) {
        throw SqlState.INVALID_TEXT.error("invalid input syntax for type bytea");
      }
      value = value << 3 | source[at] - '0';
    }
    return value;
  }

  @Override
  public void write(Vector vector, int row, ByteSink out) {
    BytesVector strings = (BytesVector) vector;
    Ascii.write("\\x", out);
    Ascii.writeHex(strings.data(), strings.start(row), strings.end(row), out);
  }
}
