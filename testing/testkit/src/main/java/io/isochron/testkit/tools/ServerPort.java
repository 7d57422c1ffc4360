package io.isochron.testkit.tools;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;

/**
 * A loopback port for a throw-away server. A second port is held until it is closed, so no other
 * test takes the first while the server is starting or has been killed.
 */
final class ServerPort implements AutoCloseable {
  /** Below the ports that the kernel hands to clients. */
  private static final int FIRST = Integer.getInteger("isochron.servers.port", 11_300);

  private static final int PORTS = 100;

  private final ServerSocket claim;

  private ServerPort(ServerSocket claim) {
    this.claim = claim;
  }

  static ServerPort claim() throws IOException {
    IOException taken = new IOException("no port is free from " + FIRST + " on");
    for (int port = FIRST; port < FIRST + PORTS; port++) {
      ServerSocket claim = null;
      try {
        claim = bind(port + PORTS);
        bind(port).close();
        return new ServerPort(claim);
      } catch (BindException e) {
        taken.addSuppressed(e);
        if (claim != null) {
          claim.close();
        }
      }
    }
    throw taken;
  }

  private static ServerSocket bind(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }

  int number() {
    return claim.getLocalPort() - PORTS;
  }

  @Override
  public void close() {
    try {
      claim.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
