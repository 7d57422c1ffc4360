package io.isochron.feeds.ingest;

import static java.util.Objects.requireNonNull;

import io.isochron.client.Sql;
import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.WireConnection;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import io.isochron.feeds.GatewayLink;
import java.sql.SQLException;
import java.util.List;

/** Reads the rows that changes of key delete. */
record OldRows(GatewayLink link, TargetTable table, Position position) {
  /**
   * Some columns, as a line of CSV, of the row that a delete has found or is about to. Empty if the
   * table cannot vouch for them.
   */
  byte[] valuesBefore(Line delete, List<String> columns) throws SQLException {
    if (position.doubts(delete)) {
      return Bytes.EMPTY;
    }
    String key = requireNonNull(delete.keyChange()).key();
    String query = "SELECT " + Sql.identifiers(columns) + table.rowsOf(List.of(key));
    if (!position.hasApplied(delete)) {
      return link.retrying(it -> row(it, query));
    }
    try {
      return link.retrying(it -> rowAt(it, position.deltaThatApplied(it, delete) - 1, query));
    } catch (ServerError e) {
      // That delta is no longer kept, or had other names.
      if (String.valueOf(e.getSQLState()).matches("72000|22023|42P01|42703")) {
        return Bytes.EMPTY;
      }
      throw e;
    }
  }

  private byte[] rowAt(WireConnection connection, long delta, String query) throws SQLException {
    connection.run("BEGIN; SET LOCAL delta = " + delta);
    boolean isSame = table.origin().equals(TargetTable.originOf(connection, table.sqlName()));
    byte[] row = isSame ? row(connection, query) : Bytes.EMPTY;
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
