package io.isochron.gateway.read;

import io.isochron.catalog.state.Node;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The nodes that have really served one statement's reads. Thread-safe. */
public final class Answerers {
  /** A request to one shard. */
  enum Kind {
    SCAN("Shard scans"),
    SUMMARY("Shard summaries"),
    LOOKUP("Shard lookups");

    private final String label;

    Kind(String label) {
      this.label = label;
    }
  }

  private record Source(Kind kind, String node, String engine) {}

  private final Map<Source, Integer> counts = new HashMap<>();
  private final Map<Integer, Set<String>> enginesByTable = new HashMap<>();

  synchronized void note(Kind kind, int table, Node node) {
    counts.merge(new Source(kind, node.name(), node.role()), 1, Integer::sum);
    enginesByTable.computeIfAbsent(table, _ -> new TreeSet<>()).add(node.role());
  }

  /** The engines that answered for a table, or "none". */
  synchronized String engines(int table) {
    return String.join(", ", enginesByTable.getOrDefault(table, Set.of("none")));
  }

  /** A line of EXPLAIN ANALYZE for each node and kind of request. */
  synchronized List<String> lines() {
    return counts.entrySet().stream()
        .map(
            it ->
                "%s on %s (%s): %d"
                    .formatted(
                        it.getKey().kind.label,
                        it.getKey().node,
                        it.getKey().engine,
                        it.getValue()))
        .sorted()
        .toList();
  }
}
