package io.isochron.core.run;

import static java.util.Objects.requireNonNull;

import io.isochron.core.run.Cores.Duty;
import io.isochron.core.run.LullCollector.Activity;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import jdk.management.VirtualThreadSchedulerMXBean;

/** Real threads and real clocks. All its threads are daemons, and none is ever interrupted. */
public final class SystemScheduler implements Scheduler, AutoCloseable {
  /** The heap that a running scan may need for its batches and groups, with their garbage. */
  private static final long QUERY_THREAD_BYTES = 64 << 20;

  /** A report's task has 40 MB, and all of them together may have a quarter of the heap. */
  private static final long REPORT_THREAD_BYTES = 160 << 20;

  /** No budget counts what a lookup reads, and it may hold the longest row several times over. */
  private static final long LOOKUP_THREAD_BYTES = 128 << 20;

  private static final List<Pool> BULK_POOLS =
      List.of(Pool.WRITE, Pool.SYNC, Pool.QUERY, Pool.REPORT, Pool.SPARE_REPORT);

  private static final Duration LONGEST_GIVING_WAY = Duration.ofSeconds(1);

  /** Loaded only when it is needed, since that takes many classes. */
  private static final class Carriers {
    static final VirtualThreadSchedulerMXBean ALL =
        ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
  }

  private final Consumer<Throwable> halt;
  private final Consumer<Throwable> report;
  private final Map<Pool, ThreadPoolExecutor> pools = new EnumMap<>(Pool.class);
  private final int cores;
  private final ScheduledThreadPoolExecutor timers;
  private final LullCollector collector =
      new LullCollector(this::activity, () -> running(Pool.BACKGROUND));

  /** For each pool, how many tasks had ended when the collector last asked. */
  private final Map<Pool, Long> tasksSeen = new EnumMap<>(Pool.class);

  private volatile boolean closed;

  /** For a program that serves nobody else, and so calls {@code halt} for every bug. */
  public SystemScheduler(int cores, Consumer<Throwable> halt) {
    this(cores, cores, Cores.UNMANAGED, halt, halt);
  }

  /**
   * For a node that shares its machine. Every node works on a write at the same moment, so each has
   * only {@code writeCores} for it: more threads would just push each other out of the caches.
   */
  public SystemScheduler(
      int cores,
      int writeCores,
      Cores placement,
      Consumer<Throwable> halt,
      Consumer<Throwable> report) {
    this.cores = cores;
    this.halt = halt;
    this.report = report;
    timers = new ScheduledThreadPoolExecutor(1, threads("timer", placement, Duty.CONTROL));
    timers.setRemoveOnCancelPolicy(true);
    timers.prestartAllCoreThreads();
    for (Pool pool : Pool.values()) {
      int size =
          switch (pool) {
            case LOOKUP ->
                Math.clamp(
                    Runtime.getRuntime().maxMemory() / LOOKUP_THREAD_BYTES, 2, Math.max(2, cores));
            case QUERY ->
                Math.clamp(
                    Runtime.getRuntime().maxMemory() / QUERY_THREAD_BYTES, 2, Math.max(2, cores));
            case REPORT, SPARE_REPORT ->
                Math.clamp(
                    Runtime.getRuntime().maxMemory() / REPORT_THREAD_BYTES, 2, Math.max(2, cores));
            case WRITE -> Math.max(2, writeCores);
            case AHEAD -> Math.max(2, cores);
            case SYNC -> 16;
            case COLD, COLD_LOOKUP, ARCHIVE -> Math.max(8, cores);
            case BACKGROUND -> Math.max(2, writeCores / 2);
          };
      Duty duty =
          switch (pool) {
            case LOOKUP -> Duty.LOOKUP;
            case SYNC -> Duty.ORDINARY;
            case QUERY, REPORT, SPARE_REPORT, COLD -> Duty.QUERY;
            case COLD_LOOKUP -> Duty.TRANSFER;
            case WRITE, AHEAD, ARCHIVE -> Duty.WRITE;
            case BACKGROUND -> Duty.BACKGROUND;
          };
      String name = pool.name().toLowerCase(Locale.ROOT);
      pools.put(
          pool,
          new ThreadPoolExecutor(
              size,
              size,
              0,
              TimeUnit.SECONDS,
              new LinkedBlockingQueue<>(),
              threads(name, placement, duty)));
    }
    if (!placement.equals(Cores.UNMANAGED)) {
      collector.start();
    }
  }

