package io.isochron.testkit.engine;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.LocalDisk;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Copy;
import io.isochron.engine.Engine;
import io.isochron.engine.EngineProvider;
import io.isochron.engine.Scan;
import io.isochron.engine.server.Generation;
import io.isochron.engine.server.Server;
import io.isochron.engine.server.ServerEngine;
import io.isochron.engine.server.ServerProvider;
import io.isochron.engine.server.ServerUrl;
import io.isochron.engine.server.Store;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.tools.Tools;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.ServiceLoader;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * {@link EngineContract} for a plug-in whose copies lie in a real server, which may also lose them
 * or be set back between any two calls. Tests that look at an engine's files are made over here.
 */
public abstract class ServerContract extends EngineContract {
  /** A server is slow, so a test gets only some of its seeds unless this is set. */
  protected static final boolean ALL_SEEDS = Boolean.getBoolean("isochron.contract.full");

  /** The plug-in under test. */
  protected abstract ServerProvider plugin();

  /** A running server, which all the tests share. */
  protected abstract String url();

  /** Each of these takes a copy's rows out of a namespace, in another way. */
  protected abstract List<Consumer<String>> losses();

  /** Saves a namespace, and returns what puts it back, while every connection stays open. */
  protected abstract Runnable backUp(String namespace);

  /** Gives each trial a namespace of its own. */
  private final class Plugged implements EngineProvider {
    final String namespace = ServerEngine.namespace(UUID.randomUUID(), "trial");

    /** Seeded, since a token is written to the disk, and a trial must replay exactly. */
    private final Random tokens = new Random(1);

    @Override
    public String name() {
      return plugin().name();
    }

    @Override
    public Engine open(Disk disk, long memoryBytes) {
      return new ServerEngine(client(), disk, tokens);
    }

    Server client() {
      return plugin().client(ServerUrl.parse(url()), namespace);
    }
  }

  @Override
  protected final EngineProvider provider() {
    return new Plugged();
  }

  @Override
  final int seedCount(int asked) {
    return ALL_SEEDS ? asked : Math.ceilDiv(asked, 6);
  }

  private void inNamespace(int count, BiConsumer<Trial, Plugged> test) {
    seeds(
        count,
        seed -> {
          Plugged plugged = new Plugged();
          try (Trial trial = new Trial(plugged, seed, seed, Trial.AMPLE_MEMORY)) {
            test.accept(trial, plugged);
          }
        });
  }

  @Test
  @Override
  void theServiceLoaderFindsTheEngine() {
    assertThat(ServiceLoader.load(ServerProvider.class).stream().map(it -> it.get().name()))
        .contains(plugin().name());
  }

  @Test
  @Override
  void droppedHistoryGivesItsSpaceBack() {
    inNamespace(
        1,
        (trial, plugged) -> {
          int id = trial.workload.addBytesColumn();
          for (int round = 0; round < 4; round++) {
            trial.apply(trial.workload.addUpserts(3000, _ -> Map.of(id, "x")));
          }
          trial.dropHistory(trial.applied());
          trial.maintainFully();
          Scan all = Scan.history(0, trial.applied());
          assertThat(NumberedRows.count(trial.copy(), all)).isEqualTo(3000);

          Copy replaced = rebuild(trial);
          try (Server server = plugged.client()) {
            ((ServerEngine) trial.engine()).sweep();
            assertThat(NumberedRows.count(replaced, all)).isEqualTo(3000);
            replaced.close();
            ((ServerEngine) trial.engine()).sweep();
            assertThat(server.list()).hasSize(1);
            trial.checkRecovered();
            trial.engine().drop(Trial.ID);
            trial.crash(SimDisk.Crash.PROCESS);
            ((ServerEngine) trial.engine()).sweep();
            assertThat(server.list()).isEmpty();
          }
        });
  }

  @Test
  @Override
  void aFullDiskFailsWritesAndHarmsNothing() {
    trials(
        1,
        trial -> {
          trial.apply(500);
          trial.disk.capacity(trial.disk.usedBytes());
          assertThat(Trial.survives(SqlState.DISK_FULL, () -> rebuild(trial))).isFalse();
          trial.disk.capacity(Long.MAX_VALUE);
          ((ServerEngine) trial.engine()).sweep();
          trial.checkRecovered();
        });
  }

  @Test
  @Override
  void aFlippedBitGivesTheRightAnswerOrDamaged() {
    trials(
        4,
        trial -> {
          trial.apply(300);
          trial.crash(SimDisk.Crash.POWER_LOSS);
          assertThat(trial.disk.flipBit()).isPresent();
          trial.crash(SimDisk.Crash.PROCESS);
          assertThat(Trial.survives(SqlState.DAMAGED, trial::openAfresh)).isFalse();
          trial.restore(trial.applied(), 0, trial.versions(trial.applied(), 0));
          trial.checkRecovered();
        });
  }

