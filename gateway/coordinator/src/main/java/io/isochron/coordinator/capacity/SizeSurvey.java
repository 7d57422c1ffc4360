package io.isochron.coordinator.capacity;

import io.isochron.catalog.Loads;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.HealthCalls;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What some engine nodes said of their copies and their room, at about one moment. Immutable. */
public final class SizeSurvey implements Loads.Weights {
  /** Even an empty copy has a cost, and this makes small tables spread by their number. */
  private static final long OVERHEAD_BYTES = 1 << 20;

  private record TableInEngine(int table, String engine) {}

  /** A shard's largest copy, and how many times its engine's mean for the table that is. */
  private record Largest(long bytes, double timesTheMean) {}

  private final Map<String, HealthCalls.Sizes> byNode = new HashMap<>();
  private final Map<TableInEngine, LongSummaryStatistics> byTable = new HashMap<>();
  private final Map<CopyId, Largest> byShard = new HashMap<>();

  public SizeSurvey(Map<Node, HealthCalls.Sizes> answers) {
    answers.forEach(
        (node, sizes) -> {
          byNode.put(node.name(), sizes);
          sizes
              .bytes()
              .forEach(
                  (copy, bytes) ->
                      byTable
                          .computeIfAbsent(
                              new TableInEngine(copy.table(), node.role()),
                              _ -> new LongSummaryStatistics())
                          .accept(bytes));
        });
    answers.forEach(
        (node, sizes) -> sizes.bytes().forEach((copy, bytes) -> note(copy, node.role(), bytes)));
  }

  private void note(CopyId copy, String engine, long bytes) {
    Largest found = new Largest(bytes, (double) bytes / Math.max(1, mean(copy.table(), engine)));
    byShard.merge(copy, found, (one, other) -> one.bytes >= other.bytes ? one : other);
  }

  private long mean(int table, String engine) {
    LongSummaryStatistics sizes = byTable.get(new TableInEngine(table, engine));
    return sizes == null ? 0 : (long) sizes.getAverage();
  }

  /** For balancing. The mean of a table's shards is steadier than any one's files in a merge. */
  @Override
  public long of(int table, String engine) {
    return OVERHEAD_BYTES + mean(table, engine);
  }

  /**
   * About how many bytes one shard takes in an engine. Its copy there may be the one that is lost,
   * so the other engines say how it compares with the table's other shards.
   */
  public long bytes(CopyId shard, String engine) {
    Largest largest = byShard.get(shard);
    long mean = mean(shard.table(), engine);
    if (largest == null) {
      return 0;
    }
    return mean == 0 ? largest.bytes : (long) (largest.timesTheMean * mean);
  }

  /** What a node said, if it answered. */
  HealthCalls.@Nullable Sizes answerOf(Node node) {
    return byNode.get(node.name());
  }

  public long bytesOfAllCopies(int table) {
    return byTable.entrySet().stream()
        .filter(it -> it.getKey().table == table)
        .mapToLong(it -> it.getValue().getSum())
        .sum();
  }

  /** Whether some holder of each of a table's shards has answered. */
  public boolean hasHeardOfEveryShard(Table table) {
    return table.shards().stream()
        .allMatch(shard -> shard.holders().stream().anyMatch(byNode::containsKey));
  }
}
