package io.isochron.torture;

import io.isochron.client.Sql;
import io.isochron.torture.clients.Patience;
import io.isochron.torture.faults.Rig;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Repeats a statement through the first gateway, and keeps the longest time that one took. */
final class LongestWait implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofMillis(10);

  private final AtomicLong longestNanos = new AtomicLong();
  private final CompletableFuture<Void> ended;
  private volatile boolean closed;

  LongestWait(Rig rig, String statement) throws SQLException {
    Connection connection = rig.settings().connect(0);
    ended =
        CompletableFuture.runAsync(
            () -> {
              for (; !closed; Patience.sleep(INTERVAL)) {
                long began = System.nanoTime();
                rig.patience().until(statement + " succeeds", () -> run(connection, statement));
                longestNanos.accumulateAndGet(System.nanoTime() - began, Math::max);
              }
              rig.patience().until("its connection closes", () -> close(connection));
            },
            task -> Thread.ofPlatform().daemon().start(task));
  }

  private static boolean run(Connection connection, String statement) throws SQLException {
    Sql.run(connection, statement);
    return true;
  }

  private static boolean close(Connection connection) throws SQLException {
    connection.close();
    return true;
  }

  /** Since this was last asked. */
  double seconds() {
    return longestNanos.getAndSet(0) / 1e9;
  }

  @Override
  public void close() {
    closed = true;
    ended.join();
  }
}
