package io.isochron.catalog.raft;

import io.isochron.catalog.raft.MemberMethods.Export;
import io.isochron.catalog.raft.MemberMethods.SegmentOf;
import io.isochron.catalog.wire.Piece;
import io.isochron.core.bytes.Codec;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asking other members. Every call here but {@link #tell} blocks. */
record Peers(Network network, Scheduler scheduler) {
  private static final Logger LOG = LoggerFactory.getLogger(Peers.class);
  static final Duration QUESTION = Duration.ofSeconds(1);
  private static final Duration TRANSFER = Duration.ofSeconds(10);
  private static final Duration RECOVERY = Duration.ofMinutes(2);

  /** Asks all at once, and gives the replies that came in time, by address. */
  <R> Map<String, R> askAll(Collection<String> addresses, Method<Done, R> method) {
    return askAll(addresses, method, Done.DONE, QUESTION);
  }

  /** Has members store a term, which takes a sync. */
  Map<String, MemberStatus> raiseTerms(
      Collection<String> addresses, MemberMethods.RaiseTerm raise) {
    return askAll(addresses, MemberMethods.RAISE_TERM, raise, TRANSFER.dividedBy(2));
  }

  <Q, R> Map<String, R> askAll(
      Collection<String> addresses, Method<Q, R> method, Q request, Duration timeout) {
    Map<String, CompletableFuture<R>> asked = new TreeMap<>();
    addresses.forEach(
        address ->
            asked.computeIfAbsent(address, _ -> network.call(address, method, request, timeout)));
    Map<String, R> replies = new TreeMap<>();
    asked.forEach(
        (address, reply) -> {
          try {
            replies.put(address, Futures.join(reply));
          } catch (IsochronException e) {
            LOG.debug("No answer to {} from {}: {}", method.name(), address, e.getMessage());
          }
        });
    return replies;
  }

  /**
   * The statuses of the members at these addresses, and of every member that they name, by address.
   */
  Map<String, MemberStatus> survey(Collection<String> addresses) {
    Map<String, MemberStatus> statuses = new TreeMap<>();
    Set<String> asked = new HashSet<>();
    for (List<String> next = List.copyOf(addresses); !next.isEmpty(); ) {
      asked.addAll(next);
      statuses.putAll(askAll(next, MemberMethods.STATUS));
      next =
          statuses.values().stream()
              .flatMap(status -> status.acquaintances().values().stream())
              .filter(address -> !asked.contains(address))
              .toList();
    }
    List<String> bare =
        statuses.entrySet().stream()
            .filter(it -> it.getValue().log() == null && it.getValue().clusterId() != null)
            .map(Map.Entry::getKey)
            .toList();
    askAll(bare, MemberMethods.DAMAGE)
        .forEach(
            (address, damage) -> statuses.computeIfPresent(address, (_, it) -> it.with(damage)));
    return statuses;
  }

  <Q, R> R call(String address, Method<Q, R> method, Q request) {
    return Futures.join(network.call(address, method, request, TRANSFER));
  }

  /** For a step of a recovery, in which the member in turn waits for the slowest node. */
  <Q, R> R callPatiently(String address, Method<Q, R> method, Q request) {
    return Futures.join(network.call(address, method, request, RECOVERY));
  }

  /** Sends a member to its gate, and gives up well before the operator who waits for that does. */
  Done enlist(String address, MemberMethods.Force force) {
    return Futures.join(network.call(address, MemberMethods.ENLIST, force, TRANSFER.dividedBy(2)));
  }

  <Q> void tell(String address, Method<Q, Done> method, Q news) {
    Futures.bestEffort(network.call(address, method, news, QUESTION), method.name());
  }

  RaftImage copy(String address, boolean afterBarrier) {
    Piece piece = call(address, MemberMethods.EXPORT, new Export(afterBarrier));
    return Codec.versioned(RaftImage.class)
        .read(piece.withTheRest(wanted -> call(address, MemberMethods.PIECE, wanted)));
  }

  /** One file of the history, from the first of these members that has it. */
  byte[] segment(Collection<String> addresses, String self, SegmentOf wanted) {
    List<String> refusals = new ArrayList<>();
    Map<String, MemberStatus> others = survey(addresses);
    others.values().removeIf(status -> status.name().equals(self));
    for (String address : others.keySet()) {
      try {
        return call(address, MemberMethods.SEGMENT, wanted);
      } catch (IsochronException e) {
        refusals.add(address + ": " + e.getMessage());
      }
    }
    throw SqlState.UNAVAILABLE.error(
        "no member that answers has the file %s of the history %s"
            .formatted(wanted.file(), refusals));
  }
}
