package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.Table;
import io.isochron.coordinator.read.ReadOptions;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.Scan;
import io.isochron.testkit.sim.SimProcess;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * Lookups see a delta from its commit, wherever the copy keeps the stages that it has yet to apply.
 */
class DrainingStageTest {
  private static final Scene.Setup SLOW = new Scene.Setup(256 << 20, 1, Plant.NONE);
  private static final ReadOptions MEMORY = new ReadOptions("memory", Duration.ofSeconds(5));
  private static final List<String> KEYS = Scene.keys(2000);

  private static void play(Consumer<Scene> test) {
    Scene.play(
        List.of("memory"),
        scene -> {
          restartSlowly(scene);
          scene.clock.sleep(Duration.ofSeconds(5));
          test.accept(scene);
        });
  }

  private static void restartSlowly(Scene scene) {
    List.of("memory-1", "memory-2").forEach(node -> scene.restart(node, SLOW));
  }

  private static List<Long> lookUp(Scene scene, long delta, List<String> keys) {
    Hold memory = MemoryBudget.unlimited().hold("a test");
    return Futures.join(
            scene.reads.lookup(scene.table(), delta, Rows.keys(keys), MEMORY, memory, _ -> {}))
        .stream()
        .map(StoredRow::sysFrom)
        .toList();
  }

  @Test
  void lookupsSeeThroughAStageThatARestartHasLeftOnDisk() {
    play(
        scene -> {
          long older = scene.upsert(KEYS, 10);
          long newer = scene.upsert(KEYS.subList(0, 500), 10);
          scene.clock.sleep(Duration.ofSeconds(2));
          restartSlowly(scene);

          assertThat(lookUp(scene, newer, KEYS.subList(499, 501))).containsExactly(newer, older);
          assertThat(lookUp(scene, older, KEYS)).hasSize(KEYS.size()).containsOnly(older);
        });
  }

  @Test
  void aNewTablesFirstRowIsFoundWhileEveryWriteThreadIsBusy() {
    Scene.play(
        List.of("memory"),
        scene -> {
          for (String name : List.of("memory-1", "memory-2")) {
            SimProcess node = scene.node(name).process;
            node.limit(Scheduler.Pool.WRITE, 1);
            node.start(
                () -> node.run(Scheduler.Pool.WRITE, () -> node.sleep(Duration.ofMinutes(3))));
          }
          scene.clock.sleep(Duration.ofSeconds(1));
          int id = scene.create("new", List.of("memory")).id();
          long delta = scene.upsert(scene.catalog.state().tables().get(id), KEYS.subList(0, 1), 10);

          Table table = scene.catalog.state().tables().get(id);
          assertThat(
                  Futures.join(scene.reads.lookup(table, delta, Rows.keys(KEYS).get(0), MEMORY))
                      .sysFrom())
              .isEqualTo(delta);
        });
  }

  @Test
  void readsOfAFewRowsSeeThroughAStageOnDisk() {
    play(
        scene -> {
          long delta = scene.upsert(KEYS, 10);
          scene.clock.sleep(Duration.ofSeconds(2));
          restartSlowly(scene);
          scene.clock.sleep(Duration.ofSeconds(5));

          BytesVector keys = Rows.keys(KEYS);
          Scan ten = Scan.history(delta, delta).within(new KeyRange(keys.get(0), keys.get(10)));
          assertThat(
                  Futures.join(
                      scene.reads.fewRows(scene.table(), ten, List.of(0), MEMORY, _ -> {})))
              .hasValueSatisfying(rows -> assertThat(rows).hasSize(10));
        });
  }

  @Test
  void lookupsSeeThroughAnyNumberOfChanges() {
    play(
        scene -> {
          long first = scene.upsert(KEYS, 10);
          long last = 0;
          for (int i = 0; i < 600; i++) {
            last = scene.upsert(KEYS.subList(0, 1), 10);
          }
          assertThat(lookUp(scene, last, KEYS.subList(0, 2))).containsExactly(last, first);
        });
  }
}
