package io.isochron.executor.exchange;

import io.isochron.core.disk.Disk;
import io.isochron.core.run.Done;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The threads and the scratch space that a gateway's queries share. Each thread comes with the
 * memory of a task. Only so many reports run at once, and the others wait in line. Users get equal
 * parts of both. Thread-safe.
 */
public final class ReportPool {
  private static final Duration CHECK_EVERY = Duration.ofMillis(20);

  /** A report whose client has asked for nothing for this long gives up its turn to the line. */
  private static final Duration LONGEST_IDLE = Duration.ofMillis(200);

  /** What a report may need outside the pool's threads: a join's table, and one task put aside. */
  private static final long BYTES_A_REPORT = 48 << 20;

  /** When no thread has come free for this long, a query does its jobs on its own. */
  private static final Duration LONGEST_STANDSTILL = Duration.ofMillis(500);

  /** A thread works for this long before it looks at whether other users are owed its core. */
  private static final Duration SLICE = Duration.ofMillis(10);

  /** Bounds how late a resting thread sees a cancellation. */
  private static final Duration LONGEST_REST = Duration.ofMillis(250);

  private static final long NEVER = Long.MIN_VALUE;
  private static final int MOST_REPORTS = 64;
  private static final long BUSY = Long.MIN_VALUE;

  private final Scheduler scheduler;
  private final Scratch scratch;
  private final Sizes sizes;
  private final int threads;
  private final ReportTurns<Lease> turns;
  private final ReportThreads workers;

  /**
   * A pool in which so many reports run at once, each on up to so many threads.
   *
   * @param scheduler must fail only the request whose work throws
   */
  public ReportPool(Scheduler scheduler, Scratch scratch, Sizes sizes, int threads, int reports) {
    this.scheduler = scheduler;
    this.scratch = scratch;
    this.sizes = sizes;
    this.threads = threads;
    turns = new ReportTurns<>(reports);
    workers = new ReportThreads(scheduler);
  }

  /** The pool of a gateway that has this disk, and lets a query hold so many bytes. */
  public static ReportPool of(Scheduler scheduler, Disk disk, long queryBytes) {
    return new ReportPool(
        scheduler,
        new Scratch(disk.folder("scratch")),
        Sizes.STANDARD,
        scheduler.threads(Scheduler.Pool.REPORT),
        Math.clamp(queryBytes / BYTES_A_REPORT, 1, MOST_REPORTS));
  }

  /** The resources of some work that needs only scratch space. */
  public Resources lease() {
    return lease(ReportUser.NOBODY);
  }

  /** The resources of one run of a query. */
  public Resources lease(ReportUser user) {
    return new Lease(user);
  }

  /** How many more reports could run at once. */
  public int freeTurns() {
    return turns.free();
  }

  private final class Lease implements Resources {
    private final ReportUser user;
    private final Queue<Scratch.File> files = new ConcurrentLinkedQueue<>();
    private volatile boolean isReport;
    private volatile long idleSince = BUSY;
    private volatile @Nullable Thread helper;
    private Runnable helperCheck = () -> {};
    private boolean hasHelped;

    /** Whether the query's own thread is waiting for its jobs, or for a turn. */
    private volatile boolean isWaiting;

    /** Whether that thread counts among its user's. Changed under this lease's lock. */
    private volatile boolean isCounted;

    private boolean isClosed;
    private long leaderLookedAt = NEVER;

    Lease(ReportUser user) {
      this.user = user;
    }

    @Override
    public Sizes sizes() {
      return sizes;
    }

    @Override
    public int threads() {
      return threads;
    }

    @Override
    public Job start(Runnable work) {
      Job job = new Job(scheduler, work);
      workers.start(user.name(), job);
      return job;
    }

    @Override
    public void awaitAny(List<Job> jobs, Runnable check) {
      CompletableFuture<?> any =
          CompletableFuture.anyOf(
              jobs.stream().map(Job::outcome).toArray(CompletableFuture<?>[]::new));
      try {
        setWaiting(true);
        while (!scheduler.awaitDone(
            any, hasHelped && isStuck(jobs) ? Duration.ZERO : CHECK_EVERY)) {
          check.run();
          if (isStuck(jobs)) {
            help(jobs.getFirst(), check);
            setWaiting(true);
          }
        }
      } finally {
        setWaiting(false);
      }
    }

