package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.cold.ColdName;
import io.isochron.cold.store.ColdStore;
import io.isochron.cold.store.FolderStore;
import io.isochron.core.disk.Disk;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Scheduler;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cold history whose files' records have left the catalog. */
class ListingsTest {
  private static final String FILES = "SELECT * FROM sys.cold_files ORDER BY file";
  private static final String DAMAGED = "SELECT file FROM sys.cold_files WHERE damaged";
  private static final String TOTALS = "SELECT cold_files, cold_rows, cold_bytes FROM sys.tables";
  private static final String PAST = "SELECT k FROM t FOR SYSTEM_TIME AS OF DELTA 2";
  private static final List<String> KEYS = List.of("1", "2", "3", "4", "5");
  private static final List<String> TWO = List.of("row", "column");

  private final SimWorld world = new SimWorld(1);
  private final SimCluster cluster = new SimCluster(world, Plant.NONE);
  private final SimDisk store = cluster.cold.disk;

  /** Runs a test once a table's only range is in a listing. */
  private void play(BiConsumer<Scheduler, SqlClient> test) {
    cluster.cold.unlistedBytes = 0;
    world.run(
        Duration.ofHours(1),
        clock -> {
          SqlClient sql = ColdScrubTest.archive(cluster, clock);
          clock.sleep(Duration.ofSeconds(10));
          assertThat(stored(store, ".list")).hasSize(1);
          test.accept(clock, sql);
        });
  }

  private static List<String> stored(SimDisk store, String ending) {
    return store.files().stream().filter(name -> name.endsWith(ending)).toList();
  }

  @Test
  void listedFilesAreReadShownAndSweptLikeAnyOthers() {
    play(
        (clock, sql) -> {
          List<String> files = stored(store, ".parquet");
          String stray = files.getFirst().replaceFirst("\\w{16}\\.", "0123456789abcdef.");
          cluster.cold.seenBy(clock).put(stray, new byte[1], 1);
          clock.sleep(Duration.ofMinutes(16));

          assertThat(stored(store, ".parquet")).isEqualTo(files);
          assertThat(sql.run("SELECT file FROM sys.cold_files ORDER BY file")).isEqualTo(files);
          assertThat(sql.run("SELECT count(*), sum(row_count), sum(bytes) FROM sys.cold_files"))
              .isEqualTo(sql.run(TOTALS));
          assertThat(sql.run(PAST + " ORDER BY k")).isEqualTo(KEYS);
          KEYS.forEach(k -> assertThat(sql.run(PAST + " WHERE k = " + k)).containsExactly(k));

          sql.run("ALTER TABLE t TRUNCATE HISTORY BEFORE DELTA 3");
          clock.sleep(Duration.ofSeconds(15));
          assertThat(store.files()).allMatch(name -> name.endsWith(".mark"));
        });
  }

  @Test
  void aStoreOfMoreNamesThanAreHeldAtOnceIsSweptOfStraysAlone() {
    play(
        (clock, sql) -> {
          List<String> files = stored(store, ".parquet");
          List<String> listings = stored(store, ".list");
          Disk disk = store.mount();
          for (int epoch : new int[] {0, 1}) {
            ColdName names = new ColdName(SimDisk.CLUSTER, 1, epoch);
            IntStream.range(0, 50).forEach(_ -> disk.create(names.next(0, clock.random())).close());
          }
          sql.run("INSERT INTO t VALUES (6)");
          sql.run("ALTER TABLE t ARCHIVE HISTORY BEFORE DELTA 4");
          clock.sleep(Duration.ofMinutes(1));

          assertThat(stored(store, ".parquet")).isEqualTo(files);
          assertThat(stored(store, ".list")).isEqualTo(listings);
        });
  }

  @ParameterizedTest(name = "it is missing: {0}")
  @ValueSource(booleans = {false, true})
  void aBadListingIsMadeAgainFromItsFiles(boolean isMissing) {
    play(
        (clock, sql) -> {
          String listing = stored(store, ".list").getFirst();
          byte[] good = bytes(listing);
          spoil(listing, isMissing);
          clock.sleep(Duration.ofSeconds(150));

          assertThat(sql.run(PAST + " ORDER BY k")).isEqualTo(KEYS);
          assertThat(bytes(listing)).isEqualTo(good);
          assertThat(sql.run(DAMAGED)).isEmpty();
        });
  }

  private void spoil(String file, boolean isMissing) {
    if (isMissing) {
      store.mount().delete(file);
    } else {
      store.flipBit(file, 400);
    }
  }

