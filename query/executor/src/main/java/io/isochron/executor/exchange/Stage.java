package io.isochron.executor.exchange;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs a task for each part of some work, and ends only when all have. */
public final class Stage {
  /** The work on one part. */
  @FunctionalInterface
  public interface Body {
    void run(int part, Task task);
  }

  private final Task leader;
  private final List<Job> started = new ArrayList<>();
  private final List<Job> running = new ArrayList<>();

  /** The parts from this one on are no longer wanted. */
  private final AtomicInteger wanted;

  private Stage(Task leader, int count) {
    this.leader = leader;
    wanted = new AtomicInteger(count);
  }

  /** Throws the error of the first part that fails, as if they had run in turn. */
  public static void run(Task leader, int count, Body body) {
    run(leader, count, leader.threads(), body);
  }

  static void run(Task leader, int count, int threads, Body body) {
    if (count == 1 || leader.threads() == 1) {
      for (int part = 0; part < count; part++) {
        body.run(part, leader);
      }
      return;
    }
    leader.prepareForks();
    new Stage(leader, count).run(threads, body);
  }

  static IsochronException unwanted() {
    return SqlState.CANCELLED.error("this part of the query is no longer wanted");
  }

  private void run(int threads, Body body) {
    try {
      while (started.size() < wanted.get()) {
        awaitAtMost(threads - 1);
        leader.checkCancelled();
        start(started.size(), body);
      }
      awaitAtMost(0);
    } finally {
      wanted.set(0);
      running.forEach(Job::finish);
    }
    started.forEach(job -> Futures.join(job.outcome()));
  }

  private void start(int part, Body body) {
    Task.Fork task =
        leader.fork(
            () -> {
              if (part >= wanted.get()) {
                throw unwanted();
              }
            },
            true);
    Runnable work =
        () -> {
          try (task) {
            task.checkCancelled();
            body.run(part, task);
          } catch (RuntimeException | Error e) {
            wanted.accumulateAndGet(part + 1, Math::min);
            throw e;
          }
        };
    started.add(leader.resources().start(work));
    running.add(started.getLast());
  }

  private void awaitAtMost(int count) {
    running.removeIf(Job::isDone);
    while (running.size() > count) {
      leader.resources().awaitAny(running, leader::checkCancelled);
      running.removeIf(Job::isDone);
    }
  }
}
