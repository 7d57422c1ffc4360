package io.isochron.gateway.session;

import io.isochron.core.run.Deadline;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A statement's claim to one of its user's places for reports. It lapses if the statement rests for
 * long, since what that waits for may depend on the user's next report. Thread-safe.
 */
final class ReportClaim {
  private static final Duration LONGEST_REST = Duration.ofMillis(200);

  private final Cancellation statement;
  private final Watchdog watchdog;
  private final Scheduler clock;
  private @Nullable Deadline restEnds;

  ReportClaim(Cancellation statement, Watchdog watchdog, Scheduler clock) {
    this.statement = statement;
    this.watchdog = watchdog;
    this.clock = clock;
  }

  boolean isOfRunningStatement() {
    return statement.equals(watchdog.running());
  }

  /** Once false, it stays so. */
  synchronized boolean lasts() {
    return isOfRunningStatement() && (restEnds == null || !restEnds.hasPassed());
  }

  synchronized void rest() {
    if (restEnds == null) {
      restEnds = clock.deadline(LONGEST_REST);
    }
  }

  /** Ends a rest. Returns false if it has lapsed. */
  synchronized boolean resume() {
    if (!lasts()) {
      return false;
    }
    restEnds = null;
    return true;
  }
}
