package io.isochron.executor.exchange;

import io.isochron.core.run.Done;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;

/**
 * Shares a gateway's report threads equally among the users who want them. A job may run for
 * minutes, so a newcomer's jobs begin on spare threads, and the others rest for a part of their
 * time to make room on the cores. Thread-safe.
 */
final class ReportThreads {
  private static final class Share {
    final String user;
    final Queue<Job> queued = new ArrayDeque<>();
    int jobs;

    /** Queries that have long been at work on their own threads. */
    int leaders;

    /** When a thread last took one of its jobs. */
    long lastMove;

    Share(String user, long now) {
      this.user = user;
      lastMove = now;
    }
  }

  private final Scheduler scheduler;
  private final int threads;
  private final Map<String, Share> shares = new LinkedHashMap<>();
  private int jobs;
  private int onSpares;
  private int leaders;
  private volatile boolean isContested;

  ReportThreads(Scheduler scheduler) {
    this.scheduler = scheduler;
    threads = scheduler.threads(Scheduler.Pool.REPORT);
  }

  synchronized void start(String user, Job job) {
    shareOf(user).queued.add(job);
    dispatch();
  }

  synchronized void addLeaders(String user, int count) {
    Share share = shareOf(user);
    share.leaders += count;
    leaders += count;
    settle(share);
  }

  /** How long it is since a thread took one of the user's jobs. */
  synchronized Duration standstill(String user) {
    Share share = shares.get(user);
    return Duration.ofNanos(share == null ? 0 : scheduler.nanoTime() - share.lastMove);
  }

  /** How long each of the user's threads should rest, for each unit of time that it has worked. */
  double restRatio(String user) {
    if (!isContested) {
      return 0;
    }
    synchronized (this) {
      Share share = shares.get(user);
      if (share == null || shares.size() == 1) {
        return 0;
      }
      int own = share.jobs + share.leaders;
      double due = Math.max((double) threads / shares.size(), threads - (jobs + leaders - own));
      return Math.max(0, own / due - 1);
    }
  }

  private Share shareOf(String user) {
    return shares.computeIfAbsent(user, _ -> new Share(user, scheduler.nanoTime()));
  }

  private void settle(Share share) {
    if (share.jobs == 0 && share.leaders == 0 && share.queued.isEmpty()) {
      shares.remove(share.user);
    }
    dispatch();
  }

  private void dispatch() {
    isContested = shares.size() > 1;
    while (jobs < 2 * threads) {
      Share next =
          shares.values().stream()
              .filter(it -> !it.queued.isEmpty())
              .min(
                  Comparator.<Share>comparingInt(it -> it.jobs)
                      .thenComparingLong(it -> it.lastMove))
              .orElse(null);
      if (next == null || jobs >= threads && next.jobs >= Math.max(1, threads / shares.size())) {
        return;
      }
      run(next, next.queued.remove(), jobs - onSpares >= threads);
    }
  }

  private void run(Share share, Job job, boolean onSpare) {
    count(share, 1, onSpare);
    share.lastMove = scheduler.nanoTime();
    var _ =
        scheduler.compute(
            onSpare ? Scheduler.Pool.SPARE_REPORT : Scheduler.Pool.REPORT,
            () -> {
              try {
                job.run();
              } finally {
                ended(share, onSpare);
              }
              return Done.DONE;
            });
  }

  private synchronized void ended(Share share, boolean onSpare) {
    count(share, -1, onSpare);
    settle(share);
  }

  private void count(Share share, int more, boolean onSpare) {
    share.jobs += more;
    jobs += more;
    onSpares += onSpare ? more : 0;
  }
}
