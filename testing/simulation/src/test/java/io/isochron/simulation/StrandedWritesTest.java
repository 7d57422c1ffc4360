package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.client.CatalogClient;
import io.isochron.catalog.state.Node;
import io.isochron.coordinator.write.TableQueues;
import io.isochron.coordinator.write.Writes;
import io.isochron.rpc.Network;
import io.isochron.testkit.sim.SimProcess;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A second gateway takes the table, and falls silent. */
class StrandedWritesTest {
  private static void play(boolean shared, Consumer<Scene> test) {
    Scene.play(
        List.of("row"),
        scene -> {
          scene.catalog.submit(
              new Command.AddNode(Node.of("second", Node.GATEWAY, "second", "second")),
              scene.clock.deadline(Scene.WAIT));
          SimProcess process = scene.newProcess("second");
          Network end = scene.network.attach(process, "second");
          process.start(
              () -> {
                Catalog catalog =
                    CatalogClient.join(end, process, List.of("catalog"), "second", null);
                new Writes(catalog, end, process, 1 << 20)
                    .open("owner", claim(scene, shared), Scene.WAIT);
              });
          scene.await(() -> scene.table().lockedBy() != 0);
          scene.clock.sleep(Duration.ofSeconds(2));
          process.pause();
          test.accept(scene);
        });
  }

  private static Command.Claim claim(Scene scene, boolean shared) {
    return new Command.Claim(List.of(scene.table().id()), null, null, shared);
  }

  private static void takeTable(Scene scene, Duration wait) {
    scene
        .writes
        .queues()
        .inTurn(
            List.of(scene.table().id()),
            new TableQueues.Patience(wait, wait, () -> {}),
            () -> scene.writes.open("owner", claim(scene, false), Scene.WAIT));
  }

  @Test
  void theTableIsFreeAboutASecondAfterAnotherWaitsForIt() {
    play(
        false,
        scene -> {
          long stranded = scene.table().lockedBy();
          takeTable(scene, Duration.ofMillis(1200));
          assertThat(scene.table().lockedBy()).isGreaterThan(stranded);
        });
  }

  @Test
  void aWriteThatIsInNobodysWayIsLeftAlone() {
    play(
        false,
        scene -> {
          scene.clock.sleep(Duration.ofSeconds(4));
          assertThat(scene.table().lockedBy()).isNotZero();
        });
  }

  @Test
  void aSharedWriteCanStillBeResumed() {
    play(
        true,
        scene -> {
          long write = scene.table().lockedBy();
          assertThatThrownBy(() -> takeTable(scene, Duration.ofSeconds(4)))
              .hasMessageContaining("is held by");
          scene.writes.takeOver(write, "owner", null, null, Scene.WAIT);
          scene.clock.sleep(Duration.ofSeconds(10));
          assertThat(scene.table().lockedBy()).isEqualTo(write);
        });
  }
}
