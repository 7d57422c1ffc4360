package io.isochron.catalog.recovery;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaGaps;
import io.isochron.catalog.state.Lineage;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.Followed;
import io.isochron.catalog.wire.Seen;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the nodes say of the catalog's log when it is to be recovered: running ones from memory, and
 * engine nodes from their disks. A node only ever hears of entries that have committed.
 *
 * @param running those that follow the feed, the furthest first
 * @param unheard the engine nodes whose disks did not answer
 */
public record Witnesses(List<Running> running, List<Witness> all, Set<String> unheard) {
  private static final Logger LOG = LoggerFactory.getLogger(Witnesses.class);

  /** A node that is down refuses at once, so only one that is slow or cut off takes this long. */
  private static final Duration QUESTION = Duration.ofSeconds(15);

  /** The machine of a member is taken to be off if nothing on it has even refused by then. */
  private static final Duration SIGN_OF_LIFE = Duration.ofSeconds(3);

  record Running(Node node, Seen seen) {}

  record Witness(String node, Followed followed) {}

  /** Asks the nodes of a state. Blocks. */
  static Witnesses ask(CatalogState state, Network network, Scheduler scheduler) {
    List<Node> nodes = List.copyOf(state.nodes().values());
    var memories = askAll(nodes.stream(), CatalogMethods.LAST_SEEN, network);
    var disks = askAll(nodes.stream().filter(Node::isEngine), CatalogMethods.FOLLOWED, network);
    for (String node : onSilentMachines(nodes, memories, scheduler)) {
      memories.remove(node);
      disks.remove(node);
    }
    List<Running> running = new ArrayList<>();
    List<Witness> all = new ArrayList<>();
    Set<String> unheard = new TreeSet<>();
    for (Node node : nodes) {
      Seen seen = answer(memories.get(node.name()));
      if (seen != null && seen.latest().clusterId().equals(state.clusterId())) {
        running.add(new Running(node, seen));
        all.add(new Witness(node.name(), seen.followed()));
      }
      Followed stored = answer(disks.get(node.name()));
      if (stored != null) {
        all.add(new Witness(node.name(), stored));
      } else if (node.isEngine()) {
        unheard.add(node.name());
      }
    }
    running.sort(Comparator.comparingLong(it -> -it.seen.latest().index()));
    return new Witnesses(running, all, unheard);
  }

  private static List<String> onSilentMachines(
      List<Node> nodes, Map<String, CompletableFuture<Seen>> asked, Scheduler scheduler) {
    Deadline deadline = scheduler.deadline(SIGN_OF_LIFE);
    Set<String> silent =
        nodes.stream()
            .filter(it -> it.role().equals(Node.CATALOG))
            .map(Node::machine)
            .collect(Collectors.toSet());
    for (Node node : nodes) {
      CompletableFuture<Seen> answer = asked.get(node.name());
      if (answer != null
          && silent.contains(node.machine())
          && scheduler.awaitDone(answer, deadline.remaining())) {
        silent.remove(node.machine());
      }
    }
    return nodes.stream().filter(it -> silent.contains(it.machine())).map(Node::name).toList();
  }

  private static <R> Map<String, CompletableFuture<R>> askAll(
      Stream<Node> nodes, Method<Done, R> method, Network network) {
    Map<String, CompletableFuture<R>> asked = new TreeMap<>();
    nodes
        .filter(node -> !node.address().isEmpty())
        .forEach(
            node ->
                asked.put(node.name(), network.call(node.address(), method, Done.DONE, QUESTION)));
    return asked;
  }

  private static <R> @Nullable R answer(@Nullable CompletableFuture<R> asked) {
    try {
      return asked == null ? null : Futures.join(asked);
    } catch (IsochronException e) {
      LOG.debug("A node does not say how far it has followed the log: {}", e.getMessage());
      return null;
    }
  }

