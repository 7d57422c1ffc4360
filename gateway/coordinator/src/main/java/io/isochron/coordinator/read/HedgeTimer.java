package io.isochron.coordinator.read;

import io.isochron.core.run.Futures;
import io.isochron.core.run.MedianLatency;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Notices replies that are late. Nearly all arrive in time, so a lookup gets no timer of its own:
 * it joins a queue in order of age, which one timer sweeps. Thread-safe, though mostly only its
 * loop takes the lock.
 */
final class HedgeTimer {

  /** How many keys a node is expected to look up before it counts as slow. */
  private static final int KEYS_IN_TIME = 16;

  /** On a slow network a fixed limit would hedge most lookups, which makes it slower still. */
  private static final int USUAL_TIMES = 4;

  private static final int MOST_STRETCH = 16;
  private static final int SAMPLE_EVERY = 8;

  private record Watched(long sent, CompletableFuture<?> reply, Runnable hedge) {
    void hedgeIfUnanswered() {
      if (!reply.isDone()) {
        hedge.run();
      }
    }
  }

  private final Scheduler scheduler;
  private final MedianLatency usual;
  private final Loop loop;
  private final Queue<Watched> queue = new ArrayDeque<>();
  private boolean sweepDue;
  private int watches;

  /** No reply counts as late before {@code slow}. */
  HedgeTimer(Scheduler scheduler, Loop loop, Duration slow) {
    Duration least = slow.dividedBy(USUAL_TIMES);
    usual = new MedianLatency(least, least.multipliedBy(MOST_STRETCH));
    this.scheduler = scheduler;
    this.loop = loop;
  }

  /** Runs {@code hedge} if the reply to a lookup of so many keys is late. */
  void ifSlow(CompletableFuture<?> reply, int keys, Runnable hedge) {
    int moreTurns = keys / KEYS_IN_TIME - 1;
    Runnable whenLate =
        moreTurns <= 0 ? hedge : () -> ifLaterStill(reply, slow().multipliedBy(moreTurns), hedge);
    watch(new Watched(scheduler.nanoTime(), reply, whenLate), keys <= KEYS_IN_TIME);
  }

  /** Runs {@code hedge} unless a reply that is late comes within a further span. */
  void ifLaterStill(CompletableFuture<?> reply, Duration span, Runnable hedge) {
    Watched watched = new Watched(scheduler.nanoTime(), reply, hedge);
    Futures.always(reply, scheduler.after(span, watched::hedgeIfUnanswered)::cancel);
  }

  private Duration slow() {
    return Duration.ofNanos(USUAL_TIMES * usual.nanos());
  }

  private synchronized void watch(Watched watched, boolean isUsual) {
    if (isUsual && ++watches % SAMPLE_EVERY == 0) {
      Futures.when(watched.reply, _ -> usual.record(scheduler.nanoTime() - watched.sent), _ -> {});
    }
    dropAnswered();
    queue.add(watched);
    if (!sweepDue) {
      sweepDue = true;
      loop.after(slow(), this::sweep);
    }
  }

  private void dropAnswered() {
    while (!queue.isEmpty() && queue.element().reply.isDone()) {
      queue.remove();
    }
  }

  private void sweep() {
    for (Watched late = nextLate(); late != null; late = nextLate()) {
      late.hedgeIfUnanswered();
    }
  }

  /** If none is late yet, sets the timer for the oldest. */
  private synchronized @Nullable Watched nextLate() {
    dropAnswered();
    sweepDue = !queue.isEmpty();
    if (!sweepDue) {
      return null;
    }
    long left = queue.element().sent + slow().toNanos() - scheduler.nanoTime();
    if (left <= 0) {
      return queue.remove();
    }
    loop.after(Duration.ofNanos(left), this::sweep);
    return null;
  }
}
