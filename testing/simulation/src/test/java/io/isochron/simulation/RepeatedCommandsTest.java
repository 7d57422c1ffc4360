package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.client.CatalogClient;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.core.run.RetryingTask;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimProcess;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** A command that its sender takes for refused has no effect, however often it arrives. */
class RepeatedCommandsTest {
  private static final Command CREATE = new Command.CreateUser("ann", false, null);
  private static final Command DROP = new Command.DropUsers(List.of("ann"), false);

  /** Delivers each command, but gives some errors in place of the next answers. */
  private record Spoiling(Network real, Queue<SqlState> errors) implements Network {
    @Override
    public <Q, R> CompletableFuture<R> call(
        String address, Method<Q, R> method, Q request, Duration timeout) {
      CompletableFuture<R> reply = real.call(address, method, request, timeout);
      SqlState error = method.equals(CatalogMethods.SUBMIT) ? errors.poll() : null;
      return error == null
          ? reply
          : reply.thenCompose(_ -> CompletableFuture.failedFuture(error.error("spoiled")));
    }

    @Override
    public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      real.serve(method, handler);
    }
  }

  private interface Play {
    void run(Catalog catalog, Spoiling wire, String leader, Deadline deadline);
  }

  /** As a gateway beside the catalog's members. */
  private static void play(Play test) {
    SimWorld world = new SimWorld(1);
    SimCluster cluster = new SimCluster(world, Plant.NONE);
    world.run(
        Duration.ofMinutes(5),
        clock -> {
          cluster.withRole(it -> it.role().equals(Node.CATALOG)).forEach(cluster::start);
          RetryingTask.repeat(clock, "heartbeats", Duration.ofMillis(200), cluster.log::tick);
          Spoiling wire =
              new Spoiling(
                  cluster.network.attach((SimProcess) clock, "gateway-1"), new ArrayDeque<>());
          Catalog catalog =
              CatalogClient.join(wire, clock, cluster.members(), "gateway-1", SimDisk.CLUSTER);
          test.run(catalog, wire, cluster.log.leader(), clock.deadline(Scene.WAIT));
        });
  }

  @Test
  void aRefusedFirstAttemptThatIsDeliveredAgainHasNoEffect() {
    play(
        (catalog, wire, leader, deadline) -> {
          var first =
              new CatalogMethods.Proposal(
                  SimDisk.CLUSTER, new Request.Submit(catalog.boot(), 1000, 0, DROP), true);
          ThrowingCallable delivery =
              () ->
                  Futures.join(wire.call(leader, CatalogMethods.SUBMIT, first, Scene.WAIT))
                      .accepted();
          assertThatThrownBy(delivery).hasMessageContaining("does not exist");
          catalog.submit(CREATE, deadline);

          assertThatThrownBy(delivery).isInstanceOf(IsochronException.class);
          catalog.submit(DROP, deadline);
        });
  }

  @Test
  void aRepeatThatFailsSaysNothingOfTheAttemptWhoseAnswerWasLost() {
    play(
        (catalog, wire, _, deadline) -> {
          wire.errors.addAll(List.of(SqlState.NODE_UNREACHABLE, SqlState.INTERNAL));
          assertThatThrownBy(() -> catalog.submit(CREATE, deadline))
              .isInstanceOfSatisfying(
                  IsochronException.class,
                  it -> assertThat(it.state()).isEqualTo(SqlState.OUTCOME_UNKNOWN));
          catalog.submit(DROP, deadline);
        });
  }
}