  @ParameterizedTest(name = "it is missing: {0}")
  @ValueSource(booleans = {false, true})
  void aBadListingOfABadFileFailsReadsAndCostsNoFileUntilItIsPutBack(boolean isMissing) {
    play(
        (clock, sql) -> {
          String listing = stored(store, ".list").getFirst();
          List<String> files = stored(store, ".parquet");
          List<String> shown = sql.run(FILES);
          byte[] good = bytes(listing);
          byte[] goodFile = bytes(files.getLast());
          spoil(listing, isMissing);
          spoil(files.getLast(), false);
          // So that the sweeper has to look at the listed files one by one.
          String stray = files.getFirst().replaceFirst("\\w{16}\\.", "0123456789abcdef.");
          cluster.cold.seenBy(clock).put(stray, new byte[1], 1);

          for (String query : List.of(PAST, PAST + " WHERE k = 3", FILES)) {
            assertThatThrownBy(() -> sql.run(query)).hasMessageContaining(listing);
          }
          clock.sleep(Duration.ofMinutes(16));
          assertThat(sql.run(DAMAGED)).containsExactly(listing);
          assertThat(sql.run("SELECT damaged_cold_files FROM sys.tables")).containsExactly("1");
          assertThat(stored(store, ".parquet")).containsAll(files);

          cluster.cold.seenBy(clock).put(files.getLast(), goodFile, goodFile.length);
          cluster.cold.seenBy(clock).put(listing, good, good.length);
          clock.sleep(Duration.ofMinutes(2));
          assertThat(sql.run(FILES)).isEqualTo(shown);
          assertThat(sql.run(PAST + " ORDER BY k")).isEqualTo(KEYS);
        });
  }

  @Test
  void theListOfFilesKeepsToItsTimeLimitsWhileTheStoreHangs() {
    play(
        (clock, sql) -> {
          cluster.cold.hangsFor = _ -> true;
          Deadline soon = clock.deadline(Duration.ofSeconds(8));
          assertThatThrownBy(
                  () -> sql.run("SET max_wait = '1min'; SET statement_timeout = '1s';" + FILES))
              .hasMessageContaining("statement timeout");
          assertThatThrownBy(() -> sql.run("SET max_wait = '1s';" + FILES))
              .hasMessageContaining("no engine node can read");
          assertThat(sql.run(DAMAGED)).isEmpty();
          assertThat(soon.hasPassed()).isFalse();
        });
  }

  @Test
  void theListOfFilesWaitsOnlyOnceForANodeThatHangs() {
    play(
        (clock, sql) -> {
          List<String> shown = sql.run(FILES);
          cluster.cold.hangsFor = node -> !node.startsWith("row");
          for (int warm = 0; warm < 10; warm++) {
            sql.run("SET max_wait = '5min';" + FILES);
          }
          clock.sleep(Duration.ofSeconds(5));
          Deadline soon = clock.deadline(Duration.ofSeconds(5));
          assertThat(sql.run(FILES)).isEqualTo(shown);
          assertThat(soon.hasPassed()).isFalse();
        });
  }

  @Test
  void theListOfFilesOutlivesAListingThatIsDeletedWhileItIsRead() {
    play(
        (clock, sql) -> {
          sql.run("CREATE TABLE u (k INTEGER PRIMARY KEY)");
          sql.run("INSERT INTO u VALUES (1), (2), (3)");
          sql.run("DELETE FROM u");
          sql.run("INSERT INTO u VALUES (4), (5)");
          sql.run("DELETE FROM u");
          sql.run("ALTER TABLE u ARCHIVE HISTORY BEFORE DELTA 6");
          clock.sleep(Duration.ofSeconds(10));
          String oldest =
              stored(store, ".list").stream()
                  .filter(it -> it.contains("_t2_"))
                  .findFirst()
                  .orElseThrow();
          sql.run("ALTER TABLE u ARCHIVE HISTORY BEFORE DELTA 8");
          clock.sleep(Duration.ofSeconds(10));
          assertThat(stored(store, ".list")).hasSize(3);
          String query = "SELECT file FROM sys.cold_files";

          cluster.cold.hangsFor = _ -> true;
          var shown = clock.spawn(() -> sql.run("SET max_wait = '1min';" + query));
          clock.sleep(Duration.ofSeconds(1));
          sql.run("ALTER TABLE u TRUNCATE HISTORY BEFORE DELTA 6");
          store.mount().delete(oldest); // As the sweeper will.
          cluster.cold.hangsFor = _ -> false;

          assertThat(shown.join()).isNotEmpty().isEqualTo(sql.run(query));
        });
  }

  @Test
  void theListOfFilesHasEachVersionOnceThoughItsRangesAreJoinedWhileItIsRead() {
    play(
        (clock, sql) -> {
          listSevenRanges(clock, sql);
          Runnable join =
              () -> {
                sql.run("ALTER TABLE t ARCHIVE HISTORY BEFORE DELTA 17");
                clock.sleep(Duration.ofSeconds(30));
                assertThat(stored(store, ".list")).hasSize(1);
              };
          assertThat(sql.runSlowly("SELECT through_delta, row_count FROM sys.cold_files", join))
              .isEqualTo(Collections.nCopies(5, "17\t8"));
        });
  }

