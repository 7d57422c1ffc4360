package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sync that fails leaves its bytes in the page cache, where the node's next run finds them. */
class FailedSyncTest {
  @ParameterizedTest(name = "rows of {0} bytes: in the shared log, or in a file of its own")
  @ValueSource(ints = {100, 1000})
  void aStageWhoseSyncFailedIsNotSealedFromThePageCache(int rowBytes) {
    Scene.play(
        List.of("row"),
        scene -> {
          Stream.of("column", "memory", "analytic")
              .flatMap(engine -> Stream.of(engine + "-1", engine + "-2"))
              .forEach(scene::kill);
          scene.node("row-1").disk.failNextSync("host/stage/");
          scene.restartWhenItStops("row-1");
          List<String> keys = Scene.keys(100);
          long delta = scene.upsert(keys, rowBytes);

          scene.kill("row-1");
          scene.node("row-2").process.kill();
          scene.node("row-2").disk.wipe();
          scene.restart("row-1", Scene.Setup.USUAL);

          assertThat(scene.versions("row-1", true))
              .isEqualTo(keys.stream().map(key -> key + "@" + delta).toList());
        });
  }
}
