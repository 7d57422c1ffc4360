package io.isochron.coordinator.history;

import static java.util.Objects.requireNonNull;

import io.isochron.core.run.Deadline;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How one move is getting on: what its nodes are doing, and whether to keep waiting. Thread-safe.
 */
final class MoveProgress {
  private static final Logger LOG = LoggerFactory.getLogger(MoveProgress.class);
  private static final Duration REPORTS = Duration.ofSeconds(10);

  /** A task may be stuck once it has taken this long, and this many times as long as any other. */
  private static final Duration LEAST_OVERDUE = Duration.ofMinutes(1);

  private static final int OVERDUE_TIMES = 8;

  /** One node's try at one part of the move, such as "write shard 3". */
  record Task(String node, String what, long began) {}

  private final Scheduler clock;
  private final String move;
  private final Consumer<String> warnings;
  private final long began;

  // Guarded by this.
  private final List<Task> running = new ArrayList<>();
  private final Map<String, Integer> begun = new HashMap<>();
  private long lastDone;
  private long longestNanos;
  private Deadline nextReport;

  // Guarded by this. Of the time since the last report.
  private int done;
  private int refused;
  private @Nullable String lastRefusal;

  MoveProgress(Scheduler clock, String move, Consumer<String> warnings) {
    this.clock = clock;
    this.move = move;
    this.warnings = warnings;
    began = clock.nanoTime();
    lastDone = began;
    nextReport = clock.deadline(REPORTS);
  }

  synchronized Task begin(String node, String what) {
    begun.merge(node, 1, Integer::sum);
    running.add(new Task(node, what, clock.nanoTime()));
    return running.getLast();
  }

  synchronized void succeeded(Task task) {
    running.remove(task);
    done++;
    lastDone = clock.nanoTime();
    longestNanos = Math.max(longestNanos, lastDone - task.began);
  }

  synchronized void failed(Task task, String reason) {
    running.remove(task);
    refused++;
    lastRefusal = "%s could not %s: %s".formatted(task.node, task.what, reason);
  }

  synchronized long tasksOn(String node) {
    return running.stream().filter(task -> task.node.equals(node)).count();
  }

  synchronized int tasksBegunOn(String node) {
    return begun.getOrDefault(node, 0);
  }

  Duration age(Task task) {
    return Duration.ofNanos(clock.nanoTime() - task.began);
  }

  /** How long a task may take before another copy is likely to be quicker. */
  synchronized Duration overdueAfter() {
    return Duration.ofNanos(Math.max(LEAST_OVERDUE.toNanos(), OVERDUE_TIMES * longestNanos));
  }

  /**
   * Whether to wait on for a part that every copy has refused since some moment. Giving up loses
   * all that has been done, so the move may stand still for as long as that took.
   */
  synchronized boolean isWorthWaiting(long refusedSince, Duration atLeast) {
    long now = clock.nanoTime();
    return Math.min(now - refusedSince, now - lastDone)
        < Math.max(atLeast.toNanos(), lastDone - began);
  }

  /** From time to time logs how far the move has got, and warns of whatever holds it up. */
  void reportIfDue(String progress) {
    String trouble;
    synchronized (this) {
      if (!nextReport.hasPassed()) {
        return;
      }
      nextReport = clock.deadline(REPORTS);
      trouble = trouble();
      done = 0;
      refused = 0;
    }
    String report = "%s: %s%s".formatted(move, progress, trouble);
    if (trouble.isEmpty()) {
      LOG.info(report);
    } else {
      LOG.warn(report);
      warnings.accept(report);
    }
  }

  private String trouble() {
    StringBuilder trouble = new StringBuilder();
    if (done == 0 && !running.isEmpty()) {
      Task oldest = running.getFirst();
      trouble.append(
          "; %s has taken %d s so far to %s, so it or the cold store is slow"
              .formatted(oldest.node, age(oldest).toSeconds(), oldest.what));
    }
    if (refused > 0) {
      trouble.append(
          "; %d tries have failed in %d s, and %s"
              .formatted(refused, REPORTS.toSeconds(), requireNonNull(lastRefusal)));
    }
    return trouble.toString();
  }
}
