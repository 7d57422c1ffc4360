package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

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

  private static List<String> nodesOf(String engines) {
    return SimCluster.ENGINES.stream()
        .filter(engines::contains)
        .flatMap(engine -> List.of(engine + "-1", engine + "-2").stream())
        .toList();
  }
}
