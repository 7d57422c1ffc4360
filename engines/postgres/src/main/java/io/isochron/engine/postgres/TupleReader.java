package io.isochron.engine.postgres;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.RowCodec;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.engine.server.Layout;
import io.isochron.pgvalues.ValueFormat;
import io.isochron.pgvalues.ValueFormats;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Gathers binary COPY tuples, as {@link TupleWriter} writes them with a SYS_TO, into a batch. */
final class TupleReader {
  private final Layout layout;
  private final BytesVector indexKeys = new BytesVector(0);
  private final Vector[] rest;

  // SYS_FROM, the key's columns, the typed values, and SYS_TO.
  private final Vector[] vectors;
  private final ValueFormat[] formats;

  TupleReader(Layout layout) {
    this.layout = layout;
    rest = Batch.newVectors(layout.restIds(), 0);
    List<DataType> types = new ArrayList<>(List.of(DataType.BIGINT, DataType.BIGINT));
    types.addAll(1, layout.fields().stream().map(Layout.Field::type).toList());
    vectors = types.stream().map(type -> type.newVector(0)).toArray(Vector[]::new);
    formats = types.stream().map(ValueFormats::binary).toArray(ValueFormat[]::new);
  }

  int rows() {
    return indexKeys.size();
  }

  @SuppressWarnings("ByteBufferBackingArray") // A tuple wraps the whole of its message.
  void add(ByteBuffer tuple) {
    byte[] bytes = tuple.array();
    try {
      int start = field(tuple);
      indexKeys.append(bytes, start, tuple.position() - start);
      start = field(tuple);
      RowCodec.decode(new ByteSource(bytes, start, tuple.position()), layout.restIds(), rest);
      for (int i = 0; i < vectors.length; i++) {
        boolean isNull = tuple.getInt(tuple.position()) < 0;
        if (isNull && (i <= layout.keys().size() || i == vectors.length - 1)) {
          throw SqlState.DAMAGED.error("a NULL key or delta");
        }
        readValue(tuple, formats[i], vectors[i]);
      }
    } catch (IsochronException e) {
      throw SqlState.DAMAGED.error(
          "its server holds a value that was never stored: " + e.getMessage(), e);
    }
  }

  /** Appends a tuple's next field to a vector. */
  @SuppressWarnings("ByteBufferBackingArray") // A tuple wraps the whole of its message.
  static void readValue(ByteBuffer tuple, ValueFormat format, Vector out) {
    boolean isNull = tuple.getInt(tuple.position()) < 0;
    int start = field(tuple);
    if (isNull) {
      out.appendNull();
    } else {
      format.parse(tuple.array(), start, tuple.position(), out);
    }
  }

  /** Moves past a field, and returns where its value began. A NULL is empty. */
  static int field(ByteBuffer tuple) {
    int length = tuple.getInt();
    int start = tuple.position();
    tuple.position(start + Math.max(0, length));
    return start;
  }

  Batch finish() {
    int firstValue = 1 + layout.keys().size();
    BytesVector keys = layout.keyCodec().encode(Arrays.copyOfRange(vectors, 1, firstValue));
    for (int row = 0; row < keys.size(); row++) {
      if (indexKeys.compare(row, IndexKeys.of(keys.get(row))) != 0) {
        throw SqlState.DAMAGED.error("its server holds a row whose key and sys_key differ");
      }
    }
    SortedMap<Integer, Vector> byId = new TreeMap<>();
    byId.put(ColumnIds.KEY, keys);
    byId.put(ColumnIds.SYS_FROM, vectors[0]);
    byId.put(ColumnIds.SYS_TO, vectors[vectors.length - 1]);
    for (int i = 0; i < layout.values().size(); i++) {
      byId.put(layout.values().get(i).id(), vectors[firstValue + i]);
    }
    for (int i = 0; i < rest.length; i++) {
      byId.put(layout.restIds()[i], rest[i]);
    }
    int[] ids = byId.keySet().stream().mapToInt(id -> id).toArray();
    return new Batch(rows(), ids, byId.values().toArray(Vector[]::new));
  }
}
