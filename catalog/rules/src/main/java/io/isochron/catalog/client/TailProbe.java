package io.isochron.catalog.client;

import io.isochron.catalog.machine.Bookkeeping;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.CatalogMethods.Known;
import io.isochron.catalog.wire.CatalogMethods.Tail;
import io.isochron.core.run.Futures;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Proves without a leader that every table reads in this node's state as it does in the latest,
 * since most logs hold only {@link Bookkeeping} after it. {@code docs/internals/latest-delta.md}
 * argues that.
 */
record TailProbe(Network network, CatalogMirror mirror) {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** Does not block. The future is abandoned if the answers prove nothing. */
  CompletableFuture<CatalogState> check() {
    CompletableFuture<CatalogState> proven = new CompletableFuture<>();
    CatalogState state = mirror.state();
    if (!Bookkeeping.changesNoReadAfter(state)) {
      return proven;
    }
    Known known = new Known(state.clusterId(), state.index(), state.stampedAt());
    Set<Tail> tails = ConcurrentHashMap.newKeySet();
    for (String member : Leader.listedIn(state.nodes())) {
      Futures.when(
          network.call(member, CatalogMethods.TAIL, known, TIMEOUT),
          tail -> {
            tails.add(tail);
            if (areMostOf(tail.voters(), tails)) {
              proven.complete(state);
            }
          },
          _ -> {});
    }
    return proven;
  }

  private static boolean areMostOf(Set<String> voters, Set<Tail> tails) {
    return 2 * voters.stream().filter(voter -> tails.contains(new Tail(voter, voters))).count()
        > voters.size();
  }
}
