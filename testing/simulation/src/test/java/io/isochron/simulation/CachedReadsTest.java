package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Node;
import io.isochron.coordinator.read.ReadOptions;
import io.isochron.coordinator.read.Scrub;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.run.Futures;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.ReadCalls;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import io.isochron.testkit.sim.SimProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a gateway answers by itself, and when it asks an engine. All keys are of one shard. */
class CachedReadsTest {
  private static final ReadOptions ANY_ENGINE = new ReadOptions(null, Scene.WAIT);
  private static final List<String> KEYS = Scene.keys(300);
  private static final String HOT = KEYS.getFirst();

  private final AtomicInteger lookups = new AtomicInteger();

  private void countLookups(Scene scene) {
    scene.network.tap(
        (_, to, method, _) -> {
          if (method.name().equals(ReadCalls.LOOKUP.name()) && to.startsWith("memory")) {
            lookups.incrementAndGet();
          }
        });
  }

  private static StoredRow read(Scene scene, String key, long delta, ReadOptions options) {
    byte[] encoded = Rows.keys(List.of(key)).get(0);
    return Futures.join(scene.reads.cached().lookup(scene.table(), delta, encoded, options));
  }

  private static long versionOf(Scene scene, String key, long delta) {
    return read(scene, key, delta, ANY_ENGINE).sysFrom();
  }

  @Test
  void aSmallChangeOutdatesItsOwnKeysAndNoOthers() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          long first = scene.upsert(KEYS.subList(0, 2), 10);
          KEYS.subList(0, 4).forEach(key -> versionOf(scene, key, first));
          long second = scene.upsert(KEYS.subList(1, 3), 10);
          countLookups(scene);

