package io.isochron.executor.exchange;

import io.isochron.core.run.Done;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Lets only so many reports run. The next turn goes to the user who has the fewest. One who has
 * none does not wait for another's second, so there can be up to twice as many. Thread-safe.
 *
 * @param <R> a report
 */
final class ReportTurns<R> {
  private record Waiter<R>(R report, String user, CompletableFuture<Done> turn) {}

  private final int most;
  private final Map<R, String> admitted = new LinkedHashMap<>();
  private final List<Waiter<R>> line = new ArrayList<>();

  ReportTurns(int most) {
    this.most = most;
  }

  synchronized int free() {
    return Math.max(0, most - admitted.size());
  }

  synchronized boolean has(R report) {
    return admitted.containsKey(report);
  }

  /** Completes once the report has a turn. */
  CompletableFuture<Done> take(R report, String user) {
    Waiter<R> waiter = new Waiter<>(report, user, new CompletableFuture<>());
    change(() -> line.add(waiter));
    return waiter.turn;
  }

  /** Ends a report's turn, or its wait. */
  void leave(R report) {
    change(
        () -> {
          line.removeIf(it -> it.report.equals(report));
          admitted.remove(report);
        });
  }

  void dismiss(Predicate<R> which) {
    change(() -> admitted.keySet().removeIf(which));
  }

  private void change(Runnable change) {
    List<Waiter<R>> served = new ArrayList<>();
    synchronized (this) {
      change.run();
      Map<String, Integer> held = new HashMap<>();
      admitted.values().forEach(user -> held.merge(user, 1, Integer::sum));
      while (!line.isEmpty()) {
        Waiter<R> next =
            line.stream()
                .min(Comparator.comparingInt(it -> held.getOrDefault(it.user, 0)))
                .orElseThrow();
        boolean isOwed = !held.containsKey(next.user) && held.size() < Math.max(2, most);
        if (admitted.size() >= most && !isOwed) {
          break;
        }
        line.remove(next);
        admitted.put(next.report, next.user);
        held.merge(next.user, 1, Integer::sum);
        served.add(next);
      }
    }
    served.forEach(it -> it.turn.complete(Done.DONE));
  }
}
