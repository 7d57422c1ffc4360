package io.isochron.engine.columns;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.packed.PackedVector;
import io.isochron.core.packed.Scratch;

/** Packs the columns of one chunk after another, in buffers that it reuses. */
final class ChunkPacker {
  /** All of a chunk but its columns of values. */
  record Head(
      int rows,
      byte[] firstKey,
      byte[] lastKey,
      MinMax sysFrom,
      MinMax sysTo,
      long firstDelta,
      byte[] keys,
      MinMax keySpan) {}

  /** Is lent the bytes of each column that has a value, the key apart. */
  interface Columns {
    void add(int id, byte[] bytes, int length, MinMax span);
  }

  private final Scratch scratch = new Scratch();
  private final ByteSink packed = new ByteSink();

  Head pack(Picked picked, Columns columns) {
    Batch rows = picked.batch();
    MinMax sysFrom = MinMax.EMPTY;
    MinMax sysTo = new MinMax(ColumnIds.CURRENT, ColumnIds.CURRENT);
    long firstDelta = Long.MAX_VALUE;
    byte[] packedKeys = Bytes.EMPTY;
    MinMax keySpan = MinMax.EMPTY;
    for (int id : rows.ids()) {
      Vector column = rows.column(id);
      packed.truncate(0);
      Vector values = PackedVector.pack(column, picked.bits(), scratch, packed);
      ByteSource written = new ByteSource(packed.array(), 0, packed.size());
      PackedVector stored = PackedVector.wrap(written, picked.count(), ColumnIds.holdsBytes(id));
      Vector extremes = stored.extremes();
      MinMax span = MinMax.of(extremes != null ? extremes : values);
      if (id == ColumnIds.SYS_FROM) {
        sysFrom = stored.hasNulls() ? span.union(new MinMax(0, 0)) : span;
      }
      sysTo = id == ColumnIds.SYS_TO ? span : sysTo;
      if (id == ColumnIds.SYS_FROM || id == Layout.OWN_DELTA) {
        firstDelta = Math.min(firstDelta, span.min());
      }
      if (id == ColumnIds.KEY) {
        packedKeys = packed.toArray();
        keySpan = span;
      } else if (!span.isEmpty()) {
        columns.add(id, packed.array(), packed.size(), span);
      }
    }
    BytesVector keys = rows.keys();
    return new Head(
        picked.count(),
        keys.get(picked.first()),
        keys.get(picked.last()),
        sysFrom,
        sysTo,
        firstDelta,
        packedKeys,
        keySpan);
  }
}
