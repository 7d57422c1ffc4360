package io.isochron.coordinator.write;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.isochron.catalog.FailureDomains;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Signal;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.StageCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gets each of some shards onto disks in two {@link FailureDomains}. It asks every holder, waits
 * for no one in particular, and brings in stand-ins while those that look likely to answer are on
 * fewer than three machines, or all in one zone.
 */
abstract class Quorum {

  private static final int WANTED = 3;

  /** After this long without an answer, a node is no longer counted on. */
  static final Duration PATIENCE = Duration.ofMillis(1500);

  /**
   * So long, a node that answers that it is not done yet is still counted on. Stand-ins would have
   * to fetch the whole write, which adds to an overload.
   */
  private static final Duration WORKING = Duration.ofSeconds(4);

  private static final Duration PAUSE = Duration.ofMillis(50);

  final Peers peers;
  final long write;
  private final Deadline workingUntil;
  private final Signal answered = new Signal();

  // Guarded by this.
  private final Map<CopyId, Map<String, Boot>> confirmed = new LinkedHashMap<>();
  private final Map<CopyId, Set<String>> awaited = new LinkedHashMap<>();
  private final Map<String, Deadline> countedOnUntil = new TreeMap<>();
  private final Map<String, String> refusals = new TreeMap<>();

  Quorum(Peers peers, long write, Collection<CopyId> shards) {
    this.peers = peers;
    this.write = write;
    workingUntil = peers.scheduler().deadline(WORKING);
    for (CopyId shard : new TreeSet<>(shards)) {
      confirmed.put(shard, new TreeMap<>());
      awaited.put(shard, new TreeSet<>());
    }
  }

  /** Asks a node to take these shards, and passes each reply to {@link #expect}. */
  abstract void ask(Node node, List<CopyId> shards);

  /** Whether a node may be asked now. */
  abstract boolean hasRoom(Node node);

  /** Whether a node is working through what it was asked before, and so is slow but not silent. */
  abstract boolean isAnswering(String node);

  /** Whether nothing depends on these shards any more. */
  boolean isInVain(OpenWrite open) {
    return false;
  }

  /** Returns, for each shard, the runs of the nodes that have confirmed it. */
  final Map<CopyId, List<Boot>> reach(Deadline deadline) {
    for (boolean first = true; ; first = false) {
      CatalogState state = peers.catalog().state();
      if (isInVain(Write.requireOpen(state, write))) {
        return Map.of();
      }
      FailureDomains domains = FailureDomains.of(state);
      Map<String, List<CopyId>> requests = new TreeMap<>();
      synchronized (this) {
        confirmed.values().forEach(boots -> boots.values().removeIf(boot -> hasEnded(state, boot)));
        if (isReached(state)) {
          Map<CopyId, List<Boot>> result = new TreeMap<>();
          confirmed.forEach((shard, boots) -> result.put(shard, List.copyOf(boots.values())));
          return result;
        }
        if (!first && deadline.hasPassed() && !isCountingOnAnyone()) {
          throw SqlState.UNAVAILABLE.error(
              "too few nodes could store the write within max_wait, and nothing was saved; it needs disks in two %s %s"
                  .formatted(domains.plural(state.nodes().values()), refusals));
        }
        confirmed.keySet().forEach(shard -> plan(state, domains, shard, requests));
      }
      requests.forEach((name, shards) -> ask(requireNonNull(state.nodes().get(name)), shards));
      answered.await(() -> isReached(peers.catalog().state()), peers.scheduler().deadline(PAUSE));
    }
  }

  /** Records how a node answers for the shards that it was asked to take. */
  final void expect(Node node, List<CopyId> asked, CompletableFuture<StageCalls.Sealed> reply) {
    Futures.when(
        reply,
        answer -> settle(node, asked, answer, null),
        failure ->
            settle(
                node,
                asked,
                new StageCalls.Sealed(node.currentBoot(), List.of()),
                String.valueOf(failure.getMessage())));
  }

  private void settle(
      Node node, List<CopyId> asked, StageCalls.Sealed reply, @Nullable String failure) {
    synchronized (this) {
      asked.forEach(shard -> requireNonNull(awaited.get(shard)).remove(node.name()));
      reply
          .shards()
          .forEach(
              shard ->
                  requireNonNull(confirmed.get(shard)).put(reply.sealer().node(), reply.sealer()));
      boolean isShort = reply.shards().size() < asked.size();
      if (isShort && failure == null && !workingUntil.hasPassed()) {
        countedOnUntil.put(node.name(), peers.scheduler().deadline(PATIENCE));
      } else if (isShort) {
        refusals.put(node.name(), requireNonNullElse(failure, "it is still fetching or syncing"));
      }
    }
    answered.raise();
  }

