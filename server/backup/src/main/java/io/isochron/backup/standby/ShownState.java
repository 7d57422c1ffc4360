package io.isochron.backup.standby;

import io.isochron.catalog.state.StreamPosition;
import io.isochron.client.OperatorMethods.SiteReport;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Backoff;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What another cluster shows its own clients. One of its members may have applied more, ahead of
 * the leader. One thread at a time.
 */
final class ShownState {
  private final Scheduler scheduler;
  private final Supplier<SiteReport> ask;
  private @Nullable SiteReport latest;

  ShownState(Scheduler scheduler, Supplier<SiteReport> ask) {
    this.scheduler = scheduler;
    this.ask = ask;
  }

  @Nullable SiteReport latest() {
    return latest;
  }

  /** Waits until it shows all up to a place. Returns null, or else why it shows nothing now. */
  @Nullable IsochronException await(StreamPosition place, Duration patience) {
    Deadline deadline = scheduler.deadline(patience);
    Backoff pauses = new Backoff(Duration.ofMillis(2), Duration.ofMillis(200));
    for (boolean hasAsked = false; !shows(place); hasAsked = true) {
      if (hasAsked && deadline.hasPassed()) {
        throw SqlState.UNAVAILABLE.error("the primary's leader is behind its other members");
      } else if (hasAsked) {
        scheduler.sleep(pauses.next());
      }
      try {
        latest = ask.get();
      } catch (IsochronException e) {
        return e;
      }
    }
    return null;
  }

  private boolean shows(StreamPosition place) {
    return latest != null
        && latest.head().covers(place)
        && !latest.head().stampedAt().isBefore(place.stampedAt());
  }
}
