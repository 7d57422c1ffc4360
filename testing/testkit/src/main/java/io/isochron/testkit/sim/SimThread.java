package io.isochron.testkit.sim;

import java.lang.reflect.Constructor;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A virtual thread whose steps take turns in a {@link SimWorld}. A step lasts until the thread
 * waits for something simulated. A monitor that a real thread holds, such as the collector's or the
 * test runner's, is waited for within the step, so that no simulated time passes.
 */
final class SimThread implements Executor {
  private static final Duration LONGEST_HOLD = Duration.ofMinutes(1);
  private static final Constructor<?> BUILDER = builderOnAnExecutor();

  private final Executor turns;
  private final Thread thread;
  private final AtomicReference<@Nullable Runnable> restOfStep = new AtomicReference<>();
  private volatile boolean stepping;

  private SimThread(
      Executor turns, String name, Thread.UncaughtExceptionHandler handler, Runnable task) {
    this.turns = turns;
    thread = virtualThreadsOn(this).name(name).uncaughtExceptionHandler(handler).unstarted(task);
  }

  static void start(
      Executor turns, String name, Thread.UncaughtExceptionHandler handler, Runnable task) {
    new SimThread(turns, name, handler, task).thread.start();
  }

  /** The JDK can run virtual threads on any executor, but offers that only to its own tests. */
  private static Constructor<?> builderOnAnExecutor() {
    try {
      Constructor<?> builder =
          Class.forName("java.lang.ThreadBuilders$VirtualThreadBuilder")
              .getDeclaredConstructor(Executor.class);
      builder.setAccessible(true);
      return builder;
    } catch (ReflectiveOperationException e) {
      throw unsupported(e);
    }
  }

  private static Thread.Builder.OfVirtual virtualThreadsOn(Executor executor) {
    try {
      return (Thread.Builder.OfVirtual) BUILDER.newInstance(executor);
    } catch (ReflectiveOperationException e) {
      throw unsupported(e);
    }
  }

  private static LinkageError unsupported(ReflectiveOperationException cause) {
    return new LinkageError("this JDK cannot run virtual threads on a given executor", cause);
  }

  @Override
  public void execute(Runnable step) {
    if (stepping) {
      restOfStep.set(step);
    } else {
      turns.execute(() -> take(step));
    }
  }

  private void take(Runnable step) {
    stepping = true;
    try {
      step.run();
      while (isHeldUp()) {
        awaitRestOfStep().run();
      }
    } finally {
      stepping = false;
    }
  }

  private boolean isHeldUp() {
    Thread.State state = thread.getState();
    return state == Thread.State.BLOCKED || state == Thread.State.RUNNABLE;
  }

  private Runnable awaitRestOfStep() {
    long deadline = System.nanoTime() + LONGEST_HOLD.toNanos();
    while (System.nanoTime() - deadline < 0) {
      Runnable rest = restOfStep.getAndSet(null);
      if (rest != null) {
        return rest;
      }
      LockSupport.parkNanos(10_000);
    }
    AssertionError stuck =
        new AssertionError(thread.getName() + " wants a monitor that a waiting task holds");
    stuck.setStackTrace(thread.getStackTrace());
    throw stuck;
  }
}
