package io.isochron.host.stage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.client.CatalogClient;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Staged;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.disk.Disk;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.run.Scheduler;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.engine.CopyId;
import io.isochron.host.follow.Deletions;
import io.isochron.host.follow.FollowedLog;
import io.isochron.memorycatalog.MemoryLog;
import io.isochron.nodeapi.DerivedStreams;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.StageCalls;
import io.isochron.nodeapi.StagedChunk;
import io.isochron.rpc.Network;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimNetwork;
import io.isochron.testkit.sim.SimProcess;
import io.isochron.testkit.sim.SimWorld;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Late requests of a gateway whose write another has resumed and settled differently. */
class FormerGatewayTest {
  private static final CopyId SHARD = new CopyId(1, 0);
  private static final Duration ANY_TIME = Duration.ofMinutes(1);
  private static final StagedChunk ROWS = chunk(1, 0, 10);
  private static final StagedChunk SETTLED = chunk(DerivedStreams.of(1), 0, 11);
  private static final StagedChunk LATE = chunk(DerivedStreams.of(1), 1, 12);
  private static final StagedChunk RIVAL = chunk(DerivedStreams.of(1), 0, 13);

  @ParameterizedTest(name = "its peer has the late chunk: {0}")
  @ValueSource(booleans = {true, false})
  void aSealThatWasAlreadyFetchingLeavesASettledStageAlone(boolean peerHasIt) {
    simulate(
        node -> {
          node.send(ROWS);
          CompletableFuture<List<StagedChunk>> answer = new CompletableFuture<>();
          node.peerHas = answer;
          var _ = node.askToSeal(ROWS, LATE);
          Futures.join(node.askedPeer);

          node.send(SETTLED);
          node.seal(ROWS, SETTLED);
          answer.complete(peerHasIt ? List.of(LATE) : List.of());
          node.clock.sleep(ANY_TIME);

          assertThat(node.has(ROWS, SETTLED)).isTrue();
          node.restart();
          assertThat(node.has(ROWS, SETTLED)).isTrue();
        });
  }

  /** The last is the first owner's stream in format 4. */
  @ParameterizedTest
  @ValueSource(longs = {DerivedStreams.FIRST + 1, Long.MAX_VALUE})
  void aLaterOwnersDerivedRowsReplaceThoseThatWereSealed(long formerStream) {
    simulate(
        node -> {
          StagedChunk former = chunk(formerStream, 0, 11);
          StagedChunk[] later = {
            chunk(DerivedStreams.of(9), 0, 12), chunk(DerivedStreams.of(9), 1, 13)
          };
          node.send(ROWS, former);
          node.seal(ROWS, former);
          assertThatThrownBy(() -> node.send(chunk(formerStream, 1, 1)))
              .hasMessageContaining("sealed");

          node.send(later[0]);
          node.send(later[1]);
          Manifest committed = sum(later).plus(sum(ROWS)).plus(DerivedStreams.discardingBefore(9));
          assertThat(node.shard().sealIfWhole(committed)).isTrue();
          assertThatThrownBy(() -> node.send(chunk(DerivedStreams.of(9), 2, 1)))
              .hasMessageContaining("sealed");

          node.restart();
          assertThat(node.shard().entries(committed)).hasSize(3);
        });
  }

  @Test
  void aLateSealRemovesNothingFromAStageThatNeededNoSettling() {
    simulate(
        node -> {
          StagedChunk later = chunk(2, 0, 10);
          node.send(ROWS, later);
          node.seal(ROWS, later);

          assertThat(Futures.join(node.askToSeal(ROWS, LATE)).shards()).isEmpty();
          node.clock.sleep(ANY_TIME);

          assertThat(node.has(ROWS, later)).isTrue();
        });
  }

  @Test
  void noSealLeavesOutAChunkThatIsBeingAppended() {
    simulate(
        node -> {
          node.send(ROWS, SETTLED);
          List<Boolean> sealed = new ArrayList<>();
          node.beforeNewFile = () -> sealed.add(node.shard().sealIfWhole(sum(ROWS, SETTLED)));

          int tooLargeForTheSharedLog = 64 << 10;
          node.send(chunk(DerivedStreams.of(1), 1, tooLargeForTheSharedLog));

          assertThat(sealed).containsExactly(false);
        });
  }

