package io.isochron.feeds.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.isochron.client.Sql;
import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.WireConnection;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import io.isochron.feeds.GatewayLink;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads rows as they were before some line changed them. */
record OldRows(GatewayLink link, TargetTable table, Position position) {
  /**
   * Some columns, as a line of CSV, of the row that a delete has found or is about to. Empty if the
   * table cannot vouch for them.
   */
  byte[] valuesBefore(Line delete, Unlogged wanted) throws SQLException {
    KeyChange.From from = (KeyChange.From) requireNonNull(delete.keyChange());
    if (from.isWhole() && wanted.nulls().equals(wanted.columns())) {
      return (",".repeat(wanted.nulls().size() - 1) + "\n").getBytes(UTF_8);
    }
    if (position.doubts(delete)) {
      return Bytes.EMPTY;
    }
    String query =
        "SELECT "
            + Sql.identifiers(wanted.columns())
            + table.rowsOf(List.of(from.key()))
            + wanted.condition();
    return requireNonNullElse(before(delete, query), Bytes.EMPTY);
  }

  /**
   * Some expressions over a key's row, as a line of CSV, as of the delta before the one that has a
   * line. Empty if there was no such row, and null if that delta cannot be read.
   */
  byte @Nullable [] before(Line line, String key, String expressions) throws SQLException {
    return before(line, "SELECT " + expressions + table.rowsOf(List.of(key)));
  }

  private byte @Nullable [] before(Line line, String query) throws SQLException {
    if (!position.hasApplied(line)) {
      return link.retrying(it -> row(it, query));
    }
    try {
      return link.retrying(it -> rowAt(it, position.deltaThatApplied(it, line) - 1, query))
          .orElse(null);
    } catch (ServerError e) {
      // That delta is no longer kept, or had other names.
      if (String.valueOf(e.getSQLState()).matches("72000|22023|42P01|42703")) {
        return null;
      }
      throw e;
    }
  }

  boolean areReadable() throws SQLException {
    return link.retrying(table::isReadable);
  }

  /** Those of some keys that have rows now. It is quick where nearly all have, or nearly none. */
  List<String> present(List<String> keys) throws SQLException {
    if (keys.isEmpty()) {
      return keys;
    }
    if (keys.size() <= TargetTable.KEYS_A_QUERY) {
      long count = link.retrying(it -> table.count(it, keys, ""));
      if (count == 0 || count == keys.size()) {
        return count == 0 ? List.of() : keys;
      }
    }
    List<String> found = new ArrayList<>(present(keys.subList(0, keys.size() / 2)));
    found.addAll(present(keys.subList(keys.size() / 2, keys.size())));
    return found;
  }

  private Optional<byte[]> rowAt(WireConnection connection, long delta, String query)
      throws SQLException {
    connection.run("BEGIN; SET LOCAL delta = " + delta);
    boolean isSame = table.origin().equals(TargetTable.originOf(connection, table.sqlName()));
    Optional<byte[]> row = isSame ? Optional.of(row(connection, query)) : Optional.empty();
    connection.run("COMMIT");
    return row;
  }

  private static byte[] row(WireConnection connection, String query) throws SQLException {
    ByteSink row = new ByteSink();
    connection.copyOut(
        "COPY (" + query + ") TO STDOUT (FORMAT csv)",
        it -> row.write(it.array(), it.arrayOffset() + it.position(), it.remaining()));
    return row.toArray();
  }
}
