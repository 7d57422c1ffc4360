package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.coordinator.read.Progress;
import io.isochron.coordinator.read.ReadOptions;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MemoryBudget;
import io.isochron.nodeapi.ReadCalls;
import io.isochron.testkit.sim.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Troubles that random runs, with their few small rows and honest engines, do not reach. */
class HealingTest {
  private static final List<String> ALL = SimCluster.ENGINES;

  private static List<String> versions(List<String> keys, List<Long> deltas) {
    return keys.stream().flatMap(key -> deltas.stream().map(delta -> key + "@" + delta)).toList();
  }

  private static Progress.CopyState stateOf(Scene scene, String node) {
    return scene.progress.copies(scene.catalog.state()).stream()
        .filter(copy -> copy.shard() == 0 && copy.node().name().equals(node))
        .findFirst()
        .orElseThrow()
        .state();
  }

  @ParameterizedTest(name = "ordered: {0}")
  @ValueSource(booleans = {true, false})
  void aScanWhoseNodesDiePartWayLosesAndDoublesNoRow(boolean ordered) {
    Scene.play(
        ALL,
        scene -> {
          List<String> keys = Scene.keys(5000);
          List<Long> deltas = Stream.generate(() -> scene.upsert(keys, 150)).limit(7).toList();
          scene.awaitApplied();
          List<String> killed = new ArrayList<>();
          AtomicInteger pages = new AtomicInteger();
          scene.network.tap(
              (from, to, method, _) -> {
                if (from.equals("gateway")
                    && method.equals(ReadCalls.NEXT_PAGE)
                    && pages.incrementAndGet() % 2 == 0
                    && killed.size() < 2) {
                  killed.add(to);
                  scene.kill(to);
                }
              });

          List<String> found = scene.versions("", ordered);

          assertThat(killed).hasSize(2).doesNotHaveDuplicates();
          assertThat(ordered ? found : found.stream().sorted().toList())
              .isEqualTo(
                  ordered
                      ? versions(keys, deltas)
                      : versions(keys, deltas).stream().sorted().toList());
        });
  }

  @Test
  void theScrubFindsACopyThatStoredTheWrongThingAndItIsRebuilt() {
    Scene.play(
        ALL,
        scene -> {
          String liar = scene.holder("row");
          scene.restart(liar, new Scene.Setup(256 << 20, 0, Plant.SKIPPED_DELTA));
          List<String> keys = Scene.keys(10);
          List<Long> deltas = Stream.generate(() -> scene.upsert(keys, 10)).limit(25).toList();
          assertThat(scene.versions(liar, true)).hasSize(keys.size() * (deltas.size() - 1));

          scene.clock.sleep(Duration.ofMinutes(1));

          assertThat(scene.versions(liar, true)).isEqualTo(versions(keys, deltas));
        });
  }

  @Test
  void stagesStayBoundedWhileANodeIsAwayAndItRebuildsWhenItReturns() {
    Scene.play(
        ALL,
        scene -> {
          String away = scene.holder("column");
          SimDisk other = scene.node(scene.holder("row")).disk;
          scene.kill(away);
          List<String> keys = Scene.keys(1000);
          List<Long> deltas = new ArrayList<>();
          for (int round = 0; round < 40; round++) {
            deltas.add(scene.upsert(keys, 200));
            scene.clock.sleep(Duration.ofSeconds(1));
            // Five of these stages fill the budget, and twice the budget pushes writes back.
            assertThat(other.files().stream().filter(file -> file.startsWith("host/stage/")))
                .hasSizeLessThan(12);
          }
          assertThat(scene.table().shards().getFirst().released()).isGreaterThan(deltas.getFirst());

          scene.restart(away, Scene.Setup.USUAL);

          assertThat(scene.versions(away, true)).isEqualTo(versions(keys, deltas));
        });
  }

  @Test
  void aNodeThatIsGoneForGoodGetsItsCopiesMadeElsewhere() {
    Scene.play(
        ALL,
        scene -> {
          List<String> keys = Scene.keys(100);
          long delta = scene.upsert(keys, 10);
          scene.await(() -> scene.catalog.state().stages().isEmpty());
          String gone = scene.holder("analytic");

          scene.kill(gone);
          scene.await(
              () ->
                  scene.table().shards().stream()
                      .noneMatch(shard -> shard.holders().contains(gone)));

          assertThat(scene.versions("analytic", true)).isEqualTo(versions(keys, List.of(delta)));
        });
  }

  @Test
  void anotherEngineStandsInWhileOnlyOneHolderIsUp() {
    Scene.play(
        List.of("row"),
        scene -> {
          List<String> keys = Scene.keys(100);
          scene.kill("row-2");
          long delta = scene.upsert(keys, 10);

          scene.node("row-1").process.kill();
          scene.node("row-1").disk.wipe();
          scene.restart("row-2", Scene.Setup.USUAL);

          assertThat(scene.versions("row-2", true)).isEqualTo(versions(keys, List.of(delta)));
        });
  }

  @Test
  void aLookupSeesADeltaFromItsCommitWhileTheEngineIsStillApplyingIt() {
    Scene.play(
        ALL,
        scene -> {
          String slow = scene.holder("memory");
          scene.restart(slow, new Scene.Setup(256 << 20, 1, Plant.NONE));
          scene.clock.sleep(Duration.ofSeconds(5));
          List<String> keys = Scene.keys(200);
          long older = scene.upsert(keys, 10);
          long newer = scene.upsert(keys.subList(0, 100), 10);

          List<StoredRow> rows =
              Futures.join(
                  scene.reads.lookup(
                      scene.table(),
                      newer,
                      Rows.keys(keys),
                      new ReadOptions("memory", Duration.ofSeconds(1)),
                      MemoryBudget.unlimited().hold("a test"),
                      _ -> {}));

          assertThat(stateOf(scene, slow)).isEqualTo(Progress.CopyState.LAGGING);
          assertThat(rows.subList(0, 100)).allMatch(row -> row.sysFrom() == newer);
          assertThat(rows.subList(100, 200)).allMatch(row -> row.sysFrom() == older);
        });
  }

  @Test
  void aFullMemoryEngineGoesOnApplyingAndAnswersFromItsDisk() {
    Scene.play(
        ALL,
        scene -> {
          String full = scene.holder("memory");
          scene.restart(full, new Scene.Setup(300_000, 0, Plant.NONE));
          List<String> keys = Scene.keys(3000);
          long delta = scene.upsert(keys, 200);
          scene.awaitApplied();
          assertThat(stateOf(scene, full)).isEqualTo(Progress.CopyState.CURRENT);
          assertThat(scene.versions(full, true)).isEqualTo(versions(keys, List.of(delta)));
          assertThat(scene.progress.nodes(scene.catalog.state()))
              .filteredOn(status -> status.node().name().equals(full))
              .singleElement()
              .asString()
              .contains("for rows are full");
          scene.restart(full, Scene.Setup.USUAL);

          assertThat(scene.versions(full, true)).isEqualTo(versions(keys, List.of(delta)));
        });
  }
}