  @Test
  void aCopyThatTheServerLosesAnswersNothingUntilItIsRebuilt() {
    for (Consumer<String> loss : losses()) {
      inNamespace(
          1,
          (trial, plugged) -> {
            trial.apply(3000);
            trial.apply(300);
            try (BatchCursor begun = trial.copy().scan(Scan.history(0, trial.applied()))) {
              assertThat(begun.next()).isNotNull();
              loss.accept(plugged.namespace);
              assertRefused(() -> begun.forEach(_ -> {}));
            }
            assertEverythingIsRefused(trial);
            assertThat(Trial.survives(SqlState.DAMAGED, trial::openAfresh)).isFalse();
            rebuild(trial).close();
            trial.checkRecovered();
          });
    }
  }

  @Test
  void aServerThatIsSetBackAnswersNothingUntilItHasCaughtUp() {
    inNamespace(
        2,
        (trial, plugged) -> {
          trial.apply(1000);
          long saved = trial.applied();
          Runnable restore = backUp(plugged.namespace);
          trial.apply(1000);
          restore.run();
          assertEverythingIsRefused(trial);

          try (Copy reopened = trial.engine().open(Trial.ID)) {
            assertThat(reopened.applied()).isEqualTo(saved);
            trial.reader.checkAll(reopened, 0, saved);
            while (reopened.applied() < trial.workload.last()) {
              Workload.Delta next = requireNonNull(trial.workload.after(reopened.applied()));
              reopened.apply(next.number(), next.schema(), BatchCursor.of(next.batches()));
            }
            trial.reader.checkAll(reopened, 0, reopened.applied());
          }
        });
  }

  @Test
  void aColumnThatCameAndWentAmongSmallDeltasKeepsItsValuesAndIsNeverTyped() {
    Column narrow = new Column(ColumnIds.of(2, false), "a", DataType.SMALLINT, false, null);
    Column wide = new Column(narrow.id(), "a", DataType.BIGINT, false, null);
    List<Column> spares = new ArrayList<>(List.of(narrow, wide));
    for (int nth = 3; nth < 9; nth++) {
      spares.add(new Column(ColumnIds.of(nth, false), "a", DataType.BIGINT, false, null));
    }
    Column key = NumberedRows.SCHEMA.keyColumns().getFirst();
    LongFunction<Column> spareAt = delta -> spares.get((int) Math.min(delta, spares.size()) - 1);
    LongFunction<Schema> schemas =
        delta -> NumberedRows.SCHEMA.withColumns(List.of(key, spareAt.apply(delta)));
    List<Copy.Delta> deltas = new ArrayList<>();
    for (long delta = 1; delta <= spares.size(); delta++) {
      Batch row =
          requireNonNull(NumberedRows.upserts(LongStream.of(delta)).next())
              .without(NumberedRows.FILLER)
              .with(spareAt.apply(delta).id(), LongVector.filled((delta - 1) << 40, 1));
      deltas.add(new Copy.Delta(delta, row));
    }
    try (Engine engine = provider().open(new SimDisk(0).mount(), 0)) {
      try (Copy copy = engine.open(Trial.ID)) {
        copy.applyAcross(_ -> schemas.apply(1), deltas.subList(0, 1));
        copy.applyAcross(schemas, deltas.subList(1, 5));
        copy.applyAcross(schemas, deltas.subList(5, deltas.size()));
      }
      try (Copy copy = engine.open(Trial.ID)) {
        assertThat(Arrays.stream(copy.typedColumns()))
            .isSubsetOf(narrow.id(), spares.getLast().id());
        for (long delta = 1; delta <= spares.size(); delta++) {
          int id = spareAt.apply(delta).id();
          assertThat(Cells.drain(copy.scan(Scan.history(0, delta, id))).getLast())
              .containsEntry(id, (delta - 1) << 40);
        }
      }
    }
  }

  @Test
  void aBackupFromBeforeARebuildNeverPassesForTheCopy() {
    inNamespace(
        1,
        (trial, plugged) -> {
          trial.apply(100);
          Runnable restore = backUp(plugged.namespace);
          rebuild(trial).close();
          restore.run();
          assertEverythingIsRefused(trial);
          assertThat(Trial.survives(SqlState.DAMAGED, trial::openAfresh)).isFalse();
        });
  }

