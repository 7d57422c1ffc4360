package io.isochron.catalog.recovery;

import io.isochron.catalog.machine.Request;
import io.isochron.catalog.member.Replica;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.CatalogMethods.Event;
import io.isochron.catalog.wire.CatalogMethods.Known;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a recovery keeps: one member's log, continued by the committed entries that a running node
 * still has, or else cut where the nodes show that the cluster went on without it.
 *
 * @param replica in the state that those entries make
 * @param helper the node that supplied the last entries, if the log lacked any
 * @param confirmedDelta the last of its deltas that is known to have committed
 */
public record KeptLog(
    Replica replica, @Nullable String helper, long confirmedDelta, Witnesses witnesses) {
  private static final Logger LOG = LoggerFactory.getLogger(KeptLog.class);
  private static final Duration TRANSFER = Duration.ofSeconds(10);

  /** An entry as a log holds it. */
  public record Logged(long term, long index, byte[] entry) {}

  /**
   * Blocks.
   *
   * @param self the member whose log it is
   * @param restored gives a new replica at that member's snapshot
   * @param log the entries that follow the snapshot
   * @throws IsochronException if the log is older than what an engine node has deleted by
   */
  public static KeptLog of(
      String self,
      Supplier<Replica> restored,
      List<Logged> log,
      Network network,
      Scheduler scheduler) {
    KeptLog kept = longest(self, restored, log, network, scheduler);
    kept.witnesses.requireDataOf(kept.state(), self);
    return kept;
  }

  public CatalogState state() {
    return replica.state();
  }

  /**
   * The entry that goes on from here, with the first three arguments as they are in it.
   *
   * @param confirmed a delta that the caller knows to have committed under its number, or 0
   */
  public Request.Recover recover(
      List<String> members,
      List<String> givenUp,
      List<Node> configured,
      long confirmed,
      Instant now,
      RandomGenerator random) {
    long highest = Math.max(state().nextDelta() - 1, witnesses.highestDelta());
    return new Request.Recover(
        members,
        givenUp,
        configured,
        Math.max(confirmed, confirmedDelta),
        state().gaps().nextNumber(highest, state().stampedAt(), now, random),
        witnesses.successorSince(state()));
  }

  private static KeptLog longest(
      String self,
      Supplier<Replica> restored,
      List<Logged> log,
      Network network,
      Scheduler scheduler) {
    Replica whole = restored.get();
    CatalogState snapshot = whole.state();
    Set<Known> passed = replay(whole, log, Long.MAX_VALUE);
    Witnesses witnesses = Witnesses.ask(whole.state(), network, scheduler);
    for (Witnesses.Running node : witnesses.running()) {
      Known latest = node.seen().latest();
      Known keptAfter = node.seen().keptAfter();
      if (latest.index() <= snapshot.index()
          || passed.contains(latest)
          || keptAfter.index() > snapshot.index() && !passed.contains(keptAfter)) {
        continue;
      }
      // The log may end in entries that never committed, so the node's replace all that they can.
      Replica continued = restored.get();
      replay(continued, log, keptAfter.index());
      if (follow(continued, node, network)
          && continued.state().nodes().containsKey(self)
          && continued.state().index() <= witnesses.leftAfter(continued.state())
          && witnesses.lastConfirmed(whole.state()) <= continued.state().lastDelta()) {
        return new KeptLog(continued, node.node().name(), continued.state().lastDelta(), witnesses);
      }
    }
    Replica kept = whole;
    long end = witnesses.leftAfter(whole.state());
    if (snapshot.index() <= end && end < whole.state().index()) {
      Replica cut = restored.get();
      replay(cut, log, end);
      kept = cut.state().nodes().containsKey(self) ? cut : whole;
    }
    long confirmed = Math.max(lastReleased(kept.state()), witnesses.lastConfirmed(kept.state()));
    return new KeptLog(kept, null, Math.max(snapshot.lastDelta(), confirmed), witnesses);
  }

  /** A change is released once copies have applied it, and so after it has committed. */
  private static long lastReleased(CatalogState state) {
    return state.tables().values().stream()
        .flatMap(table -> table.shards().stream())
        .mapToLong(Shard::released)
        .reduce(0, Math::max);
  }

  /** Runs entries up to an index, committed or not, and gives the states that they made. */
  private static Set<Known> replay(Replica replica, List<Logged> log, long through) {
    Set<Known> passed = new HashSet<>();
    for (Logged logged : log) {
      if (logged.index <= through) {
        replica.apply(logged.term, logged.index, logged.entry, logged.index);
        passed.add(known(replica));
      }
    }
    return passed;
  }

  /** Returns whether the replica has reached the state that a node has seen. */
  private static boolean follow(Replica replica, Witnesses.Running node, Network network) {
    Known latest = node.seen().latest();
    while (replica.state().index() < latest.index()) {
      long before = replica.state().index();
      List<Event> events;
      try {
        events =
            Futures.join(
                    network.call(
                        node.node().address(), CatalogMethods.RELAY, known(replica), TRANSFER))
                .events();
      } catch (IsochronException e) {
        LOG.warn("{} did not supply its entries: {}", node.node().name(), e.getMessage());
        return false;
      }
      events.stream()
          .filter(it -> it.index() <= latest.index())
          .forEach(it -> replica.apply(it.index(), it.entry()));
      if (replica.state().index() == before) {
        return false;
      }
    }
    return known(replica).equals(latest);
  }

  private static Known known(Replica replica) {
    return new Known(replica.clusterId(), replica.state().index(), replica.state().stampedAt());
  }
}
