package io.isochron.simulation;

import static io.isochron.simulation.HurriedCopiesTest.heirOf;
import static io.isochron.simulation.HurriedCopiesTest.loseInMidWrite;
import static io.isochron.simulation.HurriedCopiesTest.shard;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Node;
import io.isochron.coordinator.receipts.LiveCopies;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.schema.IndexKey;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Engine;
import io.isochron.engine.Scan;
import io.isochron.nodeapi.FamilyVotes;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Program;
import io.isochron.nodeapi.RangeCalls;
import io.isochron.nodeapi.ReadCalls;
import io.isochron.nodeapi.Route;
import io.isochron.nodeapi.VersionScan;
import io.isochron.supervisor.SupervisorSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy that gets its history after its rows never answers with too few versions, or too many. */
class LateHistoryTest {
  private static final List<String> KEYS = Scene.keys(6000);
  private static final List<String> BUSY = KEYS.subList(0, 10);
  private static final Duration A_WHILE = Duration.ofSeconds(20);

  /** With two stages, releases no longer wait for a node that is down. */
  private static final SupervisorSettings CROWDED =
      new SupervisorSettings(
          SupervisorSettings.STANDARD.healing(),
          Duration.ofMinutes(2),
          1,
          Duration.ofHours(1),
          20_000_000);

  private static void play(Consumer<Scene> test) {
    play(SupervisorSettings.STANDARD, test);
  }