  @Test
  void aChunkThatIsBeingAppendedKeepsItsPlace() {
    simulate(
        node -> {
          List<Boolean> taken = new ArrayList<>();
          node.beforeNewFile =
              () ->
                  Stream.of(RIVAL, SETTLED)
                      .forEach(it -> taken.add(node.shard().expect(it, (_, _) -> true)));

          node.send(SETTLED);

          assertThat(taken).containsExactly(false, true);
        });
  }

  @Test
  void aRestartedNodeKeepsLateChunksOutOfACommittedStage() {
    simulate(
        node -> {
          node.send(ROWS, SETTLED);
          node.seal(ROWS, SETTLED);
          node.commit(ROWS, SETTLED);
          node.restart();

          node.peerHas = CompletableFuture.completedFuture(List.of(LATE));
          assertThat(Futures.join(node.askToSeal(ROWS, LATE)).shards()).isEmpty();
          assertThat(node.has(ROWS, SETTLED)).isTrue();
          assertThatThrownBy(() -> node.send(LATE)).hasMessageContaining("sealed");
          assertThat(node.has(ROWS, SETTLED)).isTrue();
        });
  }

  @Test
  void aNodeThatRestartsBeforeTheCommitTakesMoreRows() {
    simulate(
        node -> {
          node.send(ROWS);
          node.seal(ROWS);
          node.restart();

          StagedChunk later = chunk(2, 0, 10);
          node.send(later);
          node.seal(ROWS, later);
        });
  }

  @ParameterizedTest(name = "after a restart: {0}")
  @ValueSource(booleans = {true, false})
  void aCommitThatNeededNoSettlingIsAppliedWithoutALateSettlement(boolean restarts) {
    simulate(
        node -> {
          node.send(ROWS);
          node.seal(ROWS);
          node.send(LATE);
          node.seal(ROWS, LATE);
          Change change = node.commit(ROWS);
          if (restarts) {
            node.restart();
          }

          assertThat(node.fetcher.complete(SHARD, change).entries(sum(ROWS))).hasSize(1);
        });
  }

  @ParameterizedTest(name = "with a chunk too many: {0}")
  @ValueSource(booleans = {true, false})
  void aCommitRepairsAStageThatTheFormerGatewaySettled(boolean hasSurplus) {
    simulate(
        node -> {
          StagedChunk[] former =
              hasSurplus ? new StagedChunk[] {ROWS, RIVAL, LATE} : new StagedChunk[] {ROWS, RIVAL};
          node.send(former);
          node.seal(former);
          Change change = node.commit(ROWS, SETTLED);
          node.peerHas = CompletableFuture.completedFuture(List.of(ROWS, SETTLED));

          assertThatThrownBy(() -> node.fetcher.complete(SHARD, change))
              .hasMessageContaining("no peer has");
          assertThat(node.fetcher.complete(SHARD, change).matches(change.manifest())).isTrue();
        });
  }

  @Test
  void aStageThatReplacesASealersIsFinalToo() {
    simulate(
        node -> {
          node.peerHas = CompletableFuture.completedFuture(List.of(ROWS, SETTLED));
          node.fetcher.secure(SHARD, node.commit(ROWS, SETTLED));

          assertThatThrownBy(() -> node.send(LATE)).hasMessageContaining("sealed");
        });
  }

  private static StagedChunk chunk(long stream, int sequence, int bytes) {
    return new StagedChunk(
        SHARD, new StagedChunk.Place(stream, sequence), 1, bytes, new byte[bytes]);
  }

  private static Manifest sum(StagedChunk... chunks) {
    return Stream.of(chunks).map(StagedChunk::manifest).reduce(Manifest.EMPTY, Manifest::plus);
  }

  private static Staged staged(StagedChunk... chunks) {
    return new Staged(SHARD.table(), SHARD.shard(), sum(chunks));
  }

  private static void simulate(Consumer<EngineNode> body) {
    SimWorld world = new SimWorld(1);
    world.run(
        ANY_TIME.multipliedBy(5),
        clock -> body.accept(new EngineNode(new SimNetwork(world), (SimProcess) clock)));
  }

