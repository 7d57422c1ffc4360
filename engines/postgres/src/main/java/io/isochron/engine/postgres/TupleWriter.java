package io.isochron.engine.postgres;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.RowCodec;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.schema.DataType;
import io.isochron.engine.server.Layout;
import io.isochron.pgvalues.ValueFormat;
import io.isochron.pgvalues.ValueFormats;
import java.util.ArrayList;
import java.util.List;

/** A batch of versions as binary COPY tuples: {@link Columns#shared}, then any SYS_TO. */
final class TupleWriter implements Session.Tuples {
  private static final int NULL = -1;

  private final BytesVector keys;
  private final Batch rest;
  private final Vector[] vectors;
  private final ValueFormat[] formats;

  TupleWriter(Layout layout, Batch versions) {
    keys = versions.keys();
    rest = versions.project(layout.restIds());
    List<Vector> columns = new ArrayList<>(List.of(versions.column(ColumnIds.SYS_FROM)));
    columns.addAll(List.of(layout.keyCodec().decode(keys)));
    layout.values().forEach(field -> columns.add(versions.column(field.id())));
    List<DataType> types = new ArrayList<>(List.of(DataType.BIGINT));
    layout.fields().forEach(field -> types.add(field.type()));
    if (versions.has(ColumnIds.SYS_TO)) {
      columns.add(versions.column(ColumnIds.SYS_TO));
      types.add(DataType.BIGINT);
    }
    vectors = columns.toArray(Vector[]::new);
    formats = types.stream().map(ValueFormats::binary).toArray(ValueFormat[]::new);
  }

  @Override
  public void write(int row, ByteSink out) {
    int fields = vectors.length + 2;
    out.writeByte(fields >> 8);
    out.writeByte(fields);
    int at = out.extend(Integer.BYTES);
    out.write(IndexKeys.of(keys.get(row)));
    end(out, at, false);
    at = out.extend(Integer.BYTES);
    RowCodec.encode(rest, row, out);
    end(out, at, out.size() == at + Integer.BYTES);
    for (int i = 0; i < vectors.length; i++) {
      at = out.extend(Integer.BYTES);
      boolean isNull = vectors[i].isNull(row);
      if (!isNull) {
        formats[i].write(vectors[i], row, out);
      }
      end(out, at, isNull);
    }
  }

  /** Fills in the length of the field that begins at a place. */
  private static void end(ByteSink out, int at, boolean isNull) {
    int length = isNull ? NULL : out.size() - at - Integer.BYTES;
    Bytes.setInt(out.array(), at, Integer.reverseBytes(length));
  }
}
