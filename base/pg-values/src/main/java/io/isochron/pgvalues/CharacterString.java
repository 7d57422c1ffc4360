package io.isochron.pgvalues;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;

/** VARCHAR and TEXT, whose text and binary formats are both the UTF-8 bytes. */
final class CharacterString implements ValueFormat, PlainValues {
  /** Room is made ahead for values up to this long. */
  private static final int SHORT = 32;

  private final DataType type;
  private final int maxCharacters;
  private final boolean strict;

  CharacterString(DataType type, boolean strict) {
    this.strict = strict;
    this.type = type;
    this.maxCharacters = type.precision() == 0 ? Integer.MAX_VALUE : type.precision();
  }

  @Override
  public void parse(byte[] source, int from, int to, Vector out) {
    if (strict) {
      Numeral.requireUnrounded(source, from, to);
    }
    boolean plain = to - from <= maxCharacters && isAscii(source, from, to);
    ((BytesVector) out).append(source, from, (plain ? to : checkedEnd(source, from, to)) - from);
  }

  @Override
  public int parsePlain(Cells cells, int from, int to, Vector out) {
    byte[] text = cells.text;
    BytesVector strings = (BytesVector) out;
    int shift = strings.extend(to - from, SHORT * (to - from)) - from + 1;
    int[] offsets = strings.offsets();
    byte[] data = strings.data();
    int[] starts = cells.starts;
    int[] ends = cells.ends;
    int step = cells.step;

    int cell = from;
    for (int at = offsets[shift + from - 1], field = cells.place(from);
        cell < to;
        cell++, field += step) {
      int start = starts[field];
      int end = ends[field];
      if (cells.isNull(start, end)) {
        offsets[shift + cell] = at;
        cells.addNull(shift + cell - 1);
        continue;
      }

      int length = end - start;
      if (start < 0
          || length > maxCharacters
          || !cells.isUtf8 && !isAscii(text, start, end)
          || strict && Numeral.mayBeRounded(text, start, end)) {
        break;
      }
      if (length > SHORT) {
        data = strings.dataOf((long) at + length + (long) SHORT * (to - cell));
      }
      BytesVector.copy(text, start, data, at, length);
      at += length;
      offsets[shift + cell] = at;
    }
    strings.truncate(shift + cell - 1);
    return cell;
  }

  /** False also where the range's last word would reach past the array. */
  private static boolean isAscii(byte[] source, int from, int to) {
    if (source.length - to < Long.BYTES) {
      return false;
    }
    long found = 0;
    int at = from;
    for (; to - at >= Long.BYTES; at += Long.BYTES) {
      found |= Words.notAscii(Bytes.getLong(source, at));
    }
    long tail = (1L << Byte.SIZE * (to - at)) - 1;
    return (found | Words.notAscii(Bytes.getLong(source, at)) & tail) == 0;
  }

  /** Validates the value. As SQL asks, blanks past the length are dropped and are no error. */
  private int checkedEnd(byte[] source, int from, int to) {
    int end = to;
    for (int excess = Utf8.validate(source, from, to) - maxCharacters; excess > 0; excess--) {
      if (source[--end] != ' ') {
        throw SqlState.STRING_TOO_LONG.error("value too long for type " + type);
      }
    }
    return end;
  }

  @Override
  public void write(Vector vector, int row, ByteSink out) {
    BytesVector strings = (BytesVector) vector;
    out.write(strings.data(), strings.start(row), strings.length(row));
  }
}
