package io.isochron.sql.statement;

import io.isochron.core.error.SqlState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A table's name as it was written, with unquoted parts folded to lower case. */
public record TableName(@Nullable String database, @Nullable String schema, String name) {
  /** What every session calls its own schema of temporary things. */
  public static final String TEMPORARY = "pg_temp";

  public TableName(@Nullable String schema, String name) {
    this(null, schema, name);
  }

  /** From one, two or three parts. */
  public static TableName of(List<String> parts) {
    return switch (parts.size()) {
      case 1 -> new TableName(null, parts.getFirst());
      case 2 -> new TableName(parts.getFirst(), parts.getLast());
      case 3 -> new TableName(parts.getFirst(), parts.get(1), parts.getLast());
      default ->
          throw SqlState.SYNTAX_ERROR.error(
              "improper qualified name (too many dotted names): " + String.join(".", parts));
    };
  }

  /** SQL text that means the same. */
  public String quoted() {
    return (schema == null ? "" : Statement.quoted(schema) + ".") + Statement.quoted(name);
  }

  @Override
  public String toString() {
    return schema == null || schema.equals("public") ? name : schema + "." + name;
  }
}
