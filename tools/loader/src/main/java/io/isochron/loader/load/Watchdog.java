package io.isochron.loader.load;

import io.isochron.client.wire.Connections;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Cuts an attempt that has stood still since its write ended. A socket to a paused gateway would
 * otherwise block for ever, while a write that is merely pushed back must be left alone.
 */
final class Watchdog {
  private static final Duration PERIOD = Duration.ofSeconds(2);
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final int MOST_UNANSWERED = 5;

  private final Connections connections;
  private final Progress progress;
  private final CountDownLatch stopped = new CountDownLatch(1);
  private int turn;
  private int unanswered;

  Watchdog(Connections connections, int turn, Progress progress) {
    this.connections = connections;
    this.turn = turn;
    this.progress = progress;
  }

  void stop() {
    stopped.countDown();
  }

  void watch(String label) {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              long seen = 0;
              // One more period lets the answer to a COMMIT, or an error, arrive by itself.
              for (boolean ended = false; !isStoppedWithin(PERIOD); ) {
                if (progress.done() != seen) {
                  seen = progress.done();
                  ended = false;
                } else if (ended) {
                  connections.close();
                } else {
                  ended = hasEnded(label);
                }
              }
            });
  }

  private boolean isStoppedWithin(Duration span) {
    try {
      return stopped.await(span.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return true;
    }
  }

  private boolean hasEnded(String label) {
    try (Connections own = connections.another()) {
      boolean open = own.open(++turn, PATIENCE).run("SELECT label FROM sys.writes").contains(label);
      unanswered = 0;
      return !open;
    } catch (SQLException e) {
      return ++unanswered >= MOST_UNANSWERED;
    }
  }
}
