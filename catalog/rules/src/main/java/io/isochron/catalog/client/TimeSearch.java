package io.isochron.catalog.client;

import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.CatalogMethods.Known;
import io.isochron.catalog.wire.CatalogMethods.TimeQuestion;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Finds the delta of a past time without a leader, from any member that this node or a gateway
 * reaches. Nothing here blocks.
 */
record TimeSearch(Network network, CatalogMirror mirror) {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  void serve() {
    network.serve(
        CatalogMethods.ASK_DELTA_AT,
        question -> firstAnswer(ask(Node.CATALOG, CatalogMethods.DELTA_AT, question).toList()));
  }

  /** Takes the leader's answer if that comes first after all. */
  CompletableFuture<Long> deltaAt(Instant time, Boot asker, CompletableFuture<Long> ofLeader) {
    CatalogState state = mirror.state();
    Known known = new Known(state.clusterId(), state.index(), state.stampedAt());
    TimeQuestion question = new TimeQuestion(time, asker, known, state.lastDelta(), state.clocks());
    return firstAnswer(
        Stream.of(
                Stream.of(ofLeader),
                ask(Node.CATALOG, CatalogMethods.DELTA_AT, question),
                ask(Node.GATEWAY, CatalogMethods.ASK_DELTA_AT, question))
            .flatMap(answers -> answers)
            .toList());
  }

  private Stream<CompletableFuture<Long>> ask(
      String role, Method<TimeQuestion, Long> method, TimeQuestion question) {
    return mirror.state().nodes().values().stream()
        .filter(node -> node.role().equals(role) && !node.address().isEmpty())
        .filter(node -> !node.name().equals(question.asker().node()))
        .map(node -> network.call(node.address(), method, question, TIMEOUT));
  }

  /** A member's doubt about the time is an answer too. */
  private static CompletableFuture<Long> firstAnswer(List<CompletableFuture<Long>> asked) {
    CompletableFuture<Long> first = new CompletableFuture<>();
    AtomicInteger left = new AtomicInteger(asked.size());
    for (CompletableFuture<Long> answer : asked) {
      Futures.when(
          answer,
          first::complete,
          failure -> {
            if (Futures.unwrap(failure) instanceof IsochronException doubt
                && doubt.state() == SqlState.UNAVAILABLE) {
              first.completeExceptionally(doubt);
            } else if (left.decrementAndGet() == 0) {
              first.completeExceptionally(
                  SqlState.NODE_UNREACHABLE.error("no catalog member has the deltas of that time"));
            }
          });
    }
    return first;
  }
}
