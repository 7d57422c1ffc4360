package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.TableHistory;
import io.isochron.cold.ColdReader;
import io.isochron.cold.store.FolderStore;
import io.isochron.coordinator.read.ReadOptions;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MemoryBudget;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.host.cold.IndexEviction;
import io.isochron.host.cold.VersionDigest;
import io.isochron.nodeapi.Route;
import io.isochron.nodeapi.VersionScan;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cold history is closed in periods, and a read of an old delta needs only one. */
class PeriodsTest {
  private static final List<String> TWO = List.of("row", "column");
  private static final List<String> KEYS = Scene.keys(3000);

  /** Replay a failure with {@code -Dsimulation.first=SEED -Dperiods.seeds=1}. */
  @Test
  void thePromisesHoldThroughEveryKindOfFault() {
    long first = Long.getLong("simulation.first", 1);
    List<Bookkeeper> runs =
        LongStream.range(first, first + Long.getLong("periods.seeds", 12))
            .mapToObj(Simulation::runWithPeriods)
            .toList();
    assertThat(runs).filteredOn(it -> it.sawPeriod).hasSizeGreaterThanOrEqualTo(runs.size() / 4);
    assertThat(runs).filteredOn(it -> it.sawThinning).hasSizeGreaterThanOrEqualTo(runs.size() / 6);
  }

  /** Moves of 24,000 versions each, which the leader has had no chance to compact. */
  private static long archiveUnsupervised(Scene scene, int moves) {
    scene.supervised = false;
    long first = scene.upsert(KEYS, 8);
    for (int move = 0; move < moves; move++) {
      scene.archive(Stream.generate(() -> scene.upsert(KEYS, 8)).limit(8).toList().getLast());
    }
    return first;
  }

  private static void compact(Scene scene) {
    scene.supervised = true;
    scene.clock.sleep(Duration.ofSeconds(40));
  }

  private static StoredRow lookUp(Scene scene, long delta, String key) {
    byte[] bytes = Rows.keys(List.of(key)).get(0);
    return Futures.join(
        scene.reads.lookup(scene.table(), delta, bytes, new ReadOptions(null, Scene.WAIT)));
  }

  @Test
  void rangesOfAnEarlierReleaseAreRegroupedSoThatAnOldReadNeedsOnlyItsPeriod() {
    Scene.play(
        TWO,
        scene -> {
          List<String> others =
              Scene.keys(3002).stream().filter(Predicate.not(Set.copyOf(KEYS)::contains)).toList();
          long quiet = scene.upsert(others.subList(0, 1), 8);
          long first = archiveUnsupervised(scene, 9);
          List<String> before = scene.versions("row", true);
          compact(scene);

          TableHistory history = scene.table().history();
          assertThat(history.cold())
              .extracting(ColdRange::through)
              .containsExactly(first + 24, first + 48, first + 72);
          assertThat(history.snapshots()).hasSize(3).allMatch(it -> it.rows() == 3001);
          assertThat(scene.versions("column", true)).isEqualTo(before);

          history
              .stored()
              .filter(it -> it.through() > first + 24)
              .flatMap(ColdRange::names)
              .forEach(scene.cold.disk.mount()::delete);
          assertThat(lookUp(scene, first + 24, KEYS.getFirst()).sysFrom()).isEqualTo(first + 24);
          assertThat(lookUp(scene, first + 3, KEYS.getFirst()).sysFrom()).isEqualTo(first + 3);
          assertThat(lookUp(scene, first + 3, others.getFirst()).sysFrom()).isEqualTo(quiet);
          assertThat(lookUp(scene, first + 3, others.getLast()).exists()).isFalse();
          Route route =
              new Route(
                  new CopyId(scene.table().id(), 0), first, _ -> true, Route.FOR_SCANS, Scene.WAIT);
          try (BatchCursor versions =
              VersionScan.open(scene.peers, route, Scan.history(first + 20, first + 24))) {
            assertThat(VersionDigest.of(versions).count()).isEqualTo(5 * 3000 + 1);
          }
        });
  }

  @ParameterizedTest(name = "{0} quiet rows of {1} bytes")
  @CsvSource({"8000, 1", "20, 20000"})
  void aTableThatIsMostlyQuietGetsNoSnapshotThatWouldOutweighItsPeriod(int rows, int bytes) {
    Scene.play(
        TWO,
        scene -> {
          scene.upsert(IntStream.range(0, rows).mapToObj(n -> "quiet" + n).toList(), bytes);
          archiveUnsupervised(scene, 3);
          compact(scene);
          assertThat(scene.table().history().snapshots()).isEmpty();
          assertThat(scene.table().history().compaction().ended()).as("rewrites").isZero();
        });
  }

  @ParameterizedTest(name = "listed: {0}")
  @ValueSource(booleans = {false, true})
  void theIndexesOfFilesAreKeptOnlyUntilTheirRangeIsRewritten(boolean listed) {
    Scene.play(
        TWO,
        scene -> {
          if (listed) {
            scene.cold.unlistedBytes = 0;
            scene.restart("analytic-1", Scene.Setup.USUAL);
          }
          scene.supervised = false;
          long first = scene.upsert(KEYS, 8);
          scene.archive(scene.upsert(KEYS, 8), 8, 40);
          archiveUnsupervised(scene, 3);
          scene.clock.sleep(Duration.ofSeconds(30));
          ColdRange range = scene.table().history().cold().getFirst();
          assertThat(range.files().isEmpty()).isEqualTo(listed);

          ColdReader reader =
              new ColdReader(new FolderStore(scene.cold.disk::mount), new MemoryBudget(1 << 24));
          IndexEviction.start(scene.peers.catalog(), scene.peers.scheduler(), reader);
          reader.lookUp(
              range.filesOf(0, first, scene.cold::filesIn),
              first,
              Rows.keys(KEYS.subList(0, 1)),
              new StoredRow[] {StoredRow.ABSENT});
          scene.clock.sleep(Duration.ofSeconds(30));
          assertThat(reader.hasIndexes()).isTrue();

          compact(scene);
          assertThat(reader.hasIndexes()).isFalse();
        });
  }

  @Test
  void aDamagedSnapshotIsMadeAgain() {
    Scene.play(
        TWO,
        scene -> {
          long last = archiveUnsupervised(scene, 3) + 24;
          compact(scene);
          scene
              .table()
              .history()
              .snapshots()
              .getFirst()
              .names()
              .forEach(scene.cold.disk.mount()::delete);
          scene.clock.sleep(Duration.ofSeconds(90));
          scene.archive(scene.upsert(KEYS, 8));
          scene.clock.sleep(Duration.ofSeconds(10));
          assertThat(scene.table().history().snapshots())
              .singleElement()
              .matches(it -> it.damagedFiles() == 0);
          assertThat(lookUp(scene, last, KEYS.getFirst()).sysFrom()).isEqualTo(last);
        });
  }

  @Test
  void aLongMoveAndAPeriodThatClosesMeanwhileDoNotRestartEachOther() {
    Scene.play(
        TWO,
        scene -> {
          archiveUnsupervised(scene, 3);
          long delta = scene.upsert(KEYS, 8);
          scene.cold.latency = Duration.ofMillis(300);
          scene.supervised = true;
          scene.archive(delta, 1, 40);
          assertThat(scene.table().history().epoch()).as("moves").isEqualTo(4);
          assertThat(scene.table().history().compaction().ended()).as("rewrites").isEqualTo(2);
          assertThat(scene.table().history().snapshots()).hasSize(1);
        });
  }
}
