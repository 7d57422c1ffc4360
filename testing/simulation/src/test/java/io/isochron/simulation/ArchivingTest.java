package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Age;
import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.ColdRoom;
import io.isochron.cold.ColdName;
import io.isochron.coordinator.history.Pace;
import io.isochron.coordinator.read.ReadOptions;
import io.isochron.core.batch.Shards;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimProcess;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A move of history gets on whatever is slow, or says why it does not. */
class ArchivingTest {
  private static final List<String> ENGINES = List.of("row", "column", "analytic");
  private static final List<String> TWO = List.of("row", "column");
  private static final List<String> ROW_NODES = List.of("row-1", "row-2");
  private static final List<String> KEYS = Scene.keys(20);
  private static final List<String> OF_ALL_SHARDS =
      IntStream.range(0, 1000).mapToObj(n -> "k" + n).toList();

  /** Ends a version of each key, and returns the delta that did. */
  private static long replace(Scene scene, List<String> keys) {
    scene.upsert(keys, 10);
    long delta = scene.upsert(keys, 10);
    scene.awaitApplied();
    return delta;
  }

  private static long coldRows(Scene scene) {
    return scene.table().history().files().mapToLong(ColdFile::rows).sum();
  }

  @Test
  void aMoveWorksOnFewerPiecesForOnlyAsLongAsClientsRead() {
    Scene.play(
        TWO,
        scene -> {
          scene.supervised = false;
          scene.cold.latency = Duration.ofMillis(300);
          scene.upsert(Scene.keys(3000), 8);
          Duration alone = moveBesideReads(scene, Duration.ZERO);
          Duration beside = moveBesideReads(scene, Duration.ofHours(1));
          assertThat(beside).isGreaterThan(alone.multipliedBy(2));
          assertThat(moveBesideReads(scene, alone)).isBetween(alone, alone.multipliedBy(2));
          assertThat(scene.table().history().cold()).hasSize(3).allMatch(it -> it.rows() == 3000);
        });
  }

  /** The simulated time of a move of 75 pieces, at whose start clients read for a while. */
  private static Duration moveBesideReads(Scene scene, Duration reading) {
    long delta = scene.upsert(Scene.keys(3000), 8);
    scene.awaitApplied();
    long began = scene.clock.nanoTime();
    Deadline readsEnd = scene.clock.deadline(reading);
    scene.archiver.archive(
        scene.table().id(),
        delta,
        new Pace(
            8,
            40,
            0,
            Scene.WAIT,
            () -> false,
            () -> false,
            () -> readsEnd.hasPassed() ? 8 : 1,
            _ -> {}));
    return Duration.ofNanos(scene.clock.nanoTime() - began);
  }

  @Test
  void aShardMovesInPiecesThatMoreWorkersFinishSooner() {
    List<String> keys = Scene.keys(640);
    Scene.play(
        ENGINES,
        scene -> {
          scene.archive(replace(scene, keys));
          long first = scene.upsert(keys, 10);
          long second = scene.upsert(keys, 10);
          List<String> before = scene.versions("row", true);
          scene.cold.latency = Duration.ofMillis(100);

          long began = scene.clock.nanoTime();
          scene.archive(first, 1, 8);
          long alone = scene.clock.nanoTime() - began;
          scene.archive(second, 8, 8);
          assertThat(scene.clock.nanoTime() - began - alone).isLessThan(alone / 4);

          assertThat(scene.table().history().cold().getLast().files())
              .hasSize(80)
              .allMatch(file -> file.rows() == 8);
          scene.cold.latency = Duration.ZERO;
          scene.clock.sleep(Duration.ofSeconds(5));
          ENGINES.forEach(engine -> assertThat(scene.versions(engine, true)).isEqualTo(before));
        });
  }

  @Test
  void aClientThatKeepsTimingOutAndAskingAgainGetsItsMoveDone() {
    Scene.play(
        TWO,
        scene -> {
          long delta = replace(scene, OF_ALL_SHARDS);
          scene.cold.latency = Duration.ofMillis(300);

          int tries = 0;
          while (scene.table().horizon() < delta && tries++ < 50) {
            askFor(scene, delta, Duration.ofSeconds(10));
          }

          assertThat(tries).isBetween(3, 20);
          assertThat(coldRows(scene)).isEqualTo(OF_ALL_SHARDS.size());
        });
  }

