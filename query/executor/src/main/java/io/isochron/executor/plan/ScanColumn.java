package io.isochron.executor.plan;

import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;

/** Something that a scan can give for each row. */
public sealed interface ScanColumn {
  DataType type();

  /** A column of the table, in or outside its key. */
  record Stored(int id, DataType type) implements ScanColumn {}

  /** In {@code changes()}, what a column outside the key held before; NULL for a new key. */
  record Old(int id, DataType type) implements ScanColumn {}

  /** The columns that every table has besides its own. */
  enum Hidden implements ScanColumn {
    /** In {@code changes()}, the delta of the key's last change, a delete included. */
    SYS_FROM,
    /** NULL where the version is current at the last delta that is read. */
    SYS_TO,
    SYS_SHARD,
    /** In {@code changes()}: 0 for an upsert; 1 for a delete, whose values are NULL. */
    SYS_OP,
    /** In {@code changes()}, the delta that made the row which changed; NULL for a new key. */
    SYS_REPLACED,
    /** The whole primary key, encoded. */
    KEY;

    @Override
    public DataType type() {
      return switch (this) {
        case SYS_FROM, SYS_TO, SYS_REPLACED -> DataType.BIGINT;
        case SYS_SHARD, SYS_OP -> DataType.INTEGER;
        case KEY -> DataType.BYTEA;
      };
    }
  }

  static ScanColumn of(Column column) {
    return new Stored(column.id(), column.type());
  }
}
