package io.isochron.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.ColumnChange;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.read.Progress;
import io.isochron.core.disk.Disk;
import io.isochron.core.run.Scheduler;
import io.isochron.core.schema.DataType;
import io.isochron.testkit.sim.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Commits that carry their rows, and the redo logs that let the catalog forget them. */
class SmallCommitsTest {
  @Test
  void aPurgedTablesRowsLeaveTheRedoLogsWithinSeconds() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          // Enough changed copies to keep the checkpoints from trimming the logs for a minute.
          IntStream.range(0, 400).forEach(n -> scene.upsert(List.of("secret" + n), 1));
          scene.await(() -> scene.catalog.state().stages().isEmpty());
          SimDisk disk = scene.node("row-1").disk;
          assertThat(textOf(disk, "redo")).contains("secret");

          scene.catalog.submit(
              new Command.DropTable(scene.table().id(), true, false, "owner", null),
              scene.clock.deadline(Scene.WAIT));
          scene.clock.sleep(Duration.ofMillis(500));

          assertThat(textOf(disk, "redo")).doesNotContain("secret");
        });
  }

  @Test
  void nodesThatLetSmallChangesGatherAreNotShownAsCatchingUp() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          List<String> keys = IntStream.range(0, 200).mapToObj(n -> "k" + n).toList();
          scene.upsert(keys, 20);
          scene.awaitApplied();
          scene.clock.sleep(
              Duration.ofSeconds(1)); // The new table's copies have all opened by now.
          for (int round = 0; round < 10; round++) {
            IntStream.range(0, 5).forEach(_ -> scene.upsert(keys, 20));
            assertThat(scene.progress.nodes(scene.catalog.state()))
                .allMatch(it -> it.state() == Progress.NodeState.UP);
          }
        });
  }

  @Test
  void aBusyNodeKeepsUpWithATableThatIsAlteredMoreOftenThanItsTurnsCome() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          String busy = scene.holder("column");
          scene.node(busy).process.starve(Scheduler.Pool.WRITE, Duration.ofSeconds(1));
          for (int n = 0; n < 100; n++) {
            ColumnChange change =
                n % 2 == 0
                    ? new ColumnChange.Add("c" + n, DataType.BYTEA, false, null, null, null)
                    : new ColumnChange.Drop("c" + (n - 1), false);
            scene.writes.run(
                new Command.ChangeColumns(scene.table().id(), change, "owner", null), Scene.WAIT);
            scene.upsert(Scene.keys(1), 20);
            scene.clock.sleep(Duration.ofMillis(200));
          }
          CatalogState state = scene.catalog.state();
          scene.progress.awaitApplied(state, state.lastDelta(), Duration.ofSeconds(5), () -> {});

          List<String> versions = scene.versions("row", true);
          assertThat(versions).hasSize(100).isEqualTo(scene.versions(busy, true));
          scene.clock.sleep(Duration.ofMillis(100)); // The redo log has synced by now.
          scene.restart(busy, Scene.Setup.USUAL);
          scene.awaitApplied();
          assertThat(scene.versions(busy, true)).isEqualTo(versions);
        });
  }

  @Test
  void aMiddlingWriteCostsEachNodeOneMessageAndNoFile() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          List<String> keys = IntStream.range(0, 200).mapToObj(n -> "k" + n).toList();
          scene.upsert(keys, 20);
          scene.clock.sleep(Duration.ofMillis(500));
          List<String> received = new ArrayList<>();
          scene.network.tap(
              (from, to, method, _) -> {
                if (from.equals("gateway") && to.equals("row-1")) {
                  received.add(method.name());
                }
              });

          IntStream.range(0, 10).forEach(_ -> scene.upsert(keys, 20));
          scene.clock.sleep(Duration.ofMillis(50));

          assertThat(received).hasSize(10).containsOnly("stage-and-seal");
          assertThat(scene.node("row-1").disk.files())
              .filteredOn(file -> file.startsWith("host/stage/"))
              .hasSize(1);
        });
  }

  @Test
  void aPurgedTablesRowsLeaveTheSharedStageLogWhileAnothersWaitThere() {
    Scene.play(
        List.of("row"),
        scene -> {
          scene.kill("row-2");
          List<String> keys = Scene.keys(100);
          long delta = scene.upsert(keys, 20);
          Table doomed = scene.create("doomed", List.of("row"));
          scene.upsert(doomed, IntStream.range(0, 200).mapToObj(n -> n + "secret").toList(), 20);
          SimDisk disk = scene.node("row-1").disk;
          assertThat(textOf(disk, "stage")).contains("secret");

          scene.catalog.submit(
              new Command.DropTable(doomed.id(), true, false, "owner", null),
              scene.clock.deadline(Scene.WAIT));
          scene.clock.sleep(Duration.ofSeconds(1));

          assertThat(textOf(disk, "stage")).isNotEmpty().doesNotContain("secret");
          scene.restart("row-2", Scene.Setup.USUAL);
          assertThat(scene.versions("row-2", true))
              .isEqualTo(keys.stream().map(key -> key + "@" + delta).toList());
        });
  }

  private static String textOf(SimDisk disk, String log) {
    Disk folder = disk.mount().folder("host").folder(log);
    StringBuilder text = new StringBuilder();
    for (String name : folder.list()) {
      try (Disk.Input file = folder.open(name)) {
        byte[] bytes = new byte[(int) file.size()];
        file.read(0, bytes, 0, bytes.length);
        text.append(new String(bytes, UTF_8));
      }
    }
    return text.toString();
  }

  @Test
  void releasedCommitsThatNoEngineHasCheckpointedSurviveAPowerLossEverywhere() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          // These keep every node's checkpoints busy with other shards.
          IntStream.range(0, 20)
              .forEach(
                  round ->
                      scene.upsert(
                          IntStream.range(0, 20)
                              .mapToObj(n -> "other" + round + "-" + n)
                              .filter(key -> Rows.shard(key) != 0)
                              .toList(),
                          1));
          List<String> key = Scene.keys(1);
          List<String> expected = new ArrayList<>();
          for (int i = 0; i < 30; i++) {
            expected.add(key.getFirst() + "@" + scene.upsert(key, 10));
          }
          scene.await(() -> scene.catalog.state().stages().isEmpty());

          List<String> holders = scene.table().shards().getFirst().holders();
          holders.forEach(scene::kill);
          for (String holder : holders) {
            assertThat(scene.node(holder).disk.files())
                .noneMatch(it -> it.startsWith("host/stage/"));
            scene.restart(holder, Scene.Setup.USUAL);
            assertThat(scene.versions(holder, true)).isEqualTo(expected);
          }
          scene.await(
              () ->
                  holders.stream()
                      .flatMap(holder -> scene.node(holder).disk.files().stream())
                      .noneMatch(file -> file.startsWith("host/redo/")));
        });
  }
}