  /** Shard 0 is read in several ranges, and a third of its keys have had two versions. */
  private static void play(SupervisorSettings supervision, Consumer<Scene> test) {
    Scene.play(
        SimCluster.ENGINES,
        _ -> "",
        supervision,
        scene -> {
          scene.mergeBytes = 2 << 20;
          scene.engineNodes().forEach(node -> scene.restart(node, Scene.Setup.USUAL));
          scene.clock.sleep(Duration.ofSeconds(1));
          for (int from = 0; from < KEYS.size(); from += 2000) {
            scene.upsert(KEYS.subList(from, from + 2000), 400);
          }
          scene.upsert(KEYS.subList(0, 2000), 400);
          awaitRelease(scene);
          test.accept(scene);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"scan", "keysByIndex"})
  void aReadThatTheHistoryOvertakesIsRefused(String call) {
    play(
        scene -> {
          scene.writes.run(
              new Command.CreateIndex(scene.table().id(), "i", List.of("payload")), Scene.WAIT);
          String lost = scene.holder("row");
          long old = shard(scene).released() - 1;
          AtomicBoolean isFetching = new AtomicBoolean();
          AtomicBoolean isAsked = new AtomicBoolean();
          AtomicBoolean mayEnd = new AtomicBoolean();
          restartWith(
              scene,
              heirOf(lost),
              copy ->
                  Plant.intercept(
                      Copy.class,
                      holdingHistory(scene, copy, isFetching, mayEnd),
                      call,
                      (read, _) -> {
                        Object found = read.get();
                        if (isAsked.get()) {
                          mayEnd.set(true);
                          scene.await(() -> copy.historyFloor() == 0);
                        }
                        return found;
                      }));
          RangeCalls.Lookup lookup = lookupOfFirstRow(scene, old, !call.equals("scan"));
          loseInMidWrite(scene, lost);
          scene.await(isFetching::get);
          scene.clock.sleep(A_WHILE);

          isAsked.set(true);
          assertThat(ask(scene, heirOf(lost), lookup).refused()).containsExactly(0);

          isAsked.set(false);
          mayEnd.set(true);
          awaitStrikeOff(scene, lost);
          scene.clock.sleep(A_WHILE);
          assertThat(ask(scene, heirOf(lost), lookup).rows()).hasSize(1);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"row", "column", "memory", "analytic"})
  void versionsThatAreArchivedMeanwhileDoNotComeTwice(String engine) {
    play(
        CROWDED,
        scene -> {
          String lost = scene.holder(engine);
          AtomicBoolean mayCompare = new AtomicBoolean();
          restartWith(
              scene,
              heirOf(lost),
              copy ->
                  Plant.intercept(
                      Copy.class,
                      lateToDrop(unmerged(copy), mayCompare::get),
                      "lookup",
                      (lookup, _) -> {
                        if (!mayCompare.get()) {
                          throw SqlState.UNAVAILABLE.error("not yet");
                        }
                        return lookup.get();
                      }));
          restartWith(
              scene,
              scene.holder(engine.equals("row") ? "memory" : "row"),
              copy -> lateToDrop(copy, () -> true));
          loseInMidWrite(scene, lost);
          scene.awaitApplied();
          long first = scene.upsert(BUSY, 10);
          long second = scene.upsert(BUSY, 10);
          scene.clock.sleep(A_WHILE);
          assertThat(shard(scene).released()).isEqualTo(second);

          scene.archive(first);
          scene.clock.sleep(A_WHILE);
          scene.replicatedThrough = scene.catalog.state().index();
          scene.archive(second);
          assertThat(shard(scene).holders()).contains(lost);
          mayCompare.set(true);
          scene.clock.sleep(A_WHILE);

          assertThat(scene.versions(heirOf(lost), true)).hasSize(KEYS.size() + 2030);
          assertThat(scene.versions(heirOf(lost), false)).hasSize(KEYS.size() + 2030);
        });
  }

  /** After a recovery of the catalog, a copy may have dropped versions that are wanted again. */
  @Test
  void aCopyThatHasDroppedVersionsIsNotGivenThemBesideItsOwn() {
    play(
        scene -> {
          String lost = scene.holder("row");
          AtomicReference<Copy> serving = new AtomicReference<>();
          AtomicBoolean isToFail = new AtomicBoolean();
          scene.hostEngine =
              engine ->
                  Plant.intercept(
                      Engine.class,
                      wrapping("open", engine, LateHistoryTest::unmerged),
                      "restore",
                      (restore, _) -> {
                        if (isToFail.getAndSet(false)) {
                          throw SqlState.UNAVAILABLE.error("its source has gone");
                        }
                        serving.set(unmerged((Copy) restore.get()));
                        return serving.get();
                      });
          scene.restart(heirOf(lost), Scene.Setup.USUAL);
          loseInMidWrite(scene, lost);
          scene.await(() -> serving.get() != null);
          scene.supervised = false;
          scene.clock.sleep(A_WHILE);
          assertThat(serving.get().historyFloor()).isZero();

          serving.get().dropHistory(shard(scene).released());
          serving.get().checkpoint();
          isToFail.set(true);
          scene.upsert(BUSY, 10);
          scene.clock.sleep(A_WHILE.multipliedBy(3));

          assertThat(isToFail).isFalse();
          assertThat(scene.versions(heirOf(lost), false)).hasSize(KEYS.size() + 2020);
        });
  }

  @Test
  void untilItIsComparedItIsNeitherSourceNorWitnessOfASeal() {
    play(
        scene -> {
          String lost = scene.holder("column");
          restartWith(
              scene,
              heirOf(lost),
              copy -> holdingHistory(scene, copy, new AtomicBoolean(), new AtomicBoolean()));
          loseInMidWrite(scene, lost);
          scene.awaitApplied();

          List<String> readFrom = new ArrayList<>();
          scene.network.tap(
              (from, to, _, request) -> {
                if (from.equals("gateway")
                    && request instanceof ReadCalls.OpenScan open
                    && open.program() instanceof Program.Versions) {
                  readFrom.add(to);
                }
              });
          long last = shard(scene).lastChange();
          Scan scan = Scan.history(last, last, scene.table().everyValueId());
          try (BatchCursor rows = liveCopies(scene).witnessed().versions(scene.table(), scan)) {
            rows.forEach(_ -> {});
          }

          assertThat(readFrom).containsOnly(scene.holder("analytic"));
        });
  }

  @Test
  void aSealWhoseSourceDiesGoesOnOnlyFromItsWitness() {
    play(
        scene -> {
          String lost = scene.holder("column");
          String source = scene.holder("analytic");
          String witness = scene.holder("row");
          loseWithNoComparison(scene, lost);

          List<String> readFrom = new ArrayList<>();
          scene.network.tap(
              (from, to, _, request) -> {
                if (from.equals("gateway")
                    && request instanceof ReadCalls.OpenScan open
                    && open.program() instanceof Program.Versions) {
                  readFrom.add(to);
                  scene.node(source).process.pause();
                }
              });
          long last = shard(scene).lastChange();
          Scan scan = Scan.history(last, last, scene.table().everyValueId());
          try (BatchCursor rows = liveCopies(scene).witnessed().versions(scene.table(), scan)) {
            rows.forEach(_ -> {});
          }

          assertThat(readFrom).containsOnly(source, witness);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itWaitsForKinThatIsSlowOrAway(boolean isAway) {
    play(
        scene -> {
          String lost = scene.holder("column");
          String kin = scene.holder("analytic");
          AtomicBoolean isBusy = new AtomicBoolean(!isAway);
          restartWith(scene, kin, copy -> refusing(copy, "lookup", isBusy));
          if (isAway) {
            scene.kill(heirOf(kin));
          }
          loseInMidWrite(scene, lost);
          scene.awaitApplied();
          if (isAway) {
            scene.kill(kin);
          }

          scene.clock.sleep(isAway ? A_WHILE.multipliedBy(2) : Duration.ofMinutes(3));
          assertThat(conditionOn(scene, heirOf(lost))).isEqualTo(HealthCalls.Condition.LATEST_ONLY);

          scene.restart(kin, Scene.Setup.USUAL);
          awaitStrikeOff(scene, lost);
        });
  }

  @Test
  void itDoesNotWaitForEverForKinThatIsNotReplaced() {
    play(
        scene -> {
          String lost = scene.holder("column");
          String kin = scene.holder("analytic");
          scene.kill(heirOf(kin));
          loseInMidWrite(scene, lost);
          scene.awaitApplied();
          scene.kill(kin);

          scene.clock.sleep(Duration.ofMinutes(2));
          assertThat(conditionOn(scene, heirOf(lost))).isEqualTo(HealthCalls.Condition.SERVING);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"apply", "open"})
  void itDoesNotWaitForEverForKinThatIsUpButStuck(String call) {
    play(
        CROWDED,
        scene -> {
          String lost = scene.holder("row");
          String kin = scene.holder("memory");
          AtomicBoolean always = new AtomicBoolean(true);
          scene.hostEngine =
              engine ->
                  call.equals("open")
                      ? refusing(Engine.class, engine, call, always)
                      : wrapping(
                          "open",
                          engine,
                          it -> refusing(refusing(it, call, always), "applyAcross", always));
          scene.restart(kin, Scene.Setup.USUAL);
          scene.clock.sleep(Duration.ofSeconds(1));
          scene.hostEngine = engine -> engine;
          long missed = scene.upsert(KEYS.subList(0, 500), 400);
          scene.upsert(KEYS.subList(0, 500), 400);
          scene.await(() -> shard(scene).released() >= missed);
          loseInMidWrite(scene, lost);

          scene.clock.sleep(A_WHILE.multipliedBy(2));
          assertThat(conditionOn(scene, heirOf(lost))).isEqualTo(HealthCalls.Condition.LATEST_ONLY);
          scene.clock.sleep(Duration.ofMinutes(2));
          assertThat(conditionOn(scene, heirOf(lost))).isEqualTo(HealthCalls.Condition.SERVING);
          assertThat(shard(scene).holders()).contains(kin);
        });
  }

  @Test
  void ifItIsAllThatIsLeftOtherHurriedCopiesGetTheLatestRowsFromIt() {
    play(
        scene -> {
          String lost = scene.holder("column");
          List<String> holders = shard(scene).holders();
          loseWithNoComparison(scene, lost);
          holders.forEach(scene::kill);
          scene.upsert(BUSY, 10);
          scene.clock.sleep(A_WHILE.multipliedBy(3));

          assertThat(holders)
              .extracting(it -> conditionOn(scene, heirOf(it)))
              .containsOnly(HealthCalls.Condition.LATEST_ONLY);
          scene.awaitApplied();
        });
  }

  @Test
  void untilItIsComparedNoWholeCopyIsBuiltFromIt() {
    play(
        scene -> {
          String lost = scene.holder("row");
          String second = heirOf(scene.holder("memory"));
          AtomicInteger sent = new AtomicInteger();
          restartWith(
              scene,
              heirOf(lost),
              copy ->
                  Plant.intercept(
                      Copy.class,
                      refusing(copy, "lookup", new AtomicBoolean(true)),
                      "scan",
                      (scan, arguments) -> {
                        sent.addAndGet(((Scan) arguments[0]).ordered() ? 1 : 0);
                        return scan.get();
                      }));
          scene.archive(shard(scene).released());
          scene.clock.sleep(A_WHILE);
          loseInMidWrite(scene, lost);
          scene.awaitApplied();

          List<String> engines = new ArrayList<>(scene.table().copies());
          engines.add("memory");
          scene.writes.run(new Command.SetEngines(scene.table().id(), engines), Scene.WAIT);
          scene.clock.sleep(A_WHILE);

          assertThat(conditionOn(scene, second)).isEqualTo(HealthCalls.Condition.SERVING);
          assertThat(conditionOn(scene, heirOf(lost))).isEqualTo(HealthCalls.Condition.LATEST_ONLY);
          assertThat(sent).hasValue(0);
        });
  }

  @Test
  void untilItIsComparedItsEngineHasNoVoteInACheck() {
    play(
        scene -> {
          String lost = scene.holder("column");
          loseWithNoComparison(scene, lost);
          assertThat(scene.table().engines())
              .filteredOn(it -> !new FamilyVotes(scene.peers).hasVote(it, scene.table(), 0))
              .containsExactly("column");

          FamilyVotes ofARunningCheck = new FamilyVotes(scene.peers);
          scene.restart(heirOf(lost), Scene.Setup.USUAL);
          awaitStrikeOff(scene, lost);
          assertThat(ofARunningCheck.hasVote("column", scene.table(), 0)).isFalse();
          assertThat(new FamilyVotes(scene.peers).hasVote("column", scene.table(), 0)).isTrue();
        });
  }

  private static void loseWithNoComparison(Scene scene, String lost) {
    restartWith(scene, heirOf(lost), copy -> refusing(copy, "lookup", new AtomicBoolean(true)));
    loseInMidWrite(scene, lost);
    scene.awaitApplied();
  }

  private static Copy refusing(Copy copy, String call, AtomicBoolean isRefusing) {
    return refusing(Copy.class, copy, call, isRefusing);
  }

  private static <T> T refusing(Class<T> type, T real, String call, AtomicBoolean isRefusing) {
    return Plant.intercept(
        type,
        real,
        call,
        (work, _) -> {
          if (isRefusing.get()) {
            throw SqlState.UNAVAILABLE.error("not yet");
          }
          return work.get();
        });
  }

  private static HealthCalls.Condition conditionOn(Scene scene, String node) {
    Node holder = scene.catalog.state().nodes().get(node);
    return Futures.join(scene.peers.call(holder, HealthCalls.REPORT, Done.DONE, Scene.WAIT))
        .copies()
        .get(copyId(scene))
        .condition();
  }

  private static LiveCopies liveCopies(Scene scene) {
    return new LiveCopies(scene.peers, null, Scene.WAIT, MemoryBudget.unlimited(), () -> {});
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 6));
  }

  /** One or two copies are lost, and their successors and sources then fail at random moments. */
  @ParameterizedTest
  @MethodSource("seeds")
  void whateverHappensMeanwhileEveryCopyEndsWithEachVersionOnce(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    play(
        seed % 2 == 0 ? CROWDED : SupervisorSettings.STANDARD,
        scene -> {
          List<String> expected = new ArrayList<>(scene.versions("", true));
          List<String> holders = shard(scene).holders();
          List<String> lost =
              random.ints(2, 0, holders.size()).mapToObj(holders::get).distinct().toList();
          List<String> others =
              scene.engineNodes().stream().filter(it -> !lost.contains(it)).toList();
          lost.forEach(node -> restartWith(scene, heirOf(node), it -> slowly(scene, it, random)));
          lost.forEach(node -> scene.node(node).process.pause());
          for (int step = 0; step < 30; step++) {
            int from = random.nextInt(KEYS.size() - 500);
            List<String> keys = KEYS.subList(from, from + (random.nextBoolean() ? 3 : 500));
            long delta = scene.upsert(keys, 100);
            keys.forEach(key -> expected.add(key + "@" + delta));
            scene.clock.sleep(Duration.ofMillis(random.nextInt(3000)));
            String heir = heirOf(lost.get(random.nextInt(lost.size())));
            switch (random.nextInt(12)) {
              case 0, 1 -> restartWith(scene, heir, it -> slowly(scene, it, random));
              case 2 -> scene.restart(others.get(random.nextInt(others.size())), Scene.Setup.USUAL);
              case 3 -> scene.archive(shard(scene).released());
              case 4, 5 -> assertSame(scene.versions("", random.nextBoolean()), expected);
              case 6 -> {
                if (step > 20) {
                  scene.restart(lost.getFirst(), Scene.Setup.USUAL);
                }
              }
              default -> {}
            }
          }
          scene.await(() -> shard(scene).holders().size() == holders.size());
          shard(scene).holders().forEach(it -> scene.restart(it, Scene.Setup.USUAL));

          for (String holder : shard(scene).holders()) {
            assertSame(scene.versions(holder, true), expected);
            assertSame(scene.versions(holder, false), expected);
          }
        });
  }

  private static void assertSame(List<String> found, List<String> expected) {
    assertThat(found.stream().sorted().toList()).isEqualTo(expected.stream().sorted().toList());
  }

  /** Leaves time for a fault before, within and after each step of adding the history. */
  private static Copy slowly(Scene scene, Copy copy, SplittableRandom random) {
    Runnable pause = () -> scene.clock.sleep(Duration.ofMillis(random.nextInt(4000)));
    return Plant.intercept(
        Copy.class,
        copy,
        "addHistory",
        (add, arguments) -> {
          pause.run();
          arguments[1] = ((BatchCursor) arguments[1]).beforeEnd(pause);
          Object added = add.get();
          pause.run();
          return added;
        });
  }

  /** Dropped versions stay in its files, as they do until a merge is worth its cost. */
  private static Copy unmerged(Copy copy) {
    return Plant.intercept(Copy.class, copy, "maintain", (_, _) -> false);
  }

  /** As while its checkpoint gives way to writes. */
  private static Copy lateToDrop(Copy copy, BooleanSupplier isLate) {
    return Plant.intercept(
        Copy.class, copy, "dropHistory", (drop, _) -> isLate.getAsBoolean() ? copy : drop.get());
  }

  private static Copy holdingHistory(
      Scene scene, Copy copy, AtomicBoolean isFetching, AtomicBoolean mayEnd) {
    return Plant.intercept(
        Copy.class,
        copy,
        "addHistory",
        (add, _) -> {
          isFetching.set(true);
          scene.await(mayEnd::get);
          return add.get();
        });
  }

  /** Restarts a node with something between its host and each copy. */
  private static void restartWith(Scene scene, String node, UnaryOperator<Copy> wrap) {
    scene.hostEngine = engine -> wrapping("open", wrapping("restore", engine, wrap), wrap);
    scene.restart(node, Scene.Setup.USUAL);
    scene.clock.sleep(Duration.ofSeconds(1));
    scene.hostEngine = engine -> engine;
  }

  private static Engine wrapping(String maker, Engine engine, UnaryOperator<Copy> wrap) {
    return Plant.intercept(Engine.class, engine, maker, (make, _) -> wrap.apply((Copy) make.get()));
  }

  private static RangeCalls.Lookup lookupOfFirstRow(Scene scene, long delta, boolean byIndex) {
    Scan scan =
        Scan.history(delta, delta, scene.table().everyValueId())
            .within(KeyRange.startingWith(Rows.keys(BUSY).get(0)));
    Route route = new Route(copyId(scene), delta, _ -> true, Route.FOR_SCANS, Scene.WAIT);
    try (BatchCursor rows = VersionScan.open(scene.peers, route, scan)) {
      Batch row = rows.next();
      IndexKey key = scene.table().indexKeys().getFirst();
      RangeCalls.ByIndex index =
          byIndex ? RangeCalls.ByIndex.of(key, key.hashes(row, scene.table().schema())) : null;
      return new RangeCalls.Lookup(
          scene.table().id(), scan, index, new int[] {0}, new long[] {delta});
    }
  }

  private static RangeCalls.Found ask(Scene scene, String node, RangeCalls.Lookup lookup) {
    return Futures.join(
        scene.peers.call(
            scene.catalog.state().nodes().get(node), RangeCalls.LOOKUP, lookup, Scene.WAIT));
  }

  private static void awaitRelease(Scene scene) {
    scene.await(() -> shard(scene).pending().isEmpty());
  }

  private static CopyId copyId(Scene scene) {
    return new CopyId(scene.table().id(), 0);
  }

  private static void awaitStrikeOff(Scene scene, String lost) {
    scene.await(() -> !shard(scene).holders().contains(lost));
  }
}
