package io.isochron.coordinator.history;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.core.run.Deadline;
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

  /** A gateway that is marked down may only be paused or cut off, with its clients' reads open. */
  private static final Duration GATEWAY_SILENCE = Duration.ofMinutes(5);

  private final Peers peers;
  private final BooleanSupplier isLeader;

  /** The tables as they were at the end of the last round. */
  private Collection<Table> earlier = List.of();

  /** For each gateway that is down, until when its reads count. */
  private final Map<Boot, Deadline> silent = new HashMap<>();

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
    noteSilentGateways();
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

  private void noteSilentGateways() {
    List<Boot> down =
        peers.catalog().state().nodes().values().stream()
            .filter(node -> node.role().equals(Node.GATEWAY) && !node.up() && node.boot() > 0)
            .map(Node::currentBoot)
            .toList();
    silent.keySet().retainAll(down);
    down.forEach(run -> silent.putIfAbsent(run, peers.scheduler().deadline(GATEWAY_SILENCE)));
  }

  private boolean mayBeReading(Node node) {
    Deadline until = silent.get(node.currentBoot());
    return node.up()
        ? node.isEngine() || node.role().equals(Node.GATEWAY)
        : until != null && !until.hasPassed();
  }

  private long kept(Table table) {
    Table now = peers.catalog().state().tables().get(table.id());
    return now == null ? Long.MAX_VALUE : now.history().kept();
  }

  /** Throws unless every node that may be reading answers. */
  private Map<Integer, Long> held() {
    Map<Integer, Long> oldest = new HashMap<>();
    peers.catalog().state().nodes().values().stream()
        .filter(this::mayBeReading)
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
