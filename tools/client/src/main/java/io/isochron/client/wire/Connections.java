package io.isochron.client.wire;

import io.isochron.client.Gateways;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The connections of one job, which any thread can cut, even while others wait on them. */
public final class Connections implements AutoCloseable {
  private final Gateways gateways;
  private final Login login;
  private final List<WireConnection> open = new ArrayList<>();
  private boolean closed;

  public Connections(Gateways gateways, Login login) {
    this.gateways = gateways;
    this.login = login;
  }

  /** Connects to some gateway, as {@link Gateways#connect} does. It is cut if the others are. */
  public WireConnection open(int turn, Duration patience) throws SQLException {
    WireConnection connection =
        gateways.dial(turn, gateway -> WireConnection.open(gateway, login, patience));
    synchronized (this) {
      open.add(connection);
      if (closed) {
        close();
      }
    }
    return connection;
  }

  /** A set of its own, to the same gateways. */
  public Connections another() {
    return new Connections(gateways, login);
  }

  public int gatewayCount() {
    return gateways.count();
  }

  @Override
  public synchronized void close() {
    closed = true;
    open.forEach(WireConnection::close);
    open.clear();
  }
}
