package io.isochron.catalog;

import io.isochron.catalog.state.Node;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How much each node holds, as a plan for placing copies unfolds. Not thread-safe. */
public final class Loads {
  /** The bytes of one shard of a table in an engine. */
  public interface Weights {
    /** For a caller that does not know the sizes, and so balances the number of copies. */
    Weights EQUAL = (_, _) -> 1;

    long of(int table, String engine);
  }

  /** What one node holds. */
  private static final class Load {
    final Map<Integer, Integer> copiesByTable = new HashMap<>();
    long bytes;
  }

  private final Weights weights;
  private final @Nullable Loads base;
  private final Map<String, Load> byNode = new HashMap<>();

  public Loads(Weights weights) {
    this(weights, null);
  }

  private Loads(Weights weights, @Nullable Loads base) {
    this.weights = weights;
    this.base = base;
  }

  /** Loads that begin as these, and whose changes leave these alone. */
  public Loads draft() {
    return new Loads(weights, this);
  }

  public void add(Node node, int table) {
    change(node, table, 1);
  }

  public void remove(Node node, int table) {
    change(node, table, -1);
  }

  private void change(Node node, int table, int count) {
    Load load = of(node);
    load.copiesByTable.merge(table, count, Integer::sum);
    load.bytes += count * weight(table, node.role());
  }

  private Load of(Node node) {
    return byNode.computeIfAbsent(node.name(), _ -> new Load());
  }

  public long weight(int table, String engine) {
    return weights.of(table, engine);
  }

  public int copies(Node node, int table) {
    return of(node).copiesByTable.getOrDefault(table, 0)
        + (base == null ? 0 : base.copies(node, table));
  }

  public long bytes(Node node) {
    return of(node).bytes + (base == null ? 0 : base.bytes(node));
  }
}
