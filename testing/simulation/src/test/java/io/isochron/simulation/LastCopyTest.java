package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.core.disk.Disk;
import io.isochron.testkit.sim.SimDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard whose other copies are wiped while one has trouble of its own. */
class LastCopyTest {
  private static final List<String> TWO = List.of("row", "column");
  private static final List<String> KEYS = Scene.keys(1000);
  private static final long A_BIT_OF_A_BLOCK = 8 * 200;

  private static void wipe(Scene scene, String node) {
    scene.kill(node);
    scene.node(node).disk.wipe();
  }

  private static String dataFile(SimDisk disk, int table) {
    return disk.files().stream()
        .filter(file -> file.startsWith("engine/" + table + "-0.") && file.endsWith(".data"))
        .findFirst()
        .orElseThrow();
  }

  @ParameterizedTest(name = "after {0} released changes")
  @ValueSource(ints = {0, 1})
  void aWipedCopyHealsFromItsPeersEngineWhenNoStageIsLeft(int released) {
    Scene.play(
        TWO,
        scene -> {
          IntStream.range(0, released).forEach(_ -> scene.upsert(KEYS, 100));
          scene.await(() -> scene.catalog.state().stages().isEmpty());
          scene.supervised = false;
          scene.upsert(KEYS, 100);
          scene.upsert(KEYS.subList(0, 500), 100);
          List<String> versions = scene.versions("row", true);
          scene.clock.sleep(Duration.ofSeconds(30));

          wipe(scene, scene.holder("column"));
          for (Node node : scene.catalog.state().nodes().values()) {
            if (node.isEngine()) {
              scene.kill(node.name());
              Disk host = scene.node(node.name()).disk.mount().folder("host");
              host.delete("stage");
              host.sync();
              scene.restart(node.name(), Scene.Setup.USUAL);
            }
          }
          scene.supervised = true;

          assertThat(scene.versions("column", true)).isEqualTo(versions);
          scene.await(() -> scene.catalog.state().stages().isEmpty());
        });
  }

  @Test
  void theLastCopyKeepsItsFilesWhileItIsDamagedAndServesOnceTheyAreWhole() {
    Scene.play(
        TWO,
        scene -> {
          scene.upsert(KEYS, 100);
          List<String> versions = scene.versions("row", true);
          scene.await(() -> scene.catalog.state().stages().isEmpty());
          scene.supervised = false;
          String last = scene.holder("row");
          SimDisk disk = scene.node(last).disk;
          scene.kill(last);
          String file = dataFile(disk, scene.table().id());
          disk.flipBit(file, A_BIT_OF_A_BLOCK);
          List<String> holders = scene.table().shards().getFirst().holders();
          holders.stream().filter(it -> !it.equals(last)).forEach(it -> wipe(scene, it));
          holders.forEach(it -> scene.restart(it, Scene.Setup.USUAL));
          scene.supervised = true;
          scene.clock.sleep(Duration.ofMinutes(1));
          assertThatThrownBy(() -> scene.versions("", true)).hasMessageContaining("fenced");

          disk.flipBit(file, A_BIT_OF_A_BLOCK);
          scene.clock.sleep(Duration.ofMinutes(1));

          TWO.forEach(engine -> assertThat(scene.versions(engine, true)).isEqualTo(versions));
        });
  }

  @Test
  void damageThatNobodyReadsIsFoundNoLaterForThereBeingManyCopies() {
    Scene.play(
        TWO,
        scene -> {
          List<Table> tables =
              IntStream.range(0, 15).mapToObj(n -> scene.create("u" + n, TWO)).toList();
          Table table = tables.getLast();
          scene.upsert(table, KEYS, 100);
          scene.await(() -> scene.catalog.state().stages().isEmpty());
          scene.supervised = false;
          String node =
              table.shards().getFirst().holders().stream()
                  .filter(name -> name.startsWith("row"))
                  .findFirst()
                  .orElseThrow();
          SimDisk disk = scene.node(node).disk;
          String file = dataFile(disk, table.id());
          scene.verifyPause = Duration.ofSeconds(1);
          scene.restart(node, Scene.Setup.USUAL);
          scene.clock.sleep(Duration.ofSeconds(5));
          disk.flipBit(file, A_BIT_OF_A_BLOCK);

          scene.clock.sleep(Duration.ofMinutes(3));

          assertThat(dataFile(disk, table.id())).isNotEqualTo(file);
        });
  }
}
