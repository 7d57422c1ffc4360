package io.isochron.pgvalues;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.schema.DataType;

/** UUID and BYTEA, whose binary format is the bytes themselves. */
record OctetsBinary(DataType type) implements ValueFormat {
  @Override
  public void parse(byte[] source, int from, int to, Vector out) {
    if (type.kind() == DataType.Kind.UUID) {
      BigEndian.requireLength(type, UuidText.BYTES, to - from);
    }
    ((BytesVector) out).append(source, from, to - from);
  }

  @Override
  public void write(Vector vector, int row, ByteSink out) {
    BytesVector strings = (BytesVector) vector;
    out.write(strings.data(), strings.start(row), strings.length(row));
  }
}
