package io.isochron.core.run;

import io.isochron.core.error.IsochronException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Work that brings something up to date. It runs when woken, never twice at once, and is retried
 * until it succeeds. So it must look at how things stand, not at why it was woken.
 */
public final class RetryingTask {
  private static final Logger LOG = LoggerFactory.getLogger(RetryingTask.class);

  private final Scheduler scheduler;
  private final String name;
  private final Runnable work;
  private boolean wanted;
  private boolean running;
  private volatile @Nullable String failure;

  public RetryingTask(Scheduler scheduler, String name, Runnable work) {
    this.scheduler = scheduler;
    this.name = name;
    this.work = work;
  }

  /** Runs work for as long as the node lives, with a pause before each run. */
  public static void repeat(Scheduler scheduler, String name, Duration pause, Runnable work) {
    RetryingTask chore = new RetryingTask(scheduler, name, work);
    scheduler.start(
        () -> {
          while (true) {
            scheduler.sleep(pause);
            chore.runUntilItSucceeds();
          }
        });
  }

  /** Makes sure that a run begins after this call. Does not block. */
  public void wake() {
    synchronized (this) {
      wanted = true;
      if (running) {
        return;
      }
      running = true;
    }
    scheduler.start(
        () -> {
          while (takeWish()) {
            runUntilItSucceeds();
          }
        });
  }

  /** Why the last run failed, until one succeeds. */
  public Optional<String> failure() {
    return Optional.ofNullable(failure);
  }

  private synchronized boolean takeWish() {
    running = wanted;
    wanted = false;
    return running;
  }

  private void runUntilItSucceeds() {
    Backoff backoff = new Backoff(Duration.ofMillis(20), Duration.ofSeconds(1));
    for (long failures = 1; ; failures++) {
      try {
        work.run();
        failure = null;
        return;
      } catch (IsochronException e) {
        failure = e.getMessage();
        if (Long.bitCount(failures) == 1) {
          LOG.warn("{} is stuck after {} tries: {}", name, failures, e.getMessage());
        }
        scheduler.sleep(backoff.next());
      }
    }
  }
}
