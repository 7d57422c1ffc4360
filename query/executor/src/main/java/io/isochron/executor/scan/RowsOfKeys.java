package io.isochron.executor.scan;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyedRow;
import io.isochron.core.batch.Sharding;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.executor.context.OpenTable;
import io.isochron.executor.fragment.Layout;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.ScanColumn;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A scan's columns of the rows of some keys, in the keys' order.
 *
 * @param present the keys that have a row
 */
public record RowsOfKeys(Selection present, Rows rows) {
  public static RowsOfKeys find(
      OpenTable table, Plan.TableScan scan, Sharding sharding, BytesVector keys) {
    List<StoredRow> found = table.lookup(keys);
    Selection present = new Selection(keys.size()).keep(row -> found.get(row).exists());
    List<KeyedRow> rows =
        IntStream.range(0, present.size())
            .map(present::get)
            .mapToObj(row -> new KeyedRow(keys.get(row), found.get(row)))
            .toList();
    return new RowsOfKeys(present, read(scan, sharding, rows));
  }

  /** A scan's columns of rows that have been looked up. */
  public static Rows read(Plan.TableScan scan, Sharding sharding, List<KeyedRow> rows) {
    return layout(scan).reader(sharding).apply(KeyedRow.batch(rows, ids(scan)));
  }

  /** What a lookup must give for that. */
  public static int[] ids(Plan.TableScan scan) {
    return ColumnIds.union(layout(scan).ids(), ColumnIds.SYS_FROM, ColumnIds.KEY, ColumnIds.SYS_TO);
  }

  private static Layout layout(Plan.TableScan scan) {
    return new Layout(
        scan.columns(),
        scan.table().schema().keyColumns().stream()
            .map(it -> new ScanColumn.Stored(it.id(), it.type()))
            .toList());
  }

  /** A row for every key, with NULLs for one that has none. */
  public Rows orNulls() {
    Vector[] columns = Stream.of(rows.columns()).map(present::spread).toArray(Vector[]::new);
    return new Rows(columns[0].size(), columns);
  }
}
