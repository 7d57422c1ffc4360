package io.isochron.endtoend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.isochron.client.ConnectionSettings;
import io.isochron.rpc.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Stands before a cluster's second gateway, and goes wrong for good once a client sends a word. */
final class FaultyGateway implements AutoCloseable {
  enum Fault {
    /** It takes connections, and answers nothing. */
    STALLS,
    /** It lets clients log in, and answers each query with 55000. */
    IS_CUT_OFF,
    /** It answers 55000 only to queries with the word, as if no engine could be reached. */
    LACKS_ENGINES,
    /** What follows a query with the word on its connection waits for {@link #release}. */
    HOLDS
  }

  private static final byte[] UNAVAILABLE = "SERROR\0C55000\0Mcut off\0\0".getBytes(ISO_8859_1);

  private final ServerSocket listener = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
  private final ConnectionSettings cluster;
  private final Fault fault;
  private final String word;
  private final AtomicInteger heard = new AtomicInteger();
  private final CompletableFuture<Boolean> released = new CompletableFuture<>();

  FaultyGateway(ConnectionSettings cluster, Fault fault, String word) throws IOException {
    this.cluster = cluster;
    this.fault = fault;
    this.word = word;
    Thread.ofVirtual().start(this::accept);
  }

  /** The first gateway, and this one. */
  ConnectionSettings withSoundOne() {
    return cluster.with(
        "PGPORT", cluster.gateways().getFirst().port() + "," + listener.getLocalPort());
  }

  /** This gateway, under both names. */
  ConnectionSettings alone() {
    return cluster.with("PGPORT", String.valueOf(listener.getLocalPort()));
  }

  boolean wentWrong() {
    return heard.get() > 0;
  }

  void release() {
    released.complete(true);
  }

  private void accept() {
    Address gateway = cluster.gateways().get(1);
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(gateway.host(), gateway.port());
        Thread.ofVirtual().start(() -> relay(client, server, true));
        Thread.ofVirtual().start(() -> relay(server, client, false));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void relay(Socket from, Socket to, boolean fromClient) {
    byte[] bytes = new byte[1 << 16];
    try (from;
        to) {
      for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
        boolean isQuery = fromClient && bytes[0] == 'Q';
        boolean hasWord = isQuery && new String(bytes, 0, count, ISO_8859_1).contains(word);
        if (hasWord) {
          heard.incrementAndGet();
        }
        if (fault == Fault.IS_CUT_OFF
            ? isQuery && wentWrong()
            : fault == Fault.LACKS_ENGINES && hasWord) {
          ByteBuffer error = ByteBuffer.allocate(5 + UNAVAILABLE.length).put((byte) 'E');
          from.getOutputStream()
              .write(error.putInt(4 + UNAVAILABLE.length).put(UNAVAILABLE).array());
        } else if (fault != Fault.STALLS || !wentWrong()) {
          to.getOutputStream().write(bytes, 0, count);
        }
        if (fault == Fault.HOLDS && hasWord) {
          released.join();
        }
      }
    } catch (IOException closed) {
      // One side has left, and now the other is told.
    }
  }

  @Override
  public void close() throws IOException {
    release();
    listener.close();
  }
}
