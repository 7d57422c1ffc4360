package io.isochron.loader.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which of a write's parts are sent, by which tries, and which are worth another try elsewhere.
 * Thread-safe.
 *
 * @param <C> a connection
 */
final class Parts<C> {
  /** At once, for one part. */
  private static final int MOST_RIVALS = 3;

  /** A shorter wait may be a collection of garbage, or cold code. */
  private static final long LEAST_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  /** A try is late if it is set to take so many times as long as the slowest elsewhere. */
  private static final int LATE = 3;

  /** One try at one part. */
  static final class Try<C> {
    final int part;
    final C connection;
    private final String gateway;

    // Guarded by the parts.
    private @Nullable Pace pace;
    private long beganAt;

    private Try(int part, C connection, String gateway) {
      this.part = part;
      this.connection = connection;
      this.gateway = gateway;
    }
  }

  /** How a try is getting on. */
  interface Pace {
    long readBytes();

    /** How long its gateway has kept it waiting. A piece that is slow to read is so anywhere. */
    long waitedNanos();
  }

  private record Finished(String gateway, long bytes, long nanos) {}

  private final long[] bytes;
  private final LongSupplier clock;
  private final CountDownLatch left;

  // Guarded by this.
  private final boolean[] isDone;

  /** Whether a further try has been called for, and has no connection yet. */
  private final boolean[] isCalledFor;

  private final List<Try<C>> running = new ArrayList<>();
  private final List<Finished> finished = new ArrayList<>();
  private int taken;

  /** Takes about how large each part is. */
  Parts(long[] bytes, LongSupplier clock) {
    this.bytes = bytes;
    this.clock = clock;
    isDone = new boolean[bytes.length];
    isCalledFor = new boolean[bytes.length];
    left = new CountDownLatch(bytes.length);
  }

  /** A part that nobody has taken yet, or -1. */
  synchronized int take() {
    return taken < bytes.length ? taken++ : -1;
  }

  /** Null if the part is done. */
  synchronized @Nullable Try<C> begin(int part, C connection, String gateway) {
    isCalledFor[part] = false;
    if (isDone[part]) {
      return null;
    }
    running.add(new Try<>(part, connection, gateway));
    return running.getLast();
  }

  /** It has got its turn to send. */
  synchronized void time(Try<C> one, Pace pace) {
    one.pace = pace;
    one.beganAt = clock.getAsLong();
  }

  /** Marks a try's part as done, and returns the other tries at it. Null if it was done already. */
  synchronized @Nullable List<Try<C>> finish(Try<C> one, boolean hasWon) {
    if (!running.remove(one)) {
      return null;
    }
    if (hasWon) {
      finished.add(new Finished(one.gateway, bytes[one.part], clock.getAsLong() - one.beganAt));
    }
    isDone[one.part] = true;
    left.countDown();
    List<Try<C>> rivals = triesAt(one.part);
    running.removeAll(rivals);
    return rivals;
  }

  /** Returns whether the part is left to this try's sender. */
  synchronized boolean fail(Try<C> one) {
    running.remove(one);
    return !isDone[one.part] && !isCalledFor[one.part] && triesAt(one.part).isEmpty();
  }

  /** The try that was called for cannot begin. Returns whether the part does without it. */
  synchronized boolean forgo(int part) {
    isCalledFor[part] = false;
    return isDone[part] || !triesAt(part).isEmpty();
  }

  synchronized boolean isDone(int part) {
    return isDone[part];
  }

  synchronized boolean hasTries() {
    return !running.isEmpty();
  }

  /** Returns whether all are done. */
  boolean await(Duration most) throws InterruptedException {
    return left.await(most.toNanos(), TimeUnit.NANOSECONDS);
  }

  private List<Try<C>> triesAt(int part) {
    List<Try<C>> tries = new ArrayList<>();
    for (Try<C> each : running) {
      if (each.part == part) {
        tries.add(each);
      }
    }
    return tries;
  }

  /**
   * The tries of each part that now needs another. The caller must {@link #begin} that.
   *
   * @param lags whether a connection's gateway is slow to answer anything
   */
  synchronized List<List<Try<C>>> overdue(int gateways, Predicate<C> lags) {
    List<List<Try<C>>> overdue = new ArrayList<>();
    for (Try<C> each : running) {
      List<Try<C>> tries = triesAt(each.part);
      boolean isDue = !isCalledFor[each.part] && tries.size() < Math.min(gateways, MOST_RIVALS);
      for (Try<C> rival : tries) {
        isDue = isDue && (lags.test(rival.connection) || isLate(rival));
      }
      if (isDue) {
        isCalledFor[each.part] = true;
        overdue.add(tries);
      }
    }
    return overdue;
  }

  /** Only other gateways' tries are a measure, so overload of all makes none late. */
  private boolean isLate(Try<C> one) {
    long waited = one.pace == null ? 0 : one.pace.waitedNanos();
    if (one.pace == null || waited < LEAST_WAIT_NANOS) {
      return false;
    }
    double size = Math.max(1, bytes[one.part]);
    double usual = -1;
    for (Finished other : finished) {
      if (!other.gateway.equals(one.gateway)) {
        usual = Math.max(usual, other.nanos * Math.max(1, size / Math.max(1, other.bytes)));
      }
    }
    double share = Math.min(1, one.pace.readBytes() / size);
    return usual >= 0 && waited > usual && waited > LATE * usual * share;
  }
}
