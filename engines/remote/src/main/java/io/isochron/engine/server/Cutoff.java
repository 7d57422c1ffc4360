package io.isochron.engine.server;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Breaks a connection unless this is closed in time. A socket's own timeout covers only reading,
 * and a write to a paused server blocks for ever.
 */
public final class Cutoff implements AutoCloseable {
  private final CompletableFuture<Boolean> overdue = new CompletableFuture<>();

  public Cutoff(Duration limit, Runnable disconnect) {
    var _ =
        overdue
            .completeOnTimeout(true, limit.toNanos(), TimeUnit.NANOSECONDS)
            .thenAccept(
                isOverdue -> {
                  if (isOverdue) {
                    Thread.startVirtualThread(disconnect);
                  }
                });
  }

  @Override
  public void close() {
    overdue.complete(false);
  }
}
