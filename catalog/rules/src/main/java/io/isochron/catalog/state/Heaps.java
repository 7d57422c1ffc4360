package io.isochron.catalog.state;

import java.util.AbstractMap;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** The bytes of each node's heap. Every commit asks for the least, so that is kept beside them. */
final class Heaps extends AbstractMap<String, Long> {
  private final PSortedMap<String, Long> byNode;
  private final long least;

  private Heaps(PSortedMap<String, Long> byNode, long least) {
    this.byNode = byNode;
    this.least = least;
  }

  private Heaps(PSortedMap<String, Long> byNode) {
    this(byNode, byNode.isEmpty() ? Long.MAX_VALUE : Collections.min(byNode.values()));
  }

  static Heaps of(Map<String, Long> byNode) {
    return byNode instanceof Heaps same ? same : new Heaps(TreePMap.from(byNode));
  }

  Heaps with(String node, long bytes) {
    boolean mayRaiseLeast = bytes > least && byNode.getOrDefault(node, bytes) == least;
    return mayRaiseLeast
        ? new Heaps(byNode.plus(node, bytes))
        : new Heaps(byNode.plus(node, bytes), Math.min(least, bytes));
  }

  Heaps without(String node) {
    return new Heaps(byNode.minus(node));
  }

  /** {@link Long#MAX_VALUE} if there is none. */
  long least() {
    return least;
  }

  @Override
  public Set<Entry<String, Long>> entrySet() {
    return byNode.entrySet();
  }
}
