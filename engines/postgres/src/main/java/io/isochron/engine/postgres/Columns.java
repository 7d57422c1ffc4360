package io.isochron.engine.postgres;

import io.isochron.core.schema.DataType;
import io.isochron.engine.server.Layout;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** A {@link Layout}'s columns as SQL. */
final class Columns {
  private Columns() {}

  /** A name as SQL, in which only a double quote means anything. */
  static String quoted(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  static String definition(Layout.Field field) {
    return quoted(field.name()) + " " + type(field.type());
  }

  /** Text is compared by its bytes, whatever the database's locale. */
  static String type(DataType type) {
    boolean isText =
        Set.of(DataType.Kind.TEXT, DataType.Kind.VARCHAR, DataType.Kind.CHAR)
            .contains(type.scalar().kind());
    return type + (isText ? " COLLATE \"C\"" : "");
  }

  /** The columns that a copy's two tables share, as tuples have them. */
  static String shared(Layout layout) {
    return "sys_key, sys_rest, sys_from, " + names(layout.fields());
  }

  static String names(List<Layout.Field> fields) {
    return fields.stream().map(field -> quoted(field.name())).collect(Collectors.joining(", "));
  }
}
