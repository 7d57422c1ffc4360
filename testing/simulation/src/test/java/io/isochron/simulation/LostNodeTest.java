package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Shard;
import io.isochron.coordinator.capacity.Resilience;
import io.isochron.core.error.SqlState;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.ReadCalls;
import io.isochron.rpc.Network;
import io.isochron.supervisor.SupervisorSettings;
import io.isochron.testkit.sim.SimProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A silent node's copies are made again soon, where there is room, unless it comes back first. */
class LostNodeTest {
  private static final List<String> KEYS = Scene.keys(1000);
  private static final SupervisorSettings USUAL = SupervisorSettings.STANDARD;

  /** A wait for a delta ends once the new copy has it, and the old one is struck off after that. */
  private static final Duration HANDOVER = Duration.ofSeconds(2);

  private static final Duration OTHERS_REPLACED = Duration.ofSeconds(13);

  /** Shard 0 has a megabyte, and its stage has been released. */
  private static void play(
      List<String> engines, SupervisorSettings settings, Consumer<Scene> test) {
    Scene.play(
        engines,
        _ -> "",
        settings,
        scene -> {
          scene.upsert(KEYS, 1000);
          scene.await(() -> scene.catalog.state().stages().isEmpty());
          test.accept(scene);
        });
  }

  @Test
  void everyEngineHasADeltaSoonThoughAHolderFellSilentBeforeIt() {
    play(
        SimCluster.ENGINES,
        USUAL,
        scene -> {
          String lost = scene.holder("column");
          scene.node(lost).process.pause();
          long delta = scene.upsert(KEYS.subList(0, 1), 10);
          scene.awaitApplied();

          assertThat(scene.versions("column", true))
              .hasSize(1001)
              .contains(KEYS.getFirst() + "@" + delta);
          assertStruckOffOnceReplaced(scene, lost, 1, HANDOVER);
          assertStruckOffOnceReplaced(scene, lost, scene.table().shardCount(), OTHERS_REPLACED);
        });
  }

  @ParameterizedTest(name = "at {0} bytes a second, and at most {1} s: after {2} s")
  @CsvSource({"50000000, 900, 10", "20000, 900, 50", "20000, 30, 30"})
  void itIsWaitedForAboutAsLongAsTheRebuildWouldTake(long rate, int latest, int expected) {
    play(
        SimCluster.ENGINES,
        USUAL.withRates(0, rate).healingBetween(Duration.ZERO, Duration.ofSeconds(latest)),
        scene -> {
          List<List<String>> before = layout(scene);
          long began = scene.clock.nanoTime();
          scene.kill(scene.holder("column"));
          scene.await(() -> !layout(scene).equals(before));

          assertThat((scene.clock.nanoTime() - began) / 1e9)
              .isBetween(expected - 1.0, expected * 1.2);
        });
  }

  @Test
  void aRollingRestartMovesNothing() {
    play(
        SimCluster.ENGINES,
        USUAL,
        scene -> {
          List<List<String>> before = layout(scene);
          for (String node : scene.engineNodes()) {
            scene.kill(node);
            scene.upsert(KEYS.subList(0, 10), 10);
            scene.clock.sleep(Duration.ofSeconds(7));
            assertThat(layout(scene)).isEqualTo(before);
            scene.restart(node, Scene.Setup.USUAL);
            scene.awaitApplied();
          }
          assertThat(layout(scene)).isEqualTo(before);
        });
  }

  @Test
  void aNodeThatReturnsFirstKeepsItsCopy() {
    play(
        SimCluster.ENGINES,
        USUAL,
        scene -> {
          String away = scene.holder("column");
          // Its successor is too slow to apply the delta that it must have.
          scene.restart(other(away), new Scene.Setup(256 << 20, 1, Plant.NONE));
          scene.kill(away);
          scene.upsert(KEYS, 100);
          scene.await(() -> holders(scene).contains(other(away)));
          assertThat(troubles(scene, away)).anyMatch(it -> it.startsWith("healing: "));

          scene.restart(away, Scene.Setup.USUAL);
          scene.clock.sleep(Duration.ofSeconds(10));
          assertThat(holders(scene)).contains(away).doesNotContain(other(away));
        });
  }

  @Test
  void aCopyThatNoOtherNodeCanTakeIsStillWaitedFor() {
    play(
        List.of("row", "column", "memory", "memory"),
        USUAL,
        scene -> {
          scene.kill("memory-1");
          scene.clock.sleep(Duration.ofMinutes(20));
          assertThat(scene.catalog.state().copiesOn("memory-1")).isEqualTo(64);
          assertThatThrownBy(scene::awaitApplied).hasMessageContaining("memory-1");
        });
  }

