package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Age;
import io.isochron.catalog.state.Node;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.run.Scheduler;
import io.isochron.nodeapi.ReadCalls;
import io.isochron.testkit.sim.SimProcess;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A policy raises the floor on time, and cuts off no read or rebuild that has begun. */
class RisingFloorTest {
  private static final String ALL = "SELECT k, v FROM t FOR SYSTEM_TIME ALL ORDER BY k, v";

  @Test
  void aGatewayThatIsSilentForAWhileKeepsItsHoldsButNotForEver() {
    Scene.play(
        List.of("row", "column"),
        scene -> {
          Node silent = Node.of("gateway-2", Node.GATEWAY, "gateway-2", "gateway-2");
          scene.catalog.submit(new Command.AddNode(silent), scene.clock.deadline(Scene.WAIT));

          scene.runOnce(silent);
          IntStream.range(0, 7).forEach(_ -> scene.upsert(Scene.keys(1), 10));
          scene.catalog.submit(
              new Command.SetPolicies(scene.table().id(), null, Age.parse("1 delta")),
              scene.clock.deadline(Scene.WAIT));

          scene.clock.sleep(Duration.ofMinutes(1));
          assertThat(scene.table().floor()).isGreaterThan(5);
          assertThat(scene.table().history().kept()).isZero();
          scene.clock.sleep(Duration.ofMinutes(5));
          assertThat(scene.table().history().kept()).isEqualTo(scene.table().floor());
        });
  }

  @ParameterizedTest(name = "archived: {0}")
  @ValueSource(booleans = {false, true})
  void aSlowReadGetsEveryVersionThatWasRetainedWhenItBegan(boolean archived) {
    SimWorld world = new SimWorld(1);
    SimCluster cluster = new SimCluster(world, Plant.NONE);
    world.run(Duration.ofMinutes(20), clock -> slowRead(cluster, clock, archived));
  }

