package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.ColumnIds;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.nodeapi.Route;
import io.isochron.nodeapi.VersionScan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scans whose rows are too long to be kept for their clients. */
class LongRowScansTest {
  private static final int VERSIONS = 3;

  @ParameterizedTest(name = "of {0} keys")
  @CsvSource({"3, 1", "1, 5"})
  void scansThatNobodyReadsHoldUpNoOtherForLongAndLoseNothing(int keys, int mostSeconds) {
    Scene.play(
        List.of("row", "column"),
        scene -> {
          for (int i = 0; i < VERSIONS; i++) {
            scene.upsert(List.of(Scene.keys(keys).get(i % keys)), 7_000_000);
          }
          scene.awaitApplied();
          long last = scene.table().shards().getFirst().lastChange();
          Route route =
              new Route(
                  new CopyId(scene.table().id(), 0),
                  last,
                  node -> node.role().equals("row"),
                  Route.FOR_SCANS,
                  Scene.WAIT);
          Scan all = Scan.history(0, last, scene.table().everyValueId());
          List<VersionScan> unread =
              Stream.generate(() -> VersionScan.open(scene.peers, route, all)).limit(9).toList();
          scene.clock.sleep(Duration.ofSeconds(1));

          long began = scene.clock.nanoTime();
          try (VersionScan other = VersionScan.open(scene.peers, route, Scan.history(0, last))) {
            assertThat(other.next()).isNotNull();
          }
          assertThat(Duration.ofNanos(scene.clock.nanoTime() - began))
              .isLessThan(Duration.ofSeconds(mostSeconds));

          for (VersionScan scan : unread) {
            List<Long> deltas = new ArrayList<>();
            try (scan) {
              scan.forEach(
                  batch -> {
                    for (int row = 0; row < batch.rows(); row++) {
                      deltas.add(batch.longs(ColumnIds.SYS_FROM).get(row));
                    }
                  });
            }
            assertThat(deltas).hasSize(VERSIONS).doesNotHaveDuplicates();
          }
        });
  }
}
