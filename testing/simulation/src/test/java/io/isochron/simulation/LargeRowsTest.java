package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.state.Table;
import io.isochron.coordinator.read.ReadOptions;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyedRow;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.schema.Backfill;
import io.isochron.engine.Copy;
import io.isochron.engine.Engine;
import io.isochron.engine.Scan;
import io.isochron.nodeapi.ReadCalls;
import io.isochron.nodeapi.StageCalls;
import io.isochron.testkit.sim.SimProcess;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LargeRowsTest {
  private static final int ROW_BYTES = 1_000_000;

  @Test
  void oneBatchOfManyLargeRowsOfOneShardIsStagedInChunksThatAMessageTakes() {
    Scene.play(
        List.of("row", "column"),
        scene -> {
          List<Integer> sizes = new ArrayList<>();
          scene.network.tap(
              (_, _, _, request) -> {
                if (request instanceof StageCalls.Chunks it) {
                  it.chunks().forEach(chunk -> sizes.add(chunk.packed().length));
                }
              });
          scene.upsert(Scene.keys(30), ROW_BYTES);
          assertThat(sizes).isNotEmpty().allMatch(bytes -> bytes < 16 << 20);
        });
  }

  @ParameterizedTest
  @CsvSource({"3, 1", "100, 4"})
  void slowNodesAreAskedForOnlyAsManyCopiesOfARowAsThereIsMemoryFor(int megabytes, int copies) {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          List<String> key = Scene.keys(1);
          long delta = scene.upsert(key, ROW_BYTES);
          scene.awaitApplied();
          List<String> asked = new ArrayList<>();
          scene.network.tap(
              (_, to, _, request) -> {
                if (request instanceof ReadCalls.Lookup it && it.mostBytes() >= ROW_BYTES) {
                  asked.add(to);
                  SimProcess node = scene.node(to).process;
                  node.pause();
                  scene.clock.after(Duration.ofMillis(1500), node::resume);
                }
              });
          MemoryBudget budget = new MemoryBudget(megabytes << 20);
          ReadOptions options = new ReadOptions(null, Scene.WAIT);
          try (Hold memory = budget.open().hold("a row")) {
            List<StoredRow> rows =
                Futures.join(
                    scene.reads.lookup(
                        scene.table(), delta, Rows.keys(key), options, memory, _ -> {}));
            assertThat(StoredRow.bytesOf(rows)).isGreaterThan(ROW_BYTES);
          }
          assertThat(asked).hasSize(copies);

          scene.clock.sleep(Duration.ofSeconds(3));
          assertThat(budget.open().hold("all").trySet(megabytes << 20, MemoryBudget.Need.PASSING))
              .isTrue();
        });
  }

  @Test
  void aLongDefaultIsCountedBeforeItIsPutIntoManyRows() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          List<String> keys = Scene.keys(300);
          long delta = scene.upsert(keys, 1);
          Table table = scene.table();
          int added = ColumnIds.of(2, true);
          Backfill longDefault = new Backfill(added, delta + 1, new byte[ROW_BYTES]);
          Table wider =
              table.withColumns(new Table.Columns(delta + 1, table.schema(), List.of(longDefault)));
          ReadOptions options = new ReadOptions(null, Scene.WAIT);
          Function<Scan, Optional<Long>> bytesRead =
              scan ->
                  Futures.join(scene.reads.fewRows(wider, scan, List.of(0), options, _ -> {}))
                      .map(rows -> rows.stream().mapToLong(KeyedRow::byteSize).sum());

          assertThat(bytesRead.apply(Scan.history(delta + 1, delta + 1)).orElseThrow())
              .isLessThan(ROW_BYTES);
          assertThat(bytesRead.apply(Scan.history(delta + 1, delta + 1, added))).isEmpty();
          try (Hold memory = new MemoryBudget(100 << 20).open().hold("rows")) {
            BytesVector twenty = Rows.keys(keys.subList(0, 20));
            assertThat(
                    Futures.join(
                        scene.reads.lookup(wider, delta + 1, twenty, options, memory, _ -> {})))
                .hasSize(20)
                .allMatch(row -> row.values().length > ROW_BYTES);
          }
          assertThatThrownBy(
                  () ->
                      Futures.join(
                          scene.reads.lookup(wider, delta + 1, Rows.keys(keys).get(0), options)))
              .hasMessageContaining("too large for a point read");
        });
  }

  @Test
  void longRowsThatFollowShortOnesInAListOfKeysAreNotAllHeldAtOnce() {
    List<Long> held = new ArrayList<>();
    Scene.play(
        List.of("row", "column"),
        scene -> {
          scene.hostEngine =
              engine ->
                  Plant.intercept(
                      Engine.class, engine, "open", (open, _) -> weighed((Copy) open.get(), held));
          Stream.of("row-1", "row-2").forEach(node -> scene.restart(node, Scene.Setup.USUAL));
          scene.clock.sleep(Duration.ofSeconds(5));
          List<String> keys = Scene.keys(55);
          scene.upsert(keys.subList(0, 25), 1);
          long delta = scene.upsert(keys.subList(25, 55), ROW_BYTES);
          scene.awaitApplied();

          ReadOptions options = new ReadOptions("row", Scene.WAIT);
          Hold memory = MemoryBudget.unlimited().hold("rows");
          assertThat(
                  Futures.join(
                      scene.reads.lookup(
                          scene.table(), delta, Rows.keys(keys), options, memory, _ -> {})))
              .hasSize(55)
              .allMatch(StoredRow::exists);
        });
    assertThat(Collections.max(held)).isLessThan(2L * ReadCalls.Lookup.MOST_BYTES);
  }

  @Test
  void aListOfKeysFindsAllItsLongRowsWhetherNewOrArchived() {
    SimWorld world = new SimWorld(1);
    SimCluster cluster = new SimCluster(world, Plant.NONE);
    world.run(
        Duration.ofMinutes(20),
        clock -> {
          cluster.nodes.forEach(cluster::start);
          clock.sleep(Duration.ofSeconds(1));
          cluster.log.elect();
          SqlClient sql = new SqlClient(new Sessions(cluster, clock, new Ledger()));
          List<String> keys = IntStream.rangeClosed(1, 40).mapToObj(Integer::toString).toList();
          String read =
              "SELECT rtrim(v, 'x') FROM t %s WHERE k IN ("
                  + String.join(",", keys)
                  + ") ORDER BY k";
          sql.run(
              "CREATE TABLE t (k INT PRIMARY KEY, v TEXT) WITH (shards = 1, engines = 'row,column')");
          sql.run(
              "UPSERT INTO t SELECT k, k || repeat('x', k / 26 * 1000000) FROM generate_series(1, 40) k");
          assertThat(sql.run(read.formatted(""))).isEqualTo(keys);

          sql.run("DELETE FROM t");
          sql.run("ALTER TABLE t ARCHIVE HISTORY BEFORE DELTA 3");
          clock.sleep(Duration.ofSeconds(30));
          assertThat(sql.run(read.formatted("FOR SYSTEM_TIME AS OF DELTA 2"))).isEqualTo(keys);
        });
  }

  private static Copy weighed(Copy copy, List<Long> bytes) {
    return Plant.intercept(
        Copy.class,
        copy,
        "lookup",
        (lookup, _) -> {
          List<StoredRow> rows =
              ((List<?>) lookup.get()).stream().map(StoredRow.class::cast).toList();
          bytes.add(StoredRow.bytesOf(rows));
          return rows;
        });
  }
}
