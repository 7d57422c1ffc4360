package io.isochron.pgvalues;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;

/** Thirty-two hexadecimal digits, with a hyphen allowed after any four, optionally in braces. */
final class UuidText implements ValueFormat {
  static final int BYTES = 16;

  private static final int PRINTED_LENGTH = 36;

  /** Where each printed group of bytes begins, then where the last one ends. */
  private static final int[] GROUPS = {0, 4, 6, 8, 10, BYTES};

  @Override
  public void parse(byte[] source, int from, int to, Vector out) {
    if (to - from != PRINTED_LENGTH || !parsePrinted(source, from, (BytesVector) out)) {
      parseAny(source, from, to, out);
    }
  }

  private static boolean parsePrinted(byte[] source, int from, BytesVector out) {
    long first = Words.eightHexDigits(Bytes.getLong(source, from));
    long second = twoQuads(source, from + 9);
    long third = twoQuads(source, from + 19);
    long fourth = Words.eightHexDigits(Bytes.getLong(source, from + 28));
    if ((first | second | third | fourth) < 0
        || source[from + 8] != '-'
        || source[from + 18] != '-') {
      return false;
    }
    append(first << Integer.SIZE | second, third << Integer.SIZE | fourth, out);
    return true;
  }

  /** The value of {@code 0123-4567}, or a negative number. */
  private static long twoQuads(byte[] source, int at) {
    long word =
        Bytes.getInt(source, at) & 0xFFFFFFFFL
            | (long) Bytes.getInt(source, at + 5) << Integer.SIZE;
    return source[at + 4] == '-' ? Words.eightHexDigits(word) : -1;
  }

  private static void parseAny(byte[] source, int from, int to, Vector out) {
    boolean braces = to - from > 2 && source[from] == '{' && source[to - 1] == '}';
    int at = braces ? from + 1 : from;
    int end = braces ? to - 1 : to;
    long high = 0;
    long low = 0;
    int quads = 0;
    int invalid = 0;
    for (; quads < BYTES / 2 && end - at >= 4; quads++) {
      int quad = 0;
      for (int i = 0; i < 4; i++) {
        quad = quad << 4 | Ascii.hexDigit(source[at++]);
      }
      invalid |= quad;
      high = high << 16 | low >>> 48;
      low = low << 16 | quad;
      if (at < end - 1 && source[at] == '-') {
        at++;
      }
    }
    if (quads < BYTES / 2 || invalid < 0 || at != end) {
      throw Ascii.badSyntax(SqlState.INVALID_TEXT, DataType.UUID, source, from, to);
    }
    append(high, low, (BytesVector) out);
  }

  private static void append(long high, long low, BytesVector strings) {
    int room = strings.appendRoom(BYTES);
    Bytes.setBigEndian(strings.data(), room, high);
    Bytes.setBigEndian(strings.data(), room + Long.BYTES, low);
  }

  @Override
  public void write(Vector vector, int row, ByteSink out) {
    BytesVector strings = (BytesVector) vector;
    int start = strings.start(row);
    for (int group = 1; group < GROUPS.length; group++) {
      if (group > 1) {
        out.writeByte('-');
      }
      Ascii.writeHex(strings.data(), start + GROUPS[group - 1], start + GROUPS[group], out);
    }
  }
}