  private static void slowRead(SimCluster cluster, Scheduler clock, boolean archived) {
    cluster.nodes.forEach(cluster::start);
    clock.sleep(Duration.ofSeconds(1));
    cluster.log.elect();
    SqlClient sql = new SqlClient(new Sessions(cluster, clock, new Ledger()));
    sql.run("CREATE TABLE t (k INT PRIMARY KEY, v INT) WITH (retain_history = '60 deltas')");
    change(sql, 60);
    if (archived) {
      sql.run("ALTER TABLE t ARCHIVE HISTORY BEFORE DELTA 20");
    }
    change(sql, 5);
    clock.sleep(Duration.ofSeconds(30));
    List<String> retained = sql.run(ALL);

    List<String> read =
        sql.runSlowly(
            ALL,
            () -> {
              change(sql, 70);
              clock.sleep(Duration.ofMinutes(1));
              assertThat(sql.run("SELECT oldest_delta > 70 FROM sys.tables")).containsExactly("t");
              sql.run("ALTER TABLE t ARCHIVE HISTORY BEFORE DELTA 100");
              clock.sleep(Duration.ofMinutes(1));
            });

    assertThat(read).isEqualTo(retained);
    change(sql, 70);
    clock.sleep(Duration.ofMinutes(1));
    assertThat(cluster.cold.disk.files()).noneMatch(name -> name.endsWith(".parquet"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT v FROM t FOR SYSTEM_TIME ALL WHERE k BETWEEN 0 AND 1",
        "SELECT min(v) FROM t FOR SYSTEM_TIME ALL",
        "SELECT DISTINCT v FROM everything"
      })
  void aReadOfAllHistoryThatATruncationOvertakesGivesWhatIsRetained(String query) {
    SimWorld world = new SimWorld(1);
    SimCluster cluster = new SimCluster(world, Plant.NONE);
    world.run(
        Duration.ofMinutes(20),
        clock -> {
          cluster.nodes.forEach(cluster::start);
          clock.sleep(Duration.ofSeconds(1));
          cluster.log.elect();
          SqlClient sql = new SqlClient(new Sessions(cluster, clock, new Ledger()));
          sql.run("CREATE TABLE t (k INT PRIMARY KEY, v INT)");
          sql.run("CREATE VIEW everything AS SELECT * FROM t FOR SYSTEM_TIME ALL");
          change(sql, 3);
          Runnable truncation =
              () -> {
                sql.run("ALTER TABLE t TRUNCATE HISTORY BEFORE DELTA 4");
                clock.sleep(Duration.ofSeconds(30));
              };
          assertThat(sql.runSlowly(query, truncation)).containsExactly("2");
        });
  }

  private static void change(SqlClient sql, int times) {
    for (int i = 0; i < times; i++) {
      sql.run("UPSERT INTO t VALUES (1, %d), (2, %<d)".formatted(i));
    }
  }

  @Test
  void aRebuildWhoseSourceClosesItsScanCarriesOnThoughTheFloorHasRisen() {
    Scene.play(
        List.of("row", "column"),
        scene -> {
          List<String> keys = Scene.keys(5000);
          IntStream.range(0, 7).forEach(_ -> scene.upsert(keys, 150));
          scene.await(() -> scene.table().shards().getFirst().pending().isEmpty());
          String wiped = scene.holder("column");
          List<KeyRange> asked = new ArrayList<>();
          scene.network.tap(
              (from, _, _, request) -> {
                if (from.equals(wiped) && request instanceof ReadCalls.OpenScan open) {
                  asked.add(open.scan().keys());
                  if (asked.size() == 1) {
                    keepBusy(scene.node(wiped).process, Duration.ofSeconds(50));
                  }
                }
              });
          scene.kill(wiped);
          scene.node(wiped).disk.wipe();
          scene.restart(wiped, Scene.Setup.USUAL);
          scene.await(() -> !asked.isEmpty());
          scene.catalog.submit(
              new Command.SetPolicies(scene.table().id(), null, Age.parse("1 delta")),
              scene.clock.deadline(Scene.WAIT));
          scene.clock.sleep(Duration.ofMinutes(1));

          scene.awaitApplied();
          assertThat(scene.table().floor()).isGreaterThan(5);
          assertThat(asked).hasSizeGreaterThan(1).filteredOn(KeyRange::isAll).hasSize(1);
        });
  }

  @ParameterizedTest(name = "paused for {0} s")
  @ValueSource(ints = {0, 45})
  void rebuildsThatOutlastBothTheStagesAndTheRetainedHistoryComeToAnEnd(int pause) {
    rebuildsOnce(pause, _ -> {});
  }

  @Test
  void aShardThatLayStillWhileItsHistoryExpiredIsRebuiltOnlyOnce() {
    String elsewhere =
        Stream.of("a", "b", "c").filter(key -> Rows.shard(key) != 0).findFirst().orElseThrow();
    rebuildsOnce(
        0,
        scene -> {
          long lastChange = scene.table().shards().getFirst().lastChange();
          IntStream.range(0, 10).forEach(_ -> scene.upsert(List.of(elsewhere), 10));
          scene.await(() -> scene.table().history().kept() > lastChange);
        });
  }

  private static void rebuildsOnce(int pause, Consumer<Scene> beforeTheWipe) {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          List<String> keys = Scene.keys(5000);
          scene.upsert(keys, 150);
          scene.catalog.submit(
              new Command.SetPolicies(scene.table().id(), null, Age.parse("5 deltas")),
              scene.clock.deadline(Scene.WAIT));
          beforeTheWipe.accept(scene);
          scene.await(() -> scene.catalog.state().stages().isEmpty());
          String wiped = scene.holder("column");
          Set<Long> rebuiltAsOf = new HashSet<>();
          scene.network.tap(
              (from, _, _, request) -> {
                if (from.equals(wiped)
                    && request instanceof ReadCalls.OpenScan open
                    && open.copy().shard() == 0
                    && !open.scan().changedOnly()
                    && rebuiltAsOf.add(open.scan().last())) {
                  keepBusy(scene.node(wiped).process, Duration.ofMinutes(4));
                  if (pause > 0) {
                    scene.clock.start(() -> pauseSoon(scene, wiped, Duration.ofSeconds(pause)));
                  }
                }
              });
          scene.kill(wiped);
          scene.node(wiped).disk.wipe();
          scene.restart(wiped, Scene.Setup.USUAL);

          for (int round = 0; round < 100; round++) {
            scene.upsert(keys.subList(round, round + 100), 2000);
            scene.clock.sleep(Duration.ofSeconds(6));
          }

          assertThat(rebuiltAsOf).hasSize(1);
          scene.awaitApplied();
          scene.await(() -> scene.table().history().kept() == scene.table().floor());
          assertThat(scene.table().floor()).isGreaterThan(90);
        });
  }

  private static void pauseSoon(Scene scene, String name, Duration span) {
    scene.clock.sleep(Duration.ofMinutes(1));
    scene.node(name).process.pause();
    scene.clock.sleep(span);
    scene.node(name).process.resume();
  }

  private static void keepBusy(SimProcess node, Duration span) {
    node.limit(Scheduler.Pool.WRITE, 1);
    node.start(() -> node.run(Scheduler.Pool.WRITE, () -> node.sleep(span)));
  }
}
