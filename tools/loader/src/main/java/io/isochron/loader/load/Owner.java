package io.isochron.loader.load;

import io.isochron.client.Sql;
import io.isochron.client.wire.Connections;
import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.WireConnection;
import io.isochron.core.error.SqlState;
import java.sql.SQLException;

/** The connection that is to commit a load's write. If its gateway fails, another takes over. */
public final class Owner {
  private final Connections connections;
  private final int turn;
  private final String write;
  private final String setUp;

  private WireConnection connection;

  /** {@code setUp} has the statements that a new connection needs, each with its semicolon. */
  public Owner(
      Connections connections, int turn, WireConnection connection, String write, String setUp) {
    this.connections = connections;
    this.turn = turn;
    this.connection = connection;
    this.write = write;
    this.setUp = setUp;
  }

  public synchronized WireConnection connection() {
    return connection;
  }

  /** Moves the write, if it is on the gateway of a connection that has failed. */
  public synchronized void leave(WireConnection failed) throws SQLException {
    if (!connection.sharesGatewayWith(failed)) {
      return;
    }
    WireConnection next = connections.open(turn, Attempt.PATIENCE);
    if (next.sharesGatewayWith(failed)) {
      next.close();
      return;
    }

    try {
      next.run(setUp + "BEGIN; SELECT resume_write(" + Sql.literal(write) + ")");
    } catch (SQLException e) {
      // A cluster below version 4 resumes nothing, so the delta starts over.
      throw ServerError.is(e, SqlState.NOT_SUPPORTED)
          ? new SQLException(e.getMessage(), SqlState.ROLLED_BACK.code(), e)
          : e;
    }
    connection.close();
    connection = next;
  }
}
