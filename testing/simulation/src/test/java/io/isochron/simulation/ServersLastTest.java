package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.Table;
import io.isochron.coordinator.read.ReadOptions;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.run.Futures;
import io.isochron.nodeapi.ReadCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ServersLastTest {
  private static final ReadOptions ANY_ENGINE = new ReadOptions(null, Scene.WAIT);

  @Test
  void aLookupGoesToARealServerWhenTheBuiltInCopiesStaySilentAndNotWhenTheyAreLate() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          List<String> builtIn = scene.engineNodes();
          scene.add(SimNode.SERVER, 1);
          Table table = scene.create("mixed", List.of("row", "column", SimNode.SERVER));
          long delta = scene.upsert(table, Scene.keys(1), 10);
          scene.awaitApplied();
          byte[] key = Rows.keys(Scene.keys(1)).get(0);
          List<String> asked = new ArrayList<>();
          scene.network.tap(
              (_, to, method, _) -> {
                if (method.equals(ReadCalls.LOOKUP)) {
                  asked.add(to);
                }
              });

          builtIn.forEach(name -> scene.peers.suspect(scene.node(name).member));
          Futures.join(scene.reads.lookup(table, delta, key, ANY_ENGINE));
          assertThat(asked).as("after late replies").hasSize(1).isSubsetOf(builtIn);

          builtIn.forEach(name -> scene.node(name).process.pause());
          CompletableFuture<StoredRow> row = scene.reads.lookup(table, delta, key, ANY_ENGINE);
          scene.clock.sleep(Duration.ofMillis(200));
          assertThat(asked).as("while both are late").hasSize(3).isSubsetOf(builtIn);
          scene.clock.sleep(Duration.ofMillis(200));
          assertThat(row).isCompletedWithValueMatching(found -> found.sysFrom() == delta);
        });
  }
}
