package io.isochron.testkit.sim;

import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Simulated time, and a queue of everything that is due to happen in it. One real thread runs all
 * of it, so a seed replays exactly. Only one world may run in a JVM at a time: contention on a lock
 * that they share, such as the logger's, would wake a thread at an unrepeatable moment.
 */
public final class SimWorld {
  /**
   * Something that a process will do. It is dropped if the process dies, and waits if it pauses.
   */
  record Event(long time, long number, SimProcess process, Runnable action) {}

  private final SplittableRandom random;
  private final Queue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::time).thenComparingLong(Event::number));
  private long now;
  private long lastNumber;
  private long fingerprint;
  private @Nullable AssertionError failure;

  public SimWorld(long seed) {
    random = new SplittableRandom(seed);
  }

  public SplittableRandom random() {
    return random;
  }

  public long nanoTime() {
    return now;
  }

  /** Sums up the order and times of all that has happened, to show that two runs were the same. */
  public long fingerprint() {
    return fingerprint;
  }

  public SimProcess newProcess(String name) {
    return new SimProcess(this, name);
  }

  /**
   * Runs the world until a script, which runs in a process of its own, returns.
   *
   * @throws AssertionError if the script throws, a process halts, or simulated time runs out
   */
  public void run(Duration limit, Consumer<Scheduler> script) {
    SimProcess director = newProcess("script");
    AtomicBoolean returned = new AtomicBoolean();
    director.start(
        () -> {
          script.accept(director);
          returned.set(true);
        });
    long end = now + limit.toNanos();
    Thread.UncaughtExceptionHandler before = Thread.currentThread().getUncaughtExceptionHandler();
    try {
      while (!returned.get()) {
        Event event = events.poll();
        if (event == null || event.time > end) {
          throw new AssertionError("the script was still waiting after " + Duration.ofNanos(now));
        }
        now = Math.max(now, event.time);
        fingerprint = fingerprint * 31 + (now ^ event.number);
        event.process.deliver(event);
        if (failure != null) {
          throw failure;
        }
      }
    } finally {
      Thread.currentThread().setUncaughtExceptionHandler(before);
    }
  }

  void schedule(long delayNanos, SimProcess process, Runnable action) {
    events.add(new Event(now + delayNanos, ++lastNumber, process, action));
  }

  /** A delay that is usually below {@code typical}, and now and then a hundred times longer. */
  long delay(Duration typical) {
    return random.nextLong(1 + typical.toNanos() * (random.nextInt(200) == 0 ? 100 : 1));
  }

  void fail(SimProcess process, Throwable cause) {
    if (failure == null) {
      failure =
          new AssertionError(
              "%s stopped at %s: %s".formatted(process.name(), Duration.ofNanos(now), cause),
              cause);
    }
  }
}
