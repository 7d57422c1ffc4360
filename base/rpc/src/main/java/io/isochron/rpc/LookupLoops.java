package io.isochron.rpc;

import io.isochron.core.run.Cores;
import io.isochron.core.run.OwnCores;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.SingleThreadEventExecutor;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.LongToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The event loops that point reads pass through. Connections are spread over all of them, so a loop
 * that loses its core holds up few reads, or else over as few as {@link #followLoad will do}.
 * Thread-safe.
 */
public final class LookupLoops {
  /** The first so many loops, and how many connections have joined each. */
  private static final class Seating {
    /** Guarded by the loops. */
    final int[] connections;

    Seating(int loops) {
      connections = new int[loops];
    }
  }

  /** One connection's place. Only its loop may use it. */
  public final class Seat {
    private Seating among;
    private int number;

    private Seat() {
      among = take();
    }

    /** Where the connection should be now. It asks after each read, and moves when it can. */
    public EventLoop loop() {
      if (demand != null && System.nanoTime() - reviewAt > 0) {
        review();
      }
      if (!among.equals(seating)) {
        among = take();
      }
      return loops.get(number);
    }

    /** Its own loop, unless another is emptier. Idle connections never count again. */
    private Seating take() {
      synchronized (LookupLoops.this) {
        int[] connections = seating.connections;
        int emptiest = 0;
        for (int i = 1; i < connections.length; i++) {
          emptiest = connections[i] < connections[emptiest] ? i : emptiest;
        }
        if (number >= connections.length || connections[number] > connections[emptiest]) {
          number = emptiest;
        }
        connections[number]++;
        return seating;
      }
    }

    public void leave() {
      synchronized (LookupLoops.this) {
        among.connections[number]--;
      }
    }
  }

  private final EventLoopGroup group;
  private final List<EventLoop> loops = new ArrayList<>();
  private final List<Polling> pollings;
  private volatile Seating seating;
  private volatile @Nullable LongToIntFunction demand;
  private volatile long reviewAt;

  public LookupLoops(int threads, Cores cores) {
    pollings = Stream.generate(Polling::new).limit(threads).toList();
    group = Transport.loops("net", threads, pollings.iterator()::next);
    for (EventExecutor loop : group) {
      Polling polling = pollings.get(loops.size());
      loops.add((EventLoop) loop);
      loop.execute(
          () -> {
            cores.place(Cores.Duty.LOOKUP);
            polling.runsOn(Cores.callingThread());
          });
    }
    seating = new Seating(threads);
  }

  public EventLoopGroup group() {
    return group;
  }

  /** Each loop, in the order in which a rising load takes them into use. */
  public List<OwnCores.Loop> pollable() {
    return List.copyOf(pollings);
  }

  List<EventLoop> all() {
    return loops;
  }

  /** From now on uses only as many as the load needs. For loops that get a core at once. */
  public void followLoad() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    if (threads.isThreadCpuTimeSupported()) {
      long[] ids =
          loops.stream()
              .mapToLong(loop -> ((SingleThreadEventExecutor) loop).threadProperties().id())
              .toArray();
      IntToLongFunction worked =
          loop -> threads.getThreadCpuTime(ids[loop]) - pollings.get(loop).polledNanos();
      follow(new LoopDemand(ids.length, worked, System.nanoTime())::loopsAt);
    }
  }

  /** From now on uses as many as this wants at a time. */
  public synchronized void follow(LongToIntFunction wanted) {
    seating = new Seating(1);
    reviewAt = System.nanoTime() + LoopDemand.SPAN_NANOS;
    demand = wanted;
  }

  private synchronized void review() {
    long now = System.nanoTime();
    LongToIntFunction wanted = demand;
    if (wanted != null && now - reviewAt > 0) {
      reviewAt = now + LoopDemand.SPAN_NANOS;
      int count = wanted.applyAsInt(now);
      if (count != seating.connections.length) {
        seating = new Seating(count);
      }
    }
  }

  /** Counts one more connection, until it leaves. */
  public Seat join() {
    return new Seat();
  }
}
