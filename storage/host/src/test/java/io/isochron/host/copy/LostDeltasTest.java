package io.isochron.host.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.client.CatalogClient;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.state.Node;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.disk.Disk;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Engine;
import io.isochron.host.follow.FollowedLog;
import io.isochron.memorycatalog.MemoryLog;
import io.isochron.rpc.Network;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimNetwork;
import io.isochron.testkit.sim.SimProcess;
import io.isochron.testkit.sim.SimWorld;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LostDeltasTest {
  private static final CopyId ID = new CopyId(1, 0);
  private static final Duration OUTAGE = Duration.ofMinutes(1);

  /** A fenced copy never serves again if it is the only one. */
  @ParameterizedTest
  @CsvSource({
    "NODE_UNREACHABLE, 0, false",
    "DISK_FULL, 0, false",
    "NODE_UNREACHABLE, 1, true",
    "DAMAGED, 0, true"
  })
  void aCopyThatCannotBeOpenedForAWhileIsJudgedByWhatItHolds(
      SqlState trouble, long applied, boolean fenced) {
    SimWorld world = new SimWorld(1);
    world.run(
        OUTAGE.multipliedBy(2),
        clock -> {
          Copy copy = answering(Copy.class, method -> method.equals("applied") ? applied : null);
          var outage = clock.deadline(OUTAGE);
          Engine engine =
              answering(
                  Engine.class,
                  method -> {
                    if (method.equals("open") && !outage.hasPassed()) {
                      throw trouble.error("not now");
                    }
                    return method.equals("open") ? copy : List.of(ID);
                  });

          Rebuilds rebuilds = undo(recovered(world, clock, (_, _) -> {}), clock, engine);
          assertThat(rebuilds.wasFenced(ID)).isEqualTo(fenced);
        });
  }

  /** The table's one value column is the first. */
  @ParameterizedTest
  @CsvSource({"2, 1, ''", "2, 2, restore", "0, 1, drop"})
  void aCopyThatALostDeltaHadOnlyBegunToShapeIsMadeAgain(long applied, int typed, String remedy) {
    SimWorld world = new SimWorld(1);
    world.run(
        OUTAGE,
        clock -> {
          Map<String, Object> holds =
              Map.of(
                  "applied",
                  applied,
                  "historyFloor",
                  0L,
                  "typedColumns",
                  new int[] {ColumnIds.of(typed, false)},
                  "scan",
                  BatchCursor.of(List.of()));
          Copy copy = answering(Copy.class, holds::get);
          List<String> calls = new ArrayList<>();
          Engine engine =
              answering(
                  Engine.class,
                  method -> {
                    calls.add(method);
                    return method.equals("stored") ? List.of(ID) : copy;
                  });

          assertThat(
                  undo(recovered(world, clock, LostDeltasTest::fillTable), clock, engine)
                      .wasFenced(ID))
              .isFalse();
          calls.removeAll(List.of("stored", "open"));
          assertThat(String.join(" ", calls)).isEqualTo(remedy);
        });
  }

  /** Delta 1 creates it, and delta 2 changes the copy's shard. */
  private static void fillTable(Catalog catalog, Deadline deadline) {
    Column key = new Column(ColumnIds.of(0, false), "id", DataType.BIGINT, true, null);
    Column value = new Column(ColumnIds.of(1, false), "n", DataType.BIGINT, false, null);
    Schema schema = new Schema(List.of(key, value), List.of(key.id()));
    catalog.submit(
        new Command.CreateTable("t", schema, List.of("row", "row"), "ada", null), deadline);
    Command.Claim claim = new Command.Claim(List.of(ID.table()), null, null, false);
    long write = catalog.submit(new Command.Open("ada", claim), deadline).index();
    Command.Rows rows = new Command.Rows(ID.table(), ID.shard(), 1, new byte[1]);
    catalog.submit(new Command.CommitRows(write, List.of(rows), null), deadline);
  }

  private static Rebuilds undo(Catalog catalog, Scheduler clock, Engine engine) {
    Disk disk = new SimDisk(0).mount();
    Rebuilds rebuilds = new Rebuilds(clock, engine, disk.folder("fenced"), null, null);
    HostServices context =
        new HostServices(
            catalog,
            clock,
            engine,
            null,
            null,
            null,
            null,
            null,
            rebuilds,
            null,
            new FollowedLog(catalog, clock, disk),
            null,
            null,
            null,
            null,
            null);
    new LostDeltas(context).undo();
    return rebuilds;
  }

  /** A catalog whose recovery kept only what is given. */
  private static Catalog recovered(
      SimWorld world, Scheduler clock, BiConsumer<Catalog, Deadline> kept) {
    Network network = new SimNetwork(world).attach((SimProcess) clock, "here");
    List<Node> nodes =
        List.of(Node.of("row", "row", "here", "here"), Node.of("peer", "row", "peer", "peer"));
    MemoryLog log = MemoryLog.serve("catalog", network, clock, new SimDisk(0).mount(), nodes);
    try (CatalogClient before = CatalogClient.join(network, clock, List.of("here"), "row", null)) {
      kept.accept(before, clock.deadline(OUTAGE));
    }
    Request recover = new Request.Recover(List.of(), List.of(), List.of(), 0, 1L << 50);
    Futures.join(log.append(Entry.untimed(recover))).accepted();
    return CatalogClient.join(network, clock, List.of("here"), "row", null);
  }

  private static <T> T answering(Class<T> type, Function<String, Object> byMethod) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) -> byMethod.apply(method.getName())));
  }
}
