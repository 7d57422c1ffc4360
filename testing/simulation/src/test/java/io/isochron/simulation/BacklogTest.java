package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Pending changes stay within the smallest heap, whatever the engines do. */
class BacklogTest {
  private static final long HEAP_BYTES = 24 << 20;

  /** What was measured of one pending change on an engine node's heap. */
  private static final long CHANGE_BYTES = 900;

  private static final List<String> KEYS = IntStream.range(0, 300).mapToObj(n -> "k" + n).toList();

  @Test
  void writesAreHeldBackAndThenRefusedWhileOnlyOneMachineApplies() {
    Scene.play(
        List.of("row"),
        scene -> {
          scene.restart("row-1", new Scene.Setup(256 << 20, 0, Plant.NONE, HEAP_BYTES));
          scene.kill("row-2");

          assertThatThrownBy(() -> writeWithinTheHeap(scene, 200))
              .isInstanceOfSatisfying(
                  IsochronException.class,
                  e -> assertThat(e.state()).isEqualTo(SqlState.UNAVAILABLE))
              .hasMessageContaining("too many changes wait");

          scene.restart("row-2", Scene.Setup.USUAL);
          writeWithinTheHeap(scene, 60);
          assertThat(scene.versions("row-2", true)).isEqualTo(scene.versions("row-1", true));
        });
  }

  @Test
  void writesGoOnPastANodeThatIsAway() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          scene.restart("row-1", new Scene.Setup(256 << 20, 0, Plant.NONE, HEAP_BYTES));
          String away = scene.holder("column");
          scene.kill(away);

          writeWithinTheHeap(scene, 120);

          scene.restart(away, Scene.Setup.USUAL);
          assertThat(scene.versions(away, true)).isEqualTo(scene.versions("row", true));
        });
  }

  private static void writeWithinTheHeap(Scene scene, int writes) {
    for (int i = 0; i < writes; i++) {
      scene.upsert(KEYS, 1);
      long changes = scene.table().shards().stream().mapToLong(it -> it.pending().size()).sum();
      assertThat(changes * CHANGE_BYTES).isLessThan(HEAP_BYTES / 8);
    }
  }
}
