package io.isochron.loader.load;

import io.isochron.client.Gateways;
import io.isochron.client.Sql;
import io.isochron.client.wire.Connections;
import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.WireConnection;
import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The connection that is to commit a load's write. If its gateway fails or lags, another takes
 * over, even during the COMMIT: the catalog lets only one of the two win.
 */
public final class Owner {
  private static final Duration LOOK = Duration.ofMillis(25);
  private static final Duration AFTER_VAIN_MOVE = Duration.ofMillis(250);

  /** What is done on the connection. It may be done again on the next. */
  interface Work<T> {
    T on(WireConnection connection) throws SQLException;
  }

  private final Connections connections;
  private final int turn;
  private final String write;

  // Guarded by this.
  private String setUp;

  /** Why the write could not be resumed. */
  private @Nullable SQLException loss;

  /** Whether another gateway has been asked to take the write, and so may yet act on it. */
  private boolean hasRivals;

  private volatile WireConnection connection;

  /** How often the present work has started again. */
  private volatile int restarts;

  /** A connection whose gateway has been too slow with a part. */
  private volatile @Nullable WireConnection late;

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

  /** Runs settings, each with its semicolon, now and on each later connection. */
  void set(String settings) throws SQLException {
    synchronized (this) {
      setUp += settings;
    }
    run(settings);
  }

  /** Until the connections close, moves the write before the catalog gives its gateway up. */
  void watch() {
    connection.spare();
    if (connections.gatewayCount() > 1) {
      Thread.ofPlatform().daemon().start(this::keepAlive);
    }
  }

  /** Has the write leave a connection's gateway soon. */
  void avoid(WireConnection slow) {
    if (connection.sharesGatewayWith(slow)) {
      late = connection;
    }
  }

  private void keepAlive() {
    while (!connections.isClosed()) {
      LockSupport.parkNanos(LOOK.toNanos());
      WireConnection now = connection;
      // Work that has slowed every gateway in turn is itself the cause, and is left to finish.
      boolean isSlow =
          restarts < connections.gatewayCount() && (now.equals(late) || connections.lags(now));
      try {
        if (isSlow || connections.isRefusing(now)) {
          move(now, false);
          LockSupport.parkNanos(now.equals(connection) ? AFTER_VAIN_MOVE.toNanos() : 0);
        }
      } catch (SQLException kept) {
        return; // If the write is lost, whoever uses the connection next hears of it.
      }
    }
  }

  /** Moves the write, if it is on the gateway of a connection that has failed. */
  public void leave(WireConnection failed) throws SQLException {
    move(failed, true);
  }

  private synchronized void move(WireConnection failed, boolean hasFailed) throws SQLException {
    if (loss != null) {
      throw loss;
    }
    List<WireConnection> tried = new ArrayList<>(List.of(failed));
    while (connection.sharesGatewayWith(failed)) {
      WireConnection next;
      try {
        next = connections.openAvoiding(tried, turn, Attempt.PATIENCE);
      } catch (SQLException nowhereToGo) {
        return; // Its own gateway may yet answer.
      }
      tried.add(next);
      resumeOn(next, hasFailed);
    }
  }

  /** Leaves the write where it is if that gateway is in trouble too. */
  private void resumeOn(WireConnection next, boolean hasFailed) throws SQLException {
    hasRivals = true;
    try {
      next.run(setUp + "BEGIN; SELECT resume_write(" + Sql.literal(write) + ")");
    } catch (SQLException e) {
      next.close();
      // A gateway that the write has left is busy with it until its COMMIT there has failed.
      if (ServerError.is(e, SqlState.TABLE_BUSY) || Gateways.isGatewayTrouble(e)) {
        return;
      }
      // A cluster below version 4 resumes nothing, and a gateway that is only slow will still do.
      throw !hasFailed && ServerError.is(e, SqlState.NOT_SUPPORTED) ? e : lose(e);
    }
    next.spare();
    WireConnection former = connection;
    connection = next;
    former.close();
  }

  /** It may have committed, so the error must not say that it was rolled back. */
  private SQLException lose(SQLException cause) {
    if (loss == null) {
      loss =
          new SQLException(
              "the write could not leave its gateway: " + Sql.message(cause),
              SqlState.NODE_UNREACHABLE.code(),
              cause);
    }
    connection.close();
    return loss;
  }

  List<String> run(String sql) throws SQLException {
    return run(it -> it.run(sql));
  }

  /** Starts the work again whenever the write moves meanwhile. */
  <T> T run(Work<T> work) throws SQLException {
    try {
      for (int tries = 0; ; tries++) {
        restarts = tries;
        WireConnection used = connection();
        try {
          return work.on(used);
        } catch (SQLException e) {
          if (!hasMovedFrom(used, e)) {
            throw e;
          }
        }
      }
    } finally {
      restarts = 0;
    }
  }

  private synchronized boolean hasMovedFrom(WireConnection used, SQLException failure)
      throws SQLException {
    boolean isLost = Gateways.isGatewayTrouble(failure);
    if (used.equals(connection) && isLost && !connections.isClosed()) {
      connections.blame(used);
      leave(used);
    } else if (ServerError.is(failure, SqlState.NOT_PERMITTED)
        && (loss != null || (hasRivals && used.equals(connection)))) {
      throw lose(failure);
    }
    return !used.equals(connection);
  }
}