  /** The stages of a node with one peer, and an open write. */
  private static final class EngineNode {
    final Scheduler clock;
    final CompletableFuture<Boolean> askedPeer = new CompletableFuture<>();
    CompletableFuture<List<StagedChunk>> peerHas = CompletableFuture.completedFuture(List.of());
    Runnable beforeNewFile = () -> {};
    StageFetcher fetcher;

    private final SimNetwork wires;
    private final Network network;
    private final Catalog catalog;
    private final Boot peer;
    private final long write;
    private final SimDisk disk = new SimDisk(0);
    private Stages stages;
    private int runs;

    EngineNode(SimNetwork wires, SimProcess process) {
      this.wires = wires;
      clock = process;
      network = wires.attach(process, "here");
      MemoryLog.serve(
          "catalog",
          network,
          clock,
          new SimDisk(0).mount(),
          List.of(Node.of("row", "row", "here", "here"), Node.of("peer", "row", "peer", "peer")));
      catalog = CatalogClient.join(network, clock, List.of("here"), "row", null);
      Network peers = wires.attach(process, "peer");
      peer = CatalogClient.join(peers, clock, List.of("here"), "peer", null).boot();
      peers.serve(StageCalls.FETCH, this::fetchFromPeer);

      Column key = new Column(ColumnIds.of(0, false), "key", DataType.BIGINT, true, null);
      Schema schema = new Schema(List.of(key), List.of(key.id()));
      submit(new Command.CreateTable("t", schema, List.of("row", "row"), "ada", null));
      write =
          submit(
              new Command.Open("ada", new Command.Claim(List.of(SHARD.table()), null, null, true)));
      restart();
    }

    private CompletableFuture<StageCalls.Chunks> fetchFromPeer(StageCalls.Fetch request) {
      askedPeer.complete(true);
      return peerHas.thenApply(
          chunks ->
              new StageCalls.Chunks(
                  write,
                  chunks.stream().filter(it -> !request.held().contains(it.place())).toList()));
    }

    private long submit(Command command) {
      long index = catalog.submit(command, clock.deadline(ANY_TIME)).index();
      Futures.join(catalog.fresh(ANY_TIME));
      return index;
    }

    /** Reads the stages back from the disk, and serves them at a new address. */
    void restart() {
      FollowedLog followed = new FollowedLog(catalog, clock, new SimDisk(0).mount());
      stages =
          new Stages(
              catalog,
              clock,
              watched(disk.mount()),
              new Deletions(catalog, clock, followed, () -> false),
              new StageLimits(1 << 20, 0, 1 << 20, 0),
              new MemoryBudget(0));
      fetcher = new StageFetcher(new Peers(catalog, network, clock), stages);
      new StageServer(catalog, clock, stages, fetcher, new MemoryBudget(1 << 20))
          .serve(wires.attach((SimProcess) clock, "run" + ++runs));
    }

    private Disk watched(Disk folder) {
      return (Disk)
          Proxy.newProxyInstance(
              Disk.class.getClassLoader(),
              new Class<?>[] {Disk.class},
              (_, method, arguments) -> {
                if (method.getName().equals("create")) {
                  beforeNewFile.run();
                }
                return method.invoke(folder, arguments);
              });
    }

    ShardStage shard() {
      return stages.obtain(write).shard(SHARD);
    }

    boolean has(StagedChunk... chunks) {
      return shard().matches(sum(chunks));
    }

    void send(StagedChunk... chunks) {
      StageCalls.Chunks request = new StageCalls.Chunks(write, List.of(chunks));
      Futures.join(network.call("run" + runs, StageCalls.STAGE, request, ANY_TIME));
    }

    CompletableFuture<StageCalls.Sealed> askToSeal(StagedChunk... chunks) {
      StageCalls.Seal request = new StageCalls.Seal(write, List.of(staged(chunks)), Set.of());
      return network.call("run" + runs, StageCalls.SEAL, request, ANY_TIME);
    }

    void seal(StagedChunk... chunks) {
      assertThat(Futures.join(askToSeal(chunks)).shards()).containsExactly(SHARD);
    }

    Change commit(StagedChunk... chunks) {
      Command.Seal seal = new Command.Seal(staged(chunks), List.of(catalog.boot(), peer));
      submit(new Command.Commit(write, List.of(seal.staged()), List.of(seal), null));
      return catalog.state().tables().get(SHARD.table()).shards().getFirst().pending().getFirst();
    }
  }
}
