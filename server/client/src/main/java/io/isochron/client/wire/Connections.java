package io.isochron.client.wire;

import io.isochron.client.Gateways;
import io.isochron.core.error.SqlState;
import io.isochron.rpc.Address;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The connections of one job, which any thread can cut, even while others wait on them. Those to a
 * gateway that has stopped answering are cut by themselves.
 */
public final class Connections implements AutoCloseable {
  private static final Duration REVIEW_PATIENCE = Duration.ofSeconds(10);

  private final Gateways gateways;
  private final Login login;
  private final boolean isWatchful;
  private final boolean isImpatient;
  private final Probes probes = new Probes();
  private final Map<String, Pulse> open = new HashMap<>();
  private boolean closed;

  public Connections(Gateways gateways, Login login) {
    this(gateways, login, false, false);
  }

  private Connections(Gateways gateways, Login login, boolean isWatchful, boolean isImpatient) {
    this.isWatchful = isWatchful;
    this.isImpatient = isImpatient;
    this.gateways = gateways;
    this.login = login;
  }

  /** Connects to some gateway, as {@link Gateways#connect} does. It is cut if the others are. */
  public WireConnection open(int turn, Duration patience) throws SQLException {
    return openAvoiding(List.of(), turn, patience);
  }

  /** The same, but not to the gateways of some connections. Those that lag come last. */
  public WireConnection openAvoiding(List<WireConnection> avoided, int turn, Duration patience)
      throws SQLException {
    List<Address> prompt = new ArrayList<>();
    List<Address> lagging = new ArrayList<>();
    for (Address gateway : gateways.addresses()) {
      boolean isAvoided = false;
      for (WireConnection each : avoided) {
        isAvoided |= each.toString().equals(gateway.toString());
      }
      if (!isAvoided) {
        (lags(gateway) ? lagging : prompt).add(gateway);
      }
    }
    if (prompt.isEmpty() && lagging.isEmpty()) {
      throw new SQLException("there is no other gateway", SqlState.NODE_UNREACHABLE.code());
    }
    WireConnection connection =
        gateways.dial(
            prompt, lagging, turn, gateway -> WireConnection.open(gateway, login, patience));
    Address gateway = connection.gateway();
    Runnable blame = () -> gateways.blame(gateway);
    connection.whenUnavailable(blame);
    synchronized (this) {
      // The first hash of a record takes a new JVM some 20 ms.
      open.computeIfAbsent(
              gateway.toString(),
              _ -> Pulse.start(gateway, alternativesTo(gateway), isImpatient, probes, blame))
          .add(connection);
      if (closed) {
        close();
      }
    }
    return connection;
  }

  /** For a watchful job, whether a connection's gateway alone has been slow to answer of late. */
  public boolean lags(WireConnection connection) {
    return lags(connection.gateway());
  }

  private synchronized boolean lags(Address gateway) {
    Pulse pulse = open.get(gateway.toString());
    return pulse != null && pulse.lags();
  }

  /** For a watchful job, whether a connection's gateway is stopping, or gone. */
  public synchronized boolean isRefusing(WireConnection connection) {
    Pulse pulse = open.get(connection.toString());
    return pulse != null && pulse.isRefusing();
  }

  private List<Address> alternativesTo(Address gateway) {
    List<Address> others = new ArrayList<>();
    for (Address other : isWatchful ? gateways.addresses() : List.<Address>of()) {
      if (!other.toString().equals(gateway.toString())) {
        others.add(other);
      }
    }
    return others;
  }

  /** As {@link Gateways#review}: a gateway is fit if it can learn the latest delta. */
  public boolean review() {
    return gateways.review(
        REVIEW_PATIENCE,
        gateway -> {
          try (WireConnection connection = WireConnection.open(gateway, login, REVIEW_PATIENCE)) {
            return connection.run("SET delta = 'latest'; SELECT read_delta()");
          }
        });
  }

  /** A set of its own, to the same gateways. */
  public Connections another() {
    return new Connections(gateways, login);
  }

  /** The same, for a job that wants to know which gateways lag. */
  public Connections anotherWatchful() {
    return new Connections(gateways, login, true, false);
  }

  /** A watchful one, whose job would rather start over than wait long for a silent gateway. */
  public Connections anotherImpatient() {
    return new Connections(gateways, login, true, true);
  }

  /** From now on a connection's gateway comes after the others. */
  public void blame(WireConnection failed) {
    gateways.blame(failed.gateway());
  }

  public synchronized boolean isClosed() {
    return closed;
  }

  public int gatewayCount() {
    return gateways.count();
  }

  @Override
  public synchronized void close() {
    closed = true;
    open.values().forEach(Pulse::close);
    open.clear();
  }
}
