package io.isochron.core.run;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** See {@link Scheduler#forRequests}. */
record RequestScheduler(Scheduler node) implements Scheduler {
  @Override
  public <T> CompletableFuture<T> spawn(Supplier<T> task) {
    return node.spawn(() -> contain(task));
  }

  @Override
  public <T> CompletableFuture<T> compute(Pool pool, Supplier<T> task) {
    return node.compute(pool, () -> contain(task));
  }

  /** Such a task has no request to fail. */
  @Override
  public void start(Runnable task) {
    node.start(task);
  }

  @Override
  public Scheduler forRequests() {
    return this;
  }

  @Override
  public int cores() {
    return node.cores();
  }

  @Override
  public int threads(Pool pool) {
    return node.threads(pool);
  }

  @Override
  public long nanoTime() {
    return node.nanoTime();
  }

  @Override
  public Instant now() {
    return node.now();
  }

  @Override
  public RandomGenerator random() {
    return node.random();
  }

  @Override
  public Timer after(Duration delay, Runnable action) {
    return node.after(delay, action);
  }

  @Override
  public void giveWay() {
    node.giveWay();
  }

  @Override
  public void halt(Throwable cause) {
    node.halt(cause);
  }

  @Override
  public void report(Throwable bug) {
    node.report(bug);
  }
}
