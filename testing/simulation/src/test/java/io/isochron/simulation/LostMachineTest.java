package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.read.Progress;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.ReadCalls;
import io.isochron.nodeapi.Route;
import io.isochron.nodeapi.StageCalls;
import io.isochron.nodeapi.VersionScan;
import io.isochron.supervisor.SupervisorSettings;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Four machines have two engine nodes each. One is lost or ails, and is healed by need. */
class LostMachineTest {
  private static final List<String> KEYS = Scene.keys(1000);
  private static final List<List<String>> MACHINES =
      List.of(
          List.of("row-1", "column-1"),
          List.of("memory-1", "analytic-1"),
          List.of("row-2", "memory-2"),
          List.of("column-2", "analytic-2"));

  private static void play(Consumer<Scene> test) {
    Scene.playOnMachines(name -> machineOf(name).getFirst(), SupervisorSettings.STANDARD, test);
  }

  private static List<String> machineOf(String node) {
    return MACHINES.stream().filter(it -> it.contains(node)).findAny().orElse(List.of(node));
  }

  private static void silence(Scene scene, List<String> nodes) {
    nodes.forEach(node -> scene.node(node).process.pause());
  }

  private static void settle(Scene scene) {
    scene.await(() -> scene.catalog.state().stages().isEmpty());
    scene.clock.sleep(Duration.ofSeconds(20));
  }

  private static List<List<String>> layout(Scene scene, Table table) {
    return scene.catalog.state().tables().get(table.id()).shards().stream()
        .map(Shard::holders)
        .toList();
  }

  private static long copiesOn(Scene scene, List<String> nodes) {
    return nodes.stream().mapToLong(scene.catalog.state()::copiesOn).sum();
  }

  @Test
  void aDeltaIsInEveryEngineBeforeAnyIdleTableIsTouched() {
    play(
        scene -> {
          Table idle = scene.create("idle", SimCluster.ENGINES);
          scene.upsert(idle, KEYS, 100);
          scene.upsert(KEYS, 100);
          settle(scene);
          List<List<String>> before = layout(scene, idle);
          List<String> lost = machineOf(scene.holder("row"));

          silence(scene, lost);
          Deadline soon = scene.clock.deadline(Duration.ofSeconds(4));
          long delta = scene.upsert(KEYS.subList(0, 1), 10);
          scene.awaitApplied();

          assertThat(soon.hasPassed()).isFalse();
          assertThat(layout(scene, idle)).isEqualTo(before);
          for (String engine : SimCluster.ENGINES) {
            assertThat(scene.versions(engine, true)).contains(KEYS.getFirst() + "@" + delta);
          }
          scene.clock.sleep(Duration.ofSeconds(15));
          assertThat(copiesOn(scene, lost)).isZero();
        });
  }

  @Test
  void aWaitForADeltaIncludesEarlierOnesOfOtherTables() {
    play(
        scene -> {
          Table other = scene.create("other", List.of("memory", "analytic"));
          scene.restart(scene.holder("row"), new Scene.Setup(256 << 20, 1, Plant.NONE));
          scene.upsert(KEYS, 100);
          scene.upsert(other, KEYS, 10);

          assertThatThrownBy(scene::awaitApplied).hasMessageContaining(scene.holder("row"));
        });
  }

