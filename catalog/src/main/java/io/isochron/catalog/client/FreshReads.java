package io.isochron.catalog.client;

import io.isochron.catalog.state.CatalogState;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.UsualTime;
import io.isochron.rpc.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets the reads of one loop share checks of freshness. A read is served by the first check to
 * succeed among those that began after it arrived. Checks overlap, so a read never waits for the
 * end of an earlier one. Thread-safe, though mostly only its loop takes the lock.
 */
final class FreshReads {
  /** How many checks begin in the time that one takes. So a catalog that is busy is asked less. */
  private static final int OVERLAP = 4;

  /** How often reads that still wait are checked for again, or timed out. */
  private static final Duration SWEEP = Duration.ofMillis(10);

  /** Reads with the same limit that arrived between the same two checks share a future. */
  private record Group(
      long firstCheck, Duration limit, long since, CompletableFuture<CatalogState> fresh) {}

  private final Freshness freshness;
  private final Follower follower;
  private final Scheduler clock;
  private final Loop loop;

  /** In order of arrival. A group leaves once it has its state, or has timed out. */
  private final Deque<Group> waiting = new ArrayDeque<>();

  private final UsualTime usual = new UsualTime(Duration.ofMillis(1), SWEEP);

  private long nextCheck;
  private long checkedAt;
  private boolean checkDue;
  private boolean sweepDue;

  FreshReads(Freshness freshness, Follower follower, Scheduler clock, Loop loop) {
    this.freshness = freshness;
    this.follower = follower;
    this.clock = clock;
    this.loop = loop;
    checkedAt = clock.nanoTime() - gapNanos();
  }

  /** The least time between two checks, which caps their rate. */
  private long gapNanos() {
    return usual.nanos() / OVERLAP;
  }

  synchronized CompletableFuture<CatalogState> fresh(Duration limit) {
    Group group = waiting.peekLast();
    if (group == null || group.firstCheck() != nextCheck || !group.limit().equals(limit)) {
      long now = clock.nanoTime();
      group = new Group(nextCheck, limit, now, new CompletableFuture<>());
      waiting.add(group);
      checkSoon(now);
      sweepSoon();
    }
    return group.fresh();
  }

  private void checkSoon(long now) {
    if (!checkDue) {
      checkDue = true;
      loop.after(Duration.ofNanos(Math.max(0, checkedAt + gapNanos() - now)), this::check);
    }
  }

  private void check() {
    long number;
    long began = clock.nanoTime();
    synchronized (this) {
      checkDue = false;
      checkedAt = began;
      number = nextCheck++;
    }
    Futures.when(
        follower.checkWith(freshness),
        index -> {
          usual.record(clock.nanoTime() - began);
          catchUp(number, index);
        },
        _ -> {});
  }

  private void catchUp(long check, long index) {
    if (follower.state().index() >= index) {
      serve(check);
    } else {
      Futures.always(follower.reach(index), () -> loop.after(Duration.ZERO, () -> serve(check)));
    }
  }

  private void serve(long check) {
    CatalogState state = follower.state();
    for (Group group = takeServedBy(check); group != null; group = takeServedBy(check)) {
      group.fresh().complete(state);
    }
  }

  private synchronized @Nullable Group takeServedBy(long check) {
    Group oldest = waiting.peek();
    return oldest != null && oldest.firstCheck() <= check ? waiting.remove() : null;
  }

  private void sweepSoon() {
    if (!sweepDue) {
      sweepDue = true;
      loop.after(SWEEP, this::sweep);
    }
  }

  private void sweep() {
    List<Group> late = new ArrayList<>();
    synchronized (this) {
      long now = clock.nanoTime();
      waiting.removeIf(group -> now - group.since() >= group.limit().toNanos() && late.add(group));
      sweepDue = false;
      if (!waiting.isEmpty()) {
        sweepSoon();
        if (now - checkedAt >= SWEEP.toNanos() / 2) {
          checkSoon(now);
        }
      }
    }
    for (Group group : late) {
      group
          .fresh()
          .completeExceptionally(
              SqlState.UNAVAILABLE.error(
                  "the catalog did not confirm the latest delta in time; check that a majority of its members is up"));
    }
  }
}