  /**
   * Refuses if an engine node that answered the plan has not answered now, and so cannot object.
   */
  public void requireHeardAsIn(Witnesses plan) {
    List<String> silent =
        plan.all.stream()
            .map(Witness::node)
            .filter(it -> unheard.contains(it) && !plan.unheard.contains(it))
            .distinct()
            .toList();
    if (!silent.isEmpty()) {
      throw SqlState.UNAVAILABLE.error(
          "nothing was recovered, as %s answered the plan and no longer do; start them, and plan again"
              .formatted(silent));
    }
  }

  /** Leaves out the nodes that speak of entries which an earlier recovery has given up. */
  private Stream<Witness> of(CatalogState state) {
    return all.stream().filter(it -> it.followed.knowsRecoveriesOf(state));
  }

  /**
   * The index after which the cluster went on without a state's entries, under a later leader or
   * after another recovery. The greatest, if no node shows that it did.
   */
  long leftAfter(CatalogState state) {
    return of(state)
        .map(it -> it.followed.lineage())
        .filter(lineage -> lineage.firstNotIn(state.lineage()) != null)
        .mapToLong(state.lineage()::lastSharedIndex)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** The last of a state's deltas that a node has seen commit, or 0. */
  long lastConfirmed(CatalogState state) {
    return of(state).mapToLong(it -> lastConfirmed(it.followed, state)).reduce(0, Math::max);
  }

  /** A node may have a delta only because an earlier recovery kept it, unconfirmed. */
  private static long lastConfirmed(Followed followed, CatalogState state) {
    long shared = followed.lastDeltaSharedWith(state);
    return followed.lineage().gaps().hiding(shared).map(DeltaGaps.Gap::confirmed).orElse(shared);
  }

  /** The cluster for which one that takes writes in a state has since made way, if any. */
  @Nullable UUID successorSince(CatalogState state) {
    return of(state)
        .map(it -> it.followed.role())
        .filter(it -> state.site().takesWrites() && it.since() > state.site().roleSince())
        .max(Comparator.comparingLong(Followed.Role::since))
        .map(Followed.Role::primary)
        .orElse(null);
  }

  /** The highest number that any node has seen, or 0. */
  long highestDelta() {
    return all.stream().mapToLong(it -> it.followed.lastDelta()).reduce(0, Math::max);
  }

  /** The highest index that any node is known to have seen, or 0. */
  public long highestIndex() {
    long latest = running.isEmpty() ? 0 : running.getFirst().seen.latest().index();
    return all.stream().mapToLong(it -> it.followed.highestIndex()).reduce(latest, Math::max);
  }

  /** The nodes that have heard of a delta which a state lacks, with the number of their last. */
  public Map<String, Long> seenLater(CatalogState state) {
    Map<String, Long> later = new TreeMap<>();
    of(state)
        .filter(it -> it.followed.lastDelta() > it.followed.lastDeltaSharedWith(state))
        .forEach(it -> later.merge(it.node, it.followed.lastDelta(), Math::max));
    return later;
  }

  /**
   * Refuses a state that names data which an engine node no longer has.
   *
   * @param member the one whose folder gave the state
   */
  void requireDataOf(CatalogState state, String member) {
    List<String> ahead =
        of(state)
            .filter(
                it ->
                    it.followed.hasDeletedBeyond(state)
                        || it.followed.isTooFarFrom(state.lineage())
                        || hasGivenUp(it.followed, state))
            .map(Witness::node)
            .distinct()
            .toList();
    if (!ahead.isEmpty()) {
      throw SqlState.BAD_CONFIGURATION.error(
          ("the catalog folder of %s is too old to recover from: it ends at delta %d, and %s have"
                  + " since deleted data that it needs; start a member that has a newer folder, or"
                  + " else restore a backup")
              .formatted(member, state.lastDelta(), ahead));
    }
  }

  /** Whether another recovery has had a node take some of a state's deltas out of its copies. */
  private static boolean hasGivenUp(Followed followed, CatalogState state) {
    Lineage.Stretch theirs = followed.lineage().firstNotIn(state.lineage());
    return theirs != null
        && theirs.recovery()
        && state.lastDeltaSharedWith(followed.lineage()) < state.lastDelta();
  }
}
