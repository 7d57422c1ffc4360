package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.Scan;
import io.isochron.nodeapi.ReadCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node returns after the stages that it missed have been released. */
class CatchUpTest {
  private static final List<String> KEYS = Scene.keys(4000);

  @ParameterizedTest
  @ValueSource(strings = {"row", "column", "memory", "analytic"})
  void itFetchesWhatItMissedAndNotTheShard(String engine) {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          String away = leave(scene, engine);
          List<String> expected = scene.versions("", true);

          assertThat(scansOnReturn(scene, away)).isNotEmpty().allMatch(Scan::changedOnly);
          assertThat(scene.versions(away, true)).isEqualTo(expected);
        });
  }

  @Test
  void itIsRebuiltIfWhatItMissedHasBeenTruncated() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          String away = leave(scene, "column");
          scene.writes.run(
              new Command.RaiseFloor(scene.table().id(), scene.table().lastDelta() - 1),
              Scene.WAIT);

          assertThat(scansOnReturn(scene, away)).isNotEmpty().noneMatch(Scan::changedOnly);
        });
  }

  @Test
  void smallCopiesAreRebuiltSoonThoughWorkThatGivesWayGetsNoCore() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          scene.upsert(IntStream.range(0, 1000).mapToObj(n -> "k" + n).toList(), 10);
          scene.await(() -> scene.catalog.state().stages().isEmpty());
          String wiped = scene.holder("row");
          scene.kill(wiped);
          scene.node(wiped).disk.wipe();
          Deadline soon = scene.clock.deadline(Duration.ofSeconds(4));
          scene.restart(wiped, Scene.Setup.USUAL);
          scene.node(wiped).process.starve(Scheduler.Pool.WRITE, Duration.ofSeconds(1));
          scene.node(wiped).process.starve(Scheduler.Pool.BACKGROUND, Duration.ofSeconds(10));
          scene.awaitApplied();
          assertThat(soon.hasPassed()).isFalse();
          assertThat(scene.versions(wiped, true))
              .isNotEmpty()
              .isEqualTo(scene.versions("column", true));
        });
  }

  /** Kills an engine's node once it has a table on disk, and changes a little of that, often. */
  private static String leave(Scene scene, String engine) {
    scene.upsert(KEYS, 100);
    scene.await(() -> scene.catalog.state().stages().isEmpty());
    String away = scene.holder(engine);
    scene.kill(away);
    long missed = scene.upsert(KEYS.subList(0, 100), 10);
    for (int round = 0; scene.table().shards().getFirst().released() <= missed; round++) {
      scene.upsert(KEYS.subList(round, round + 1), 10);
      scene.upsert(KEYS.subList(round, round + 50), round % 3 == 0 ? 8000 : 1000);
      scene.clock.sleep(Duration.ofSeconds(1));
    }
    return away;
  }

  private static List<Scan> scansOnReturn(Scene scene, String node) {
    List<Scan> scans = new ArrayList<>();
    scene.network.tap(
        (from, _, _, request) -> {
          if (from.equals(node) && request instanceof ReadCalls.OpenScan open) {
            scans.add(open.scan());
          }
        });
    scene.restart(node, Scene.Setup.USUAL);
    scene.awaitApplied();
    return scans;
  }
}
