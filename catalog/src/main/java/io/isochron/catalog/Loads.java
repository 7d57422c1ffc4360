package io.isochron.catalog;

import io.isochron.catalog.state.Node;
import java.util.HashMap;
import java.util.Map;

/** How much each node holds, as a plan for placing copies unfolds. Not thread-safe. */
public final class Loads {
  /** The bytes of one shard of a table in an engine. */
  public interface Weights {
    /** For a caller that does not know the sizes, and so balances the number of copies. */
    Weights EQUAL = (_, _) -> 1;

    long of(int table, String engine);
  }

  private record Holding(String node, int table) {}

  private final Weights weights;
  private final Map<Holding, Integer> copies = new HashMap<>();
  private final Map<String, Long> bytes = new HashMap<>();

  public Loads(Weights weights) {
    this.weights = weights;
  }

  public void add(Node node, int table) {
    change(node, table, 1);
  }

  public void remove(Node node, int table) {
    change(node, table, -1);
  }

  private void change(Node node, int table, int count) {
    copies.merge(new Holding(node.name(), table), count, Integer::sum);
    bytes.merge(node.name(), count * weight(table, node.role()), Long::sum);
  }

  public long weight(int table, String engine) {
    return weights.of(table, engine);
  }

  public int copies(Node node, int table) {
    return copies.getOrDefault(new Holding(node.name(), table), 0);
  }

  public long bytes(Node node) {
    return bytes.getOrDefault(node.name(), 0L);
  }
}
