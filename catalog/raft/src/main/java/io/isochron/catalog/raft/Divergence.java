package io.isochron.catalog.raft;

import io.isochron.catalog.client.CatalogClient;
import io.isochron.catalog.feed.Landmark;
import io.isochron.catalog.feed.StateDigest;
import io.isochron.catalog.raft.MemberMethods.Digests;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a copy of the catalog's state with the members'. Every node makes its own from the log,
 * so a rule that depended on anything else, or that two releases ran differently, would part them
 * in silence.
 */
public final class Divergence {
  private static final Logger LOG = LoggerFactory.getLogger(Divergence.class);
  private static final Duration LOOK_EVERY = Duration.ofSeconds(10);

  /**
   * What is compared, for as long as it lasts.
   *
   * @param voters their addresses, by name
   * @param giveUp is told if a majority of them agree on another state
   */
  private record Copy(
      String owner,
      Supplier<CatalogState> latest,
      Landmark landmark,
      Supplier<Map<String, String>> voters,
      BooleanSupplier isStopped,
      Consumer<String> giveUp) {}

  private final Copy copy;
  private final Peers peers;
  private volatile Digests digests = new Digests(Format.written(), Map.of());
  private volatile @Nullable String trouble;
  private long indexAtLastLook;

  private Divergence(Copy copy, Peers peers) {
    this.copy = copy;
    this.peers = peers;
  }

  /** For one run of Raft. A member that is outvoted takes the leader's state at its gate. */
  static Divergence ofMember(RatisLog log, Peers peers) {
    return new Divergence(
        new Copy(
            log.name(),
            log.replica()::state,
            log.replica().landmark(),
            () -> log.voters().current(),
            log::isStopped,
            found -> log.fail(SqlState.DAMAGED.error(found))),
        peers);
  }

  /** From now on halts a node if it is outvoted, since it may already have acted on its state. */
  public static void watch(CatalogClient client, Network network, Scheduler scheduler) {
    String advice = "; start this node again, and it takes theirs";
    new Divergence(
            new Copy(
                client.boot().node(),
                client::state,
                client.landmark(),
                () -> votersIn(client.state()),
                client::isStopped,
                found -> scheduler.halt(SqlState.DAMAGED.error(found + advice))),
            new Peers(network, scheduler))
        .start();
  }

  private static Map<String, String> votersIn(CatalogState state) {
    return state.nodes().values().stream()
        .filter(node -> node.role().equals(Node.CATALOG) && !node.spare())
        .collect(Collectors.toMap(Node::name, Node::address));
  }

  void start() {
    Scheduler scheduler = peers.scheduler();
    scheduler.start(
        () -> {
          for (scheduler.sleep(LOOK_EVERY); !isStopped(); scheduler.sleep(LOOK_EVERY)) {
            digests = scheduler.call(Scheduler.Pool.BACKGROUND, this::digestSharedStates);
            compare(digests);
          }
        });
  }

  private boolean isStopped() {
    return copy.isStopped.getAsBoolean();
  }

  Digests digests() {
    return isStopped() ? new Digests(Format.written(), Map.of()) : digests;
  }

  Optional<String> trouble() {
    return Optional.ofNullable(trouble);
  }

  /** The others have the latest state too, once the log stands still. */
  private Digests digestSharedStates() {
    CatalogState latest = copy.latest.get();
    int format = Format.written();
    Map<Long, Long> next = new TreeMap<>();
    for (CatalogState state : List.of(copy.landmark.state(), latest)) {
      if (state.index() > 0
          && (state.index() < latest.index() || state.index() == indexAtLastLook)) {
        Long known = digests.release() == format ? digests.byIndex().get(state.index()) : null;
        next.put(state.index(), known != null ? known : StateDigest.ofNodesAt(format).of(state));
      }
    }
    indexAtLastLook = latest.index();
    return new Digests(format, next);
  }

  private void compare(Digests mine) {
    Map<String, String> voters = copy.voters.get();
    Map<String, Digests> replies = peers.askAll(voters.values(), MemberMethods.DIGESTS);
    String found = null;
    for (Map.Entry<Long, Long> own : mine.byIndex().entrySet()) {
      Map<Long, Set<String>> camps = new TreeMap<>();
      voters.forEach(
          (name, address) -> {
            Digests reply = replies.get(address);
            Long theirs =
                reply == null || reply.release() != mine.release()
                    ? null
                    : reply.byIndex().get(own.getKey());
            if (theirs != null && !theirs.equals(own.getValue())) {
              camps.computeIfAbsent(theirs, _ -> new TreeSet<>()).add(name);
            }
          });
      if (!camps.isEmpty()) {
        found =
            "its state at entry %d differs from that of %s".formatted(own.getKey(), camps.values());
        LOG.error("The catalog has a bug, or {} has bad memory: {}", copy.owner, found);
        if (camps.values().stream().anyMatch(camp -> Voters.isMajority(camp, voters))) {
          copy.giveUp.accept(found);
          break;
        }
      }
    }
    trouble = found;
  }
}
