package io.isochron.gateway;

import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/**
 * A way to a gateway that can hold a request or its Sync, and never passes on that its client has
 * closed.
 */
final class SlowPath implements AutoCloseable {
  private static final byte[] FLUSH = {'H', 0, 0, 0, 4};
  private static final byte[] SYNC = {'S', 0, 0, 0, 4};

  private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private final Socket gateway;
  private final CompletableFuture<byte[]> held = new CompletableFuture<>();
  private final CompletableFuture<Void> answered = new CompletableFuture<>();
  private final Semaphore answers = new Semaphore(0);
  private volatile boolean holds;
  private volatile boolean flushes;
  private volatile boolean awaitsAnswer;
  private volatile BooleanSupplier syncIsDue;
  private volatile Runnable beforeBind = () -> {};

  SlowPath(int number) throws IOException {
    gateway =
        new Socket(
            InetAddress.getLoopbackAddress(),
            SmallCluster.GATEWAYS.get(number).address().getPort());
    Thread.startVirtualThread(
        () -> {
          var _ = catchThrowable(this::carryRequests);
        });
  }

  Connection connect(String options) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://localhost:" + listener.getLocalPort() + "/db?" + options,
        SmallCluster.USER,
        "secret");
  }

  /**
   * Puts Flush before the Sync that ends each request, and perhaps keeps the Sync until an answer
   * has come.
   */
  void flushBeforeSync(boolean thenWaits) {
    awaitsAnswer = thenWaits;
    flushes = true;
  }

  private void sendWithFlush(byte[] request, int count) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.write(request, 0, count - SYNC.length);
    out.write(FLUSH);
    if (awaitsAnswer) {
      answers.drainPermits();
      out.writeTo(gateway.getOutputStream());
      out.reset();
      answers.acquireUninterruptibly();
    }
    out.write(SYNC);
    out.writeTo(gateway.getOutputStream());
  }

  /** Keeps back the Sync that ends each request, until something is so. */
  void holdSyncUntil(BooleanSupplier due) {
    syncIsDue = due;
  }

  private void sendWithLateSync(byte[] request, int count)
      throws IOException, InterruptedException {
    gateway.getOutputStream().write(request, 0, count - SYNC.length);
    while (!syncIsDue.getAsBoolean()) {
      Thread.sleep(20);
    }
    gateway.getOutputStream().write(SYNC);
  }

  /** Runs an action before it passes on a request that has a Bind. */
  void beforeBind(Runnable action) {
    beforeBind = action;
  }

  /** Completes once it holds the next request. */
  CompletableFuture<?> holdNext() {
    holds = true;
    return held;
  }

  /** Passes the request on, and waits until the gateway has answered or hung up. */
  void deliver() throws IOException {
    gateway.getOutputStream().write(held.join());
    answered.join();
  }

  private void carryRequests() throws IOException, InterruptedException {
    try (Socket client = listener.accept()) {
      Thread.startVirtualThread(
          () -> {
            var _ = catchThrowable(() -> carryAnswers(client));
          });
      byte[] buffer = new byte[8192];
      for (int count = client.getInputStream().read(buffer);
          count > 0;
          count = client.getInputStream().read(buffer)) {
        if (hasBind(buffer, count)) {
          beforeBind.run();
        }
        if (holds) {
          held.complete(Arrays.copyOf(buffer, count));
        } else if (syncIsDue != null) {
          sendWithLateSync(buffer, count);
        } else if (flushes) {
          sendWithFlush(buffer, count);
        } else {
          gateway.getOutputStream().write(buffer, 0, count);
        }
      }
    }
  }

  private static boolean hasBind(byte[] request, int count) {
    int at = 0;
    while (at >= 0 && at + 5 <= count && request[at] != 'B') {
      at += 1 + ByteBuffer.wrap(request).getInt(at + 1);
    }
    return at >= 0 && at + 5 <= count;
  }

  private void carryAnswers(Socket client) throws IOException {
    try {
      byte[] buffer = new byte[8192];
      for (int count = gateway.getInputStream().read(buffer);
          count > 0 && !holds;
          count = gateway.getInputStream().read(buffer)) {
        answers.release();
        client.getOutputStream().write(buffer, 0, count);
      }
    } finally {
      answered.complete(null);
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    gateway.close();
  }
}
