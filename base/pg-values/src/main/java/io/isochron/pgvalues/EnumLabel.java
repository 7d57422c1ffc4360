package io.isochron.pgvalues;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;

/** An enum, whose text and binary formats are both its label. */
final class EnumLabel implements ValueFormat {
  private final DataType type;
  private final Set<ByteBuffer> labels = new HashSet<>();

  EnumLabel(DataType type) {
    this.type = type;
    type.labels().forEach(label -> labels.add(ByteBuffer.wrap(label.getBytes(UTF_8))));
  }

  @Override
  public void parse(byte[] source, int from, int to, Vector out) {
    if (!labels.contains(ByteBuffer.wrap(source, from, to - from))) {
      throw SqlState.INVALID_TEXT.error(
          "invalid input value for enum " + type + ": " + Ascii.quoted(source, from, to));
    }
    ((BytesVector) out).append(source, from, to - from);
  }

  @Override
  public void write(Vector vector, int row, ByteSink out) {
    BytesVector strings = (BytesVector) vector;
    out.write(strings.data(), strings.start(row), strings.length(row));
  }
}
