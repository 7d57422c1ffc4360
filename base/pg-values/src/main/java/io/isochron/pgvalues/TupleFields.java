package io.isochron.pgvalues;

/** The fields of binary COPY, whose framing {@link TupleCutter} has checked. */
final class TupleFields extends Fields {
  private int line;

  TupleFields(Segment segment, int columns) {
    super(segment, columns);
  }

  @Override
  int next() {
    int rows = 0;
    int field = 0;
    while (rows < lines.length && position < segment.to) {
      position += Short.BYTES;
      for (int column = 0; column < columns; column++, field++) {
        int length = (int) BigEndian.read(segment.bytes, position, Integer.BYTES);
        position += Integer.BYTES;
        starts[field] = length == TupleCutter.NONE ? NULL : position;
        position += Math.max(length, 0);
        ends[field] = position;
      }
      lines[rows++] = line++;
    }
    return rows;
  }
}
