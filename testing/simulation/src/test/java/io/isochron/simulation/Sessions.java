package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Runs clients' steps on gateways, as a connection would: if the gateway dies, the client is cut
 * off.
 */
final class Sessions {
  static final Duration MAX_WAIT = Duration.ofSeconds(3);

  private final SimCluster cluster;
  private final Scheduler clock;
  private final Ledger ledger;

  Sessions(SimCluster cluster, Scheduler clock, Ledger ledger) {
    this.cluster = cluster;
    this.clock = clock;
    this.ledger = ledger;
  }

  /** Runs a step on any gateway. Throws what it throws, or {@code NODE_UNREACHABLE}. */
  <T> T on(Scheduler waiter, Function<SimNode.Gateway, T> step) {
    while (cluster.gateways().isEmpty()) {
      waiter.sleep(Duration.ofMillis(100));
    }
    return on(any(cluster.gateways()), waiter, step);
  }

  /** The same on one gateway. */
  <T> T on(SimNode.Gateway gateway, Scheduler waiter, Function<SimNode.Gateway, T> step) {
    CompletableFuture<T> result = gateway.process().spawn(() -> step.apply(gateway));
    while (!waiter.awaitDone(result, Duration.ofMillis(500))) {
      if (!gateway.process().isAlive()) {
        throw SqlState.NODE_UNREACHABLE.error("the gateway died");
      }
    }
    return Futures.join(result);
  }

  <T> T on(SimNode.Gateway gateway, Function<SimNode.Gateway, T> step) {
    return on(gateway, clock, step);
  }

  <T> T on(Function<SimNode.Gateway, T> step) {
    return on(clock, step);
  }

  /** The latest state, checked against all that any client had seen before asking. */
  CatalogState latest(SimNode.Gateway gateway) {
    return checked(gateway.catalog()::fresh);
  }

  /** The same, as a point read asks for it. */
  CatalogState latestForReads(SimNode.Gateway gateway) {
    return checked(gateway.catalog()::freshForReads);
  }

  /** The same, as a point read outside a transaction block asks for it. */
  Catalog.Latest latestFor(SimNode.Gateway gateway, int table) {
    long seen = ledger.newestSeen();
    Catalog.Latest latest = Futures.join(gateway.catalog().freshForTable(table, MAX_WAIT));
    assertThat(latest.delta()).as("the latest delta").isGreaterThanOrEqualTo(seen);
    ledger.saw(latest.delta());
    return latest;
  }

  private CatalogState checked(Function<Duration, CompletableFuture<CatalogState>> fresh) {
    long seen = ledger.newestSeen();
    CatalogState state = Futures.join(fresh.apply(MAX_WAIT));
    assertThat(state.lastDelta()).as("the latest delta").isGreaterThanOrEqualTo(seen);
    ledger.saw(state.lastDelta());
    return state;
  }

  <T> T any(List<T> choices) {
    return choices.get(cluster.world.random().nextInt(choices.size()));
  }
}
