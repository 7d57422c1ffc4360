package io.isochron.bench;

import static io.isochron.bench.Clock.pause;

import io.isochron.cli.kestrel.ShipmentsTable;
import io.isochron.cli.kestrel.Source;
import io.isochron.client.Sql;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Scans each old version in turn, one at a time, and checks its totals. It uses the table's
 * connection until it is closed.
 */
final class OldScans implements AutoCloseable {
  private static final Duration REST = Duration.ofSeconds(1);

  private final AtomicInteger finished = new AtomicInteger();
  private final CompletableFuture<?> running;
  private volatile boolean closed;

  OldScans(ShipmentsTable table, List<Long> deltas) {
    running =
        CompletableFuture.runAsync(
            () -> scan(table, deltas), task -> Thread.ofPlatform().daemon().start(task));
  }

  private void scan(ShipmentsTable table, List<Long> deltas) {
    try {
      while (!closed) {
        int version = finished.get() % deltas.size();
        table.checkTotals(version, deltas.get(version), Source.ANY_ENGINE);
        finished.incrementAndGet();
        pause(REST);
      }
    } catch (SQLException e) {
      throw SqlState.UNAVAILABLE.error("a scan failed: " + Sql.describe(e), e);
    }
  }

  int finished() {
    return finished.get();
  }

  /** Throws if a scan failed or was wrong. */
  @Override
  public void close() {
    closed = true;
    Futures.join(running);
  }
}
