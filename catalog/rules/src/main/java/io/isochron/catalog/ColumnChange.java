package io.isochron.catalog;

import io.isochron.core.bytes.Since;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Filling;
import org.jspecify.annotations.Nullable;

/** A change to a table's columns. None touches a stored row. */
public sealed interface ColumnChange {
  /**
   * Adds a column under an id of its own, so no earlier row stores a value in it.
   *
   * @param backfill the default, as {@link io.isochron.core.schema.Backfill#valueOf} gives it
   * @param emptyAt a delta at which the table had no rows, if the change depends on that; {@code
   *     ROLLED_BACK} if the table has changed since
   */
  record Add(
      String name,
      DataType type,
      boolean notNull,
      @Nullable String defaultValue,
      byte @Nullable [] backfill,
      @Nullable Long emptyAt,
      @Since(5) @Nullable Filling filling)
      implements ColumnChange {
    /** With no record of its filling. */
    public Add(
        String name,
        DataType type,
        boolean notNull,
        @Nullable String defaultValue,
        byte @Nullable [] backfill,
        @Nullable Long emptyAt) {
      this(name, type, notNull, defaultValue, backfill, emptyAt, null);
    }
  }

  /** With {@code cascade}, the views that use the column go too. */
  record Drop(String name, boolean cascade) implements ColumnChange {}

  record Rename(String from, String to) implements ColumnChange {}

  /** Gives a column a type in which its values lie as before, or changes whether it takes NULL. */
  record Redefine(String name, DataType type, boolean notNull, @Nullable String defaultValue)
      implements ColumnChange {}
}
