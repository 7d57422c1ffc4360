package io.isochron.engine.postgres;

import java.sql.SQLException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The token of a namespace's writer, as a read gets it in the same statement as its rows.
 *
 * @param seen is told the token at each read
 */
record WriterToken(String table, Consumer<@Nullable String> seen) {
  static WriterToken of(String namespace) {
    return new WriterToken(namespace + ".writer", _ -> {});
  }

  boolean hasTable(Session session) throws SQLException {
    return !session.query("SELECT to_regclass(?)", table).isEmpty();
  }

  /**
   * SQL for the token's bytes, or NULL. A statement cannot name a table that is missing, as in a
   * namespace of format 1. Should that appear meanwhile, this gives its name, which is no token.
   */
  String expression(Session session) throws SQLException {
    String text =
        hasTable(session)
            ? "(SELECT token FROM " + table + " LIMIT 1)"
            : "to_regclass('" + table + "')";
    return "convert_to(" + text + "::text, 'UTF8')";
  }
}
