package io.isochron.engine.postgres;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.FoundRows;
import io.isochron.core.batch.StoredRow;
import io.isochron.engine.server.Layout;
import java.nio.ByteBuffer;
import java.util.List;

/** Matches a lookup's tuples with its keys, a batch at a time. */
final class FoundTuples {
  private final Layout layout;
  private final BytesVector keys;
  private final FoundRows found;
  private TupleReader reader;
  private long bytes;

  FoundTuples(Layout layout, BytesVector keys) {
    this.layout = layout;
    this.keys = keys;
    found = new FoundRows(keys.size());
    reader = new TupleReader(layout);
  }

  void add(ByteBuffer tuple) {
    bytes += tuple.remaining();
    reader.add(tuple);
    if (bytes >= Batch.BYTES) {
      match(reader.finish());
      reader = new TupleReader(layout);
      bytes = 0;
    }
  }

  List<StoredRow> finish() {
    match(reader.finish());
    return found.rows();
  }

  private void match(Batch rows) {
    for (int key = 0; found.wants(key); key++) {
      int row = rows.keys().lowerBound(keys.get(key));
      if (row < rows.rows() && rows.keys().compare(row, keys, key) == 0) {
        found.set(key, StoredRow.of(rows.longs(ColumnIds.SYS_FROM).get(row), rows, row));
      }
    }
  }
}
