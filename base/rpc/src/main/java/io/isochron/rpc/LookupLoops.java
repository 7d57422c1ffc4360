package io.isochron.rpc;

import io.isochron.core.run.Cores;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.List;

/**
 * The event loops that point reads pass through. Connections are spread over all of them, so a loop
 * that loses its core holds up few reads, and all work off a backlog together. Thread-safe.
 */
public final class LookupLoops {
  private final EventLoopGroup group;
  private final List<EventLoop> loops = new ArrayList<>();

  /** How many connections each loop has. Guarded by this. */
  private final int[] connections;

  public LookupLoops(int threads, Cores cores) {
    group = Transport.loops("net", threads, cores, Cores.Duty.LOOKUP);
    group.forEach(loop -> loops.add((EventLoop) loop));
    connections = new int[threads];
  }

  public EventLoopGroup group() {
    return group;
  }

  List<EventLoop> all() {
    return loops;
  }

  /** The loop with the fewest connections, which has one more until {@link #leave}. */
  public synchronized EventLoop join() {
    int emptiest = 0;
    for (int i = 1; i < connections.length; i++) {
      emptiest = connections[i] < connections[emptiest] ? i : emptiest;
    }
    connections[emptiest]++;
    return loops.get(emptiest);
  }

  public synchronized void leave(EventLoop loop) {
    connections[loops.indexOf(loop)]--;
  }
}
