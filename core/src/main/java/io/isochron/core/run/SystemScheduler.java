package io.isochron.core.run;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Real threads and real clocks. All its threads are daemons, and none is ever interrupted. */
public final class SystemScheduler implements Scheduler {
  /** The heap that a running scan may need for its batches and groups, with their garbage. */
  private static final long QUERY_THREAD_BYTES = 64 << 20;

  private final Consumer<Throwable> halt;
  private final Map<Pool, Executor> pools = new EnumMap<>(Pool.class);
  private final ScheduledThreadPoolExecutor timers =
      new ScheduledThreadPoolExecutor(1, threads("timer", () -> {}));

  /** Sizes the pools for {@code cores}, and calls {@code halt} when the node must stop. */
  public SystemScheduler(int cores, Consumer<Throwable> halt) {
    this(cores, cores, halt);
  }

  /**
   * For a node that shares its machine. Every node works on a write at the same moment, so each has
   * only {@code writeCores} for it: more threads would just push each other out of the caches.
   */
  public SystemScheduler(int cores, int writeCores, Consumer<Throwable> halt) {
    this.halt = halt;
    timers.setRemoveOnCancelPolicy(true);
    for (Pool pool : Pool.values()) {
      int size =
          switch (pool) {
            case LOOKUP -> Math.max(2, cores);
            case QUERY ->
                Math.clamp(
                    Runtime.getRuntime().maxMemory() / QUERY_THREAD_BYTES, 2, Math.max(2, cores));
            case WRITE -> Math.max(2, writeCores);
            case SYNC -> 16;
            case COLD -> Math.max(8, cores);
            case BACKGROUND -> Math.max(2, writeCores / 2);
          };
      Runnable place =
          switch (pool) {
            case LOOKUP -> Processors::favourThisThread;
            case SYNC -> Processors::confineThisThread;
            case QUERY, COLD -> () -> Processors.demoteThisThread(5);
            case WRITE -> () -> Processors.sidelineThisThread(5);
            case BACKGROUND -> () -> Processors.sidelineThisThread(12);
          };
      pools.put(
          pool,
          Executors.newFixedThreadPool(size, threads(pool.name().toLowerCase(Locale.ROOT), place)));
    }
  }

  private static ThreadFactory threads(String name, Runnable place) {
    ThreadFactory plain = Thread.ofPlatform().daemon().name(name + "-", 1).factory();
    return work ->
        plain.newThread(
            () -> {
              place.run();
              work.run();
            });
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public Instant now() {
    return Instant.now();
  }

  @Override
  public RandomGenerator random() {
    return ThreadLocalRandom.current();
  }

  @Override
  public <T> CompletableFuture<T> spawn(Supplier<T> task) {
    return submit(Thread::startVirtualThread, task);
  }

  @Override
  public <T> CompletableFuture<T> compute(Pool pool, Supplier<T> task) {
    return submit(requireNonNull(pools.get(pool)), task);
  }

  private <T> CompletableFuture<T> submit(Executor executor, Supplier<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    executor.execute(() -> Futures.runInto(result, task, halt));
    return result;
  }

  @Override
  public Timer after(Duration delay, Runnable action) {
    Runnable guarded =
        () -> {
          try {
            action.run();
          } catch (RuntimeException | Error e) {
            halt(e);
          }
        };
    var scheduled = timers.schedule(guarded, delay.toNanos(), TimeUnit.NANOSECONDS);
    return () -> scheduled.cancel(false);
  }

  @Override
  public void halt(Throwable cause) {
    halt.accept(cause);
  }
}
