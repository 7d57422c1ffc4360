package io.isochron.cli.kestrel;

import static io.isochron.core.error.Invariants.invariant;

import io.isochron.client.ConnectionSettings;
import io.isochron.client.Sql;
import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Point reads, in an open loop: they fall due at random moments whether or not earlier ones have
 * finished, and the first free connection of a pool takes each.
 */
public final class Readers implements AutoCloseable {
  /** A read that is this late fails without being sent, so that a backlog has a bound. */
  static final Duration PATIENCE = Duration.ofSeconds(30);

  private static final double MISSES = 0.05;
  private static final double BEING_WRITTEN = 0.25;

  /** The reads that fall due from {@code start} up to {@code end}, in nanoseconds of our clock. */
  private record Window(long start, long end, Latencies latencies) {}

  private final Workload workload;
  private final Judge judge;
  private final @Nullable Observer observer;
  private final double meanGapNanos;
  private final SplittableRandom schedule;
  private final long origin = System.nanoTime();
  private final List<Thread> threads = new ArrayList<>();

  /** When the read that each connection has taken falls due. */
  private final AtomicLongArray taken;

  private final AtomicReference<@Nullable String> firstFailure = new AtomicReference<>();
  private volatile Window window = new Window(0, 0, new Latencies());
  private volatile boolean closed;
  private long nextDue;

  /** Connects, and starts reading the latest version. The base must have been acknowledged. */
  public Readers(
      ConnectionSettings settings, Workload workload, Judge judge, int rate, int connections)
      throws SQLException {
    this(settings, workload, judge, rate, Collections.nCopies(connections, Source.LATEST));
  }

  /** The same, with a connection for each source. */
  public Readers(
      ConnectionSettings settings, Workload workload, Judge judge, int rate, List<Source> sources)
      throws SQLException {
    this(settings, workload, judge, rate, sources, 0, null);
  }

  /** The same for one of several clients, whose number decides its keys, moments and gateways. */
  public Readers(
      ConnectionSettings settings,
      Workload workload,
      Judge judge,
      int rate,
      List<Source> sources,
      int client,
      @Nullable Observer observer)
      throws SQLException {
    this.workload = workload;
    this.judge = judge;
    this.observer = observer;
    meanGapNanos = 1e9 / rate;
    schedule = new SplittableRandom(workload.seed() + client);
    taken = new AtomicLongArray(sources.size());
    for (int i = 0; i < sources.size(); i++) {
      int reader = i;
      Lookup lookup =
          new Lookup(settings, client * sources.size() + reader, workload, sources.get(i));
      SplittableRandom random = schedule.split();
      threads.add(
          Thread.ofPlatform()
              .daemon()
              .name("reader-" + i)
              .unstarted(() -> run(reader, lookup, random)));
    }
    nextDue = now();
    threads.forEach(Thread::start);
  }

  /** Starts a window, whose figures grow until {@link #endWindow}. */
  public Latencies beginWindow() {
    window = new Window(now(), Long.MAX_VALUE, new Latencies());
    return window.latencies();
  }

  /** Ends the window now, and waits for the reads that fell due within it. */
  public Latencies endWindow() {
    closeWindow();
    return awaitWindow();
  }

  public void closeWindow() {
    window = new Window(window.start(), now(), window.latencies());
  }

  /** Waits for the reads that fell due within the window, which must be closed. */
  public Latencies awaitWindow() {
    Window ended = window;
    for (int reader = 0; reader < taken.length(); reader++) {
      while (taken.get(reader) < ended.end()) {
        invariant(threads.get(reader).isAlive(), "every reader runs");
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
      }
    }
    return ended.latencies();
  }

  /** Why the first failed read failed, if any did. */
  public @Nullable String firstFailure() {
    return firstFailure.get();
  }

  private long now() {
    return System.nanoTime() - origin;
  }

  private synchronized long takeNext() {
    nextDue += (long) (schedule.nextExponential() * meanGapNanos);
    return nextDue;
  }

  private void run(int reader, Lookup lookup, SplittableRandom random) {
    try (lookup) {
      while (!closed) {
        long due = takeNext();
        taken.set(reader, due);
        long id = pick(random);
        for (long wait = due - now(); wait > 0 && !closed; wait = due - now()) {
          LockSupport.parkNanos(wait);
        }
        read(lookup, id, due);
      }
    } catch (SQLException e) {
      firstFailure.compareAndSet(null, Sql.describe(e));
    }
  }

  private void read(Lookup lookup, long id, long due) {
    long late = now() - due;
    if (observer != null && late > Observer.MOST_LATE.toNanos()) {
      observer.unsent(late);
      return;
    }
    try {
      if (late > PATIENCE.toNanos()) {
        throw new SQLException("the readers fell too far behind", SqlState.UNAVAILABLE.code());
      }
      long floor = judge.floor();
      lookup.send(id);
      long took = now() - due;
      if (observer != null) {
        observer.answered(lookup.gateway(), late, took - late);
      }
      lookup.check(judge, id, floor);
      record(due, latencies -> latencies.record(took));
    } catch (SQLException e) {
      firstFailure.compareAndSet(null, Sql.describe(e));
      record(due, Latencies::recordFailure);
      if (observer != null) {
        observer.failed(now() - due);
      }
    }
  }

  private void record(long due, Consumer<Latencies> outcome) {
    Window current = window;
    if (due >= current.start() && due < current.end()) {
      outcome.accept(current.latencies());
    }
  }

  /** A key that never exists, one that the next delta changes, or one of Zipf's hot keys. */
  private long pick(SplittableRandom random) {
    double kind = random.nextDouble();
    if (kind < MISSES) {
      return random.nextLong(Long.MAX_VALUE / 2, Long.MAX_VALUE);
    } else if (kind < MISSES + BEING_WRITTEN) {
      // Half are of the delta just acknowledged, which the engines may still be applying.
      int version = Math.max(1, judge.deltas().size() - random.nextInt(2));
      return workload.idOnLine(version, random.nextLong(workload.deltaRows()));
    }
    long rank = (long) Math.pow((double) workload.baseRows(), random.nextDouble()) - 1;
    return Dice.shuffle(workload.seed(), rank, workload.baseRows());
  }

  @Override
  public void close() {
    closed = true;
    threads.forEach(LockSupport::unpark);
    try {
      for (Thread thread : threads) {
        thread.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
