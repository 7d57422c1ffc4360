package io.isochron.core.run;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Threads for Linux's idle scheduling class, which lose their core at once to any other thread that
 * wakes. Other programs could so starve them for ever, and with them every safepoint. They are
 * therefore in the class only while the spared cores have time left, and they get some themselves.
 */
final class IdleClass {
  private static final Duration WATCH = Duration.ofMillis(250);
  private static final Duration REPRIEVE = Duration.ofSeconds(5);

  /** Threads that want a core and get less than one part in this many are starving. */
  private static final int LEAST_SHARE = 16;

  /** Spared cores that are idle for less than one part in this many show an overloaded machine. */
  private static final int LEAST_IDLE = 20;

  private static final class Member {
    final Thread thread = Thread.currentThread();
    long cpuNanos;
    boolean wasRunnable;
  }

  private final BitSet spared;

  // Guarded by this.
  private final Map<Integer, Member> members = new HashMap<>();
  private Set<Integer> known = Set.of();
  private boolean entered;

  private IdleClass(BitSet spared) {
    this.spared = spared;
  }

  /** Null unless the class can be left again, which takes root or a raised limit on niceness. */
  static @Nullable IdleClass start(BitSet spared) {
    boolean canBeLeft =
        CompletableFuture.supplyAsync(
                () ->
                    Linux.setIdleClass(Linux.CALLER, true)
                        && Linux.setIdleClass(Linux.CALLER, false),
                trial -> Thread.ofPlatform().daemon().start(trial))
            .join();
    if (!canBeLeft) {
      return null;
    }
    IdleClass idle = new IdleClass(spared);
    Thread.ofPlatform().daemon().name("idle-class").start(idle::watch);
    return idle;
  }

  /** Adds the calling thread, which must never end. */
  void join() {
    int id = Linux.threadId();
    boolean enters;
    synchronized (this) {
      members.put(id, new Member());
      enters = entered;
    }
    // Outside the lock, which a starved thread would keep from the watcher.
    Linux.setIdleClass(Linux.CALLER, enters);
  }

  private void watch() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long last = System.nanoTime();
    long troubleAt = last - REPRIEVE.toNanos();
    Linux.Ticks before = Linux.ticks(spared);
    while (true) {
      LockSupport.parkNanos(WATCH.toNanos());
      long now = System.nanoTime();
      Linux.Ticks after = Linux.ticks(spared);
      boolean overloaded = (after.idle() - before.idle()) * LEAST_IDLE < after.all() - before.all();
      if (isStarving(threads, now - last) || overloaded) {
        troubleAt = now;
      }
      place(now - troubleAt >= REPRIEVE.toNanos(), now == troubleAt);
      last = now;
      before = after;
    }
  }

  private synchronized boolean isStarving(ThreadMXBean threads, long elapsedNanos) {
    long wanted = 0;
    long got = 0;
    for (Map.Entry<Integer, Member> entry : members.entrySet()) {
      Member member = entry.getValue();
      boolean runnable =
          member.thread.getState() == Thread.State.RUNNABLE && Linux.isRunnable(entry.getKey());
      long cpuNanos = runnable ? threads.getThreadCpuTime(member.thread.threadId()) : 0;
      if (runnable && member.wasRunnable) {
        wanted += elapsedNanos;
        got += cpuNanos - member.cpuNanos;
      }
      member.wasRunnable = runnable;
      member.cpuNanos = cpuNanos;
    }
    return got * LEAST_SHARE < wanted;
  }

  /** A thread inherits the class of the one that starts it, so new threads are placed too. */
  private synchronized void place(boolean enters, boolean inTrouble) {
    Set<Integer> all = Linux.threadIds();
    for (int id : all) {
      boolean isMember = members.containsKey(id);
      if (!known.contains(id) || isMember && (enters != entered || inTrouble)) {
        Linux.setIdleClass(id, isMember && enters);
      }
    }
    known = all;
    entered = enters;
  }
}
