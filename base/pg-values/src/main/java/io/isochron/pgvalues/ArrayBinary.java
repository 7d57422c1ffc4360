package io.isochron.pgvalues;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Elements;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/**
 * The number of dimensions, whether there are NULLs, the elements' type, each dimension's size and
 * lower bound, and then each element with its length.
 */
record ArrayBinary(DataType type, ValueFormat element) implements ValueFormat {
  private static final int NULL = -1;

  @Override
  public void parse(byte[] source, int from, int to, Vector out) {
    ByteBuffer in = ByteBuffer.wrap(source, from, to - from);
    int dimensions = readInt(in);
    int _ = readInt(in);
    if (readInt(in) != PgTypes.oid(type.element())) {
      throw SqlState.TYPE_MISMATCH.error(
          "the elements of a binary " + type + " are of another type");
    }
    int count = dimensions == 0 ? 0 : readInt(in);
    if (dimensions != 0 && (dimensions != 1 || readInt(in) != 1 && count != 0)) {
      throw ArrayText.unsupported();
    }
    Vector values = type.element().newVector(0);
    for (int i = 0; i < count; i++) {
      int length = readInt(in);
      if (length == NULL) {
        values.appendNull();
      } else if (length < 0 || length > in.remaining()) {
        throw malformed();
      } else {
        element.parse(source, in.position(), in.position() + length, values);
        in.position(in.position() + length);
      }
    }
    if (count < 0 || in.hasRemaining()) {
      throw malformed();
    }
    ((BytesVector) out).append(Elements.pack(values));
  }

  @Override
  public boolean mayWriteSlowly() {
    return element.mayWriteSlowly();
  }

  @Override
  public long writingCost(Vector vector, int row) {
    return element.writingCost(Elements.unpack(type, vector, row));
  }

  @Override
  public void write(Vector vector, int row, ByteSink out) {
    Vector values = Elements.unpack(type, vector, row);
    writeInt(values.size() == 0 ? 0 : 1, out);
    writeInt(IntStream.range(0, values.size()).anyMatch(values::isNull) ? 1 : 0, out);
    writeInt(PgTypes.oid(type.element()), out);
    if (values.size() > 0) {
      writeInt(values.size(), out);
      writeInt(1, out);
    }
    ByteSink value = new ByteSink();
    for (int i = 0; i < values.size(); i++) {
      value.truncate(0);
      if (!values.isNull(i)) {
        element.write(values, i, value);
      }
      writeInt(values.isNull(i) ? NULL : value.size(), out);
      out.write(value.array(), 0, value.size());
    }
  }

  private int readInt(ByteBuffer in) {
    if (in.remaining() < Integer.BYTES) {
      throw malformed();
    }
    return in.getInt();
  }

  private static void writeInt(int value, ByteSink out) {
    BigEndian.write(value, Integer.BYTES, out);
  }

  private IsochronException malformed() {
    return SqlState.INVALID_BINARY.error("incorrect binary data format for type " + type);
  }
}