  /** Puts off the collection after a burst while a write is open, or the machine is busy. */
  public void collectAfterWrites(BooleanSupplier isOpen) {
    collector.waitWhile(() -> isOpen.getAsBoolean() || Cores.areMostlyBusy());
  }

  /** Whether a write or a scan is using a thread just now. */
  public boolean hasBulkWork() {
    return BULK_POOLS.stream().anyMatch(kind -> running(kind) > 0);
  }

  private int running(Pool pool) {
    return requireNonNull(pools.get(pool)).getActiveCount();
  }

  private Activity activity() {
    Activity most = Activity.NOTHING;
    for (Pool kind : BULK_POOLS) {
      ThreadPoolExecutor pool = requireNonNull(pools.get(kind));
      Long ended = pool.getCompletedTaskCount();
      boolean hasWorked = !ended.equals(tasksSeen.put(kind, ended)) || pool.getActiveCount() > 0;
      if (hasWorked && most != Activity.COMPUTING) {
        most = kind == Pool.SYNC ? Activity.STAGING : Activity.COMPUTING;
      }
    }
    return most;
  }

  /**
   * Starts every thread that carries virtual ones. Each would otherwise inherit the cores and the
   * niceness of whichever thread first needed it. They end only if all are idle for 30 s.
   */
  public static void startCarriers() {
    if (!Linux.IS_RUNNING) {
      return;
    }
    int count = Carriers.ALL.getParallelism();
    CountDownLatch running = new CountDownLatch(count);
    long deadline = System.nanoTime() + Duration.ofMillis(200).toNanos();
    Runnable holdCarrier =
        () -> {
          running.countDown();
          while (running.getCount() > 0 && System.nanoTime() - deadline < 0) {
            Linux.sleepBriefly();
          }
        };
    for (int i = 0; i < count; i++) {
      Thread.startVirtualThread(holdCarrier);
    }
  }

  /** From now on, carriers are added whenever all are stuck. */
  public static void watchCarriers() {
    Thread.ofPlatform().daemon().name("carrier-watch").start(new CarrierWatch(Carriers.ALL));
  }

  private static ThreadFactory threads(String name, Cores placement, Duty duty) {
    ThreadFactory plain = Thread.ofPlatform().daemon().name(name + "-", 1).factory();
    return work ->
        plain.newThread(
            () -> {
              placement.place(duty);
              work.run();
            });
  }

  @Override
  public int cores() {
    return cores;
  }

  @Override
  public int threads(Pool pool) {
    return requireNonNull(pools.get(pool)).getMaximumPoolSize();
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
    return submit(
        requireNonNull(pools.get(pool)),
        pool == Pool.BACKGROUND ? () -> YieldPoint.with(collector::giveWay, task) : task);
  }

  private <T> CompletableFuture<T> submit(Executor executor, Supplier<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    if (!closed) {
      executor.execute(() -> Futures.runInto(result, task, halt));
    }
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

  /** A yield is not enough: a carrier stays with one queue for as long as tasks come back to it. */
  @Override
  public void giveWay() {
    if (!Thread.currentThread().isVirtual()) {
      return;
    }
    Backoff pauses = new Backoff(Duration.ofNanos(100_000), Duration.ofMillis(20));
    Deadline ownTurn = deadline(LONGEST_GIVING_WAY);
    while (Carriers.ALL.getQueuedVirtualThreadCount() > 0 && !ownTurn.hasPassed()) {
      LockSupport.parkNanos(pauses.next().toNanos());
    }
  }

  @Override
  public void halt(Throwable cause) {
    halt.accept(cause);
  }

  /** Ends its threads. Tasks that wait for a timer or a pool from now on wait for ever. */
  @Override
  public void close() {
    closed = true;
    timers.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    for (ThreadPoolExecutor pool :
        Stream.concat(Stream.of(timers), pools.values().stream()).toList()) {
      pool.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy());
      pool.shutdown();
    }
    pools.values().forEach(ThreadPoolExecutor::close);
  }

  @Override
  public void report(Throwable bug) {
    report.accept(bug);
  }
}
