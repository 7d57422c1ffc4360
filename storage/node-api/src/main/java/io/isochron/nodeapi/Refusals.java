package io.isochron.nodeapi;

import io.isochron.catalog.state.Node;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.engine.CopyId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** What each node last said when it would not serve one read of a shard. Not thread-safe. */
public final class Refusals {
  private final Map<String, Throwable> last = new TreeMap<>();

  /** Whether a failed read says nothing about the read itself, so that another copy may answer. */
  public static boolean isRefusal(Throwable failure) {
    return Peers.is(SqlState.NODE_UNREACHABLE, failure)
        || Peers.is(SqlState.UNAVAILABLE, failure)
        || isLasting(failure);
  }

  /** Another node may have the cold store, or lack the bug, but this one will not change. */
  private static boolean isLasting(Throwable failure) {
    return lacksColdStore(failure) || Peers.is(SqlState.INTERNAL, failure);
  }

  private static boolean lacksColdStore(Throwable failure) {
    return Peers.is(SqlState.IO_ERROR, failure);
  }

  public boolean include(Node node) {
    return last.containsKey(node.name());
  }

  /** Returns whether the node had refused before. */
  public boolean add(Node node, Throwable failure) {
    return last.put(node.name(), failure) != null;
  }

  /** Whether waiting is no use: each of these nodes that is up has refused for a lasting reason. */
  public boolean areFinal(List<Node> candidates) {
    return last.values().stream().anyMatch(Refusals::willRecur)
        && candidates.stream()
            .filter(Node::up)
            .map(node -> last.get(node.name()))
            .allMatch(failure -> failure != null && willRecur(failure));
  }

  private static boolean willRecur(Throwable failure) {
    return isLasting(failure) || Peers.is(SqlState.OUT_OF_MEMORY, failure);
  }

  private boolean blameColdStore() {
    return last.values().stream().anyMatch(Refusals::lacksColdStore);
  }

  /** The error for a read that nobody answered. */
  public IsochronException error(CopyId copy) {
    String reasons =
        last.entrySet().stream()
            .map(it -> it.getKey() + ": " + it.getValue().getMessage())
            .collect(Collectors.joining("; "));
    if (last.values().stream().anyMatch(failure -> Peers.is(SqlState.INTERNAL, failure))) {
      return SqlState.INTERNAL.error(
          "no engine could serve shard %d (%s)".formatted(copy.shard(), reasons));
    }
    if (last.values().stream().anyMatch(failure -> Peers.is(SqlState.OUT_OF_MEMORY, failure))) {
      return SqlState.OUT_OF_MEMORY.error(
          "no engine had the memory to serve shard %d (%s)".formatted(copy.shard(), reasons));
    }
    if (blameColdStore()) {
      return SqlState.IO_ERROR.error(
          "no engine could serve shard %d without the cold store (%s)"
              .formatted(copy.shard(), reasons));
    }
    return SqlState.UNAVAILABLE
        .error(
            "no engine could serve shard %d within max_wait (%s)"
                .formatted(copy.shard(), last.isEmpty() ? "no eligible node holds it" : reasons))
        .with(
            IsochronException.Field.HINT,
            "See sys.shards, raise max_wait, or SET engine = 'auto'.");
  }
}
