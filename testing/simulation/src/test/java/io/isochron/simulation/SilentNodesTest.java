package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Patch;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.write.ChangeStream;
import io.isochron.coordinator.write.Write;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.core.run.Futures;
import io.isochron.nodeapi.StageCalls;
import io.isochron.rpc.Method;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine that loses power closes no connection, so its nodes are only ever silent. */
class SilentNodesTest {
  private static final List<String> KEYS = IntStream.range(0, 2000).mapToObj(n -> "k" + n).toList();
  private static final int ROW_BYTES = 300;
  private static final Duration FEW_SECONDS = Duration.ofSeconds(6);

  @ParameterizedTest(name = "{0} falls silent at the {1}, and {2} has missed the rows")
  @CsvSource({
    "row column, stage, none",
    "row column, seal, none",
    "row column, seal, memory",
    "row memory, seal, analytic",
    "column analytic, seal, row"
  })
  void theyHoldUpALargeWriteForAFewSecondsAtMost(String silent, String moment, String missing) {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          Method<?, ?> trigger = moment.equals("seal") ? StageCalls.SEAL : StageCalls.STAGE;
          AtomicInteger seen = new AtomicInteger();
          CompletableFuture<Long> fellSilent = new CompletableFuture<>();
          nodesOf(missing).forEach(node -> scene.network.cut("gateway", node));
          scene.network.tap(
              (_, _, method, _) -> {
                if (method.equals(trigger) && seen.getAndIncrement() == 0) {
                  scene.network.heal();
                  nodesOf(silent).forEach(node -> scene.node(node).process.pause());
                  fellSilent.complete(scene.clock.nanoTime());
                }
              });
          scene.upsert(KEYS, ROW_BYTES);
          assertThat(Duration.ofNanos(scene.clock.nanoTime() - Futures.join(fellSilent)))
              .isLessThan(FEW_SECONDS);
        });
  }

  @ParameterizedTest(name = "{0} is paused")
  @ValueSource(strings = {"row", "column", "memory"})
  void onePausedHolderHoldsUpNoReadOfAWritesOwnStageOrOfTheRowsThatItFillsIn(String engine) {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          Table table = scene.table();
          long delta = scene.upsert(KEYS, 10);
          scene.awaitApplied();
          Command.Claim claim = new Command.Claim(List.of(table.id()), null, null, true);
          Write write = scene.writes.open("owner", claim, Scene.WAIT);
          BytesVector keys = Rows.keys(KEYS);
          Batch deletes =
              new Batch(
                  keys.size(),
                  new int[] {ColumnIds.KEY, ColumnIds.OP},
                  new Vector[] {keys, LongVector.filled(ColumnIds.DELETE, keys.size())});
          int[] values = table.schema().valueIds();
          ChangeStream first = write.stream(table.id());
          first.patch(new Patch(table.id(), List.of(values[0]))).add(deletes);
          first.finish();
          scene.clock.sleep(Duration.ofSeconds(1));
          scene.node(scene.holder(engine)).process.pause();
          long began = scene.clock.nanoTime();

          ChangeStream second = write.stream(table.id());
          assertThat(second.staged(table, Rows::rules).find(keys)).containsOnly(StoredRow.ABSENT);
          second.finish();
          Batch ofShard =
              new Batch(1, new int[] {ColumnIds.KEY}, new Vector[] {Rows.keys(Scene.keys(1))});
          assertThat(scene.writes.fills().read(table, 0, delta, ofShard, values)).isNotNull();
          assertThat(Duration.ofNanos(scene.clock.nanoTime() - began))
              .isLessThan(Duration.ofMillis(1500));
        });
  }

  private static List<String> nodesOf(String engines) {
    return SimCluster.ENGINES.stream()
        .filter(engines::contains)
        .flatMap(engine -> List.of(engine + "-1", engine + "-2").stream())
        .toList();
  }
}
