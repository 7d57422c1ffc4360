package io.isochron.coordinator.history;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.RetryingTask;
import io.isochron.nodeapi.HistoryHolds;
import io.isochron.nodeapi.Peers;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Gives up the history that a policy has put below a floor, once no running read needs it. The
 * floor itself waits for no reader, or readers that overlap would keep it down for ever.
 */
final class Lingering {
  /** A statement that was planned under an older floor has this long to take its hold. */
  private static final Duration GRACE = Duration.ofSeconds(5);

  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final Peers peers;
  private final BooleanSupplier isLeader;

  /** The tables as they were at the end of the last round. */
  private Collection<Table> earlier = List.of();

  private Lingering(Peers peers, BooleanSupplier isLeader) {
    this.peers = peers;
    this.isLeader = isLeader;
  }

  static void start(Peers peers, BooleanSupplier isLeader) {
    RetryingTask.repeat(
        peers.scheduler(),
        "giving up truncated history",
        GRACE,
        new Lingering(peers, isLeader)::round);
  }

  private void round() {
    List<Table> due = earlier.stream().filter(it -> it.floor() > kept(it)).toList();
    if (!due.isEmpty() && isLeader.getAsBoolean()) {
      Map<Integer, Long> held = held();
      for (Table table : due) {
        long delta = Math.min(table.floor(), held.getOrDefault(table.id(), Long.MAX_VALUE));
        if (delta > kept(table)) {
          peers
              .catalog()
              .submit(new Command.LetGo(table.id(), delta), peers.scheduler().deadline(PATIENCE));
        }
      }
    }
    earlier = peers.catalog().state().tables().values();
  }

  private long kept(Table table) {
    Table now = peers.catalog().state().tables().get(table.id());
    return now == null ? Long.MAX_VALUE : now.history().kept();
  }

  /** Throws unless every node that is up answers. */
  private Map<Integer, Long> held() {
    Map<Integer, Long> oldest = new HashMap<>();
    peers.catalog().state().nodes().values().stream()
        .filter(node -> node.up() && (node.isEngine() || node.role().equals(Node.GATEWAY)))
        .map(node -> peers.call(node, HistoryHolds.OLDEST, Done.DONE, PATIENCE))
        .toList()
        .forEach(
            reply ->
                Futures.join(reply)
                    .byTable()
                    .forEach((id, delta) -> oldest.merge(id, delta, Math::min)));
    return oldest;
  }
}
