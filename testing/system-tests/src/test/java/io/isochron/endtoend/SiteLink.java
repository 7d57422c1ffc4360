package io.isochron.endtoend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.isochron.config.ClusterConfig;
import io.isochron.config.NodeConfig;
import io.isochron.rpc.Address;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/**
 * Proxies on loopback in front of a cluster's nodes, which can lose all that passes to a standby.
 */
final class SiteLink implements AutoCloseable {
  private final Set<Closeable> open = ConcurrentHashMap.newKeySet();
  private final Set<Socket> ofStandbys = ConcurrentHashMap.newKeySet();
  private volatile boolean isCut;

  private interface Task {
    void run() throws IOException;
  }

  /** The same cluster, with each node's address at a proxy so many ports further on. */
  ClusterConfig front(ClusterConfig config, int offset) throws IOException {
    ClusterConfig fronted = config;
    for (NodeConfig node : config.nodes()) {
      Address listen = node.rpc().listen();
      Address proxy = new Address(listen.host(), listen.port() + offset);
      ServerSocket server = new ServerSocket(proxy.port(), 256, InetAddress.getLoopbackAddress());
      run(server, () -> accept(server, listen));
      fronted = fronted.with(node.withPorts(node.rpc().behind(proxy), node.sql()));
    }
    return fronted;
  }

  void cut() {
    isCut = true;
  }

  /** Connections that have lost bytes are closed. */
  synchronized void heal() throws IOException {
    for (Socket socket : ofStandbys) {
      socket.close();
    }
    isCut = false;
  }

  private synchronized boolean loses(Socket caller, boolean isStandby) {
    if (isStandby) {
      ofStandbys.add(caller);
    }
    return isStandby && isCut;
  }

  private void accept(ServerSocket server, Address node) throws IOException {
    while (true) {
      Socket caller = server.accept();
      run(caller, () -> connect(caller, node));
    }
  }

  private void connect(Socket caller, Address node) throws IOException {
    try (Socket called = new Socket(node.host(), node.port())) {
      // A caller's first message has its name.
      byte[] hello = new byte[1024];
      int length = Math.max(0, caller.getInputStream().read(hello));
      boolean isStandby = new String(hello, 0, length, ISO_8859_1).contains("standby_");
      called.getOutputStream().write(hello, 0, length);
      run(caller, () -> pump(called, caller, () -> loses(caller, isStandby)));
      pump(caller, called, () -> loses(caller, isStandby));
    }
  }

  private static void pump(Socket from, Socket to, BooleanSupplier loses) throws IOException {
    to.setTcpNoDelay(true);
    byte[] buffer = new byte[1 << 16];
    for (int length; (length = from.getInputStream().read(buffer)) > 0; ) {
      if (!loses.getAsBoolean()) {
        to.getOutputStream().write(buffer, 0, length);
      }
    }
  }

  private void run(Closeable socket, Task task) {
    open.add(socket);
    Thread.startVirtualThread(
        () -> {
          try (socket) {
            task.run();
          } catch (IOException ended) {
            open.remove(socket); // Either end may hang up at any time.
          }
        });
  }

  @Override
  public void close() throws IOException {
    for (Closeable socket : open) {
      socket.close();
    }
  }
}
