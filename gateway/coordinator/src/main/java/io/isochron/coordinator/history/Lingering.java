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
import java.util.function.IntToLongFunction;

/**
 * Gives up the history below a floor, once no running read and no standby needs it. The floor
 * itself waits for no reader, or readers that overlap would keep it down for ever.
 */
final class Lingering {
  /** A statement that was planned under an older floor has this long to take its hold. */
  private static final Duration GRACE = Duration.ofSeconds(5);

  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** A node that is marked down may only be paused or cut off, with its reads and rebuilds open. */
  private static final Duration SILENCE = Duration.ofMinutes(5);

  private final Peers peers;
  private final BooleanSupplier isLeader;
  private final IntToLongFunction neededByStandbys;

  /** The tables as they were at the end of the last round. */
  private Collection<Table> earlier = List.of();

  /** For each node that is down, until when its reads count. */
  private final Map<Boot, Deadline> silent = new HashMap<>();

  /** What each node last said that it holds. */
  private final Map<Boot, HistoryHolds.Oldest> said = new HashMap<>();

  private Lingering(Peers peers, BooleanSupplier isLeader, IntToLongFunction neededByStandbys) {
    this.neededByStandbys = neededByStandbys;
    this.peers = peers;
    this.isLeader = isLeader;
  }

  static void start(Peers peers, BooleanSupplier isLeader, IntToLongFunction neededByStandbys) {
    RetryingTask.repeat(
        peers.scheduler(),
        "giving up truncated history",
        GRACE,
        new Lingering(peers, isLeader, neededByStandbys)::round);
  }

  private void round() {
    noteSilentNodes();
    List<Table> due = earlier.stream().filter(it -> it.floor() > kept(it)).toList();
    if (!due.isEmpty() && isLeader.getAsBoolean()) {
      Map<Integer, Long> held = held();
      for (Table table : due) {
        long unread = Math.min(table.floor(), held.getOrDefault(table.id(), Long.MAX_VALUE));
        long delta = Math.min(unread, neededByStandbys.applyAsLong(table.id()));
        if (delta > kept(table)) {
          peers
              .catalog()
              .submit(new Command.LetGo(table.id(), delta), peers.scheduler().deadline(PATIENCE));
        }
      }
    }
    earlier = peers.catalog().state().tables().values();
  }

  private void noteSilentNodes() {
    List<Boot> down =
        peers.catalog().state().nodes().values().stream()
            .filter(node -> !node.up() && node.boot() > 0)
            .map(Node::currentBoot)
            .toList();
    silent.keySet().retainAll(down);
    down.forEach(run -> silent.putIfAbsent(run, peers.scheduler().deadline(SILENCE)));
  }

  private boolean mayBeReading(Node node) {
    Deadline until = silent.get(node.currentBoot());
    return (node.isEngine() || node.role().equals(Node.GATEWAY))
        && (node.up() || until != null && !until.hasPassed());
  }

  private long kept(Table table) {
    Table now = peers.catalog().state().tables().get(table.id());
    return now == null ? Long.MAX_VALUE : now.history().kept();
  }

  /**
   * Throws unless every node that may be reading answers. An engine node that is down is taken at
   * its last word, since a hold that is missed there costs only a rebuild.
   */
  private Map<Integer, Long> held() {
    List<Node> readers =
        peers.catalog().state().nodes().values().stream().filter(this::mayBeReading).toList();
    said.keySet().retainAll(readers.stream().map(Node::currentBoot).toList());
    readers.stream()
        .filter(node -> node.up() || !node.isEngine())
        .map(node -> Map.entry(node, peers.call(node, HistoryHolds.OLDEST, Done.DONE, PATIENCE)))
        .toList()
        .forEach(reply -> said.put(reply.getKey().currentBoot(), Futures.join(reply.getValue())));
    Map<Integer, Long> oldest = new HashMap<>();
    said.values()
        .forEach(it -> it.byTable().forEach((id, delta) -> oldest.merge(id, delta, Math::min)));
    return oldest;
  }
}