    private boolean isStuck(List<Job> jobs) {
      return jobs.stream().allMatch(Job::isQueued)
          && workers.standstill(user.name()).compareTo(LONGEST_STANDSTILL) > 0;
    }

    private void setWaiting(boolean waiting) {
      isWaiting = waiting;
      if (waiting) {
        count(false);
      }
    }

    private void count(boolean counted) {
      if (counted != isCounted) {
        synchronized (this) {
          if (counted != isCounted && !(counted && isClosed)) {
            isCounted = counted;
            workers.addLeaders(user.name(), counted ? 1 : -1);
          }
        }
      }
    }

    @Override
    public void paceLeader() {
      // An event loop may run a small query, and must never rest.
      if (!isWaiting && idleSince == BUSY && Thread.currentThread().isVirtual()) {
        long now = scheduler.nanoTime();
        if (leaderLookedAt == NEVER) {
          leaderLookedAt = now;
        } else if (now - leaderLookedAt > SLICE.toNanos()) {
          leaderLookedAt = isCounted ? rest(leaderLookedAt) : now;
          count(true);
        }
      }
    }

    @Override
    public Runnable newPace() {
      return new Runnable() {
        private long lookedAt = NEVER;

        @Override
        public void run() {
          if (Thread.currentThread().equals(helper)) {
            helperCheck.run();
          } else if (lookedAt == NEVER) {
            lookedAt = scheduler.nanoTime();
          } else if (scheduler.nanoTime() - lookedAt > SLICE.toNanos()) {
            lookedAt = rest(lookedAt);
          }
        }
      };
    }

    /** Leaves other users their part of the time since a moment. Returns when it has. */
    private long rest(long since) {
      long nanos = (long) ((scheduler.nanoTime() - since) * workers.restRatio(user.name()));
      if (nanos > 0) {
        scheduler.sleep(Duration.ofNanos(Math.min(nanos, LONGEST_REST.toNanos())));
      }
      return scheduler.nanoTime();
    }

    /** The job's memory then comes with the query's turn, and not with a thread. */
    private void help(Job job, Runnable check) {
      admit(check);
      setWaiting(false);
      hasHelped = true;
      helperCheck = check;
      helper = Thread.currentThread();
      try {
        job.run();
      } finally {
        helper = null;
      }
    }

    @Override
    public void admit(Runnable check) {
      if (turns.has(this)) {
        return;
      }
      isReport = true;
      try {
        setWaiting(true);
        user.awaitAllowance();
        awaitTurn(check);
      } finally {
        setWaiting(false);
      }
    }

    private void awaitTurn(Runnable check) {
      CompletableFuture<Done> turn = turns.take(this, user.name());
      user.setWaiting(true);
      try {
        // Each wait hangs a callback on the future, so a long one checks less often.
        while (!scheduler.awaitDone(turn, CHECK_EVERY.multipliedBy(5))) {
          check.run();
          turns.dismiss(it -> it.isLongIdle() || it.user.waitsForLock());
        }
      } catch (RuntimeException e) {
        turns.leave(this);
        throw e;
      } finally {
        user.setWaiting(false);
      }
    }

    private boolean isLongIdle() {
      long since = idleSince;
      return since != BUSY && scheduler.nanoTime() - since > LONGEST_IDLE.toNanos();
    }

    @Override
    public void setIdle(boolean idle) {
      if (idle) {
        count(false);
      } else if (isReport) {
        user.awaitAllowance(); // Each fetch from a cursor is a statement of its own.
      }
      if (isReport) {
        idleSince = idle ? scheduler.nanoTime() : BUSY;
      }
    }

    @Override
    public boolean hasScratch() {
      return true;
    }

    @Override
    public Scratch.File newFile() {
      Scratch.File file = scratch.newFile();
      files.add(file);
      return file;
    }

    @Override
    public long spilledBytes() {
      return files.stream().mapToLong(Scratch.File::size).sum();
    }

    @Override
    public void close() {
      synchronized (this) {
        isClosed = true;
        count(false);
      }
      if (isReport) {
        turns.leave(this);
      }
      files.forEach(Scratch.File::close);
    }
  }
}
