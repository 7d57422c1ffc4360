package io.isochron.core.run;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Where protocol code gets its threads, clocks and random numbers.
 *
 * <p>Such code is written in blocking style. It stays repeatable under simulation if it waits only
 * through this interface, {@link Futures#join}, {@link Signal} or a {@code ReentrantLock}, never
 * waits inside {@code synchronized}, and never iterates in an order that varies between runs, as
 * {@code Set.of}, {@code Map.of} and identity hashes do.
 *
 * <p>A task that throws an {@link IsochronException} fails its future. Any other exception is a
 * broken invariant, and also goes to {@link #halt}, unless the task was given to {@link
 * #forRequests}.
 */
public interface Scheduler {
  /**
   * Pools of threads for work that keeps a core or a disk busy, so that no kind starves another.
   */
  enum Pool {
    /** Key lookups that have to read a disk. */
    LOOKUP,
    /** Scans and query fragments. */
    QUERY,
    /** The tasks of a gateway's joins, groups and sorts, which also wait for scans. */
    REPORT,
    /** Those of a user who finds that other users' tasks keep all of {@link #REPORT}. */
    SPARE_REPORT,
    /** Encoding, staging and applying writes. */
    WRITE,
    /** {@link StepsAhead} of a rebuild, for which any core that is free will do. */
    AHEAD,
    /** Waiting for the disk to sync. */
    SYNC,
    /** Work that waits for the cold store, which may be slow or away. */
    COLD,
    /** Key lookups that wait for it. */
    COLD_LOOKUP,
    /** Moves of history, which also wait for it. */
    ARCHIVE,
    /** Checkpoints, merges, rebuilds and scrubbing. */
    BACKGROUND
  }

  /** Something set to happen later. */
  interface Timer {
    void cancel();
  }

  /** How many cores the machine has. */
  default int cores() {
    return 2;
  }

  /** How many tasks of a pool can run at once. */
  default int threads(Pool pool) {
    return 2;
  }

  /** A clock for measuring spans, which never steps back. */
  long nanoTime();

  /** The time of day, which may step either way. No promise rests on it. */
  Instant now();

  /** Random numbers for the calling thread. Not for secrets. */
  RandomGenerator random();

  /** Runs a task that mostly waits, on a virtual thread. */
  <T> CompletableFuture<T> spawn(Supplier<T> task);

  /** Runs a task that keeps its thread busy. It must not wait for another task of the same pool. */
  <T> CompletableFuture<T> compute(Pool pool, Supplier<T> task);

  /** Runs a short action, which must not block, after a delay. */
  Timer after(Duration delay, Runnable action);

  /**
   * Waits while other spawned tasks want a core. None is preempted, so long work must call this.
   */
  default void giveWay() {}

  /** Stops this node, because carrying on could give a wrong answer. */
  void halt(Throwable cause);

  /** Records a bug that has cost only a request. */
  void report(Throwable bug);

  /**
   * The error for a request whose own work threw this. A bug there has harmed nothing that others
   * share, and if it stopped the node, the request's retries would stop all the others too.
   */
  default IsochronException errorFor(Throwable thrown) {
    Throwable cause = Futures.unwrap(thrown);
    if (cause instanceof IsochronException expected) {
      return expected;
    }
    if (cause instanceof VirtualMachineError && !(cause instanceof StackOverflowError)) {
      halt(cause);
    } else {
      report(cause);
    }
    return SqlState.INTERNAL.error(
        "internal error: " + cause + "; the node's log has the trace to report", cause);
  }

  /** Does a request's own work here and now, and throws nothing but its {@link #errorFor}. */
  default <T> T contain(Supplier<T> work) {
    try {
      return work.get();
    } catch (RuntimeException | Error e) {
      throw errorFor(e);
    }
  }

  /**
   * The same threads, for code that changes no state that the node must keep right: statements,
   * reads, and calls to the cold store. What it spawns or computes is {@link #contain}ed.
   */
  default Scheduler forRequests() {
    return new RequestScheduler(this);
  }

  /** Spawns a task that nobody waits for, and so must deal with its own errors. */
  default void start(Runnable task) {
    Futures.onFailure(spawn(Futures.asSupplier(task)), this::halt);
  }

  /** Runs a task in a pool, and waits for it. */
  default <T> T call(Pool pool, Supplier<T> task) {
    return Futures.join(compute(pool, task));
  }

  /** Runs a task in a pool, and waits for it. */
  default void run(Pool pool, Runnable task) {
    call(pool, Futures.asSupplier(task));
  }

  /** Completes after a span, or at once if that is zero. */
  default CompletableFuture<Done> pause(Duration span) {
    CompletableFuture<Done> over = new CompletableFuture<>();
    if (span.isZero()) {
      over.complete(Done.DONE);
    } else {
      after(span, () -> over.complete(Done.DONE));
    }
    return over;
  }

  default void sleep(Duration span) {
    awaitDone(new CompletableFuture<Done>(), span);
  }

  /** Waits at most {@code limit} for a future to succeed or fail. Returns whether it has. */
  default boolean awaitDone(CompletableFuture<?> future, Duration limit) {
    if (!future.isDone()) {
      CompletableFuture<Done> wake = new CompletableFuture<>();
      Timer timer = after(limit, () -> wake.complete(Done.DONE));
      Futures.always(future, () -> wake.complete(Done.DONE));
      wake.join();
      timer.cancel();
    }
    return future.isDone();
  }

  default Deadline deadline(Duration span) {
    return new Deadline(this, nanoTime() + span.toNanos());
  }
}
