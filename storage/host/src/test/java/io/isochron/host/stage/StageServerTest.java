package io.isochron.host.stage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.client.CatalogClient;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Staged;
import io.isochron.catalog.wire.Followed;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.host.follow.Deletions;
import io.isochron.host.follow.FollowedLog;
import io.isochron.memorycatalog.MemoryLog;
import io.isochron.nodeapi.DerivedStreams;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.StageCalls;
import io.isochron.nodeapi.StagedChunk;
import io.isochron.rpc.Network;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimNetwork;
import io.isochron.testkit.sim.SimProcess;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StageServerTest {
  private static final int CHUNK_BYTES = 1000;
  private static final long WRITE = 99;
  private static final CopyId SHARD = new CopyId(1, 0);
  private static final Duration ANY_TIME = Duration.ofMinutes(1);

  /** An engine node's surroundings. */
  private record Here(
      Scheduler clock,
      Network network,
      Catalog catalog,
      Network peer,
      MemoryLog log,
      SimDisk hostDisk) {
    long termOnDisk() {
      return FollowedLog.read(hostDisk.mount()).orElse(Followed.NOTHING).lineage().term();
    }

    /** Has a new leader log an entry after the write began, by which it is over. */
    void endWriteInTerm(long term) {
      while (catalog.state().index() <= WRITE) {
        Request start =
            new Request.Start(
                "peer", catalog.state().nodes().get("peer").boot(), catalog.state().index(), 0);
        Entry entry = new Entry(clock.now(), start);
        Futures.join(log.append(catalog.state().index() < WRITE ? entry : entry.beginning(term)))
            .accepted();
        Futures.join(catalog.fresh(ANY_TIME));
      }
    }

    Stages start(SimDisk disk) {
      FollowedLog followed = new FollowedLog(catalog, clock, hostDisk.mount());
      Deletions deletions = new Deletions(catalog, clock, followed, () -> false);
      deletions.start();
      return new Stages(
          catalog,
          clock,
          disk.mount(),
          deletions,
          new StageLimits(0, 0, 1 << 20, 0),
          new MemoryBudget(0));
    }
  }

  private final SimDisk disk = new SimDisk(0);

  @Test
  void chunksThatOutrunTheDiskAreRefusedUntilItHasCaughtUp() {
    simulate(
        here -> {
          Stages stages = here.start(disk);
          StageFetcher fetcher =
              new StageFetcher(new Peers(here.catalog, here.network, here.clock), stages);
          new StageServer(
                  here.catalog, here.clock, stages, fetcher, new MemoryBudget(4 * CHUNK_BYTES))
              .serve(here.network);

          List<CompletableFuture<StageCalls.Stored>> burst =
              IntStream.range(0, 200).mapToObj(sequence -> send(here.network, sequence)).toList();
          here.clock.sleep(Duration.ofSeconds(2));

          assertThat(burst).anyMatch(CompletableFuture::isCompletedExceptionally);
          assertThat(Futures.join(send(here.network, 200))).isEqualTo(new StageCalls.Stored(0));
        });
  }

  @Test
  void aSealedStageTakesNoMoreChunksButThoseThatSettleIt() {
    simulate(
        here -> {
          Stages stages = here.start(disk);
          StageFetcher fetcher =
              new StageFetcher(new Peers(here.catalog, here.network, here.clock), stages);
          new StageServer(here.catalog, here.clock, stages, fetcher, new MemoryBudget(1 << 20))
              .serve(here.network);
          Futures.join(send(here.network, 0));
          Staged staged = new Staged(SHARD.table(), SHARD.shard(), chunk(0).manifest());
          StageCalls.Seal seal = new StageCalls.Seal(WRITE, List.of(staged), Set.of());
          assertThat(
                  Futures.join(here.network.call("here", StageCalls.SEAL, seal, ANY_TIME)).shards())
              .containsExactly(SHARD);

          Futures.join(send(here.network, 0));
          assertThatThrownBy(() -> Futures.join(send(here.network, 1)))
              .hasMessageContaining("sealed");
          assertThat(stages.obtain(WRITE).shard(SHARD).matches(staged.manifest())).isTrue();

          StagedChunk settled =
              new StagedChunk(
                  SHARD, new StagedChunk.Place(DerivedStreams.of(1), 0), 0, 1, new byte[1]);
          Futures.join(
              here.network.call(
                  "here",
                  StageCalls.STAGE,
                  new StageCalls.Chunks(WRITE, List.of(settled)),
                  ANY_TIME));
          assertThat(stages.obtain(WRITE).shard(SHARD).entries()).hasSize(2);
        });
  }

  @ParameterizedTest(name = "its chunk: {0}")
  @ValueSource(booleans = {true, false})
  void aFormerGatewaysLateSettlementDoesNotSpoilASettledStage(boolean sendsChunk) {
    simulate(
        here -> {
          Stages stages = here.start(disk);
          StageFetcher fetcher =
              new StageFetcher(new Peers(here.catalog, here.network, here.clock), stages);
          new StageServer(here.catalog, here.clock, stages, fetcher, new MemoryBudget(1 << 20))
              .serve(here.network);
          StagedChunk own = settling(0);
          StagedChunk late = settling(1);
          Futures.join(send(here.network, own));
          assertThat(Futures.join(seal(here.network, own)).shards()).containsExactly(SHARD);

          var _ = sendsChunk ? send(here.network, late) : seal(here.network, late);
          here.clock.sleep(Duration.ofSeconds(1));

          assertThat(stages.obtain(WRITE).shard(SHARD).matches(own.manifest())).isTrue();
        });
  }

  private static StagedChunk settling(int number) {
    return new StagedChunk(
        SHARD, new StagedChunk.Place(DerivedStreams.of(1), number), 0, 1, new byte[1 + number]);
  }

  private static CompletableFuture<StageCalls.Stored> send(Network network, StagedChunk chunk) {
    return network.call(
        "here", StageCalls.STAGE, new StageCalls.Chunks(WRITE, List.of(chunk)), ANY_TIME);
  }

  private static CompletableFuture<StageCalls.Sealed> seal(Network network, StagedChunk only) {
    Staged staged = new Staged(SHARD.table(), SHARD.shard(), only.manifest());
    return network.call(
        "here", StageCalls.SEAL, new StageCalls.Seal(WRITE, List.of(staged), Set.of()), ANY_TIME);
  }

  @Test
  void aLargeChunkIsFetchedAloneSoThatItsReplyIsNoLargerThanItsMessageWas() {
    simulate(
        here -> {
          Stages stages = here.start(disk);
          StageFetcher fetcher =
              new StageFetcher(new Peers(here.catalog, here.network, here.clock), stages);
          new StageServer(here.catalog, here.clock, stages, fetcher, new MemoryBudget(1 << 20))
              .serve(here.network);
          int bytes = 2 * StageCalls.FETCH_BYTES;
          StagedChunk large = new StagedChunk(SHARD, chunk(1).place(), 1, bytes, new byte[bytes]);
          stages.obtain(WRITE).store(List.of(chunk(0), large), _ -> false);

          Set<StagedChunk.Place> held = new TreeSet<>();
          for (StagedChunk next : List.of(chunk(0), large)) {
            StageCalls.Fetch fetch = new StageCalls.Fetch(WRITE, SHARD, Manifest.EMPTY, held);
            assertThat(
                    Futures.join(here.network.call("here", StageCalls.FETCH, fetch, ANY_TIME))
                        .chunks())
                .extracting(StagedChunk::place)
                .containsExactly(next.place());
            held.add(next.place());
          }
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStageGoesOnlyOnceTheDiskSaysInWhichTermUnlessItIsFull(boolean isFull) {
    simulate(
        here -> {
          store(here.start(disk), 0);
          here.hostDisk.capacity(isFull ? 0 : Long.MAX_VALUE);
          here.endWriteInTerm(7);
          here.clock.sleep(Duration.ofSeconds(30));

          assertThat(disk.files()).isEmpty();
          here.hostDisk.powerLoss();
          assertThat(here.termOnDisk()).isEqualTo(isFull ? 0 : 7);
        });
  }

  @Test
  void aStartThatDeletesAStageSaysInWhichTermToo() {
    simulate(
        here -> {
          here.endWriteInTerm(7);
          disk.mount().create(WRITE + ".1.1").close();
          here.start(disk);
          here.clock.sleep(Duration.ofSeconds(1));

          assertThat(disk.files()).isEmpty();
          assertThat(here.termOnDisk()).isEqualTo(7);
        });
  }

  @Test
  void strayFilesAreLeftAloneAtAStart() {
    simulate(
        here -> {
          store(here.start(disk), 0);
          List<String> strays = List.of(".DS_Store", "1.1.1.bak", "9".repeat(20) + ".1.1", "core");
          strays.forEach(name -> disk.mount().create(name).close());

          assertThat(here.start(disk).obtain(WRITE).shard(SHARD).entries()).hasSize(1);
          assertThat(disk.mount().list()).containsAll(strays);
        });
  }

  @Test
  void retriesOnAFullDiskLeaveNoFilesBehindAndLoseNoChunk() {
    simulate(
        here -> {
          Stages stages = here.start(disk);
          store(stages, 0);
          for (int retry = 0; retry < 20; retry++) {
            disk.capacity(disk.usedBytes() + CHUNK_BYTES / 2);
            assertDiskFull(() -> store(stages, 1));
          }
          assertThat(disk.files()).hasSize(1);

          disk.capacity(Long.MAX_VALUE);
          store(stages, 1);
          stages.obtain(WRITE).seal();
          disk.powerLoss();
          assertThat(here.start(disk).obtain(WRITE).shard(SHARD).entries()).hasSize(2);
        });
  }

  @Test
  void aFetchThatHasNoRoomBlamesThisDiskAndNotThePeers() {
    simulate(
        here -> {
          here.peer.serve(
              StageCalls.FETCH,
              _ ->
                  CompletableFuture.completedFuture(
                      new StageCalls.Chunks(WRITE, List.of(chunk(0)))));
          HealthCalls.answerPings(here.peer, here.catalog);
          Stages stages = here.start(disk);
          StageFetcher fetcher =
              new StageFetcher(new Peers(here.catalog, here.network, here.clock), stages);
          disk.capacity(0);

          assertDiskFull(() -> fetcher.seal(WRITE, SHARD, chunk(0).manifest()));
          assertThat(disk.files()).isEmpty();
        });
  }

  private static void assertDiskFull(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            IsochronException.class, e -> assertThat(e.state()).isEqualTo(SqlState.DISK_FULL));
  }

  private static void simulate(Consumer<Here> body) {
    SimWorld world = new SimWorld(1);
    world.run(
        ANY_TIME,
        clock -> {
          SimNetwork wires = new SimNetwork(world);
          Network network = wires.attach((SimProcess) clock, "here");
          MemoryLog log =
              MemoryLog.serve(
                  "catalog",
                  network,
                  clock,
                  new SimDisk(0).mount(),
                  List.of(
                      Node.of("row", "row", "here", "here"),
                      Node.of("peer", "row", "peer", "peer")));
          Catalog catalog = CatalogClient.join(network, clock, List.of("here"), "row", null);
          body.accept(
              new Here(
                  clock,
                  network,
                  catalog,
                  wires.attach((SimProcess) clock, "peer"),
                  log,
                  new SimDisk(0)));
        });
  }

  private static void store(Stages stages, int sequence) {
    stages.obtain(WRITE).store(List.of(chunk(sequence)), _ -> false);
  }

  private static CompletableFuture<StageCalls.Stored> send(Network network, int sequence) {
    return network.call(
        "here", StageCalls.STAGE, new StageCalls.Chunks(WRITE, List.of(chunk(sequence))), ANY_TIME);
  }

  private static StagedChunk chunk(int sequence) {
    return new StagedChunk(
        SHARD, new StagedChunk.Place(WRITE, sequence), 1, CHUNK_BYTES, new byte[CHUNK_BYTES]);
  }
}
