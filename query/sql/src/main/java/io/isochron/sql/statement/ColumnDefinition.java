package io.isochron.sql.statement;

import io.isochron.core.schema.DataType;
import io.isochron.sql.lex.UserTypes;

/** A column that has no id yet. */
public record ColumnDefinition(
    String name, DataType type, boolean notNull, DefaultDefinition byDefault) {
  /** With the type that its type's name means. */
  public ColumnDefinition resolved(UserTypes types) {
    return new ColumnDefinition(name, types.resolve(type), notNull, byDefault);
  }
}