  @Test
  void aCancelledMoveStandsStillAndMakesWayForAShorterOne() {
    Scene.play(
        TWO,
        scene -> {
          long first = replace(scene, OF_ALL_SHARDS);
          long second = scene.upsert(OF_ALL_SHARDS, 10);
          scene.cold.latency = Duration.ofMillis(100);

          askFor(scene, second, Duration.ofSeconds(3));
          scene.clock.sleep(Duration.ofSeconds(50));
          assertThat(coldRows(scene)).isZero();

          scene.cold.latency = Duration.ZERO;
          askFor(scene, first, Duration.ofSeconds(8));
          scene.clock.sleep(Duration.ofMinutes(2));
          assertThat(scene.table().horizon()).isEqualTo(first);
        });
  }

  /** Asks for a move as a statement does, and cancels that after a while. */
  private static void askFor(Scene scene, long horizon, Duration patience) {
    Deadline timeout = scene.clock.deadline(patience);
    Pace pace =
        new Pace(1, Integer.MAX_VALUE, 0, Duration.ofSeconds(10), timeout::hasPassed, _ -> {});
    Runnable move = () -> scene.archiver.archiveOnRequest(scene.table().id(), horizon, pace);
    scene.clock.awaitDone(scene.clock.spawn(Futures.asSupplier(move)), patience.plusSeconds(1));
  }

  @Test
  void nodesThatOftenAnswerLateKeepTheirWork() {
    Scene.play(
        ENGINES,
        scene -> {
          long delta = replace(scene, KEYS);
          scene.archive(delta);
          delta = scene.upsert(KEYS, 10);
          scene.cold.latency = Duration.ofSeconds(4);
          for (String engine : ENGINES) {
            stutter(scene.clock, scene.node(scene.holder(engine)).process);
          }
          scene.archive(delta);
          assertThat(coldRows(scene)).isEqualTo(2L * KEYS.size());
        });
  }

  @Test
  void aMoveGoesOnWithOneCopyUpAndTheOthersDropTheirHistoryLater() {
    Scene.play(
        TWO,
        scene -> {
          long delta = replace(scene, KEYS);
          List<String> before = scene.versions("row", true);
          ROW_NODES.forEach(scene::kill);

          scene.archive(delta);
          assertThat(coldRows(scene)).isEqualTo(KEYS.size());

          ROW_NODES.forEach(node -> scene.restart(node, Scene.Setup.USUAL));
          scene.clock.sleep(Duration.ofSeconds(10));
          assertThat(scene.versions("row", true)).isEqualTo(before);
          scene.cold.away = true;
          assertThatThrownBy(() -> scene.versions("row", true)).hasMessageContaining("cold store");
        });
  }

  @Test
  void aCopyThatWasDownForAMoveKeepsTheHistoryThatTheFilesGotWrong() {
    Scene.play(
        TWO,
        scene -> {
          scene.supervised = false;
          scene.restart(scene.holder("column"), new Scene.Setup(256 << 20, 0, Plant.SKIPPED_DELTA));
          long delta = Stream.generate(() -> scene.upsert(KEYS, 10)).limit(25).toList().getLast();
          List<String> right = scene.versions("row", true);
          assertThat(scene.versions("column", true)).isNotEqualTo(right);
          scene.clock.sleep(Duration.ofSeconds(5));
          for (String node : ROW_NODES) {
            scene.kill(node);
            scene.catalog.submit(
                new Command.Mark(scene.catalog.state().nodes().get(node).currentBoot(), false),
                scene.clock.deadline(Scene.WAIT));
          }

          scene.archive(delta);

          ROW_NODES.forEach(node -> scene.restart(node, Scene.Setup.USUAL));
          long[] through = new long[Shards.DEFAULT];
          through[0] = delta;
          scene.clock.sleep(Duration.ofSeconds(10));
          scene.catalog.submit(
              new Command.Release(scene.table().id(), through), scene.clock.deadline(Scene.WAIT));
          scene.clock.sleep(Duration.ofMinutes(1));
          assertThat(scene.versions("row", true)).isEqualTo(right);
        });
  }

  @Test
  void aBareMountPointNeverPassesForTheStoreNotEvenAtTheFirstMove() {
    Scene.play(
        ENGINES,
        scene -> {
          String bare = scene.holder("column");
          SimDisk mountPoint = new SimDisk(0);
          scene.cold.bareMounts.put(bare, mountPoint);
          scene.restart(bare, Scene.Setup.USUAL);

          scene.archive(replace(scene, KEYS));
          scene.clock.sleep(Duration.ofMinutes(2));

          assertThat(coldRows(scene)).isEqualTo(KEYS.size());
          assertThat(mountPoint.files()).isEmpty();
        });
  }

  private static void stutter(Scheduler clock, SimProcess node) {
    clock.start(
        () -> {
          while (true) {
            clock.sleep(Duration.ofSeconds(1));
            node.pause();
            clock.sleep(Duration.ofMillis(1500));
            node.resume();
          }
        });
  }

