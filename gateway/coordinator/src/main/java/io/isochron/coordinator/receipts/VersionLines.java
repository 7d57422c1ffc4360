package io.isochron.coordinator.receipts;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.pgvalues.StoredForms;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Some versions, each with the line that its leaf is made of. Writing those is half of all the
 * work, and depends on no other batch.
 */
record VersionLines(Batch versions, byte[] text, int[] starts) {
  static VersionLines of(Schema schema, Batch versions) {
    List<DataType> types = new ArrayList<>(List.of(DataType.BIGINT));
    List<Vector> columns = new ArrayList<>(List.of(versions.column(ColumnIds.SYS_FROM)));
    Vector[] key = schema.keyCodec().decode(versions.keys());
    for (Column column : schema.columns()) {
      int inKey = schema.keyIds().indexOf(column.id());
      types.add(column.type());
      columns.add(inKey < 0 ? versions.column(column.id()) : key[inKey]);
    }
    Lines lines = new Lines(types);
    Vector[] vectors = columns.toArray(Vector[]::new);
    ByteSink text = new ByteSink(Math.toIntExact(versions.byteSize()));
    int[] starts = new int[versions.rows() + 1];
    BitSet irregular = new BitSet();
    for (int i = 0; i < vectors.length; i++) {
      irregular.or(StoredForms.irregular(types.get(i), vectors[i]));
    }
    BytesVector regularKeys = schema.keyCodec().encode(key);
    for (int row = 0; row < versions.rows(); row++) {
      lines.write(vectors, row, text);
      if (irregular.get(row) || regularKeys.compare(row, versions.keys(), row) != 0) {
        // It prints as another version does, but a filter, a sum or a lookup tells them apart.
        text.writeByte(0);
      }
      starts[row + 1] = text.size();
    }
    return new VersionLines(versions, text.array(), starts);
  }

  void addTo(MessageDigest sha, int row) {
    sha.update(text, starts[row], starts[row + 1] - starts[row]);
  }
}
