package io.isochron.core.schema;

import org.jspecify.annotations.Nullable;

/**
 * A column of a table.
 *
 * @param id permanent, and never given to another column of the table; see {@code ColumnIds}
 * @param defaultValue the text form of the constant that a new row takes if the column is omitted
 */
public record Column(
    int id, String name, DataType type, boolean notNull, @Nullable String defaultValue) {}
