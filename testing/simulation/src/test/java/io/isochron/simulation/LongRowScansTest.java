package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.ColumnIds;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.ReadCalls;
import io.isochron.nodeapi.Route;
import io.isochron.nodeapi.VersionScan;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import io.isochron.testkit.sim.SimProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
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

  /**
   * Versions of one key cannot be resumed, and are too long to rest, so some scans wait in line.
   * Each reply takes 0.7 s, and waits for those ahead of it.
   */
  @Test
  void aScanIsKeptWhileItsReplyCrossesASlowLink() {
    Scene.play(
        List.of("row", "column"),
        scene -> {
          IntStream.range(0, VERSIONS).forEach(_ -> scene.upsert(Scene.keys(1), 7_000_000));
          scene.awaitApplied();
          SlowLink link =
              new SlowLink(scene.network.attach((SimProcess) scene.clock, "far"), scene.clock);
          Peers far = new Peers(scene.catalog, link, scene.clock);

          List<CompletableFuture<Integer>> scans =
              Stream.generate(() -> scene.clock.spawn(() -> versions(scene, far, "row")))
                  .limit(9)
                  .toList();

          assertThat(scans.stream().map(Futures::join)).containsOnly(VERSIONS);
          assertThat(link.carriedBytes / 7_000_000)
              .as("rows sent")
              .isEqualTo((long) scans.size() * VERSIONS);
        });
  }

  @Test
  void aNodeThatFallsSilentAfterALongReplyIsSoonGivenUp() {
    Scene.play(
        List.of("row", "column"),
        scene -> {
          IntStream.range(0, VERSIONS).forEach(_ -> scene.upsert(Scene.keys(1), 7_000_000));
          scene.awaitApplied();
          List<String> silent = new ArrayList<>();
          scene.network.tap(
              (from, to, _, request) -> {
                if (request instanceof ReadCalls.NextPage next
                    && next.received() > 0
                    && silent.isEmpty()) {
                  silent.add(to);
                  scene.network.cut(to, from);
                }
              });
          long began = scene.clock.nanoTime();

          assertThat(versions(scene, scene.peers, "row", "column")).isEqualTo(VERSIONS);

          assertThat(silent).hasSize(1);
          assertThat(Duration.ofNanos(scene.clock.nanoTime() - began))
              .isLessThan(Duration.ofSeconds(3));
        });
  }

  private static int versions(Scene scene, Peers peers, String... engines) {
    long last = scene.table().shards().getFirst().lastChange();
    Route route =
        new Route(
            new CopyId(scene.table().id(), 0),
            last,
            node -> List.of(engines).contains(node.role()),
            Route.FOR_SCANS,
            Scene.WAIT);
    AtomicInteger rows = new AtomicInteger();
    try (VersionScan scan =
        VersionScan.open(peers, route, Scan.history(0, last, scene.table().everyValueId()))) {
      scan.forEach(batch -> rows.addAndGet(batch.rows()));
    }
    return rows.get();
  }

  /** Replies with pages cross it one after another, at 10 MB a second. */
  private static final class SlowLink implements Network {
    private static final long NANOS_A_BYTE = 100;

    private final Network fast;
    private final Scheduler clock;
    private long freeAt;
    private long carriedBytes;

    SlowLink(Network fast, Scheduler clock) {
      this.fast = fast;
      this.clock = clock;
      freeAt = clock.nanoTime();
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        String address, Method<Q, R> method, Q request, Duration timeout) {
      CompletableFuture<R> late = new CompletableFuture<>();
      clock.after(
          timeout, () -> late.completeExceptionally(SqlState.NODE_UNREACHABLE.error("no reply")));
      Futures.when(
          fast.call(address, method, request, timeout),
          reply -> clock.after(crossing(reply), () -> late.complete(reply)),
          late::completeExceptionally);
      return late;
    }

    private Duration crossing(Object reply) {
      if (!(reply instanceof ReadCalls.Pages pages)) {
        return Duration.ZERO;
      }
      long bytes = pages.pages().stream().mapToLong(page -> page.bytes().length).sum();
      carriedBytes += bytes;
      freeAt = Math.max(freeAt, clock.nanoTime()) + bytes * NANOS_A_BYTE;
      return Duration.ofNanos(freeAt - clock.nanoTime());
    }

    @Override
    public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      fast.serve(method, handler);
    }
  }
}