  @Test
  void aStoreThatIsAwayForAWhileCostsNoFinishedWork() {
    Scene.play(
        ENGINES,
        scene -> {
          long delta = replace(scene, OF_ALL_SHARDS);
          scene.cold.latency = Duration.ofMillis(500);
          scene.clock.after(Duration.ofSeconds(60), () -> scene.cold.away = true);
          scene.clock.after(Duration.ofSeconds(100), () -> scene.cold.away = false);
          scene.archive(delta);
          assertThat(coldRows(scene)).isEqualTo(OF_ALL_SHARDS.size());
          assertThat(scene.table().history().epoch()).isEqualTo(1);
          assertThat(scene.warnings).anyMatch(it -> it.contains("the mount is away"));
        });
  }

  @Test
  void aRewriteThatMeetsADamagedFileDoesNotKeepRestartingALongMove() {
    Scene.play(
        TWO,
        scene -> {
          scene.supervised = false;
          for (int move = 0; move < 8; move++) {
            scene.archive(replace(scene, KEYS));
          }
          scene.clock.sleep(Duration.ofSeconds(10));
          scene
              .cold
              .disk
              .mount()
              .delete(scene.table().history().files().findFirst().orElseThrow().name());
          scene.supervised = true;
          long delta = replace(scene, OF_ALL_SHARDS);
          scene.clock.sleep(Duration.ofSeconds(30));
          assertThat(scene.table().history().compaction().ended())
              .as("one rewrite has failed")
              .isEqualTo(1);

          scene.cold.latency = Duration.ofSeconds(2);
          scene.archive(delta);
          assertThat(scene.table().history().epoch()).isEqualTo(9);
          assertThat(scene.table().history().compaction().ended()).isEqualTo(1);
        });
  }

  @Test
  void aFullListOfColdFilesIsRewrittenSoThatThePolicyCanGoOn() {
    Scene.play(
        TWO,
        scene -> {
          scene.supervised = false;
          scene.restart(scene.holder("row"), new Scene.Setup(256 << 20, 0, Plant.NONE, 400_000));
          scene.upsert(KEYS, 10);
          for (int move = 0; move < 8; move++) {
            scene.archive(scene.upsert(KEYS, 10));
          }
          fillTheListOfColdFiles(scene, 0);
          long delta = scene.upsert(KEYS, 10);
          assertThatThrownBy(() -> scene.archive(delta)).hasMessageContaining("has no room");
          scene.catalog.submit(
              new Command.SetPolicies(scene.table().id(), Age.parse("0 deltas"), null),
              scene.clock.deadline(Scene.WAIT));

          scene.supervised = true;
          scene.clock.sleep(Duration.ofMinutes(1));

          assertThat(scene.table().history().horizon()).isEqualTo(delta);
          assertThat(scene.table().history().cold()).hasSize(2);
          assertThat(coldRows(scene)).isEqualTo(9L * KEYS.size());
        });
  }

  @Test
  void aPolicyHurriesWhileDeltasComeFasterThanItsGentlePaceMovesThem() {
    Scene.play(
        TWO,
        scene -> {
          scene.cold.latency = Duration.ofMillis(200);
          scene.catalog.submit(
              new Command.SetPolicies(scene.table().id(), Age.parse("0 deltas"), null),
              scene.clock.deadline(Scene.WAIT));
          while (scene.table().history().epoch() < 6) {
            scene.upsert(OF_ALL_SHARDS.subList(0, 100), 1);
            scene.clock.sleep(Duration.ofSeconds(3));
          }

          assertThat(scene.table().lastDelta() - scene.table().horizon()).isLessThan(5);
        });
  }

  /** Gives another table a few records of files, so heavy that they leave only so much room. */
  static void fillTheListOfColdFiles(Scene scene, long left) {
    int other = scene.create("other", TWO).id();
    ColdFile.Extent index = new ColdFile.Extent(0, 0, 0);
    for (int move = 0; move < 5; move++) {
      ColdRoom list = ColdRoom.of(scene.catalog.state());
      byte[] key = new byte[(int) (list.room() - list.used() - left) / (5 - move) / 2];
      ColdFile file = new ColdFile("heavy" + move, 0, 1, 1, 0, index, key, key, 0, true);
      scene.catalog.submit(
          new Command.Archive(other, move, new ColdRange(move, move + 1, List.of(file))),
          scene.clock.deadline(Scene.WAIT));
    }
  }

