package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.coordinator.read.ReadOptions;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.run.Futures;
import io.isochron.nodeapi.ReadCalls;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SeveralCopiesTest {
  private static final int READS = 400;

  /** How many of one key's lookups went to each node. */
  private static Map<String, Integer> readHotKey(Scene scene, long delta) {
    Map<String, Integer> asked = new TreeMap<>();
    scene.network.tap(
        (_, to, method, _) -> {
          if (method.name().equals(ReadCalls.LOOKUP.name()) && !to.equals("gateway")) {
            asked.merge(to, 1, Integer::sum);
          }
        });
    byte[] key = Rows.keys(Scene.keys(1)).get(0);
    ReadOptions anyEngine = new ReadOptions(null, Duration.ofSeconds(5));
    for (int read = 0; read < READS; read++) {
      StoredRow row = Futures.join(scene.reads.lookup(scene.table(), delta, key, anyEngine));
      assertThat(row.sysFrom()).isEqualTo(delta);
    }
    return asked;
  }

  @Test
  void anEnginesCopiesShareAHotKeyAndStandInForEachOther() {
    Scene.play(
        List.of("row", "memory", "memory"),
        scene -> {
          long delta = scene.upsert(Scene.keys(1), 10);
          scene.awaitApplied();
          Map<String, Integer> shared = readHotKey(scene, delta);
          assertThat(shared.get("memory-1")).isBetween(READS / 3, READS * 2 / 3);
          assertThat(shared.get("memory-2")).isBetween(READS / 3, READS * 2 / 3);

          scene.kill("memory-1");
          scene.await(() -> !scene.catalog.state().nodes().get("memory-1").up());
          assertThat(readHotKey(scene, delta).get("memory-2")).isGreaterThan(READS * 9 / 10);
        });
  }
}
