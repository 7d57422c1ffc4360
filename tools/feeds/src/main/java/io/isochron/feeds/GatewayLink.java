package io.isochron.feeds;

import io.isochron.client.Sql;
import io.isochron.client.wire.Connections;
import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.WireConnection;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Backoff;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A connection for a job that stays running. It is made again after any failure. One thread. */
public final class GatewayLink implements AutoCloseable {
  /** What each connection of such a job begins with. */
  public static final String SETTINGS =
      "SET TimeZone = 'UTC'; SET statement_timeout = 0; SET idle_in_transaction_session_timeout = 0";

  private static final Duration BETWEEN_WARNINGS = Duration.ofSeconds(30);

  /** Something that may be done again from its start. */
  public interface Work<T> {
    T on(WireConnection connection) throws SQLException;
  }

  private final Connections gateways;
  private final Consumer<String> notes;
  private Connections own;
  private @Nullable WireConnection connection;
  private int turn;

  /** Links of successive turns spread over the gateways. */
  public GatewayLink(Connections gateways, int turn, Consumer<String> notes) {
    this.gateways = gateways;
    this.turn = turn;
    this.notes = notes;
    own = gateways.another();
  }

  /** Connects, with no second try, so that a wrong address is told at once. */
  public WireConnection connect() throws SQLException {
    if (connection == null) {
      WireConnection opened = own.open(turn, Duration.ZERO);
      opened.run(SETTINGS);
      connection = opened;
    }
    return connection;
  }

  public List<String> run(String sql) throws SQLException {
    return retrying(it -> it.run(sql));
  }

  /** Tries for as long as the failures are of a kind that passes. */
  public <T> T retrying(Work<T> work) throws SQLException {
    Backoff backoff = new Backoff(Duration.ofMillis(50), Duration.ofSeconds(2));
    for (long warnAt = System.nanoTime(); ; turn++) {
      try {
        return work.on(connect());
      } catch (RuntimeException e) {
        close();
        throw e;
      } catch (SQLException e) {
        close();
        if (!ServerError.isPassing(e)
            && !ServerError.is(e, SqlState.UNAVAILABLE)
            && !ServerError.is(e, SqlState.IDLE_IN_TRANSACTION)) {
          throw e;
        }
        if (System.nanoTime() - warnAt >= 0) {
          notes.accept("trying again after: " + Sql.describe(e));
          warnAt = System.nanoTime() + BETWEEN_WARNINGS.toNanos();
        }
        LockSupport.parkNanos(backoff.next().toNanos());
      }
    }
  }

  /** Cuts the connection. The next use makes another. */
  @Override
  public void close() {
    own.close();
    own = gateways.another();
    connection = null;
  }
}