  @Test
  void aSurvivorGetsNoCopyThatWouldFillItsMemory() {
    play(
        SimCluster.ENGINES,
        USUAL,
        scene -> {
          String lost = scene.holder("memory");
          scene.restart(other(lost), new Scene.Setup(1 << 20, 0, Plant.NONE));
          scene.clock.sleep(Duration.ofSeconds(2));
          assertThat(verdict(scene, lost).shortfalls())
              .containsExactly("no other memory node has room for 1 copies");
          assertThat(verdict(scene, scene.holder("row")).shortfalls()).isEmpty();

          scene.kill(lost);
          scene.clock.sleep(Duration.ofMinutes(2));
          assertThat(holders(scene)).contains(lost).doesNotContain(other(lost));

          scene.add("memory", 3);
          scene.awaitApplied();
          assertStruckOffOnceReplaced(scene, lost, 1, HANDOVER);
          assertThat(holders(scene)).contains("memory-3").doesNotContain(lost);
        });
  }

  @Test
  void norOneThatWouldFillItsDisk() {
    play(
        SimCluster.ENGINES,
        USUAL,
        scene -> {
          String lost = scene.holder("row");
          scene.node(other(lost)).disk.capacity(1_200_000);
          scene.kill(lost);
          scene.clock.sleep(Duration.ofMinutes(2));
          assertThat(holders(scene)).contains(lost).doesNotContain(other(lost));

          scene.node(other(lost)).disk.capacity(2_000_000);
          scene.awaitApplied();
          assertStruckOffOnceReplaced(scene, lost, 1, HANDOVER);
          assertThat(holders(scene)).contains(other(lost)).doesNotContain(lost);
        });
  }

  @Test
  void itIsSaidWhichLossWouldStopTheCluster() {
    Scene.play(
        SimCluster.ENGINES,
        node -> node.contains("-") ? (node.startsWith("row") ? "a" : "b") : "c",
        scene -> {
          assertThat(verdict(scene, "a").outages())
              .containsExactly("a commit needs engine nodes in two zones");
          assertThat(verdict(scene, "a").shortfalls())
              .containsExactly("no other row node could take 64 copies");
          assertThat(verdict(scene, "c").outages())
              .containsExactly("0 of 1 catalog members are no majority", "no gateway is left");
          assertThat(verdict(scene, "row-1").outages()).isEmpty();
          assertThat(verdict(scene, "row-1").shortfalls()).isEmpty();
        });
  }

  @Test
  void aRebuildTurnsToAnotherEngineIfItsSourceLacksTheMemory() {
    play(
        SimCluster.ENGINES,
        USUAL,
        scene -> {
          String wiped = scene.holder("column");
          Node kin = scene.catalog.state().nodes().get(scene.holder("analytic"));
          List<String> asked = new ArrayList<>();
          scene.network.tap(
              (from, to, _, request) -> {
                if (from.equals(wiped) && request instanceof ReadCalls.OpenScan) {
                  asked.add(to);
                }
              });
          Network impostor = scene.network.attach((SimProcess) scene.clock, kin.address());
          HealthCalls.Report alive =
              new HealthCalls.Report(kin.currentBoot(), 0, false, Map.of(), null, null, null, null);
          impostor.serve(
              HealthCalls.NEWS,
              _ -> CompletableFuture.completedFuture(new HealthCalls.News(1, true, alive)));
          impostor.serve(
              ReadCalls.OPEN_SCAN,
              _ -> {
                throw SqlState.OUT_OF_MEMORY.error("merging a shard's versions needs more");
              });
          scene.kill(wiped);
          scene.node(wiped).disk.wipe();
          scene.restart(wiped, Scene.Setup.USUAL);

          assertThat(scene.versions(wiped, true)).hasSize(KEYS.size());
          assertThat(asked).containsExactly(kin.name(), scene.holder("row"));
        });
  }

  /** Once some shards' new copies are built, the old ones are gone at the very next look. */
  private static void assertStruckOffOnceReplaced(
      Scene scene, String lost, int shards, Duration within) {
    long began = scene.clock.nanoTime();
    Supplier<List<Shard>> watched = () -> scene.table().shards().subList(0, shards);
    Predicate<Shard> isGone = it -> !it.holders().contains(lost);
    Predicate<Shard> isReplaced =
        it -> it.holders().size() > SimCluster.ENGINES.size() && it.behind().isEmpty();
    scene.await(() -> watched.get().stream().allMatch(isGone.or(isReplaced)));
    scene.clock.sleep(Scene.LOOK);
    assertThat(watched.get()).allMatch(isGone);
    assertThat(Duration.ofNanos(scene.clock.nanoTime() - began)).isLessThanOrEqualTo(within);
  }

  private static Resilience.Verdict verdict(Scene scene, String name) {
    return scene.progress.resilience(scene.catalog.state()).stream()
        .filter(it -> it.name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private static List<String> troubles(Scene scene, String name) {
    return scene.progress.nodes(scene.catalog.state()).stream()
        .filter(it -> it.node().name().equals(name))
        .flatMap(it -> it.troubles().stream())
        .toList();
  }

  private static String other(String node) {
    return node.endsWith("1") ? node.replace('1', '2') : node.replace('2', '1');
  }

  private static List<String> holders(Scene scene) {
    return layout(scene).getFirst();
  }

  private static List<List<String>> layout(Scene scene) {
    return scene.table().shards().stream().map(Shard::holders).toList();
  }
}
