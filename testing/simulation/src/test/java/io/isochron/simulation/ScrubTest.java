package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Command;
import io.isochron.coordinator.read.ReadOptions;
import io.isochron.coordinator.receipts.LiveCopies;
import io.isochron.core.batch.Shards;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MemoryBudget;
import io.isochron.engine.Scan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Engines that store the wrong thing, and what the others make of it. */
class ScrubTest {
  private static final List<String> KEYS = Scene.keys(10);
  private static final int PAYLOAD_BYTES = 10;
  private static final Duration MANY_SCRUBS = Duration.ofMinutes(1);
  private static final String VOTES_AS_ITS_OWN = "nothing records which family a copy came from";

  @Test
  void twoEnginesThatShareABugDoNotOutvoteTheRightOne() {
    Scene.play(
        List.of("row", "memory", "column"),
        scene -> {
          plant(scene, Plant.SHARED_STORAGE_BUG, "row", "memory");
          scene.upsert(KEYS, PAYLOAD_BYTES);
          scene.clock.sleep(MANY_SCRUBS);
          assertThat(isRight(scene, "row")).isFalse();
          assertThat(isRight(scene, "column")).isTrue();
        });
  }

  @Test
  void aSharedBugDoesNotSpreadToACopyThatIsRebuiltForAnotherReason() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          plant(scene, Plant.SHARED_STORAGE_BUG, "row", "memory");
          scene.upsert(KEYS, PAYLOAD_BYTES);
          scene.await(() -> scene.catalog.state().stages().isEmpty());
          String emptied = scene.holder("column");
          scene.kill(emptied);
          scene.node(emptied).disk.wipe();
          scene.clock.sleep(MANY_SCRUBS);
          scene.restart(emptied, Scene.Setup.USUAL);
          scene.clock.sleep(MANY_SCRUBS);
          assertThat(isRight(scene, "column")).isTrue();
          assertThat(isRight(scene, "analytic")).isTrue();
        });
  }

  @Test
  @ExpectedToFail(value = VOTES_AS_ITS_OWN, withExceptions = AssertionError.class)
  void aCopyThatWasRebuiltFromAnotherFamilyDoesNotHelpThatToOutvoteItsKin() {
    afterARebuildFromAWrongFamily(
        scene -> {
          scene.supervised = true;
          scene.clock.sleep(MANY_SCRUBS);
          assertThat(isRight(scene, "analytic")).isTrue();
        });
  }

  @Test
  @ExpectedToFail(value = VOTES_AS_ITS_OWN, withExceptions = AssertionError.class)
  void norDoesItConfirmThatFamilyForASeal() {
    afterARebuildFromAWrongFamily(
        scene -> {
          long last = scene.catalog.state().lastDelta();
          Scan scan = Scan.history(last, last, scene.table().everyValueId());
          LiveCopies copies =
              new LiveCopies(scene.peers, null, Scene.WAIT, MemoryBudget.unlimited(), () -> {});
          assertThatThrownBy(() -> copies.witnessed().versions(scene.table(), scan).close())
              .hasMessageContaining("disagree");
        });
  }

  /** The analytic copy is right, and is back. It was down while the column one was rebuilt. */
  private static void afterARebuildFromAWrongFamily(Consumer<Scene> test) {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          plant(scene, Plant.SHARED_STORAGE_BUG, "row", "memory");
          scene.upsert(KEYS, PAYLOAD_BYTES);
          scene.await(() -> scene.catalog.state().stages().isEmpty());
          String emptied = scene.holder("column");
          scene.kill(scene.holder("analytic"));
          scene.kill(emptied);
          scene.node(emptied).disk.wipe();
          scene.restart(emptied, Scene.Setup.USUAL);
          scene.clock.sleep(MANY_SCRUBS);
          scene.supervised = false;
          scene.restart(scene.holder("analytic"), Scene.Setup.USUAL);
          scene.clock.sleep(Duration.ofSeconds(5));
          test.accept(scene);
        });
  }

  @Test
  void historyIsNotArchivedOnTheWordOfTwoEnginesThatShareABug() {
    Scene.play(
        List.of("row", "memory", "column"),
        scene -> {
          plant(scene, Plant.SHARED_STORAGE_BUG, "row", "memory");
          scene.upsert(KEYS, PAYLOAD_BYTES);
          long last = scene.upsert(KEYS, PAYLOAD_BYTES);
          scene.awaitApplied();
          scene.kill(scene.holder("column"));
          assertThatThrownBy(() -> scene.archive(last)).hasMessageContaining("shard 0");
          assertThat(scene.table().history().horizon()).isZero();
        });
  }

  @Test
  void historyIsNotArchivedWhileTheRightEngineContradictsTwoThatShareABug() {
    Scene.play(
        List.of("row", "memory", "column"),
        scene -> {
          plant(scene, Plant.SHARED_STORAGE_BUG, "row", "memory");
          scene.upsert(KEYS, PAYLOAD_BYTES);
          long last = scene.upsert(KEYS, PAYLOAD_BYTES);
          scene.awaitApplied();
          assertThatThrownBy(() -> scene.archive(last)).hasMessageContaining("differ");
          assertThat(scene.table().history().horizon()).isZero();
        });
  }

  @Test
  void theRightCopyDropsNoHistoryThatAnEngineWithABugArchivedInItsAbsence() {
    theRightHistoryOutlasts(scene -> scene.restart(scene.holder("column"), Scene.Setup.USUAL));
  }

  @Test
  void thatHistoryMovesWithItsCopy() {
    theRightHistoryOutlasts(
        scene -> {
          String node = scene.holder("column");
          scene.restart(node, Scene.Setup.USUAL);
          scene.clock.sleep(Duration.ofSeconds(5));
          scene.supervised = false;
          place(scene, holders -> holders.add(node.equals("column-1") ? "column-2" : "column-1"));
          scene.clock.sleep(MANY_SCRUBS);
          place(scene, holders -> holders.remove(node));
        });
  }

  private static void place(Scene scene, Consumer<List<String>> change) {
    List<String> before = scene.table().shards().getFirst().holders();
    List<String> after = new ArrayList<>(before);
    change.accept(after);
    Command.Move move = new Command.Move(scene.table().id(), 0, before, after);
    scene.catalog.submit(new Command.Place(List.of(move)), scene.clock.deadline(Scene.WAIT));
  }

  @Test
  void thatHistoryStaysThoughItsCopyReturnsBehindWhileTheColdStoreIsAway() {
    theRightHistoryOutlasts(
        scene -> {
          long missed = scene.upsert(KEYS, PAYLOAD_BYTES);
          long[] through = new long[Shards.DEFAULT];
          through[0] = missed;
          scene.clock.sleep(Duration.ofSeconds(5));
          scene.catalog.submit(
              new Command.Release(scene.table().id(), through), scene.clock.deadline(Scene.WAIT));
          scene.archive(missed);
          scene.clock.sleep(MANY_SCRUBS);
          scene.cold.away = true;
          scene.restart(scene.holder("column"), Scene.Setup.USUAL);
          scene.clock.sleep(MANY_SCRUBS);
          scene.cold.away = false;
        });
  }

  /** Has a wrong engine archive some versions while the right one is down, and then a return. */
  private static void theRightHistoryOutlasts(Consumer<Scene> itsReturn) {
    Scene.play(
        List.of("row", "column"),
        scene -> {
          Scene.Setup buggy = new Scene.Setup(256 << 20, 0, Plant.SHARED_STORAGE_BUG);
          Stream.of("row-1", "row-2").forEach(node -> scene.restart(node, buggy));
          scene.clock.sleep(Duration.ofSeconds(5));
          scene.upsert(KEYS, PAYLOAD_BYTES);
          long last = scene.upsert(KEYS, PAYLOAD_BYTES);
          scene.await(
              () ->
                  scene.catalog.state().stages().isEmpty()
                      && scene.table().shards().getFirst().released() == last);
          List<String> versions = scene.versions("column", true);
          scene.kill(scene.holder("column"));
          scene.archive(last);
          itsReturn.accept(scene);
          scene.clock.sleep(MANY_SCRUBS);

          scene.cold.away = true;
          boolean returnWrote = scene.catalog.state().lastDelta() > last;
          assertThat(scene.versions("column", true))
              .filteredOn(version -> !(returnWrote && version.endsWith("@" + (last + 1))))
              .isEqualTo(versions);
          assertThatThrownBy(() -> scene.versions("row", true)).hasMessageContaining("cold store");
        });
  }

  @Test
  void aCopyThatTwoFamiliesContradictIsRebuiltAndItsFilesAreKept() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          plant(scene, Plant.SHARED_STORAGE_BUG, "row");
          scene.upsert(KEYS, PAYLOAD_BYTES);
          assertThat(isRight(scene, "row")).isFalse();
          scene.clock.sleep(MANY_SCRUBS);
          scene.restart(scene.holder("row"), Scene.Setup.USUAL);
          assertThat(isRight(scene, "row")).isTrue();
          String kept = "engine/" + scene.table().id() + "-0.0/";
          assertThat(scene.node(scene.holder("row")).disk.files())
              .contains(kept + "disputed", kept + "manifest", kept + "1.data");
        });
  }

  @Test
  void aCopyWhoseLookupsAloneAreWrongIsRebuilt() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          plant(scene, Plant.BLIND_INDEX, "memory");
          scene.upsert(KEYS, PAYLOAD_BYTES);
          assertThat(isRight(scene, "memory")).isFalse();
          scene.clock.sleep(MANY_SCRUBS);
          assertThat(isRight(scene, "memory")).isTrue();
        });
  }

  private static void plant(Scene scene, Plant plant, String... engines) {
    Stream.of(engines)
        .forEach(
            engine -> scene.restart(scene.holder(engine), new Scene.Setup(256 << 20, 0, plant)));
    scene.clock.sleep(Duration.ofSeconds(5));
  }

  /** Whether an engine finds every key, with a payload of the length that was written. */
  private static boolean isRight(Scene scene, String engine) {
    scene.awaitApplied();
    List<StoredRow> rows =
        Futures.join(
            scene.reads.lookup(
                scene.table(),
                scene.catalog.state().lastDelta(),
                Rows.keys(KEYS),
                new ReadOptions(engine, Scene.WAIT),
                MemoryBudget.unlimited().hold("a test"),
                _ -> {}));
    return rows.stream().allMatch(row -> row.values().length > PAYLOAD_BYTES);
  }
}
