package io.isochron.gateway.change;

import io.isochron.coordinator.write.Fills;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.StoredRow;
import io.isochron.gateway.read.TableAccess;
import java.util.Collections;

/** Reads a few columns of many rows, of a table that the write holds. Thread-safe; it blocks. */
public final class CommittedRows {
  /** The keys of one lookup through the stage, which gives whole rows. */
  private static final int SLOW_KEYS = 256;

  private final TableAccess table;
  private final Fills fills;

  public CommittedRows(TableAccess table) {
    this.table = table;
    fills = table.session().cluster().writes().fills();
  }

  /**
   * The columns and SYS_FROM, which is 0 for an absent row, of the first few of one shard's keys.
   * The keys ascend.
   */
  public Batch read(int shard, Batch keys, int[] columns) {
    if (keys.rows() == 0 || table.isPending()) {
      return StoredRow.toBatch(Collections.nCopies(keys.rows(), StoredRow.ABSENT), columns);
    }
    Batch rows = fills.read(table.table(), shard, table.last(), keys, columns);
    return rows != null
        ? rows
        : StoredRow.toBatch(
            table.lookup(keys.slice(0, Math.min(SLOW_KEYS, keys.rows())).keys()), columns);
  }
}
