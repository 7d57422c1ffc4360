package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.coordinator.read.ReadOptions;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.nodeapi.ReadCalls;
import io.isochron.testkit.sim.SimProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LargeRowsTest {
  private static final int ROW_BYTES = 1_000_000;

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
}