  private void plan(
      CatalogState state,
      FailureDomains domains,
      CopyId shard,
      Map<String, List<CopyId>> requests) {
    if (isSafe(state, domains, shard)) {
      return;
    }
    List<Node> likely = new ArrayList<>();
    for (Node holder : Peers.holders(state, shard)) {
      enlist(holder, shard, likely, requests);
    }
    BooleanSupplier inTwoDomains = () -> domains.areSpread(likely);
    BooleanSupplier onEnoughMachines =
        () -> likely.stream().map(Node::machine).distinct().count() >= WANTED;
    if (inTwoDomains.getAsBoolean() && onEnoughMachines.getAsBoolean()) {
      return;
    }
    List<Node> standIns = peers.upFirst(Peers.standIns(state, shard));
    Set<Node> undecided = new HashSet<>();
    enlistUntil(inTwoDomains, domains, standIns, shard, likely, undecided, requests);
    enlistUntil(
        onEnoughMachines, FailureDomains.MACHINES, standIns, shard, likely, undecided, requests);
  }

  /** Enlists stand-ins, each in a domain where no node looks likely yet. */
  private void enlistUntil(
      BooleanSupplier enough,
      FailureDomains domains,
      List<Node> standIns,
      CopyId shard,
      List<Node> likely,
      Set<Node> undecided,
      Map<String, List<CopyId>> requests) {
    for (Node standIn : standIns) {
      // If it is this gateway that is slow, nobody looks likely, and each further copy slows it.
      if (enough.getAsBoolean() || undecided.size() >= WANTED) {
        return;
      }
      if (!standIn.leaving() && likely.stream().allMatch(it -> domains.areApart(it, standIn))) {
        enlist(standIn, shard, likely, requests);
        if (isUndecided(standIn, shard)) {
          undecided.add(standIn);
        }
      }
    }
  }

  private boolean isUndecided(Node node, CopyId shard) {
    return requireNonNull(awaited.get(shard)).contains(node.name())
        && peers.seemsUp(node)
        && !refusals.containsKey(node.name());
  }

  private void enlist(
      Node node, CopyId shard, List<Node> likely, Map<String, List<CopyId>> requests) {
    String name = node.name();
    if (requireNonNull(confirmed.get(shard)).containsKey(name)) {
      likely.add(node);
      return;
    }
    Set<String> asked = requireNonNull(awaited.get(shard));
    // A node marked down is asked only once the others have had their chance.
    boolean worthAsking = node.up() || !countedOnUntil.isEmpty() && !isCountingOnAnyone();
    if (worthAsking && hasRoom(node) && asked.add(name)) {
      requests.computeIfAbsent(name, _ -> new ArrayList<>()).add(shard);
      countedOnUntil.putIfAbsent(name, peers.scheduler().deadline(PATIENCE));
    }
    if (asked.contains(name) && peers.seemsUp(node) && isCountedOn(name)) {
      likely.add(node);
    }
  }

  private boolean isCountedOn(String node) {
    Deadline until = countedOnUntil.get(node);
    return until != null
        && (!until.hasPassed() || isAnswering(node))
        && !refusals.containsKey(node);
  }

  private boolean isCountingOnAnyone() {
    return awaited.values().stream().flatMap(Set::stream).anyMatch(this::isCountedOn);
  }

  private synchronized boolean isReached(CatalogState state) {
    FailureDomains domains = FailureDomains.of(state);
    return confirmed.keySet().stream().allMatch(shard -> isSafe(state, domains, shard));
  }

  /** Whether nodes in two domains have confirmed a shard. */
  private boolean isSafe(CatalogState state, FailureDomains domains, CopyId shard) {
    Node first = null;
    for (Boot boot : requireNonNull(confirmed.get(shard)).values()) {
      if (!hasEnded(state, boot)) {
        Node node = requireNonNull(state.nodes().get(boot.node()));
        if (first != null && domains.areApart(first, node)) {
          return true;
        }
        first = node;
      }
    }
    return false;
  }

  private static boolean hasEnded(CatalogState state, Boot boot) {
    Node node = state.nodes().get(boot.node());
    return node == null || node.boot() > boot.index();
  }
}