  @Test
  void aShortRestartOfAMachineCopiesOnlyWhatWasWrittenMeanwhile() {
    play(
        scene -> {
          Table idle = scene.create("idle", SimCluster.ENGINES);
          scene.upsert(idle, KEYS, 100);
          settle(scene);
          List<List<String>> before = layout(scene, idle);
          Set<Integer> copied = new HashSet<>();
          scene.network.tap(
              (from, _, _, request) -> {
                if (request instanceof ReadCalls.OpenScan scan && !from.equals("catalog")) {
                  copied.add(scan.copy().table());
                }
              });
          List<String> machine = machineOf(scene.holder("row"));

          machine.forEach(scene::kill);
          scene.upsert(KEYS, 100);
          scene.clock.sleep(Duration.ofSeconds(7));
          assertThat(layout(scene, idle)).isEqualTo(before);
          machine.forEach(node -> scene.restart(node, Scene.Setup.USUAL));
          settle(scene);

          assertThat(copied).doesNotContain(idle.id());
          assertThat(layout(scene, idle)).isEqualTo(before);
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"FLAPPING", "RUNNING_A_TENTH", "SLOW_DISK", "HALF_THE_PACKETS"})
  void anAilingMachineLosesItsShardsWithinAMinuteAndGetsThemBackOnceWell(Ailment ailment) {
    play(
        scene -> {
          scene.upsert(KEYS, 100);
          settle(scene);
          List<String> machine = machineOf(scene.holder("row"));
          Deadline minute = scene.clock.deadline(Duration.ofMinutes(1));
          BooleanSupplier isOver = () -> minute.hasPassed() || copiesOn(scene, machine) == 0;
          writeUntil(scene, isOver);

          ailment.afflict(
              machine.stream().map(scene::node).toList(), scene.clock, scene.network, isOver);

          assertThat(scene.catalog.state().copiesOn(machine.getFirst())).isZero();
          scene.await(() -> scene.catalog.state().copiesOn(machine.getFirst()) >= 30);
        });
  }

  private static void writeUntil(Scene scene, BooleanSupplier isOver) {
    scene.clock.start(
        () -> {
          while (!isOver.getAsBoolean()) {
            scene.upsert(KEYS.subList(0, 1), 10);
            scene.clock.sleep(Duration.ofMillis(500));
          }
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"RUNNING_A_TENTH", "SLOW_DISK"})
  void aWholeClusterThatIsOverloadedMovesNothing(Ailment ailment) {
    play(
        scene -> {
          scene.upsert(KEYS, 100);
          settle(scene);
          List<List<String>> before = layout(scene, scene.table());
          Deadline end = scene.clock.deadline(Duration.ofMinutes(3));
          writeUntil(scene, end::hasPassed);
          for (List<String> machine : MACHINES) {
            List<SimNode> nodes = machine.stream().map(scene::node).toList();
            scene.clock.start(
                () -> ailment.afflict(nodes, scene.clock, scene.network, end::hasPassed));
            scene.clock.sleep(Duration.ofMillis(230));
          }

          while (!end.hasPassed()) {
            scene.clock.sleep(Duration.ofMillis(200));
            assertThat(layout(scene, scene.table())).isEqualTo(before);
          }
        });
  }

  @Test
  void aNewCopyServesTheLatestDeltaFirstAndIsNotCountedOnUntilItHasTheHistory() {
    play(
        scene -> {
          IntStream.range(0, 35).forEach(_ -> scene.upsert(KEYS, 10));
          settle(scene);
          String lost = scene.holder("row");
          String heir = lost.equals("row-1") ? "row-2" : "row-1";
          silence(scene, machineOf(lost));
          scene.upsert(KEYS, 10);
          scene.awaitApplied();
          List<String> history = scene.versions("analytic", true);

          // Its peers go before it has fetched the history, and it restarts.
          List<String> peers = scene.engineNodes().stream().filter(it -> !it.equals(heir)).toList();
          peers.forEach(peer -> scene.network.cut(heir, peer));
          scene.clock.sleep(Duration.ofSeconds(20));
          scene.restart(heir, Scene.Setup.USUAL);
          scene.clock.sleep(Duration.ofSeconds(20));

          assertThat(stateOf(scene, heir)).isEqualTo(Progress.CopyState.REBUILDING);
          assertThat(layout(scene, scene.table()).getFirst()).contains(lost, heir);
          assertThat(latestKeys(scene, heir)).isEqualTo(KEYS.size());
          assertThatThrownBy(() -> scene.versions(heir, true)).hasMessageContaining("history");

          scene.network.heal();
          scene.await(() -> scene.catalog.state().copiesOn(lost) == 0);
          assertThat(scene.versions(heir, true)).hasSize(36 * KEYS.size()).isEqualTo(history);
        });
  }

  private static int latestKeys(Scene scene, String node) {
    long last = scene.table().lastDelta();
    Route route =
        new Route(
            new CopyId(scene.table().id(), 0),
            last,
            it -> it.name().equals(node),
            Route.FOR_SCANS,
            Scene.WAIT);
    AtomicInteger rows = new AtomicInteger();
    try (var batches = VersionScan.open(scene.peers, route, Scan.history(last, last))) {
      batches.forEach(batch -> rows.addAndGet(batch.rows()));
    }
    return rows.get();
  }

  private static Progress.CopyState stateOf(Scene scene, String node) {
    return scene.progress.copies(scene.catalog.state()).stream()
        .filter(copy -> copy.shard() == 0 && copy.node().name().equals(node))
        .findFirst()
        .orElseThrow()
        .state();
  }

  @Test
  void aStageIsFetchedFromNoDeadNodeAndAgainFromASealerThatMissedOneRequest() {
    play(
        scene -> {
          String behind = scene.holder("analytic");
          List<String> lost = machineOf(scene.holder("row"));
          silence(scene, lost);
          scene.clock.sleep(Duration.ofSeconds(2));
          scene.supervised = false;
          scene.kill(behind);
          scene.upsert(KEYS, 1000);
          Set<String> asked = new TreeSet<>();
          scene.network.tap(
              (from, to, method, _) -> {
                if (method.equals(StageCalls.FETCH)
                    && from.equals(behind)
                    && asked.add(to)
                    && asked.size() == 1) {
                  scene.network.cut(to, from);
                  scene.clock.after(Duration.ofSeconds(1), scene.network::heal);
                }
              });

          scene.restart(behind, Scene.Setup.USUAL);

          assertThat(scene.versions(behind, true)).hasSize(KEYS.size());
          assertThat(asked).isNotEmpty().doesNotContainAnyElementsOf(lost);
        });
  }

  @Test
  void idleCopiesAreNotReportedAgain() {
    play(
        scene -> {
          scene.upsert(KEYS, 10);
          settle(scene);
          String node = scene.holder("row");
          Function<Long, HealthCalls.News> after =
              heard -> Futures.join(scene.wire.call(node, HealthCalls.NEWS, heard, Scene.WAIT));
          HealthCalls.News first = after.apply(0L);
          assertThat(first.report().copies()).hasSize(32);
          assertThat(after.apply(first.number()).report().copies()).isEmpty();

          scene.upsert(KEYS, 10);
          settle(scene);
          assertThat(after.apply(first.number()).report().copies())
              .containsOnlyKeys(new CopyId(scene.table().id(), 0));
        });
  }
}
