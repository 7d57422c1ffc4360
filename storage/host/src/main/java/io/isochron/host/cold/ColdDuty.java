package io.isochron.host.cold;

import io.isochron.catalog.state.Node;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Decides what this node sweeps and scrubs. The engine nodes stand in a ring, and each has a share
 * of the cold store. A node also takes the shares of those just before it that are down or fail at
 * theirs. Two at once do no harm. Thread-safe.
 */
public final class ColdDuty {
  private static final Duration TICK = Duration.ofSeconds(2);

  /** Work that takes this long counts as failing, since a mount can hang. */
  private static final Duration HUNG = Duration.ofMinutes(1);

  /** So many places of a ring, which end with this node's own. */
  record Share(int place, int count, int ringSize) {
    boolean has(long hash) {
      return Math.floorMod(place - Math.floorMod(hash, ringSize), ringSize) < count;
    }

    /** Whether it includes the work that is not divided, such as listing the whole store. */
    boolean leads() {
      return has(0);
    }
  }

  private final Peers peers;
  private volatile Share share = new Share(0, 0, 1);

  /** For each chore whose last try has not succeeded: from when that counts as failing. */
  private final Map<String, Deadline> unfinished = new ConcurrentHashMap<>();

  private ColdDuty(Peers peers) {
    this.peers = peers;
  }

  public static ColdDuty start(Peers peers, Network network) {
    ColdDuty duty = new ColdDuty(peers);
    network.serve(
        HealthCalls.FAILS_COLD_STORE,
        _ ->
            CompletableFuture.completedFuture(
                duty.unfinished.values().stream().anyMatch(Deadline::hasPassed)));
    RetryingTask.repeat(peers.scheduler(), "seeing who tends the cold store", TICK, duty::decide);
    return duty;
  }

  Share share() {
    return share;
  }

  /** Runs a chore's work on the store, and notes how it goes. */
  <T> T attempt(String chore, Supplier<T> work) {
    Scheduler scheduler = peers.scheduler().forRequests();
    unfinished.putIfAbsent(chore, scheduler.deadline(HUNG));
    try {
      T result = scheduler.call(Scheduler.Pool.COLD, work);
      unfinished.remove(chore);
      return result;
    } catch (IsochronException e) {
      hasFailed(chore);
      throw e;
    }
  }

  void hasFailed(String chore) {
    unfinished.put(chore, peers.scheduler().deadline(Duration.ZERO));
  }

  /** Says that a chore has nothing left to do, whoever did it. */
  void isIdle(String chore) {
    unfinished.remove(chore);
  }

  /** Says that a chore's work is long, and does not hang. */
  void isGettingOn(String chore) {
    unfinished.computeIfPresent(
        chore, (_, due) -> due.hasPassed() ? due : peers.scheduler().deadline(HUNG));
  }

  private void decide() {
    String self = peers.catalog().boot().node();
    List<Node> ring =
        peers.catalog().state().nodes().values().stream().filter(Node::isEngine).toList();
    int place = ring.stream().map(Node::name).toList().indexOf(self);
    int count = place < 0 ? 0 : 1;
    while (count > 0
        && count < ring.size()
        && isFailing(ring.get(Math.floorMod(place - count, ring.size())))) {
      count++;
    }
    share = new Share(place, count, Math.max(1, ring.size()));
  }

  private boolean isFailing(Node node) {
    return !node.up()
        || Futures.join(
            peers
                .call(node, HealthCalls.FAILS_COLD_STORE, Done.DONE, TICK)
                .exceptionally(_ -> true));
  }
}
