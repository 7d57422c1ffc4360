package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.rpc.Network;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Sees each entry of the catalog as it first takes effect, and holds it against what no node knows:
 * the true time, and all that the copies have ever said is on their disks.
 */
final class Referee {
  /** The least that a retention policy keeps, in seconds or in deltas. */
  static final int LEAST_RETAINED = 10;

  /** How closely clocks can be compared over a faulty network. */
  private static final Duration SLACK = Duration.ofSeconds(2);

  /** Never stepped. */
  private final Scheduler trueClock;

  private final Map<Long, Instant> committedAt = new HashMap<>();
  private final Map<String, Map<CopyId, Long>> durable = new HashMap<>();
  private CatalogState last = CatalogState.UNFORMED;
  private boolean stampsCount = true;
  private Consumer<CatalogState> further = _ -> {};

  Referee(SimWorld world) {
    trueClock = world.newProcess("referee");
  }

  /** Once most members' clocks may be wrong, so may the stamps. History must still be kept. */
  void excuseStamps() {
    stampsCount = false;
  }

  /** Adds a check of the state after each entry. */
  void alsoRequire(Consumer<CatalogState> check) {
    further = further.andThen(check);
  }

  Instant now() {
    return trueClock.now();
  }

  /** A supervisor's network, on which the referee listens to the nodes' reports. */
  @SuppressWarnings("FutureReturnValueIgnored") // The proxy returns it.
  Network overhearing(Network network) {
    return Plant.intercept(
        Network.class,
        network,
        "call",
        (call, arguments) -> {
          CompletableFuture<?> reply = (CompletableFuture<?>) call.get();
          boolean forwarded =
              arguments[2] instanceof CatalogMethods.Forward forward
                  && forward.method().equals(HealthCalls.NEWS.name());
          Futures.when(
              reply,
              it -> overhear(forwarded ? HealthCalls.NEWS.reply().decode((byte[]) it) : it),
              _ -> {});
          return reply;
        });
  }

  private void overhear(Object reply) {
    if (reply instanceof HealthCalls.News(_, _, HealthCalls.Report report)) {
      Map<CopyId, Long> copies =
          durable.computeIfAbsent(report.boot().node(), _ -> new HashMap<>());
      report
          .copies()
          .forEach(
              (id, copy) -> {
                // A copy without its history is no disk that a release or a handover may count on.
                if (copy.condition() == HealthCalls.Condition.SERVING) {
                  copies.merge(id, copy.durable(), Math::max);
                }
              });
    }
  }

  /** Takes the state that a member has after an entry, which the leader logged at a true time. */
  void applied(Request request, Instant loggedAt, CatalogState state) {
    if (state.index() <= last.index()) {
      return;
    }
    committedAt.putIfAbsent(state.lastDelta(), loggedAt);
    if (stampsCount) {
      assertThat(state.stampedAt()).as("a stamp").isBefore(now().plus(SLACK));
    }
    if (request instanceof Request.Submit submit && submit.boot().node().startsWith(Node.CATALOG)) {
      if (submit.command() instanceof Command.RaiseFloor raise) {
        requireOld(raise.floor(), state);
      }
      state.tables().values().forEach(table -> requireTwoDisks(table, state));
    }
    if (state.lastDelta() > last.lastDelta()) {
      requireSealersApart(state);
    }
    further.accept(state);
    last = state;
  }

  /** The deltas that only the recovered log has count as committed at its last entry. */
  void recovered(CatalogState state) {
    Instant end = committedAt.get(last.lastDeltaSharedWith(state.lineage()));
    for (long delta = state.lastDelta();
        delta > last.lastDeltaSharedWith(state.lineage());
        delta = state.gaps().before(delta, 1)) {
      committedAt.put(delta, end);
    }
    last = state;
  }

  CatalogState state() {
    return last;
  }

  private void requireOld(long floor, CatalogState state) {
    if (floor > state.gaps().before(state.lastDelta(), LEAST_RETAINED)) {
      assertThat(committedAt.get(floor))
          .as("when delta %d committed, before which a policy has deleted history", floor)
          .isBefore(now().minusSeconds(LEAST_RETAINED).plus(SLACK));
    }
  }

  private static void requireSealersApart(CatalogState state) {
    for (Table table : state.tables().values()) {
      for (Shard shard : table.shards()) {
        for (Change change : shard.between(state.lastDelta() - 1, state.lastDelta())) {
          if (change.rows() == null) {
            assertThat(change.sealers().stream().map(it -> place(it, state)).distinct())
                .as("where delta %d was sealed", change.delta())
                .hasSizeGreaterThan(1);
          }
        }
      }
    }
  }

  /** Each simulated node is a machine. */
  private static String place(String node, CatalogState state) {
    String zone = state.nodes().get(node).zone();
    return zone.isEmpty() ? node : zone;
  }

  private void requireTwoDisks(Table table, CatalogState state) {
    for (int number = 0; number < Math.min(Rows.SHARDS, table.shardCount()); number++) {
      Shard shard = table.shards().get(number);
      CopyId id = new CopyId(table.id(), number);
      assertThat(
              shard.holders().stream()
                  .filter(
                      it ->
                          durable.getOrDefault(it, Map.of()).getOrDefault(id, 0L)
                              >= shard.released())
                  .map(it -> place(it, state))
                  .distinct())
          .as("where holders of %s have had the released delta %d on disk", id, shard.released())
          .hasSizeGreaterThan(1);
    }
  }
}
