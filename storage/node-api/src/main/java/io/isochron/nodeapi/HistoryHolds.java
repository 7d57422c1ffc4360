package io.isochron.nodeapi;

import io.isochron.core.run.Done;
import io.isochron.rpc.Lane;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The history that one node's running reads count on. A policy may raise a table's floor past it,
 * but it stays stored until they end. Thread-safe.
 */
public final class HistoryHolds {
  /** Answered by gateways and engine nodes. */
  public static final Method<Done, Oldest> OLDEST =
      Method.of("oldest-held", Lane.CONTROL, Done.class, Oldest.class);

  /** For each table that is being read, the oldest delta that is needed. */
  public record Oldest(Map<Integer, Long> byTable) {}

  /** One reader's needs, until it is closed. */
  public final class Held implements AutoCloseable {
    private final Map<Integer, Long> byTable;

    private Held(Map<Integer, Long> byTable) {
      this.byTable = byTable;
    }

    @Override
    public void close() {
      all.remove(this);
    }
  }

  private final Set<Held> all = ConcurrentHashMap.newKeySet();

  /** Starts answering for a node. */
  public HistoryHolds(Network network) {
    network.serve(OLDEST, _ -> CompletableFuture.completedFuture(oldest()));
  }

  /** Keeps some tables' history from these deltas on, as far as it is still stored. */
  public Held hold(Map<Integer, Long> byTable) {
    Held held = new Held(byTable);
    all.add(held);
    return held;
  }

  private Oldest oldest() {
    Map<Integer, Long> oldest = new TreeMap<>();
    all.forEach(
        held -> held.byTable.forEach((table, delta) -> oldest.merge(table, delta, Math::min)));
    return new Oldest(oldest);
  }
}
