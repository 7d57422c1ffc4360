package io.isochron.pgvalues;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import java.util.stream.IntStream;

/** Any unambiguous start of true, false, yes, no, on or off, or 1 or 0. */
final class BooleanText implements ValueFormat, PlainNumbers {
  private static final long[] BY_LETTER =
      IntStream.range(0, 128)
          .mapToLong(c -> c == 't' || c == '1' ? 1 : c == 'f' || c == '0' ? 0 : NOT_PLAIN)
          .toArray();

  /** Takes {@code t}, {@code f}, {@code 1} and {@code 0}, with no branch on which. */
  @Override
  public long parsePlain(byte[] source, int from, int to) {
    return to - from == 1 && source[from] >= 0 ? BY_LETTER[source[from]] : NOT_PLAIN;
  }

  @Override
  public void parse(byte[] source, int from, int to, Vector out) {
    int start = Ascii.trimStart(source, from, to);
    int end = Ascii.trimEnd(source, start, to);
    if (spells(source, start, end, "true", 1)
        || spells(source, start, end, "1", 1)
        || spells(source, start, end, "yes", 1)
        || spells(source, start, end, "on", 2)) {
      ((LongVector) out).append(1);
    } else if (spells(source, start, end, "false", 1)
        || spells(source, start, end, "0", 1)
        || spells(source, start, end, "no", 1)
        || spells(source, start, end, "off", 2)) {
      ((LongVector) out).append(0);
    } else {
      throw Ascii.badSyntax(SqlState.INVALID_TEXT, DataType.BOOLEAN, source, from, to);
    }
  }

  private static boolean spells(byte[] source, int from, int to, String word, int shortest) {
    boolean same = to - from >= shortest && to - from <= word.length();
    for (int at = from; same && at < to; at++) {
      same = Character.toLowerCase(source[at] & 0xFF) == word.charAt(at - from);
    }
    return same;
  }

  @Override
  public void write(Vector vector, int row, ByteSink out) {
    out.writeByte(((LongVector) vector).get(row) == 0 ? 'f' : 't');
  }
}
