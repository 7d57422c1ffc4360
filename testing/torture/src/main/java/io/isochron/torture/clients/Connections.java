package io.isochron.torture.clients;

import io.isochron.client.Sql;
import io.isochron.rpc.Address;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import org.postgresql.util.PSQLException;

/** One client's connections, at most one to each gateway. Only {@link #close} is thread-safe. */
public final class Connections implements AutoCloseable {
  private static final int CONNECT_SECONDS = 10;
  private static final int SILENCE_SECONDS = 15;

  private final Trial trial;
  private final List<Address> gateways;
  private final Duration maxWait;
  private final Map<Integer, Connection> open = new ConcurrentHashMap<>();

  /** Makes none yet. A statement waits for the cluster up to {@code maxWait}. */
  public Connections(Trial trial, Duration maxWait) {
    this.trial = trial;
    this.maxWait = maxWait;
    gateways = trial.settings.gateways();
  }

  /** Whether the driver gave up, rather than the server answering with an error. */
  static boolean isLost(SQLException failure) {
    return !(failure instanceof PSQLException answer && answer.getServerErrorMessage() != null)
        && !String.valueOf(failure.getSQLState()).matches("(22|02|42|25|24).*");
  }

  /** The connection to this gateway, counted round the list from 0. */
  public Connection to(int gateway) throws SQLException {
    int place = gateway % gateways.size();
    Connection known = open.get(place);
    if (known != null && !known.isClosed()) {
      return known;
    }
    Properties properties = trial.settings.jdbcProperties();
    properties.setProperty("connectTimeout", String.valueOf(CONNECT_SECONDS));
    properties.setProperty("socketTimeout", String.valueOf(SILENCE_SECONDS + maxWait.toSeconds()));
    Connection fresh =
        DriverManager.getConnection(trial.settings.jdbcUrl(gateways.get(place)), properties);
    open.put(place, fresh);
    Sql.run(fresh, "SET max_wait = '" + maxWait.toMillis() + "ms'");
    return fresh;
  }

  /** The connection to this gateway, or else to the next that answers. */
  public Connection near(int gateway) throws SQLException {
    for (int i = 0; ; i++) {
      try {
        return to(gateway + i);
      } catch (SQLException e) {
        if (i == gateways.size() - 1) {
          throw e;
        }
      }
    }
  }

  /** Drops every connection at once, as a crash of the client would. Later calls connect anew. */
  @Override
  public void close() {
    for (Connection connection : open.values()) {
      try {
        connection.abort(Runnable::run);
      } catch (SQLException e) {
        throw new IllegalStateException("only a missing executor is refused", e);
      }
    }
  }
}
