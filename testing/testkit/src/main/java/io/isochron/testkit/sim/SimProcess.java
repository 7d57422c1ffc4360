package io.isochron.testkit.sim;

import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.Turns;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One run of one node in a {@link SimWorld}. Its tasks are real virtual threads, whose every step
 * waits its turn in the world's queue; killing the process just never runs them again.
 */
public final class SimProcess implements Scheduler {
  private static final Instant EPOCH = Instant.parse("2027-01-05T12:00:00Z");
  private static final Duration WAKE_UP = Duration.ofNanos(50_000);
  private static final Duration WORK = Duration.ofMillis(1);

  private final SimWorld world;
  private final String name;
  private final List<Runnable> onDeath = new ArrayList<>();
  private final List<Runnable> heldUp = new ArrayList<>();
  private final Map<Pool, Turns> limits = new EnumMap<>(Pool.class);
  private Predicate<Throwable> expectedHalts = _ -> false;
  private Duration clockError = Duration.ZERO;
  private boolean alive = true;
  private boolean paused;
  private final Map<Pool, Duration> waitsForACore = new EnumMap<>(Pool.class);

  SimProcess(SimWorld world, String name) {
    this.world = world;
    this.name = name;
  }

  public String name() {
    return name;
  }

  public boolean isAlive() {
    return alive;
  }

  public boolean isPaused() {
    return paused;
  }

  public void kill() {
    if (alive) {
      alive = false;
      heldUp.clear();
      onDeath.forEach(Runnable::run);
    }
  }

  public void pause() {
    paused = true;
  }

  /** Lets all that fell due during the pause happen, in no particular order. */
  public void resume() {
    paused = false;
    heldUp.forEach(action -> world.schedule(world.delay(WORK), this, action));
    heldUp.clear();
  }

  /** Makes each task of a pool begin so much later, as on a machine with no core to spare. */
  public void starve(Pool pool, Duration wait) {
    waitsForACore.put(pool, wait);
  }

  /** Steps this process's time of day. */
  public void stepClock(Duration step) {
    clockError = clockError.plus(step);
  }

  /** Makes halts for these causes a plain death. Any other fails the run. */
  public void expectHalts(Predicate<Throwable> causes) {
    expectedHalts = causes;
  }

  /** Gives a pool only so many threads from now on. Each otherwise has as many as it needs. */
  public void limit(Pool pool, int size) {
    limits.put(pool, new Turns(size));
  }

  void onDeath(Runnable action) {
    onDeath.add(action);
  }

  void deliver(SimWorld.Event event) {
    if (alive && paused) {
      heldUp.add(event.action());
    } else if (alive) {
      Thread.currentThread().setUncaughtExceptionHandler((_, cause) -> halt(cause));
      try {
        event.action().run();
      } catch (RuntimeException e) {
        halt(e);
      }
    }
  }

  @Override
  public long nanoTime() {
    return world.nanoTime();
  }

  @Override
  public Instant now() {
    return EPOCH.plusNanos(world.nanoTime()).plus(clockError);
  }

  @Override
  public RandomGenerator random() {
    return world.random();
  }

  @Override
  public <T> CompletableFuture<T> spawn(Supplier<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    SimThread.start(
        step -> world.schedule(world.delay(WAKE_UP), this, step),
        name,
        (_, cause) -> halt(cause),
        () -> Futures.runInto(result, task, this::halt));
    return result;
  }

  @Override
  public <T> CompletableFuture<T> compute(Pool pool, Supplier<T> task) {
    Turns turns = limits.get(pool);
    return turns == null
        ? computeNow(pool, task)
        : turns
            .take()
            .thenCompose(_ -> computeNow(pool, task))
            .whenComplete((_, _) -> turns.giveBack());
  }

  /** The task's effects come at one instant, with time passing both before and after it. */
  private <T> CompletableFuture<T> computeNow(Pool pool, Supplier<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    world.schedule(
        world.delay(WORK) + waitsForACore.getOrDefault(pool, Duration.ZERO).toNanos(),
        this,
        () -> {
          CompletableFuture<T> work = spawn(task);
          Futures.always(
              work,
              () -> world.schedule(world.delay(WORK), this, () -> Futures.forward(work, result)));
        });
    return result;
  }

  @Override
  public Timer after(Duration delay, Runnable action) {
    AtomicReference<@Nullable Runnable> pending = new AtomicReference<>(action);
    world.schedule(
        delay.toNanos(),
        this,
        () -> {
          Runnable due = pending.get();
          if (due != null) {
            due.run();
          }
        });
    return () -> pending.set(null);
  }

  @Override
  public void halt(Throwable cause) {
    if (alive && !isCrash(cause) && !expectedHalts.test(cause)) {
      world.fail(this, cause);
    }
    kill();
  }

  /** A bug fails the run, however little it would cost a node. */
  @Override
  public void report(Throwable bug) {
    halt(bug);
  }

  private static boolean isCrash(@Nullable Throwable cause) {
    return cause != null
        && (cause instanceof SimDisk.Crashed
            || cause instanceof SimDisk.SyncFailed
            || isCrash(cause.getCause()));
  }
}
