package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.wire.Followed;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.host.follow.FollowedLog;
import io.isochron.testkit.sim.SimDisk;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What engine nodes keep, and what they do not, while one of the catalog's voters is away. */
class AbsentVoterTest {
  private static final Duration LONG_ENOUGH = Duration.ofMinutes(2);

  /**
   * Plays a test after four deltas, of which the first two are archived, and the voter has gone.
   */
  private static void play(Consumer<Scene> test) {
    Scene.play(
        List.of("row", "column"),
        scene -> {
          scene.upsert(Scene.keys(3), 10);
          scene.archive(scene.upsert(Scene.keys(3), 10));
          scene.upsert(Scene.keys(3), 10);
          scene.upsert(Scene.keys(3), 10);
          scene.clock.sleep(Duration.ofSeconds(20));
          scene.replicatedThrough = scene.catalog.state().index();
          test.accept(scene);
        });
  }

  private static SimDisk disk(Scene scene, String node) {
    return scene.node(node).disk;
  }

  private static List<String> files(Scene scene, String node, String prefix) {
    return disk(scene, node).files().stream().filter(name -> name.startsWith(prefix)).toList();
  }

  private static List<String> coldFiles(Scene scene) {
    return scene.cold.disk.files().stream().filter(name -> name.endsWith(".parquet")).toList();
  }

  private static long deletedBy(Scene scene, String node) {
    return FollowedLog.read(disk(scene, node).mount().folder("host"))
        .map(Followed::deletedBy)
        .orElseThrow();
  }

  /** Restarts the node, so what it waits for has to outlast that too. */
  private static long historyFloor(Scene scene, String name) {
    SimNode node = scene.node(name);
    scene.kill(name);
    try (Copy copy =
        node.engine()
            .open(node.disk.mount().folder("engine"), 256 << 20)
            .open(new CopyId(scene.table().id(), 0))) {
      return copy.historyFloor();
    } finally {
      scene.restart(name, Scene.Setup.USUAL);
    }
  }

  private static void returnVoter(Scene scene) {
    scene.replicatedThrough = Long.MAX_VALUE;
    scene.clock.sleep(Duration.ofSeconds(30));
  }

  private static long truncate(Scene scene) {
    long last = scene.catalog.state().lastDelta();
    scene.writes.run(new Command.RaiseFloor(scene.table().id(), last), Scene.WAIT);
    scene.clock.sleep(LONG_ENOUGH);
    return last;
  }

  @Test
  void truncatedVersionsAndColdFilesStayUntilItIsBack() {
    play(
        scene -> {
          String node = scene.holder("row");
          long absentFrom = scene.replicatedThrough;
          long archived = scene.table().horizon();
          long floor = truncate(scene);
          assertThat(historyFloor(scene, node)).isEqualTo(archived);
          scene.clock.sleep(LONG_ENOUGH);
          assertThat(historyFloor(scene, node)).isEqualTo(archived);
          assertThat(coldFiles(scene)).isNotEmpty();
          assertThat(deletedBy(scene, node)).isBetween(1L, absentFrom);

          returnVoter(scene);
          assertThat(historyFloor(scene, node)).isEqualTo(floor);
          assertThat(coldFiles(scene)).isEmpty();
          assertThat(deletedBy(scene, node)).isGreaterThan(absentFrom);
        });
  }

  @Test
  void aCopyThatIsRebuiltMeanwhileTakesThoseVersionsToo() {
    play(
        scene -> {
          String node = scene.holder("row");
          long archived = scene.table().horizon();
          truncate(scene);
          scene.kill(node);
          disk(scene, node).wipe();
          scene.restart(node, Scene.Setup.USUAL);
          scene.clock.sleep(LONG_ENOUGH);

          assertThat(historyFloor(scene, node)).isEqualTo(archived);
        });
  }

  @Test
  void copiesThatHaveMovedStayUntilItIsBack() {
    play(
        scene -> {
          String node = scene.holder("row");
          List<String> before = files(scene, node, "engine/");
          Command move = new Command.SetEngines(scene.table().id(), List.of("column", "analytic"));
          scene.writes.run(move, Scene.WAIT);
          scene.await(() -> !scene.table().shards().getFirst().holders().contains(node));
          scene.clock.sleep(LONG_ENOUGH);
          assertThat(files(scene, node, "engine/"))
              .isNotEmpty()
              .hasSizeGreaterThanOrEqualTo(before.size() / 2);
          assertThat(historyFloor(scene, node)).isEqualTo(scene.table().horizon());

          returnVoter(scene);
          assertThat(files(scene, node, "engine/")).isEmpty();
        });
  }

  @Test
  void aPurgedTableStaysUntilItIsBackWithTheStageThatNoCopyHadReleased() {
    play(
        scene -> {
          String node = scene.holder("row");
          scene.supervised = false;
          scene.upsert(Scene.keys(200), 1000);
          scene.writes.run(
              new Command.DropTable(scene.table().id(), true, false, "owner", null), Scene.WAIT);
          scene.clock.sleep(LONG_ENOUGH);
          scene.restart(node, Scene.Setup.USUAL);
          scene.clock.sleep(LONG_ENOUGH);
          assertThat(files(scene, node, "engine/")).isNotEmpty();
          assertThat(files(scene, node, "host/stage/")).isNotEmpty();
          assertThat(coldFiles(scene)).isNotEmpty();

          returnVoter(scene);
          assertThat(files(scene, node, "engine/")).isEmpty();
          assertThat(files(scene, node, "host/stage/")).isEmpty();
          assertThat(coldFiles(scene)).isEmpty();
        });
  }

  @Test
  void theStagesOfOrdinaryWritesDoNotPileUp() {
    play(
        scene -> {
          for (int write = 0; write < 10; write++) {
            scene.upsert(Scene.keys(200), write % 2 == 0 ? 1000 : 100);
          }
          scene.clock.sleep(LONG_ENOUGH);
          for (String node : scene.engineNodes()) {
            assertThat(files(scene, node, "host/stage/")).isEmpty();
          }
        });
  }

  @Test
  void aNodeThatIsShortOfRoomStopsWaitingAndNotesThat() {
    play(
        scene -> {
          String full = scene.holder("row");
          disk(scene, full).capacity(disk(scene, full).usedBytes() + 500_000);
          long floor = truncate(scene);

          assertThat(historyFloor(scene, full)).isEqualTo(floor);
          assertThat(deletedBy(scene, full)).isGreaterThan(scene.replicatedThrough);
          assertThat(historyFloor(scene, scene.holder("column"))).isLessThan(floor);
        });
  }

  @Test
  void everyEngineNodeCanTellARecoveryThatColdFilesAreGone() {
    play(
        scene -> {
          long absentFrom = scene.replicatedThrough;
          truncate(scene);
          assertThat(scene.engineNodes()).allMatch(node -> deletedBy(scene, node) <= absentFrom);

          returnVoter(scene);

          assertThat(coldFiles(scene)).isEmpty();
          assertThat(scene.engineNodes()).allMatch(node -> deletedBy(scene, node) > absentFrom);
        });
  }
}
