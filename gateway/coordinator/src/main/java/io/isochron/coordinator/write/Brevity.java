package io.isochron.coordinator.write;

import io.isochron.catalog.Command;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells the catalog when a write that opened as brief turns out not to be, so that those who wait
 * for it are refused. Thread-safe.
 */
final class Brevity {
  static final Duration LONGEST = Duration.ofSeconds(1);
  private static final Duration LONGEST_BY_KEY = Duration.ofMinutes(1);

  private final OwnedWrites writes;
  private final Scheduler scheduler;
  private final long write;

  // Guarded by this. Both are null once there is nothing to tell.
  private @Nullable Deadline end;
  private Scheduler.@Nullable Timer timer;

  Brevity(OwnedWrites writes, Scheduler scheduler, long write, boolean brief) {
    this.writes = writes;
    this.scheduler = scheduler;
    this.write = write;
    if (brief) {
      endAfter(LONGEST);
    }
  }

  synchronized void endWithin(Duration span) {
    if (end != null && end.remaining().compareTo(span) > 0) {
      endAfter(span);
    }
  }

  /** A statement by key is small however slow the cluster is just now. */
  synchronized void expectByKey() {
    if (end != null) {
      endAfter(LONGEST_BY_KEY);
    }
  }

  /** The write has begun to end, and is worth waiting for however long that takes. */
  synchronized void keep() {
    if (timer != null) {
      timer.cancel();
    }
    timer = null;
    end = null;
  }

  private synchronized void endAfter(Duration span) {
    keep();
    end = scheduler.deadline(span);
    timer = scheduler.after(span, this::tell);
  }

  private void tell() {
    keep();
    Command extend = new Command.Extend(write, new Command.Claim(List.of(), null, null, false));
    new RetryingTask(scheduler, "prolonging write " + write, () -> submit(extend)).wake();
  }

  private void submit(Command extend) {
    try {
      writes.submit(extend, Duration.ZERO);
    } catch (IsochronException e) {
      if (e.state() == SqlState.OUTCOME_UNKNOWN) {
        throw e; // Any other refusal means that the write is over.
      }
    }
  }
}