  @Test
  void aLookupInAStateFromBeforeARecoveryIsRefusedThoughTheServerIsRestoredAtOnce() {
    readJustBeforeARestore(copy -> NumberedRows.writers(copy, 2, 15));
  }

  @Test
  void aScanInAStateFromBeforeARecoveryIsRefusedThoughTheServerIsRestoredAtOnce() {
    readJustBeforeARestore(
        copy -> {
          try (BatchCursor rows = copy.scan(Scan.at(2))) {
            rows.next();
          }
        });
  }

  /** The server has a delta 2 that a recovery lost, until the node next asks for its token. */
  private void readJustBeforeARestore(Consumer<Copy> read) {
    AtomicReference<String> namespace = new AtomicReference<>();
    Queue<Runnable> beforeAsking = new ArrayDeque<>();
    Function<String, Server> clients =
        name -> {
          namespace.set(name);
          return new Intercepted(plugin().client(ServerUrl.parse(url()), name), beforeAsking);
        };
    Disk disk = new SimDisk(0).mount();
    String node = UUID.randomUUID().toString();
    Runnable toLostDelta;
    try (ServerEngine engine = ServerEngine.ofNode(clients, disk, node, 1);
        Copy copy = engine.open(Trial.ID)) {
      NumberedRows.apply(copy, NumberedRows.upserts(LongStream.range(0, 10)));
      try (Server bare = clients.apply(namespace.get())) {
        assumeTrue(bare.writer().isPresent(), "this server keeps no token");
      }
      Runnable toFirstDelta = backUp(namespace.get());
      NumberedRows.apply(copy, NumberedRows.upserts(LongStream.range(10, 20)));
      toLostDelta = backUp(namespace.get());
      toFirstDelta.run();
    }
    try (ServerEngine recovered = ServerEngine.ofNode(clients, disk, node, 1)) {
      recovered.disownEarlierStates();
      try (Copy copy = recovered.open(Trial.ID)) {
        NumberedRows.apply(copy, NumberedRows.upserts(LongStream.range(20, 50)));
        beforeAsking.add(backUp(namespace.get()));
        toLostDelta.run();
        assertRefused(() -> read.accept(copy));
      }
      try (Copy reopened = recovered.open(Trial.ID)) {
        assertThat(NumberedRows.count(reopened, Scan.at(2))).isEqualTo(40);
      }
    }
  }

  /**
   * The server is set back between the snapshot's look at the token and its write. The original has
   * sent that delta too, and neither lives to look again.
   */
  @Test
  void aDeltaThatASnapshotWroteBesideTheSharedTokenIsNotTheNodesOwn(@TempDir Path folder)
      throws IOException {
    UUID cluster = UUID.randomUUID();
    AtomicReference<String> namespace = new AtomicReference<>();
    Function<String, Server> clients =
        name -> {
          namespace.set(name);
          return plugin().client(ServerUrl.parse(url()), name);
        };
    Function<String, ServerEngine> start =
        name -> ServerEngine.ofNode(clients, new LocalDisk(folder.resolve(name), cluster), "n", 1);
    String shared;
    try (ServerEngine original = start.apply("original");
        Copy copy = original.open(Trial.ID);
        Server bare = clients.apply(namespace.get())) {
      NumberedRows.apply(copy, NumberedRows.upserts(LongStream.range(0, 10)));
      assumeTrue(bare.writer().isPresent(), "this server keeps no token");
      shared = bare.writer().orElseThrow();
      Tools.run(folder, List.of("cp", "-a", "original", "snapshot"));
      Runnable setBack = backUp(namespace.get());
      NumberedRows.apply(copy, NumberedRows.upserts(LongStream.range(10, 15)));
      setBack.run();
    }
    try (ServerEngine snapshot = start.apply("snapshot");
        Copy copy = snapshot.open(Trial.ID);
        Server bare = clients.apply(namespace.get())) {
      NumberedRows.apply(copy, NumberedRows.upserts(LongStream.range(10, 20)));
      assertThat(bare.replaceWriter(bare.writer().orElseThrow(), shared)).isTrue();
    }
    try (ServerEngine original = start.apply("original")) {
      assertThatThrownBy(() -> original.open(Trial.ID))
          .hasMessageContaining("a delta that this node has not written");
    }
  }