          assertThat(versionOf(scene, KEYS.get(0), second)).isEqualTo(first);
          assertThat(versionOf(scene, KEYS.get(3), second)).isZero();
          assertThat(lookups).hasValue(0);
          assertThat(versionOf(scene, KEYS.get(1), second)).isEqualTo(second);
          assertThat(versionOf(scene, KEYS.get(2), second)).isEqualTo(second);
          assertThat(versionOf(scene, KEYS.get(1), first)).isEqualTo(first);
          assertThat(versionOf(scene, KEYS.get(2), first)).isZero();
        });
  }

  @Test
  void aChangeThatWasReleasedBetweenTwoReadsIsNotOverlooked() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          versionOf(scene, HOT, scene.upsert(List.of(HOT), 10));
          versionOf(scene, HOT, scene.upsert(KEYS.subList(1, 2), 10));
          long changed = scene.upsert(List.of(HOT), 10);
          scene.await(() -> scene.table().shards().getFirst().released() == changed);
          long last = scene.upsert(KEYS.subList(1, 2), 10);

          assertThat(versionOf(scene, HOT, last)).isEqualTo(changed);
        });
  }

  @Test
  void afterAStagedChangeTheKeysInUseAreReadAgainTogether() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          List<String> used = KEYS.subList(0, 100);
          long first = scene.upsert(KEYS, 100);
          for (int round = 0; round < 2; round++) {
            used.forEach(key -> versionOf(scene, key, first));
          }
          long second = scene.upsert(KEYS.subList(50, 300), 100);
          countLookups(scene);

          assertThat(versionOf(scene, KEYS.get(99), second)).isEqualTo(second);
          scene.clock.sleep(Duration.ofSeconds(3));
          for (int i = 0; i < used.size(); i++) {
            assertThat(versionOf(scene, used.get(i), second)).isEqualTo(i < 50 ? first : second);
          }
          assertThat(lookups).hasValue(2);
        });
  }

  @Test
  void aSessionThatNamesAnEngineAlwaysReachesIt() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          long delta = scene.upsert(List.of(HOT), 10);
          versionOf(scene, HOT, delta);
          countLookups(scene);

          read(scene, HOT, delta, new ReadOptions("memory", Scene.WAIT));
          read(scene, HOT, delta, new ReadOptions("memory", Scene.WAIT));

          assertThat(lookups).hasValue(2);
        });
  }

  @Test
  void aCopyOnThisMachineIsReadInPlaceExceptForKeysThatItHasYetToChange() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          scene.sharesMemory = true;
          scene.restart(scene.holder("memory"), Scene.Setup.USUAL);
          scene.clock.sleep(Duration.ofSeconds(5));
          countLookups(scene);
          for (int round = 0; round < 3; round++) {
            long staged = scene.upsert(KEYS, 100);
            for (String key : KEYS.subList(0, 100)) {
              assertThat(versionOf(scene, key, staged)).isEqualTo(staged);
              scene.clock.sleep(Duration.ofMillis(100));
            }
            long small = scene.upsert(KEYS.subList(100, 101), 10);
            lookups.set(0);

            for (int i = 100; i < KEYS.size(); i++) {
              assertThat(versionOf(scene, KEYS.get(i), small)).isEqualTo(i == 100 ? small : staged);
            }
            scene.clock.sleep(Duration.ofMillis(100)); // A hedge may have overtaken the lookup.
            assertThat(lookups).hasValue(1);
            assertThat(versionOf(scene, KEYS.getLast(), staged - 1)).isLessThan(staged);
          }
        });
  }

  @Test
  void fromACommitToItsApplyOnlyItsOwnKeysAreAskedOfTheNode() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          scene.sharesMemory = true;
          scene.restart(scene.holder("memory"), new Scene.Setup(256 << 20, 5, Plant.NONE));
          scene.clock.sleep(Duration.ofSeconds(5));
          long first = scene.upsert(KEYS, 100);
          scene.clock.sleep(Duration.ofSeconds(90));
          KEYS.subList(0, 20).forEach(key -> versionOf(scene, key, first));
          scene.clock.sleep(Duration.ofSeconds(1));
          long second = scene.upsert(KEYS.subList(0, 100), 6000);
          long small = scene.upsert(KEYS.subList(200, 201), 10);
          long last = scene.upsert(KEYS.subList(50, 150), 6000);
          countLookups(scene);

          for (int i = 0; i < KEYS.size(); i++) {
            assertThat(versionOf(scene, KEYS.get(i), last))
                .isEqualTo(i < 50 ? second : i < 150 ? last : i == 200 ? small : first);
          }
          assertThat(lookups).hasValueBetween(151, 165);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatAFaultyCopyAnsweredIsForgottenWhenItIsFenced(boolean inPlace) {
    readsAreRightAfter(inPlace, scene -> scene.progress.scrub(scene.table().id(), List.of(0)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGatewayThatTheFencerCannotReachForgetsToo(boolean inPlace) {
    readsAreRightAfter(
        inPlace,
        scene -> {
          Network end = scene.network.attach((SimProcess) scene.clock, "fencer");
          scene.network.cut("fencer", "gateway");
          new Scrub(new Peers(scene.catalog, end, scene.clock))
              .compare(scene.catalog.state(), scene.table(), 0);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void gatewaysForgetThoughTheFencerDiesAtOnce(boolean inPlace) {
    readsAreRightAfter(
        inPlace,
        scene -> {
          Node faulty = scene.catalog.state().nodes().get(scene.holder("memory"));
          HealthCalls.Fence fence = new HealthCalls.Fence(new CopyId(scene.table().id(), 0), "");
          Futures.join(scene.peers.call(faulty, HealthCalls.FENCE, fence, Scene.WAIT));
          scene.clock.sleep(Duration.ofSeconds(1));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFenceThatIsLostIsSentAgain(boolean inPlace) {
    readsAreRightAfter(
        inPlace,
        scene -> {
          scrubLosingTheFence(scene);
          scene.network.heal();
          scene.clock.sleep(Duration.ofSeconds(15));
        });
  }

  @Test
  void gatewaysForgetThoughTheFaultyNodeDiesBeforeItHasConfirmedItsFence() {
    readsAreRightAfter(
        false,
        scene -> {
          scrubLosingTheFence(scene);
          KEYS.subList(0, 30)
              .forEach(key -> read(scene, key, scene.catalog.state().lastDelta(), ANY_ENGINE));
          scene.kill(scene.holder("memory"));
          scene.clock.sleep(Duration.ofSeconds(15));
        });
  }

  /** The first fencer stays cut off from the node, as if it had died. */
  @Test
  void theNextLeaderTakesUpAFenceThatWasLost() {
    readsAreRightAfter(
        false,
        scene -> {
          scrubLosingTheFence(scene);
          // Its own scrub then takes minutes to come round.
          IntStream.range(0, 30).forEach(n -> scene.create("other" + n, List.of("row", "column")));
          scene.supervised = true;
          scene.clock.sleep(Duration.ofSeconds(10));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatAFaultyCopyAnsweredIsForgottenWhenItIsLostUncompared(boolean inPlace) {
    readsAreRightAfter(
        inPlace,
        scene -> {
          scene.supervised = false;
          String faulty = scene.holder("memory");
          scene.kill(faulty);
          scene.node(faulty).disk.wipe();
          scene.restart(faulty, Scene.Setup.USUAL);
          scene.clock.sleep(Duration.ofSeconds(5));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatAFaultyCopyAnsweredIsForgottenWhenItIsGivenUpUncompared(boolean inPlace) {
    readsAreRightAfter(
        inPlace,
        scene -> {
          String faulty = scene.holder("memory");
          scene.writes.run(
              new Command.SetEngines(scene.table().id(), List.of("row", "column", "analytic")),
              Scene.WAIT);
          scene.await(() -> !scene.table().shards().getFirst().holders().contains(faulty));
        });
  }

  private static void scrubLosingTheFence(Scene scene) {
    scene.supervised = false;
    Network end = scene.network.attach((SimProcess) scene.clock, "fencer");
    AtomicBoolean isCut = new AtomicBoolean();
    Network cutAtTheFence =
        new Network() {
          @Override
          public <Q, R> CompletableFuture<R> call(
              String address, Method<Q, R> method, Q request, Duration timeout) {
            if (request instanceof HealthCalls.Fence && !isCut.getAndSet(true)) {
              scene.network.cut("fencer", address);
            }
            return end.call(address, method, request, timeout);
          }

          @Override
          public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
            end.serve(method, handler);
          }
        };
    new Scrub(new Peers(scene.catalog, cutAtTheFence, scene.clock))
        .compare(scene.catalog.state(), scene.table(), 0);
  }

  private static void readsAreRightAfter(boolean inPlace, Consumer<Scene> fence) {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          scene.sharesMemory = inPlace;
          scene.restart(
              scene.holder("memory"), new Scene.Setup(256 << 20, 0, Plant.SHARED_STORAGE_BUG));
          scene.clock.sleep(Duration.ofSeconds(5));
          List<String> keys = KEYS.subList(0, 30);
          long delta = scene.upsert(keys, 10);
          scene.awaitApplied();
          Predicate<String> isWhole =
              key -> read(scene, key, delta, ANY_ENGINE).values().length > 10;
          assertThat(keys.stream().filter(isWhole).count()).isLessThan(keys.size());

          scene.await(() -> scene.table().shards().getFirst().released() == delta);
          fence.accept(scene);

          assertThat(keys).allMatch(isWhole);
        });
  }
}
