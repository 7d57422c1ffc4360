package io.isochron.client.wire;

import io.isochron.rpc.Address;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;

/**
 * Cuts a job's connections to one gateway once that has stalled or vanished. A wait may rightly be
 * long, as when a write is pushed back, so the gateway must also ignore a new connection.
 */
final class Pulse {
  private static final Duration PERIOD = Duration.ofSeconds(2);

  /** As long as the catalog waits before it gives a gateway up. */
  private static final Duration SILENCE = Duration.ofSeconds(10);

  /**
   * Asks for GSS encryption, which a gateway declines at once and without asking any other node.
   */
  private static final int GSS_REQUEST = 80_877_104;

  private final Address gateway;
  private final Runnable onSilence;
  private final List<WireConnection> connections = new CopyOnWriteArrayList<>();
  private volatile boolean closed;

  private Pulse(Address gateway, Runnable onSilence) {
    this.gateway = gateway;
    this.onSilence = onSilence;
  }

  static Pulse start(Address gateway, Runnable onSilence) {
    Pulse pulse = new Pulse(gateway, onSilence);
    Thread.ofPlatform().daemon().start(pulse::watch);
    return pulse;
  }

  void add(WireConnection connection) {
    connections.add(connection);
  }

  /** Closes the connections, and ends the watch. */
  void close() {
    closed = true;
    connections.forEach(WireConnection::close);
  }

  private void watch() {
    long aliveAt = System.nanoTime();
    while (!closed) {
      long seen = steps();
      LockSupport.parkNanos(PERIOD.toNanos());
      if (!standsAt(seen) || answers() || !standsAt(seen)) {
        aliveAt = System.nanoTime();
      } else if (System.nanoTime() - aliveAt >= SILENCE.toNanos()) {
        onSilence.run();
        connections.forEach(WireConnection::giveUp);
      }
    }
  }

  private long steps() {
    return connections.stream().mapToLong(WireConnection::steps).sum();
  }

  private boolean standsAt(long steps) {
    return steps() == steps && connections.stream().anyMatch(WireConnection::isWaiting);
  }

  private boolean answers() {
    int millis = Math.toIntExact(SILENCE.toMillis());
    try (Socket socket = new Socket()) {
      socket.connect(gateway.resolve(), millis);
      socket.setSoTimeout(millis);
      socket.getOutputStream().write(ByteBuffer.allocate(8).putInt(8).putInt(GSS_REQUEST).array());
      return socket.getInputStream().read() >= 0;
    } catch (IOException silent) {
      return false;
    }
  }
}
