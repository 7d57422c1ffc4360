package io.isochron.core.run;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;

/**
 * The threads in Linux's idle scheduling class, which lose their core at once to any other thread
 * that wakes. Other programs could so starve them for ever, and with them every safepoint. A
 * watcher therefore takes them out of the class for a while when they get almost no time.
 */
final class IdleClass {
  private static final Duration WATCH = Duration.ofMillis(200);
  private static final Duration REPRIEVE = Duration.ofSeconds(10);

  /** Threads that want a core and get less than one part in this many are starving. */
  private static final int LEAST_SHARE = 16;

  private static final class Member {
    final Thread thread = Thread.currentThread();
    final int id = Linux.threadId();
    long cpuNanos;
    boolean wasRunnable;
  }

  private static final List<Member> MEMBERS = new CopyOnWriteArrayList<>();

  private IdleClass() {}

  /** Anyone may enter the class, but leaving it takes root, or a limit on niceness of 0 or less. */
  static boolean canBeLeft() {
    boolean allowed =
        CompletableFuture.supplyAsync(
                () ->
                    Linux.setIdleClass(Linux.CALLER, true)
                        && Linux.setIdleClass(Linux.CALLER, false),
                trial -> Thread.ofPlatform().daemon().start(trial))
            .join();
    if (allowed) {
      // Started here, because a thread inherits the class of the one that starts it.
      Thread.ofPlatform().daemon().name("idle-class").start(IdleClass::watch);
    }
    return allowed;
  }

  /** Adds the calling thread, which must never end. */
  static void join() {
    MEMBERS.add(new Member());
    Linux.setIdleClass(Linux.CALLER, true);
  }

  private static void watch() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    for (long last = System.nanoTime(); ; ) {
      LockSupport.parkNanos(WATCH.toNanos());
      long wanted = 0;
      long got = 0;
      long now = System.nanoTime();
      for (Member member : MEMBERS) {
        boolean runnable =
            member.thread.getState() == Thread.State.RUNNABLE && Linux.isRunnable(member.id);
        long cpuNanos = runnable ? threads.getThreadCpuTime(member.thread.threadId()) : 0;
        if (runnable && member.wasRunnable) {
          wanted += now - last;
          got += cpuNanos - member.cpuNanos;
        }
        member.wasRunnable = runnable;
        member.cpuNanos = cpuNanos;
      }
      last = now;
      if (got * LEAST_SHARE < wanted) {
        MEMBERS.forEach(member -> Linux.setIdleClass(member.id, false));
        LockSupport.parkNanos(REPRIEVE.toNanos());
        MEMBERS.forEach(member -> Linux.setIdleClass(member.id, true));
        MEMBERS.forEach(member -> member.wasRunnable = false);
      }
    }
  }
}
