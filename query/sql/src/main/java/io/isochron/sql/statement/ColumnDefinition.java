package io.isochron.sql.statement;

import io.isochron.core.schema.DataType;
import org.jspecify.annotations.Nullable;

/**
 * A column that has no id yet.
 *
 * @param defaultValue the text form of a constant, not yet checked against the type
 */
public record ColumnDefinition(
    String name, DataType type, boolean notNull, @Nullable String defaultValue) {}
