package io.isochron.supervisor;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Finds the engine nodes that answer, but do not keep up: most of their changed copies lack a
 * change that others had long ago, and they are not gaining. For one thread.
 */
final class Lags {
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

  /** A node that has worked off this much of what it lacked is catching up, as after a restart. */
  private static final double GAINING = 0.25;

  private record Moment(long at, long lastDelta) {}

  /** One node's copies of the shards that have an overdue change. */
  private static final class Count {
    int copies;
    int behind;
    long changes;
  }

  private final Watch watch;
  private final Duration overdue;
  private final Deque<Moment> past = new ArrayDeque<>();

  /** For each node that is behind, the changes that it lacked when that began. */
  private final Map<String, Long> lackedAtFirst = new HashMap<>();

  private Set<String> lagging = Set.of();

  Lags(Watch watch, Duration overdue) {
    this.watch = watch;
    this.overdue = overdue;
  }

  Set<String> lagging(CatalogState state, long now) {
    if (!past.isEmpty() && now - past.getLast().at < BETWEEN_LOOKS.toNanos()) {
      return lagging;
    }
    past.add(new Moment(now, state.lastDelta()));
    long due = 0;
    while (now - past.getFirst().at >= overdue.toNanos() && past.size() > 1) {
      due = past.removeFirst().lastDelta;
    }
    if (due > 0) {
      Map<String, Count> counts = count(state, due);
      counts.values().removeIf(count -> 2 * count.behind <= count.copies);
      lackedAtFirst.keySet().retainAll(counts.keySet());
      counts.forEach((node, count) -> lackedAtFirst.putIfAbsent(node, count.changes));
      counts
          .entrySet()
          .removeIf(
              it ->
                  it.getValue().changes
                      <= (1 - GAINING) * lackedAtFirst.getOrDefault(it.getKey(), 0L));
      lagging = Set.copyOf(counts.keySet());
    }
    return lagging;
  }

  private Map<String, Count> count(CatalogState state, long due) {
    Map<String, Count> counts = new HashMap<>();
    for (Table table : state.tables().values()) {
      for (int number = 0; number < table.shardCount(); number++) {
        Shard shard = table.shards().get(number);
        if (shard.neededFor(due) > shard.released()) {
          count(state, new CopyId(table.id(), number), shard, due, counts);
        }
      }
    }
    return counts;
  }

  private void count(
      CatalogState state, CopyId id, Shard shard, long due, Map<String, Count> counts) {
    Map<String, Integer> lacking = new HashMap<>();
    for (Node holder : Peers.holders(state, id)) {
      HealthCalls.Report report = watch.report(holder);
      HealthCalls.CopyReport copy = watch.serving(holder, id);
      // A cap is the operator's choice, and an error has remedies of its own.
      if (report != null && report.holdUp() == null && copy != null && copy.isWhole(shard)) {
        lacking.put(holder.name(), shard.between(copy.applied(), due).size());
      }
    }
    if (lacking.containsValue(0)) {
      lacking.forEach(
          (node, changes) -> {
            Count count = counts.computeIfAbsent(node, _ -> new Count());
            count.copies++;
            count.behind += changes > 0 ? 1 : 0;
            count.changes += changes;
          });
    }
  }
}
