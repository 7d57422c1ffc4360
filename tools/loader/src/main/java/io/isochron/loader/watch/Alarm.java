package io.isochron.loader.watch;

import io.isochron.client.ConnectionSettings;
import io.isochron.client.Gateways;
import io.isochron.client.Sql;
import io.isochron.client.wire.Connections;
import io.isochron.client.wire.Login;
import io.isochron.client.wire.Retries;
import io.isochron.client.wire.WireConnection;
import io.isochron.core.error.IsochronException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells the cluster what keeps a watched folder from loading, so that its console and status show
 * it. That lasts as long as a connection, which is open only meanwhile.
 */
final class Alarm implements AutoCloseable {
  private static final long INTERVAL_MILLIS = 500;

  /** A file that is being written, or a busy table, is no trouble at first. */
  private static final Duration GRACE = Duration.ofMinutes(1);

  private record Wait(String trouble, long since) {}

  private final Supplier<ConnectionSettings> settings;
  private final String table;
  private final Inbox inbox;
  private final Consumer<String> notes;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
  private volatile @Nullable Wait wait;
  private volatile @Nullable Connections connections;
  private @Nullable WireConnection connection;
  private boolean hasFailed;

  /** The table is SQL text. */
  Alarm(Supplier<ConnectionSettings> settings, String table, Path folder, Consumer<String> notes) {
    this.settings = settings;
    this.table = table;
    this.notes = notes;
    inbox = new Inbox(folder);
    var _ = thread.scheduleWithFixedDelay(this::tell, 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** The next delivery cannot be loaded yet. */
  void waits(String trouble) {
    Wait before = wait;
    wait = new Wait(trouble, before == null ? System.nanoTime() : before.since);
  }

  void goesOn() {
    wait = null;
  }

  private @Nullable String trouble() throws IOException {
    Wait now = wait;
    return inbox
        .firstError()
        .map(it -> "a delivery is bad, and later ones wait; see " + it.toAbsolutePath())
        .orElse(
            now != null && System.nanoTime() - now.since > GRACE.toNanos() ? now.trouble : null);
  }

  private void tell() {
    try {
      String trouble = trouble();
      if (trouble == null) {
        hangUp();
      } else {
        connected()
            .run("SELECT report_feed(%s, %s)".formatted(Sql.literal(table), Sql.literal(trouble)));
      }
      hasFailed = false;
    } catch (IOException | UncheckedIOException | SQLException | IsochronException e) {
      hangUp();
      if (!hasFailed && !thread.isShutdown()) {
        notes.accept("the cluster cannot be told that files wait: " + e.getMessage());
      }
      hasFailed = true;
    }
  }

  private WireConnection connected() throws SQLException {
    if (connection == null) {
      ConnectionSettings now = settings.get();
      Connections own = new Connections(new Gateways(now), new Login(now));
      connections = own;
      connection = own.open(0, Retries.RECOVERY);
    }
    return connection;
  }

  private void hangUp() {
    Connections own = connections;
    if (own != null) {
      own.close();
    }
    connections = null;
    connection = null;
  }

  @Override
  public void close() {
    thread.execute(this::hangUp);
    thread.shutdown();
  }
}
