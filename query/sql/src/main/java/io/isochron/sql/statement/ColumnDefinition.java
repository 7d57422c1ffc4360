package io.isochron.sql.statement;

import io.isochron.core.schema.DataType;

/** A column that has no id yet. */
public record ColumnDefinition(
    String name, DataType type, boolean notNull, DefaultDefinition byDefault) {}