  /** Nothing tells a snapshot of whole disks from them, so it has the node's claims and tokens. */
  @Test
  void ofANodeAndItsSnapshotOnlyTheFirstToWriteKeepsTheCopy(@TempDir Path folder)
      throws IOException {
    UUID cluster = UUID.randomUUID();
    Function<String, ServerEngine> start =
        name ->
            ServerEngine.ofNode(
                namespace -> plugin().client(ServerUrl.parse(url()), namespace),
                new LocalDisk(folder.resolve(name), cluster),
                "node",
                1);
    try (ServerEngine original = start.apply("original");
        Copy overtaken = original.open(Trial.ID)) {
      NumberedRows.apply(overtaken, NumberedRows.upserts(LongStream.range(0, 10)));
      Tools.run(folder, List.of("cp", "-a", "original", "snapshot"));
      try (ServerEngine snapshot = start.apply("snapshot");
          Copy kept = snapshot.open(Trial.ID)) {
        NumberedRows.apply(kept, NumberedRows.upserts(LongStream.range(0, 20)));

        assertRefused(() -> NumberedRows.count(overtaken, Scan.at(1)));
        assertRefused(() -> NumberedRows.apply(overtaken, NumberedRows.upserts(LongStream.of(99))));
        original.drop(Trial.ID);
        try (Copy rebuilt = original.open(Trial.ID)) {
          NumberedRows.apply(rebuilt, NumberedRows.upserts(LongStream.range(0, 5)));
          original.sweep();
          snapshot.sweep();
          assertThat(NumberedRows.count(rebuilt, Scan.at(1))).isEqualTo(5);
        }
        assertThat(NumberedRows.count(kept, Scan.at(2))).isEqualTo(20);
      }
    }
  }

  /** A client that runs what is queued whenever it is asked for the token. */
  private record Intercepted(Server server, Queue<Runnable> beforeAsking) implements Server {
    @Override
    public Optional<String> writer() {
      Optional.ofNullable(beforeAsking.poll()).ifPresent(Runnable::run);
      return server.writer();
    }

    @Override
    public boolean replaceWriter(@Nullable String expected, String next) {
      return server.replaceWriter(expected, next);
    }

    @Override
    public void check() {
      server.check();
    }

    @Override
    public List<Generation> list() {
      return server.list();
    }

    @Override
    public Store create(Generation generation, Schema schema) {
      return server.create(generation, schema);
    }

    @Override
    public Store open(Generation generation) {
      return server.open(generation);
    }

    @Override
    public void drop(Generation generation) {
      server.drop(generation);
    }

    @Override
    public void close() {
      server.close();
    }
  }

  /** After a recovery of the catalog, a delta's number may stand for other changes. */
  @Test
  void aDeltaThatBrokeOffLeavesNothingForItsSuccessor() {
    trials(
        1,
        trial -> {
          trial.apply(100);
          Workload.Delta next = trial.next(10);
          Workload.Delta lost = new Workload(trial.seed).addRandom(2000);
          Iterator<Batch> sent =
              Stream.generate(() -> lost.batches().getFirst().project(ColumnIds.KEY, ColumnIds.OP))
                  .limit(3)
                  .iterator();
          BatchCursor breakingOff =
              () -> {
                if (!sent.hasNext()) {
                  throw SqlState.NODE_UNREACHABLE.error("the peer is gone");
                }
                return sent.next();
              };
          assertThatThrownBy(() -> trial.apply(next, breakingOff)).hasMessage("the peer is gone");
          trial.restart(SimDisk.Crash.PROCESS);
          trial.checkRecovered();
        });
  }

  @Test
  void aKeyWithMoreHistoryThanFitsInABatchIsScannedWhole() {
    trials(
        1,
        trial -> {
          int id = trial.workload.addBytesColumn();
          for (int round = 0; round < 12; round++) {
            trial.apply(
                trial.workload.addUpserts(2, _ -> Map.of(id, trial.workload.noise(500_000))));
          }
          trial.reader.check(trial.copy(), Scan.history(0, trial.applied(), id), 0);
        });
  }

  /** Returns the earlier instance. */
  private static Copy rebuild(Trial trial) {
    long last = trial.workload.last();
    return trial.restore(last, trial.floor(), trial.versions(last, trial.floor())).orElseThrow();
  }

  private static void assertEverythingIsRefused(Trial trial) {
    Copy copy = trial.copy();
    long applied = trial.applied();
    assertRefused(() -> trial.reader.checkLookup(copy, applied, 20));
    assertRefused(() -> trial.reader.check(copy, Scan.history(0, applied), 0));
    assertRefused(copy::verify);
    assertRefused(() -> trial.apply(10));
  }

  private static void assertRefused(Runnable call) {
    assertThatThrownBy(call::run)
        .isInstanceOfSatisfying(
            IsochronException.class,
            error -> assertThat(error.state()).isIn(SqlState.DAMAGED, SqlState.NODE_UNREACHABLE));
  }
}
