package io.isochron.pgvalues;

import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.schema.DataType;
import java.util.Arrays;

/** CHAR(n), which lies in a vector without the blanks at its end, and is written with them all. */
record PaddedString(int length, CharacterString text) implements ValueFormat {
  /** Up to this length, the widest row's blanks take under a megabyte. */
  private static final int SHORT = 512;

  static ValueFormat of(DataType type, boolean strict) {
    CharacterString text = new CharacterString(type, strict);
    return type.precision() == 0 ? text : new PaddedString(type.precision(), text);
  }

  @Override
  public void parse(byte[] source, int from, int to, Vector out) {
    text.parse(source, from, Utf8.withoutPadding(source, from, to), out);
  }

  @Override
  public boolean mayWriteSlowly() {
    return length > SHORT;
  }

  @Override
  public long writingCost(Vector vector, int row) {
    return length;
  }

  @Override
  public void write(Vector vector, int row, ByteSink out) {
    int start = out.size();
    text.write(vector, row, out);
    int blanks = Math.max(0, length - Utf8.validate(out.array(), start, out.size()));
    int at = out.extend(blanks);
    Arrays.fill(out.array(), at, at + blanks, (byte) ' ');
  }
}
