package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.isochron.catalog.state.Node;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.run.Futures;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.nodeapi.Program;
import io.isochron.nodeapi.ReadCalls;
import io.isochron.nodeapi.Route;
import io.isochron.nodeapi.VersionScan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  /** Its gateway shows all the while that it is alive, by asking for the other scans. */
  @Test
  @ExpectedToFail("the time for which a reply is on the wire counts as silence")
  void aScanIsKeptWhileItsReplyCrossesASlowLink() {
    Scene.play(
        List.of("row", "column"),
        scene -> {
          IntStream.range(0, VERSIONS).forEach(_ -> scene.upsert(Scene.keys(1), 7_000_000));
          scene.awaitApplied();
          long last = scene.table().shards().getFirst().lastChange();
          Node node = scene.catalog.state().nodes().get(scene.holder("row"));
          CopyId id = new CopyId(scene.table().id(), 0);
          Route route = new Route(id, last, node::equals, Route.FOR_SCANS, Scene.WAIT);
          Scan all = Scan.history(0, last, scene.table().everyValueId());
          var _ = VersionScan.open(scene.peers, route, all);
          scene.clock.sleep(Duration.ofMillis(500));

          var open = new ReadCalls.OpenScan(id, last, all, new Program.Versions(List.of()));
          ReadCalls.Pages first =
              Futures.join(scene.peers.call(node, ReadCalls.OPEN_SCAN, open, Scene.WAIT));
          IntStream.range(0, 9).forEach(_ -> VersionScan.open(scene.peers, route, all));
          scene.clock.sleep(Duration.ofSeconds(3));

          var next = new ReadCalls.NextPage(first.cursor(), first.pages().size());
          assertThatCode(
                  () -> Futures.join(scene.peers.call(node, ReadCalls.NEXT_PAGE, next, Scene.WAIT)))
              .doesNotThrowAnyException();
        });
  }
}
