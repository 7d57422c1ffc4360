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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Connects to whichever gateways answer, trying last those that have failed before. Thread-safe.
 */
public final class Gateways {
  private static final String LOGIN_SECONDS = "10";

  /** How much slower than the quickest gateway another may be in a review, and still be used. */
  private static final Duration GRACE = Duration.ofSeconds(1);

  private final ConnectionSettings settings;
  private final List<Address> addresses;
  private final Set<Address> suspects = ConcurrentHashMap.newKeySet();

  /** Those that have let a job down, though they may still let clients log in. */
  private final Set<Address> blamed = ConcurrentHashMap.newKeySet();

  /** Those that have not passed the last review. */
  private volatile Set<Address> unfit = Set.of();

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

  /** The host and port that a connection is to. */
  public static String nameOf(Connection connection) throws SQLException {
    return connection.getMetaData().getURL().split("/", -1)[2];
  }

  /** Opens a connection of some kind. */
  public interface Dialer<C> {
    C dial(Address gateway) throws SQLException;
  }

  public List<Address> addresses() {
    return addresses;
  }

  public int count() {
    return addresses.size();
  }

  /** As {@link #connect}, for any kind of connection. */
  public <C extends AutoCloseable> C dial(int turn, Dialer<C> dialer) throws SQLException {
    return dial(addresses, List.of(), turn, dialer);
  }

  /** The same among some gateways, of which the second kind come after the first. */
  public <C extends AutoCloseable> C dial(
      List<Address> first, List<Address> second, int turn, Dialer<C> dialer) throws SQLException {
    List<Address> order = new ArrayList<>(first);
    Collections.rotate(order, -turn);
    order.addAll(second);
    for (Set<Address> worse : List.of(blamed, unfit, suspects)) {
      if (!worse.isEmpty()) {
        Set<Address> last = Set.copyOf(worse);
        order.sort(Comparator.comparing(last::contains));
      }
    }
    return new Dialing<>(order, dialer, suspects).await();
  }

  /** From now on this gateway comes after the others. */
  public void blame(Address gateway) {
    blamed.add(gateway);
  }

  /**
   * Has every gateway take a test, and from then on puts last those that do not pass. Returns
   * whether there is a choice, and one that has never been blamed has passed.
   */
  public boolean review(Duration patience, Dialer<?> test) {
    if (addresses.size() == 1) {
      return false;
    }
    Set<Address> failing = ConcurrentHashMap.newKeySet();
    failing.addAll(addresses);
    unfit = failing;
    CompletableFuture<Boolean> found = new CompletableFuture<>();
    List<CompletableFuture<Void>> tests = new ArrayList<>();
    List<CompletableFuture<Void>> worthWaitingFor = new ArrayList<>();
    for (Address gateway : addresses) {
      tests.add(
          CompletableFuture.runAsync(
              () -> {
                if (passes(gateway, test)) {
                  failing.remove(gateway);
                  suspects.remove(gateway);
                  if (!blamed.contains(gateway)) {
                    found.complete(true);
                  }
                }
              },
              Thread.ofPlatform().daemon()::start));
      if (!blamed.contains(gateway)) {
        worthWaitingFor.add(tests.getLast());
      }
    }
    CompletableFuture<Boolean> over =
        CompletableFuture.allOf(tests.toArray(CompletableFuture<?>[]::new))
            .handle((_, _) -> found.complete(false));
    boolean any = found.completeOnTimeout(false, patience.toMillis(), TimeUnit.MILLISECONDS).join();
    CompletableFuture<?> rest =
        any ? CompletableFuture.allOf(worthWaitingFor.toArray(CompletableFuture<?>[]::new)) : over;
    rest.handle((_, _) -> true)
        .completeOnTimeout(false, GRACE.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    return any;
  }

  private static boolean passes(Address gateway, Dialer<?> test) {
    try {
      test.dial(gateway);
      return true;
    } catch (SQLException failed) {
      return false;
    }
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
