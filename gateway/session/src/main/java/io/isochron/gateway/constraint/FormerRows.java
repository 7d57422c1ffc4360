package io.isochron.gateway.constraint;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Schema;
import io.isochron.executor.rows.KeyTable;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The rows that some changes replace. They are looked up once, if need be. One thread. */
final class FormerRows {
  private final Schema schema;
  private final BytesVector keys;
  private final Function<BytesVector, List<StoredRow>> lookup;
  private @Nullable List<StoredRow> stored;

  FormerRows(Schema schema, BytesVector keys, Function<BytesVector, List<StoredRow>> lookup) {
    this.schema = schema;
    this.keys = keys;
    this.lookup = lookup;
  }

  BytesVector keys() {
    return keys;
  }

  private List<StoredRow> stored() {
    stored = stored == null ? lookup.apply(keys) : stored;
    return stored;
  }

  /** Selects the keys that had a row. */
  Selection present() {
    return new Selection(keys.size()).keep(row -> stored().get(row).exists());
  }

  Rows values(List<Column> columns) {
    int[] ids =
        columns.stream().filter(it -> !schema.isKey(it)).mapToInt(Column::id).sorted().toArray();
    Batch rows =
        ids.length == 0
            ? new Batch(keys.size(), new int[] {ColumnIds.KEY}, new Vector[] {keys})
            : StoredRow.toBatch(stored(), ids).with(ColumnIds.KEY, keys);
    return Expressions.rowsOf(rows, schema, columns);
  }

  /** For each key, whether it had no row, or one with other values than these. */
  IntPredicate differFrom(Rows now, List<Column> columns) {
    KeyTable numbers = new KeyTable(Expressions.types(columns));
    int[] before = numbers.add(values(columns));
    int[] after = numbers.find(now);
    return row -> before[row] != after[row] || !stored().get(row).exists();
  }
}