  @ParameterizedTest(name = "after {0} ms")
  @ValueSource(ints = {100, 700, 1300})
  void theListOfFilesHasEachVersionOnceThoughItsRangesAreJoinedBetweenTwoListings(int millis) {
    play(
        (clock, sql) -> {
          listSevenRanges(clock, sql);
          sql.run("ALTER TABLE t ARCHIVE HISTORY BEFORE DELTA 17");
          cluster.cold.latency = Duration.ofMillis(300);
          String query =
              "SET max_wait = '5min'; SELECT through_delta, row_count FROM sys.cold_files";
          var shown = clock.spawn(() -> sql.run(query));
          clock.sleep(Duration.ofMillis(millis));

          List<SimNode.Gateway> gateways = cluster.gateways();
          gateways.forEach(it -> it.process().pause());
          assertThat(shown).isNotDone();
          cluster.cold.latency = Duration.ZERO;
          clock.sleep(Duration.ofSeconds(30));
          assertThat(stored(store, ".list")).hasSize(1);
          gateways.forEach(it -> it.process().resume());

          assertThat(shown.join()).isEqualTo(Collections.nCopies(5, "17\t8"));
        });
  }

  /** A move up to delta 17 makes the eighth, after which all are joined. */
  private void listSevenRanges(Scheduler clock, SqlClient sql) {
    for (int move = 1; move < 8; move++) {
      sql.run("INSERT INTO t VALUES (1), (2), (3), (4), (5)");
      sql.run("TRUNCATE t");
      if (move < 7) {
        sql.run("ALTER TABLE t ARCHIVE HISTORY BEFORE DELTA " + (3 + 2 * move));
      }
    }
    clock.sleep(Duration.ofSeconds(10));
    assertThat(stored(store, ".list")).hasSize(7);
  }

  private byte[] bytes(String file) {
    try (Disk.Input in = store.mount().open(file)) {
      byte[] bytes = new byte[(int) in.size()];
      in.read(0, bytes, 0, bytes.length);
      return bytes;
    }
  }

  @Test
  void aListedFileThatIsDamagedOrMissingIsReportedUntilItIsPutBack() {
    play(
        (clock, sql) -> {
          List<String> files = stored(store, ".parquet");
          SimDisk.Image backup = store.image();
          store.flipBit(files.getFirst(), 0);
          store.mount().delete(files.getLast());
          clock.sleep(Duration.ofSeconds(70));
          assertThat(sql.run(DAMAGED)).containsExactlyInAnyOrder(files.getFirst(), files.getLast());

          store.rollBack(backup);
          clock.sleep(Duration.ofMinutes(1));
          assertThat(sql.run(DAMAGED)).isEmpty();
        });
  }

  @Test
  void movesOfMoreFilesThanTheCatalogHasRoomForAreTakenAndReadWhole() {
    List<String> keys = Scene.keys(520);
    Scene.play(
        TWO,
        scene -> {
          scene.supervised = false;
          scene.restart(scene.holder("row"), new Scene.Setup(256 << 20, 0, Plant.NONE, 400_000));
          scene.cold.unlistedBytes = 0;
          scene.restart("analytic-1", Scene.Setup.USUAL);
          scene.upsert(keys, 10);
          for (int move = 0; move < 4; move++) {
            scene.archive(scene.upsert(keys.subList(0, 1), 10));
          }
          ArchivingTest.fillTheListOfColdFiles(scene, 100_000);

          scene.archive(scene.upsert(keys, 10), 16, 1);
          scene.archive(scene.upsert(keys.subList(0, 20), 10), 16, 1);

          assertThat(scene.table().history().cold()).anyMatch(it -> it.listings().size() == 2);
          scene.clock.sleep(Duration.ofSeconds(10));
          assertThat(scene.versions("row", true)).hasSize(2 * keys.size() + 24);

          List<String> listings = stored(scene.cold.disk, ".list");
          listings.forEach(scene.cold.disk.mount()::delete);
          scene.clock.sleep(Duration.ofMinutes(3));
          assertThat(stored(scene.cold.disk, ".list")).isEqualTo(listings);
        });
  }

  @Test
  void aNodeWithAStoreOfItsOwnGetsNoListingIntoTheCatalog() {
    List<String> keys = Scene.keys(100);
    Scene.play(
        TWO,
        scene -> {
          scene.upsert(keys, 10);
          scene.archive(scene.upsert(keys, 10), 1, 2);
          List<String> before = scene.versions("row", true);
          SimDisk own = new SimDisk(0);
          ColdStore copy = new FolderStore(own::mount);
          copy.put(stored(scene.cold.disk, ".parquet").getFirst(), new byte[1], 1);
          scene.cold.bareMounts.put("analytic-1", own);
          scene.cold.unlistedBytes = 0;
          scene.restart("analytic-1", Scene.Setup.USUAL);
          scene.clock.sleep(Duration.ofSeconds(30));

          assertThat(stored(own, ".list")).isNotEmpty();
          assertThat(scene.table().history().listings()).isEmpty();
          assertThat(scene.versions("row", true)).isEqualTo(before);
        });
  }

  @Test
  void thePromisesHoldThroughEveryKindOfFault() {
    long first = Long.getLong("simulation.first", 1);
    LongStream seeds = LongStream.range(first, first + Long.getLong("listings.seeds", 8));
    assertThat(seeds.filter(Simulation::runWithListings).toArray()).hasSizeGreaterThan(1);
  }
}