  @Test
  void aFileThatCannotBeDeletedKeepsNeitherOthersNorThoseOfADeadMove() {
    Scene.play(
        TWO,
        scene -> {
          long delta = replace(scene, OF_ALL_SHARDS);
          scene.archive(delta);
          String stuck = scene.table().history().files().findFirst().orElseThrow().name();
          scene.cold.undeletable = stuck::equals;
          int table = scene.table().id();
          scene.catalog.submit(
              new Command.RaiseFloor(table, delta), scene.clock.deadline(Scene.WAIT));
          String abandoned = new ColdName(SimDisk.CLUSTER, table, 1).next(0, scene.clock.random());
          scene.cold.seenBy(scene.clock).put(abandoned, new byte[1], 1);

          scene.clock.sleep(Duration.ofMinutes(1));
          assertThat(parquetFiles(scene)).containsOnly(stuck, abandoned);
          scene.clock.sleep(Duration.ofMinutes(32));
          assertThat(parquetFiles(scene)).containsOnly(stuck);
        });
  }

  private static Stream<String> parquetFiles(Scene scene) {
    return scene.cold.disk.files().stream().filter(name -> name.endsWith(".parquet"));
  }

  @Test
  void aStoreThatStaysAwayEndsTheMove() {
    Scene.play(
        ENGINES,
        scene -> {
          long delta = replace(scene, OF_ALL_SHARDS);
          scene.cold.latency = Duration.ofMillis(500);
          scene.clock.after(Duration.ofSeconds(60), () -> scene.cold.away = true);
          Deadline limit = scene.clock.deadline(Duration.ofSeconds(140));
          assertThatThrownBy(() -> scene.archive(delta)).hasMessageContaining("the mount is away");
          assertThat(limit.hasPassed()).isFalse();
        });
  }

  @Test
  void aNodeWhoseMountHangsIsNamedAndPassedOver() {
    Scene.play(
        ENGINES,
        scene -> {
          long delta = replace(scene, KEYS);
          String hung = scene.holder("column");
          scene.cold.hangsFor = hung::equals;
          scene.archive(delta);
          assertThat(coldRows(scene)).isEqualTo(KEYS.size());
          assertThat(scene.warnings).anyMatch(it -> it.contains(hung));
        });
  }

  @Test
  void moreColdLookupsThanTheStoreCanAnswerDoNotHoldAMoveUp() {
    Scene.play(
        ENGINES,
        scene -> {
          long archived = replace(scene, KEYS);
          scene.archive(archived);
          long delta = scene.upsert(KEYS, 10);
          scene.clock.sleep(Duration.ofSeconds(10));
          scene.cold.latency = Duration.ofMillis(300);
          for (String engine : ENGINES) {
            scene.node(scene.holder(engine)).process.limit(Scheduler.Pool.COLD, 2);
            scene.node(scene.holder(engine)).process.limit(Scheduler.Pool.COLD_LOOKUP, 2);
          }
          byte[] key = Rows.keys(KEYS).get(0);
          ReadOptions options = new ReadOptions(null, Duration.ofSeconds(1));
          scene.clock.start(
              () -> {
                while (true) {
                  Futures.bestEffort(
                      scene.reads.lookup(scene.table(), archived - 1, key, options), "a lookup");
                  scene.clock.sleep(Duration.ofMillis(50));
                }
              });
          scene.clock.sleep(Duration.ofSeconds(30));

          Deadline limit = scene.clock.deadline(Duration.ofSeconds(20));
          scene.archive(delta);
          assertThat(limit.hasPassed()).isFalse();
        });
  }

  @Test
  void theStoreIsStillTheClustersOnceTheOnlyNodeThatMarkedItIsRemoved() {
    Scene.play(
        ENGINES,
        scene -> {
          long delta = replace(scene, KEYS);
          String marker = scene.holder("column");
          scene.cold.awayFor = node -> !node.equals(marker);
          assertThatThrownBy(() -> scene.archive(delta)).hasMessageContaining("the mount is away");
          scene.node(marker).process.expectHalts(it -> it.getMessage().contains("removed"));
          scene.catalog.submit(new Command.RetireNode(marker), scene.clock.deadline(Scene.WAIT));
          scene.await(() -> !scene.catalog.state().nodes().containsKey(marker));
          scene.kill(marker);
          assertThat(scene.catalog.state().coldClaims().places()).containsOnlyKeys(marker);

          scene.cold.awayFor = _ -> false;
          scene.catalog.state().nodes().values().stream()
              .filter(node -> node.isEngine())
              .forEach(node -> scene.restart(node.name(), Scene.Setup.USUAL));
          scene.archive(delta);
          assertThat(coldRows(scene)).isEqualTo(KEYS.size());
        });
  }
}
