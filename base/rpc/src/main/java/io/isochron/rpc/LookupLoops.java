package io.isochron.rpc;

import io.isochron.core.run.Cores;
import io.isochron.core.run.Linux;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The event loops that point reads pass through. Connections share as few of them as the load
 * needs, since waking a thread costs more than a read does, and a busy loop is mostly awake. Each
 * connection takes a number, and moves to that number's {@link #seat} when it can. Thread-safe.
 */
public final class LookupLoops {
  private static final Duration PERIOD = Duration.ofMillis(25);

  /** Longer than most gaps between messages, in loops that have enough work to poll. */
  private static final long POLL_NANOS = 500_000;

  private final Cores cores;
  private final List<Polling> pollings = new ArrayList<>();
  private final PollingRule pollingRule;
  private final EventLoopGroup group;
  private final List<EventLoop> loops = new ArrayList<>();
  private final AtomicLongArray threadIds;
  private final AtomicInteger numbers = new AtomicInteger();
  private final LoopCount count;
  private volatile int inUse = 1;
  private volatile long pollNanos;

  // Used by the first loop.
  private long measuredAt = System.nanoTime();
  private long workedNanos;
  private long displacedNanos;
  private boolean areHeld;

  public LookupLoops(int threads, Cores cores) {
    this.cores = cores;
    pollingRule = new PollingRule(cores.sparedCount(), Linux::runnableThreads);
    group =
        Transport.loops(
            "net",
            threads,
            () -> {
              pollings.add(new Polling(this::pollNanos));
              return pollings.getLast();
            });
    count = new LoopCount(threads);
    threadIds = new AtomicLongArray(threads);
    for (var loop : group) {
      int index = loops.size();
      loops.add((EventLoop) loop);
      loop.execute(
          () -> {
            cores.place(Cores.Duty.LOOKUP);
            threadIds.set(index, Thread.currentThread().threadId());
          });
    }
    if (threads > 1) {
      long period = PERIOD.toNanos();
      var _ =
          loops
              .getFirst()
              .scheduleWithFixedDelay(this::measure, period, period, TimeUnit.NANOSECONDS);
    }
  }

  public EventLoopGroup group() {
    return group;
  }

  List<EventLoop> all() {
    return loops;
  }

  public int nextNumber() {
    return numbers.getAndIncrement();
  }

  /** Where a connection belongs just now. */
  public EventLoop seat(int number) {
    return loops.get(indexOf(number));
  }

  /** Seats connections on so many loops, until the load is next measured. */
  public void use(int loopCount) {
    inUse = loopCount;
  }

  /** How long a loop now stays awake after an event. */
  long pollNanos() {
    return pollNanos;
  }

  int indexOf(long number) {
    return Math.floorMod(number, inUse);
  }

  private void measure() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long worked = 0;
    long displaced = 0;
    for (int i = 0; i < loops.size(); i++) {
      long id = threadIds.get(i);
      worked += id == 0 ? 0 : threads.getThreadCpuTime(id) - pollings.get(i).vainNanos();
      displaced += pollings.get(i).displacedNanos();
    }
    long now = System.nanoTime();
    double period = (double) (now - measuredAt);
    double busy = (worked - workedNanos) / period;
    use(count.after(busy));
    poll(
        cores.sparesMany()
            && pollingRule.after(busy, (displaced - displacedNanos) / period / inUse));
    workedNanos = worked;
    displacedNanos = displaced;
    measuredAt = now;
  }

  /**
   * A loop that polled beside bulk work would give it the core, and not be woken to take it back.
   */
  private void poll(boolean polls) {
    boolean holds = polls && pollingRule.fitOnSparedCores(inUse);
    if (holds != areHeld) {
      areHeld = holds;
      loops.forEach(loop -> loop.execute(() -> cores.holdToSpared(holds)));
    }
    pollNanos = polls ? POLL_NANOS : 0;
  }
}
