package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Shard;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.gateway.session.Cancellation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AwaitAppliedTest {
  private static final List<String> KEYS = Scene.keys(1000);

  @Test
  void aWaitThatIsCancelledStopsAskingTheNodes() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          scene.kill(scene.holder("row"));
          long delta = scene.upsert(Scene.keys(1), 10);
          Cancellation cancellation = new Cancellation();
          scene.clock.after(
              Duration.ofSeconds(1),
              () -> cancellation.cancel(SqlState.CANCELLED.error("cancelled")));
          Deadline soon = scene.clock.deadline(Duration.ofSeconds(10));

          assertThatThrownBy(
                  () ->
                      scene.progress.awaitApplied(
                          scene.catalog.state(),
                          delta,
                          Duration.ofMinutes(10),
                          cancellation::check))
              .hasMessage("cancelled");
          assertThat(soon.hasPassed()).isFalse();
        });
  }

  @Test
  void itWaitsForANewEngineWhoseNodeIsDown() {
    List<String> outcomes = new ArrayList<>();
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          int table = scene.table().id();
          String node = scene.holder("row");
          scene.upsert(Scene.keys(1), 10);
          scene.writes.run(
              new Command.SetEngines(table, List.of("column", "analytic")), Scene.WAIT);
          scene.await(() -> !scene.table().shards().getFirst().holders().contains(node));
          long delta = scene.upsert(Scene.keys(1), 20);
          scene.await(() -> scene.table().shards().stream().allMatch(it -> it.pending().isEmpty()));
          for (String each : List.of("row-1", "row-2")) {
            scene.kill(each);
            scene.await(() -> !scene.catalog.state().nodes().get(each).up());
          }
          scene.writes.run(
              new Command.SetEngines(table, List.of("row", "column", "analytic")), Scene.WAIT);
          try {
            scene.progress.awaitApplied(
                scene.catalog.state(), delta - 1, Duration.ofSeconds(5), () -> {});
            outcomes.add("returned");
          } catch (IsochronException e) {
            outcomes.add(e.state().name());
          }
        });
    assertThat(outcomes).containsExactly("UNAVAILABLE");
  }

  @Test
  void itWaitsForAnAbsentCopyThatAReleasePassedOver() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          String node = scene.holder("row");
          scene.kill(node);
          long delta = scene.upsert(KEYS, 2000);
          long later = scene.upsert(KEYS, 2000);
          scene.await(() -> shard(scene).released() == later);

          assertThatThrownBy(() -> awaitApplied(scene, delta)).hasMessageContaining(node);

          scene.restart(node, Scene.Setup.USUAL);
          scene.await(() -> shard(scene).behind().isEmpty());
          scene.kill(node);
          scene.await(() -> !scene.catalog.state().nodes().get(node).up());
          awaitApplied(scene, delta);
        });
  }

  @Test
  void neitherItNorAReleaseUnderPressureWaitsForAMove() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          scene.upsert(KEYS, 10);
          scene.await(() -> shard(scene).pending().isEmpty());
          String heir = beginEndlessCopy(scene);

          long delta = scene.upsert(KEYS, 2000);
          awaitApplied(scene, delta);
          scene.clock.sleep(Duration.ofSeconds(10));

          assertThat(shard(scene).released()).isEqualTo(delta);
          assertThat(shard(scene).behind()).containsExactly(heir);
        });
  }

  @Test
  void itDoesNotWaitForASuccessorOnceTheOldCopyIsBackAndCurrent() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          scene.upsert(KEYS, 10);
          scene.await(() -> shard(scene).pending().isEmpty());
          String old = scene.holder("row");
          scene.kill(old);
          String heir = beginEndlessCopy(scene);
          long delta = scene.upsert(KEYS, 10);
          scene.await(() -> !scene.catalog.state().nodes().get(old).up());
          assertThatThrownBy(() -> awaitApplied(scene, delta)).hasMessageContaining(heir);

          scene.restart(old, Scene.Setup.USUAL);

          awaitApplied(scene, delta);
          assertThat(shard(scene).holders()).contains(old, heir);
        });
  }

  /** Gives shard 0 to the other row node too, which can reach no peer to build it from. */
  private static String beginEndlessCopy(Scene scene) {
    String heir = scene.holder("row").equals("row-1") ? "row-2" : "row-1";
    List<String> holders = shard(scene).holders();
    holders.forEach(peer -> scene.network.cut(heir, peer));
    List<String> more = Stream.concat(holders.stream(), Stream.of(heir)).toList();
    scene.catalog.submit(
        new Command.Place(List.of(new Command.Move(scene.table().id(), 0, holders, more))),
        scene.clock.deadline(Scene.WAIT));
    return heir;
  }

  private static Shard shard(Scene scene) {
    return scene.table().shards().getFirst();
  }

  private static void awaitApplied(Scene scene, long delta) {
    scene.progress.awaitApplied(scene.catalog.state(), delta, Duration.ofSeconds(5), () -> {});
  }
}
