package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Command;
import io.isochron.cold.ColdName;
import io.isochron.core.run.Scheduler;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColdScrubTest {
  private static final String DAMAGED =
      "SELECT file FROM sys.cold_files WHERE damaged ORDER BY file";

  @Test
  void aDamagedOrMissingFileThatNobodyReadsIsReportedUntilItIsPutBack() {
    SimWorld world = new SimWorld(1);
    SimCluster cluster = new SimCluster(world, Plant.NONE);
    world.run(Duration.ofMinutes(5), clock -> script(cluster, clock));
  }

  @Test
  void aClusterThatHasForkedFromTheStoresOwnerChangesNothingThere() {
    SimWorld world = new SimWorld(1);
    SimCluster cluster = new SimCluster(world, Plant.NONE);
    world.run(Duration.ofMinutes(10), clock -> fork(cluster, clock));
  }

  @ParameterizedTest(name = "its mount hangs: {0}")
  @ValueSource(booleans = {false, true})
  void anotherNodeSweepsAndScrubsWhenTheFirstCannotReachTheStore(boolean hangs) {
    SimWorld world = new SimWorld(1);
    SimCluster cluster = new SimCluster(world, Plant.NONE);
    world.run(
        Duration.ofMinutes(10),
        clock -> {
          SqlClient sql = archive(cluster, clock);
          cluster.cold.awayFor = node -> !hangs && node.equals("analytic-1");
          cluster.cold.hangsFor = node -> hangs && node.equals("analytic-1");
          String lost = sql.run("SELECT min(file) FROM sys.cold_files").getFirst();
          cluster.cold.disk.mount().delete(lost);
          clock.sleep(Duration.ofMinutes(4));
          assertThat(sql.run(DAMAGED)).containsExactly(lost);

          sql.run("DROP TABLE t PURGE");
          clock.sleep(Duration.ofSeconds(15));
          assertThat(cluster.cold.disk.files()).noneMatch(name -> name.endsWith(".parquet"));
        });
  }

  @Test
  void aCopyOfAClusterIsNeverTheFirstToClaimItsStore() {
    SimWorld world = new SimWorld(1);
    SimCluster cluster = new SimCluster(world, Plant.NONE);
    cluster.cold.foldersAreCopies = true;
    world.run(
        Duration.ofMinutes(10),
        clock ->
            assertThatThrownBy(() -> archive(cluster, clock))
                .hasMessageContaining("was copied from"));
    assertThat(cluster.cold.disk.files()).isEmpty();
  }

  @Test
  void aStoreThatTakesNoMoreFilesCanStillBeEmptied() {
    SimWorld world = new SimWorld(1);
    SimCluster cluster = new SimCluster(world, Plant.NONE);
    world.run(
        Duration.ofMinutes(10),
        clock -> {
          SqlClient sql = archive(cluster, clock);
          clock.sleep(Duration.ofSeconds(5));
          cluster.cold.mostFiles = cluster.cold.disk.files().size();
          sql.run("DROP TABLE t PURGE");
          clock.sleep(Duration.ofMinutes(1));
          assertThat(cluster.cold.disk.files()).noneMatch(name -> name.endsWith(".parquet"));
        });
  }

  @Test
  void theFilesOfAnUnknownTableAreSweptOnlyIfARecoveryCanHaveLostIt() {
    SimWorld world = new SimWorld(1);
    SimCluster cluster = new SimCluster(world, Plant.NONE);
    world.run(
        Duration.ofMinutes(10),
        clock -> {
          SqlClient sql = archive(cluster, clock);
          String lost = new ColdName(SimDisk.CLUSTER, 7, 1).next(0, clock.random());
          cluster.cold.seenBy(clock).put(lost, new byte[1], 1);
          sql.run("CREATE TABLE u (k INT PRIMARY KEY)"); // Which brings a sweep on.
          clock.sleep(Duration.ofSeconds(20));
          assertThat(cluster.cold.disk.files()).contains(lost);

          new Disasters(cluster, clock, new Ledger(), Disasters.Bug.NONE)
              .strikeWithin(Duration.ofSeconds(9));
          cluster.nodes.stream().filter(node -> !node.isAlive()).forEach(cluster::start);
          clock.sleep(Duration.ofSeconds(1));
          cluster.log.elect();
          clock.sleep(Duration.ofMinutes(1));
          assertThat(cluster.cold.disk.files().stream().filter(it -> it.endsWith(".parquet")))
              .isEqualTo(sql.run("SELECT file FROM sys.cold_files ORDER BY file"));
        });
  }

  @Test
  void everyEngineNodeScrubsAndSweepsSomeOfTheFiles() {
    Scene.play(
        List.of("row", "column"),
        scene -> {
          scene.supervised = false;
          List<String> keys = IntStream.range(0, 40).mapToObj(n -> "k" + n).toList();
          long last = scene.upsert(keys, 1);
          for (int move = 0; move < 8; move++) {
            last = scene.upsert(keys, 1);
            scene.archive(last);
          }
          scene.cold.readers.clear();
          scene.clock.sleep(Duration.ofMinutes(2));
          assertThat(scene.cold.readers).hasSameElementsAs(scene.engineNodes());

          scene.catalog.submit(
              new Command.RaiseFloor(scene.table().id(), last), scene.clock.deadline(Scene.WAIT));
          scene.clock.sleep(Duration.ofSeconds(15));
          assertThat(scene.cold.deleters).hasSameElementsAs(scene.engineNodes());
          assertThat(scene.cold.disk.files()).noneMatch(name -> name.endsWith(".parquet"));
        });
  }

  private static void fork(SimCluster cluster, Scheduler clock) {
    SqlClient sql = archive(cluster, clock);
    SimDisk store = cluster.cold.disk;
    String ours = store.files().getFirst();
    String theirs = ours.replaceFirst("_0\\p{XDigit}{15}_", "_1000000000000000_");
    cluster.cold.seenBy(clock).put(theirs, new byte[0], 0);
    clock.sleep(Duration.ofSeconds(5));
    List<String> before = store.files();

    sql.run("INSERT INTO t VALUES (6)");
    sql.run("TRUNCATE t");
    assertThatThrownBy(() -> sql.run("ALTER TABLE t ARCHIVE HISTORY BEFORE DELTA 5"))
        .hasMessageContaining("belongs to another copy");
    sql.run("DROP TABLE t PURGE");
    clock.sleep(Duration.ofMinutes(1));
    assertThat(store.files()).isEqualTo(before);

    before.stream().filter(name -> name.startsWith(".owner")).forEach(store.mount()::delete);
    clock.sleep(Duration.ofSeconds(10));
    assertThat(store.files()).noneMatch(name -> name.endsWith(".parquet"));
  }

  static SqlClient archive(SimCluster cluster, Scheduler clock) {
    cluster.nodes.forEach(cluster::start);
    clock.sleep(Duration.ofSeconds(1));
    cluster.log.elect();
    SqlClient sql = new SqlClient(new Sessions(cluster, clock, new Ledger()));
    sql.run("SET max_wait = '1min'; CREATE TABLE t (k INT PRIMARY KEY)");
    sql.run("INSERT INTO t VALUES (1), (2), (3), (4), (5)");
    sql.run("TRUNCATE t");
    sql.run("ALTER TABLE t ARCHIVE HISTORY BEFORE DELTA 3");
    return sql;
  }

  private static void script(SimCluster cluster, Scheduler clock) {
    SqlClient sql = archive(cluster, clock);
    List<String> files = sql.run("SELECT file FROM sys.cold_files ORDER BY file");
    SimDisk store = cluster.cold.disk;
    SimDisk.Image backup = store.image();

    // Only other programs read this first byte, so no query would ever notice.
    store.flipBit(files.getFirst(), 0);
    store.mount().delete(files.getLast());
    clock.sleep(Duration.ofSeconds(70));

    assertThat(sql.run(DAMAGED)).containsExactly(files.getFirst(), files.getLast());
    assertThat(sql.run("SELECT damaged_cold_files FROM sys.tables")).containsExactly("2");

    store.rollBack(backup);
    clock.sleep(Duration.ofMinutes(1));

    assertThat(sql.run(DAMAGED)).isEmpty();
    assertThat(sql.run("SELECT count(*) FROM t FOR SYSTEM_TIME AS OF DELTA 2"))
        .containsExactly("5");
  }
}
