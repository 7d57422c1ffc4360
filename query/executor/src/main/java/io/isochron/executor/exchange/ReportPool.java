package io.isochron.executor.exchange;

import io.isochron.core.disk.Disk;
import io.isochron.core.run.Done;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.Turns;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The threads and the scratch space that a gateway's queries share. Each thread comes with the
 * memory of a task. Only so many reports run at once, and the others wait in line. Thread-safe.
 */
public final class ReportPool {
  private static final Duration CHECK_EVERY = Duration.ofMillis(20);

  /** A report whose client has asked for nothing for this long gives up its turn to the line. */
  private static final Duration LONGEST_IDLE = Duration.ofMillis(200);

  /** What a report may need outside the pool's threads: a join's table, and one task put aside. */
  private static final long BYTES_A_REPORT = 48 << 20;

  /** When no thread has come free for this long, a query does its jobs on its own. */
  private static final Duration LONGEST_STANDSTILL = Duration.ofMillis(500);

  private static final int MOST_REPORTS = 64;
  private static final long BUSY = Long.MIN_VALUE;

  private final Scheduler scheduler;
  private final Scratch scratch;
  private final Sizes sizes;
  private final int threads;
  private final int reports;
  private final Turns turns;

  /** When a thread last took a job. */
  private volatile long lastMove;

  /** The queries that have a turn. Guarded by this. */
  private final Set<Lease> admitted = new LinkedHashSet<>();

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
    this.reports = reports;
    turns = new Turns(reports);
    lastMove = scheduler.nanoTime();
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

  /** The resources of one run of a query. */
  public Resources lease() {
    return new Lease();
  }

  /** How many more reports could run at once. */
  public synchronized int freeTurns() {
    return reports - admitted.size();
  }

  private synchronized boolean isAdmitted(Lease lease) {
    return admitted.contains(lease);
  }

  private synchronized void enter(Lease lease) {
    admitted.add(lease);
  }

  private void dismiss(Predicate<Lease> which) {
    int leaving;
    synchronized (this) {
      int before = admitted.size();
      admitted.removeIf(which);
      leaving = before - admitted.size();
    }
    for (int i = 0; i < leaving; i++) {
      turns.giveBack();
    }
  }

  private final class Lease implements Resources {
    private final Queue<Scratch.File> files = new ConcurrentLinkedQueue<>();
    private volatile boolean isReport;
    private volatile long idleSince = BUSY;
    private volatile @Nullable Thread helper;
    private Runnable helperCheck = () -> {};
    private boolean hasHelped;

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
      var _ =
          scheduler.compute(
              Scheduler.Pool.REPORT,
              () -> {
                lastMove = scheduler.nanoTime();
                job.run();
                return Done.DONE;
              });
      return job;
    }

    @Override
    public void awaitAny(List<Job> jobs, Runnable check) {
      CompletableFuture<?> any =
          CompletableFuture.anyOf(
              jobs.stream().map(Job::outcome).toArray(CompletableFuture<?>[]::new));
      while (!scheduler.awaitDone(any, isStuck(jobs) && hasHelped ? Duration.ZERO : CHECK_EVERY)) {
        check.run();
        if (isStuck(jobs)) {
          help(jobs.getFirst(), check);
        }
      }
    }

    private boolean isStuck(List<Job> jobs) {
      return scheduler.nanoTime() - lastMove > LONGEST_STANDSTILL.toNanos()
          && jobs.stream().allMatch(Job::isQueued);
    }

    /** The job's memory then comes with the query's turn, and not with a thread. */
    private void help(Job job, Runnable check) {
      admit(check);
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
    public void checkIfHelping() {
      if (Thread.currentThread().equals(helper)) {
        helperCheck.run();
      }
    }

    @Override
    public void admit(Runnable check) {
      if (isAdmitted(this)) {
        return;
      }
      isReport = true;
      CompletableFuture<Done> turn = turns.take();
      try {
        // Each wait hangs a callback on the future, so a long one checks less often.
        while (!scheduler.awaitDone(turn, CHECK_EVERY.multipliedBy(5))) {
          check.run();
          dismiss(Lease::isLongIdle);
        }
      } catch (RuntimeException e) {
        turns.abandon(turn);
        throw e;
      }
      enter(this);
    }

    private boolean isLongIdle() {
      long since = idleSince;
      return since != BUSY && scheduler.nanoTime() - since > LONGEST_IDLE.toNanos();
    }

    @Override
    public void setIdle(boolean idle) {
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
      if (isReport) {
        dismiss(this::equals);
      }
      files.forEach(Scratch.File::close);
    }
  }
}
