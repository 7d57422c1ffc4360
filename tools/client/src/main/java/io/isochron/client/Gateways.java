package io.isochron.client;

import io.isochron.core.error.SqlState;
import io.isochron.rpc.Address;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Connects to whichever gateways answer, trying last those that have failed before. Thread-safe.
 */
public final class Gateways {
  private static final String LOGIN_SECONDS = "10";

  private final ConnectionSettings settings;
  private final List<Address> addresses;
  private final Set<Address> suspects = ConcurrentHashMap.newKeySet();

  public Gateways(ConnectionSettings settings) {
    this.settings = settings;
    addresses = settings.gateways();
  }

  /**
   * Connects to some gateway. Successive turns spread over them.
   *
   * @param patience how long any one answer may take, or zero for no limit
   */
  public Connection connect(int turn, Duration patience) throws SQLException {
    Properties properties = settings.jdbcProperties();
    properties.setProperty("ApplicationName", "isochron");
    properties.setProperty("assumeMinServerVersion", "10");
    properties.setProperty("preferQueryMode", "extendedForPrepared");
    properties.setProperty("connectTimeout", LOGIN_SECONDS);
    properties.setProperty("socketTimeout", LOGIN_SECONDS);
    Connection connection = dial(turn, gateway -> settings.connect(gateway, properties));
    connection.setNetworkTimeout(Runnable::run, Math.toIntExact(patience.toMillis()));
    return connection;
  }

  /** Opens a connection of some kind. */
  public interface Dialer<C> {
    C dial(Address gateway) throws SQLException;
  }

  public int count() {
    return addresses.size();
  }

  /** As {@link #connect}, for any kind of connection. */
  public <C extends AutoCloseable> C dial(int turn, Dialer<C> dialer) throws SQLException {
    List<Address> order = new ArrayList<>(addresses);
    Collections.rotate(order, -turn);
    if (!suspects.isEmpty()) {
      Set<Address> last = Set.copyOf(suspects);
      order.sort(Comparator.comparing(last::contains));
    }
    return new Dialing<>(order, dialer, suspects).await();
  }

  /**
   * Whether another gateway might do better: the connection failed, or this one is full or
   * stopping.
   */
  public static boolean isGatewayTrouble(SQLException failure) {
    String state = String.valueOf(failure.getSQLState());
    return (state.startsWith("08") && !state.equals("08004") && !state.equals("08P01"))
        || state.startsWith("57P")
        || state.equals(SqlState.TOO_MANY_CONNECTIONS.code());
  }
}
