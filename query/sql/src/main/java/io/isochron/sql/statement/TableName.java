package io.isochron.sql.statement;

import org.jspecify.annotations.Nullable;

/**
 * A table's name, with unquoted parts folded to lower case.
 *
 * @param schema null if none was written, or if it was {@code public}
 */
public record TableName(@Nullable String schema, String name) {
  /** SQL text that means exactly this table. */
  public String quoted() {
    return (schema == null ? "" : Statement.quoted(schema) + ".") + Statement.quoted(name);
  }

  @Override
  public String toString() {
    return schema == null ? name : schema + "." + name;
  }
}
