package io.isochron.catalog.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Command;
import io.isochron.catalog.SiteCommand;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Labels;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.machine.Rules;
import io.isochron.catalog.machine.Step;
import io.isochron.catalog.member.Replica;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.Followed;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimNetwork;
import io.isochron.testkit.sim.SimProcess;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WitnessesTest {
  private static final Request FORM =
      new Request.Bootstrap(new UUID(1, 1), List.of(Node.of("row-1", "row", "here", "here")));
  private static final CatalogState STATE =
      Rules.apply(CatalogState.UNFORMED, 1, Entry.untimed(FORM), Labels.NONE).state();

  /** The one engine node has deleted data that the state needs. */
  private static Witnesses answeringAfter(Duration delay) {
    SimWorld world = new SimWorld(1);
    AtomicReference<Witnesses> heard = new AtomicReference<>();
    world.run(
        Duration.ofHours(2),
        clock -> {
          Network network = new SimNetwork(world).attach((SimProcess) clock, "here");
          network.serve(
              CatalogMethods.FOLLOWED,
              _ ->
                  clock.spawn(
                      () -> {
                        clock.sleep(delay);
                        return Followed.NOTHING.havingDeletedBy(9);
                      }));
          heard.set(Witnesses.ask(STATE, network, clock));
        });
    return heard.get();
  }

  @Test
  void aSlowNodeStillObjectsToAFolderThatIsTooOld() {
    Witnesses slow = answeringAfter(Duration.ofSeconds(8));

    assertThat(slow.unheard()).isEmpty();
    assertThatThrownBy(() -> slow.requireDataOf(STATE, "catalog-1"))
        .hasMessageContaining("too old");
  }

  @Test
  void aNodeThatFallsSilentAfterThePlanIsNamedAndNotTakenForAbsent() {
    Witnesses silent = answeringAfter(Duration.ofHours(1));

    silent.requireHeardAsIn(silent);
    assertThatThrownBy(() -> silent.requireHeardAsIn(answeringAfter(Duration.ZERO)))
        .hasMessageContainingAll("nothing was recovered", "[row-1]");
  }

  @Test
  void aMembersMachineThatGivesNoSignOfLifeIsNotWaitedFor() {
    List<Node> nodes =
        List.of(
            Node.of("catalog-1", Node.CATALOG, "a", "off"), Node.of("row-1", "row", "b", "off"));
    CatalogState state = after(CatalogState.UNFORMED, new Request.Bootstrap(new UUID(1, 1), nodes));
    SimWorld world = new SimWorld(1);
    world.run(
        Duration.ofHours(1),
        clock -> {
          Network silent =
              new Network() {
                @Override
                public <Q, R> CompletableFuture<R> call(
                    String address, Method<Q, R> method, Q request, Duration timeout) {
                  return new CompletableFuture<>();
                }

                @Override
                public <Q, R> void serve(
                    Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {}
              };
          assertThat(Witnesses.ask(state, silent, clock).unheard()).containsExactly("row-1");
        });
  }

  private static CatalogState after(CatalogState state, Request request) {
    Step step =
        Rules.apply(state, state.index() + 1, new Entry(Instant.EPOCH, request), Labels.NONE);
    step.outcome().accepted();
    return step.state();
  }

  private static CatalogState after(CatalogState state, SiteCommand command) {
    return after(
        state,
        new Request.Submit(
            state.nodes().get("row-1").currentBoot(),
            state.index(),
            0,
            new Command.OfSite(command)));
  }

  private static CatalogState recoveredBeside(CatalogState... seen) {
    Replica replica = new Replica(new SimDisk(0).mount(), new SimWorld(0).newProcess("member"));
    replica.apply(1, Entry.untimed(FORM).encode());
    Witnesses witnesses =
        new Witnesses(
            List.of(),
            Stream.of(seen)
                .map(it -> new Witnesses.Witness("row-1", Followed.NOTHING.upTo(it)))
                .toList(),
            Set.of());
    return after(
        STATE,
        new KeptLog(replica, null, 0, witnesses)
            .recover(List.of(), List.of(), List.of(), 0, Instant.ofEpochSecond(9), new Random(1)));
  }

  @Test
  void aRecoveryKeepsAFenceThatOnlyAnEngineNodesDiskHasHeardOf() {
    UUID successor = new UUID(2, 2);
    CatalogState fenced = after(STATE, new SiteCommand.Fence(successor));
    CatalogState recovered = recoveredBeside(STATE, fenced);
    assertThat(recovered.site().isFencedFor(successor)).isTrue();
    assertThat(recovered.site().fence().end().delta())
        .as("the successor must get the jump")
        .isEqualTo(recovered.lastDelta());
    CatalogState lifted = after(fenced, new SiteCommand.Unfence());
    assertThat(recoveredBeside(lifted, fenced).site().takesWrites()).isTrue();
  }
}
