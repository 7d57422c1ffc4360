package io.isochron.torture.clients;

import io.isochron.client.Sql;
import java.sql.SQLException;
import java.time.Duration;

/**
 * Waits for what must come about in the end. Its limit only tells a hang from a slow machine.
 *
 * @param watch runs between tries, and throws if waiting has become pointless
 */
public record Patience(Duration limit, Runnable watch) {
  private static final Duration INTERVAL = Duration.ofMillis(50);

  /** An error counts as "not yet". */
  public interface Condition {
    boolean holds() throws SQLException;
  }

  public void until(String what, Condition condition) {
    long deadline = System.nanoTime() + limit.toNanos();
    for (String last = ""; ; sleep(INTERVAL)) {
      try {
        if (condition.holds()) {
          return;
        }
      } catch (SQLException e) {
        last = "; the last error was " + Sql.describe(e);
      }
      watch.run();
      Broken.unless(
          System.nanoTime() - deadline < 0,
          "waited %d s until %s%s".formatted(limit.toSeconds(), what, last));
    }
  }

  public static void sleep(Duration time) {
    try {
      Thread.sleep(time);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Broken("interrupted", e);
    }
  }
}
