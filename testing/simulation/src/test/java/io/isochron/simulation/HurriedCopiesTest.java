package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.Shard;
import io.isochron.core.batch.BatchCursor;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Engine;
import io.isochron.engine.Scan;
import io.isochron.engine.fragment.PageCursor;
import io.isochron.nodeapi.Program;
import io.isochron.nodeapi.ReadCalls;
import io.isochron.nodeapi.Route;
import io.isochron.nodeapi.ShardScan;
import io.isochron.supervisor.SupervisorSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A large copy that a delta waits for is built from all of its shard's holders at once. */
class HurriedCopiesTest {
  private static final List<String> KEYS = Scene.keys(40_000);
  private static final int BYTES_A_ROW = 400;

  /** Shard 0 has some 16 MB and a short history, and is read in ranges of half a megabyte. */
  private static void play(Consumer<Scene> prepare, Consumer<Scene> test) {
    Scene.play(
        SimCluster.ENGINES,
        _ -> "",
        SupervisorSettings.STANDARD,
        scene -> {
          scene.mergeBytes = 2 << 20;
          scene.engineNodes().forEach(node -> scene.restart(node, Scene.Setup.USUAL));
          scene.clock.sleep(Duration.ofSeconds(1));
          prepare.accept(scene);
          for (int from = 0; from < KEYS.size(); from += 2000) {
            scene.upsert(KEYS.subList(from, from + 2000), BYTES_A_ROW);
          }
          scene.upsert(KEYS.subList(0, 2000), BYTES_A_ROW);
          scene.await(() -> shard(scene).pending().isEmpty());
          test.accept(scene);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"row", "column", "memory", "analytic"})
  void everyHolderSendsAPart(String engine) {
    play(
        _ -> {},
        scene -> {
          String lost = scene.holder(engine);
          List<String> others =
              shard(scene).holders().stream().filter(it -> !it.equals(lost)).toList();
          Map<String, Integer> ranges = countRanges(scene, heirOf(lost));

          loseInMidWrite(scene, lost);
          scene.awaitApplied();

          assertThat(ranges).containsOnlyKeys(others);
          assertWhole(scene, lost);
        });
  }

  @Test
  void aSlowHolderLosesItsRangesToTheOthers() {
    AtomicBoolean isSlow = new AtomicBoolean();
    play(
        scene ->
            intercept(
                scene,
                scene.holder("analytic"),
                "open",
                "scan",
                (scan, _) ->
                    ((BatchCursor) scan.get())
                        .map(
                            batch -> {
                              scene.clock.sleep(Duration.ofSeconds(isSlow.get() ? 60 : 0));
                              return batch;
                            })),
        scene -> {
          String lost = scene.holder("row");
          Map<String, Integer> ranges = countRanges(scene, heirOf(lost));
          isSlow.set(true);

          loseInMidWrite(scene, lost);
          scene.awaitApplied();

          assertThat(ranges).containsKey(scene.holder("analytic"));
          isSlow.set(false);
          assertWhole(scene, lost);
        });
  }

  @Test
  void aHolderThatDiesMeanwhileCostsNoVersion() {
    play(
        _ -> {},
        scene -> {
          String lost = scene.holder("row");
          String second = scene.holder("column");
          AtomicInteger asked = new AtomicInteger();
          scene.network.tap(
              (from, to, _, request) -> {
                if (request instanceof ReadCalls.OpenScan
                    && from.equals(heirOf(lost))
                    && to.equals(second)
                    && asked.incrementAndGet() == 2) {
                  scene.network.cut(second, from);
                }
              });

          loseInMidWrite(scene, lost);
          scene.awaitApplied();

          assertThat(asked).hasValueGreaterThan(1);
          assertWhole(scene, lost);
        });
  }

  @Test
  void itAppliesAndCheckpointsDeltasWhileItFetchesItsHistory() {
    AtomicBoolean isFetching = new AtomicBoolean();
    AtomicBoolean mayEnd = new AtomicBoolean();
    play(
        scene ->
            intercept(
                scene,
                heirOf(scene.holder("row")),
                "restore",
                "addHistory",
                (add, arguments) -> {
                  arguments[1] =
                      ((BatchCursor) arguments[1])
                          .beforeEnd(
                              () -> {
                                isFetching.set(true);
                                scene.await(mayEnd::get);
                              });
                  return add.get();
                }),
        scene -> {
          String lost = scene.holder("row");
          loseInMidWrite(scene, lost);
          scene.await(isFetching::get);

          long delta = scene.upsert(KEYS.subList(0, 3000), BYTES_A_ROW);
          scene.awaitApplied();
          scene.await(() -> shard(scene).released() == delta);

          assertThat(shard(scene).holders()).contains(lost);
          mayEnd.set(true);
          assertWhole(scene, lost);
        });
  }

  @Test
  void itDoesNotVouchForAnotherFamilysMistakes() {
    play(
        scene ->
            List.of(scene.holder("row"), scene.holder("memory"))
                .forEach(
                    node ->
                        scene.restart(
                            node, new Scene.Setup(256 << 20, 0, Plant.SHARED_STORAGE_BUG))),
        scene -> {
          String lost = scene.holder("column");
          AtomicInteger builds = new AtomicInteger();
          scene.hostEngine =
              engine ->
                  Plant.intercept(
                      Engine.class,
                      engine,
                      "restore",
                      (restore, _) -> {
                        builds.incrementAndGet();
                        return restore.get();
                      });
          scene.restart(heirOf(lost), Scene.Setup.USUAL);

          loseInMidWrite(scene, lost);
          assertWhole(scene, lost);

          assertThat(builds).hasValue(2);
          assertThat(digest(scene, heirOf(lost)))
              .isEqualTo(digest(scene, scene.holder("analytic")));
        });
  }

  @Test
  void itIsGivenUpOnceTheOldCopyIsBack() {
    AtomicInteger batches = new AtomicInteger();
    play(
        scene -> {
          scene.hostEngine =
              engine ->
                  Plant.intercept(
                      Engine.class,
                      engine,
                      "restore",
                      (restore, arguments) -> {
                        arguments[2] =
                            ((BatchCursor) arguments[2])
                                .map(
                                    batch -> {
                                      batches.incrementAndGet();
                                      scene.clock.sleep(Duration.ofSeconds(5));
                                      return batch;
                                    });
                        return restore.get();
                      });
          scene.restart(heirOf(scene.holder("row")), Scene.Setup.USUAL);
          scene.clock.sleep(Duration.ofSeconds(1));
          scene.hostEngine = engine -> engine;
        },
        scene -> {
          String away = scene.holder("row");
          loseInMidWrite(scene, away);
          scene.await(() -> batches.get() > 0);

          scene.restart(away, Scene.Setup.USUAL);
          scene.awaitApplied();
          scene.await(() -> !shard(scene).holders().contains(heirOf(away)));
          int read = batches.get();
          scene.clock.sleep(Duration.ofMinutes(1));

          assertThat(shard(scene).holders()).contains(away);
          assertThat(batches).hasValue(read);
        });
  }

  /**
   * Restarts a node, with a call intercepted on each copy that another call of its engine gives.
   */
  private static void intercept(
      Scene scene,
      String node,
      String maker,
      String call,
      BiFunction<Supplier<Object>, Object[], Object> around) {
    scene.hostEngine =
        engine ->
            Plant.intercept(
                Engine.class,
                engine,
                maker,
                (make, _) -> Plant.intercept(Copy.class, (Copy) make.get(), call, around));
    scene.restart(node, Scene.Setup.USUAL);
    scene.clock.sleep(Duration.ofSeconds(1));
    scene.hostEngine = engine -> engine;
  }

  static void loseInMidWrite(Scene scene, String node) {
    scene.node(node).process.pause();
    scene.upsert(KEYS.subList(0, 10), 10);
  }

  private static Map<String, Integer> countRanges(Scene scene, String reader) {
    Map<String, Integer> ranges = new TreeMap<>();
    scene.network.tap(
        (from, to, _, request) -> {
          if (from.equals(reader)
              && request instanceof ReadCalls.OpenScan open
              && !open.scan().keys().isAll()) {
            ranges.merge(to, 1, Integer::sum);
          }
        });
    return ranges;
  }

  private static void assertWhole(Scene scene, String lost) {
    scene.await(() -> !shard(scene).holders().contains(lost));
    String witness = shard(scene).holders().getFirst();
    assertThat(scene.versions(heirOf(lost), true))
        .hasSizeGreaterThan(KEYS.size() + 2000)
        .isEqualTo(scene.versions(witness, true));
  }

  private static byte[] digest(Scene scene, String node) {
    long delta = shard(scene).lastChange();
    CopyId id = new CopyId(scene.table().id(), 0);
    Route route = new Route(id, delta, it -> it.name().equals(node), List.of(), Scene.WAIT);
    Scan scan = Scan.history(0, delta, scene.table().everyValueId());
    try (PageCursor pages = new ShardScan(scene.peers, route, scan, new Program.Digest(0))) {
      return pages.next().bytes();
    }
  }

  static String heirOf(String node) {
    return node.endsWith("1") ? node.replace('1', '2') : node.replace('2', '1');
  }

  static Shard shard(Scene scene) {
    return scene.table().shards().getFirst();
  }
}
