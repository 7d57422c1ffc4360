package io.isochron.catalog.client;

import static io.isochron.catalog.client.SimCatalog.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.feed.Feed;
import io.isochron.catalog.feed.StateDigest;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.CatalogMethods.Known;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.bytes.Format;
import io.isochron.core.run.Scheduler;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.rpc.Method;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedTest {
  private static final Duration LIMIT = Duration.ofHours(1);

  private static List<String> addEngines(Catalog gateway, Scheduler clock, int count) {
    List<String> names = IntStream.range(0, count).mapToObj(n -> "row-" + n).sorted().toList();
    names.forEach(
        name ->
            gateway.submit(
                new Command.AddNode(Node.of(name, "row", name, name)), clock.deadline(PATIENCE)));
    return names;
  }

  @Test
  void aStateLargerThanAnyMessageReachesANodeThatStarts() {
    SimCatalog sim = new SimCatalog(1);
    sim.world.run(
        LIMIT,
        clock -> {
          Catalog gateway = sim.join("gateway-1");
          addEngines(gateway, clock, 2);
          Column key = new Column(ColumnIds.of(0, false), "id", DataType.BIGINT, true, null);
          Schema schema = new Schema(List.of(key), List.of(key.id()));
          gateway.submit(
              new Command.CreateTable("t", schema, List.of("row"), "ada", null),
              clock.deadline(PATIENCE));
          Command.Open open =
              new Command.Open("ada", new Command.Claim(List.of(1), null, null, false));
          List<Command.Rows> rows =
              List.of(new Command.Rows(1, 0, 1, new byte[Method.MAX_MESSAGE_BYTES / 32]));
          for (int i = 0; i < 33; i++) {
            gateway.submit(
                new Command.WriteRows(new Command.OpenLate(open, Long.MAX_VALUE), rows, null),
                clock.deadline(PATIENCE));
          }
          assertThat(sim.join("gateway-2").state().tables().get(1).shards().getFirst().pending())
              .hasSize(33);
        });
  }

  private static int createTable(Catalog gateway, Scheduler clock) {
    Column key = new Column(ColumnIds.of(0, false), "id", DataType.BIGINT, true, null);
    Schema schema = new Schema(List.of(key), List.of(key.id()));
    gateway.submit(
        new Command.CreateTable("t", schema, List.of("row", "row"), "ada", null),
        clock.deadline(PATIENCE));
    return gateway.state().tables().keySet().iterator().next();
  }

  /** The larger rows make a shard's backfill too large for one answer. */
  @ParameterizedTest(name = "{0} bytes")
  @ValueSource(ints = {10, 600_000})
  void aLeafGetsOnlyItsOwnShardsRowsAndTheEarlierOnesOfAShardThatItIsGiven(int bytes) {
    SimCatalog sim = new SimCatalog(1);
    sim.world.run(
        LIMIT,
        clock -> {
          Catalog gateway = sim.join("gateway-1");
          List<String> names = addEngines(gateway, clock, 20);
          List<Catalog> engines = names.stream().map(sim::join).toList();
          int table = createTable(gateway, clock);
          Function<Catalog, Shard> shardOn = it -> it.state().tables().get(table).shards().get(0);
          Consumer<List<String>> moveTo =
              holders -> {
                var move = new Command.Move(table, 0, shardOn.apply(gateway).holders(), holders);
                gateway.submit(new Command.Place(List.of(move)), clock.deadline(PATIENCE));
                clock.sleep(Duration.ofSeconds(1));
              };
          moveTo.accept(List.of(names.get(0), names.get(17)));
          var open = new Command.Open("ada", new Command.Claim(List.of(table), null, null, false));
          byte[] packed = new byte[bytes];
          new Random(1).nextBytes(packed);
          for (int nth = 0; nth < 10; nth++) {
            List<Command.Rows> rows = List.of(new Command.Rows(table, 0, 1, packed));
            gateway.submit(
                new Command.WriteRows(new Command.OpenLate(open, Long.MAX_VALUE), rows, null),
                clock.deadline(PATIENCE));
            clock.sleep(Duration.ofMillis(100));
          }
          Predicate<Catalog> hasRows =
              it ->
                  shardOn.apply(it).pending().stream()
                          .filter(change -> Arrays.equals(change.rows(), packed))
                          .count()
                      == 10;

          assertThat(engines.subList(0, 6)).allMatch(hasRows);
          assertThat(engines.subList(6, 20)).filteredOn(hasRows).containsExactly(engines.get(17));
          StateDigest digest = StateDigest.ofNodesAt(Format.CURRENT);
          assertThat(engines).allMatch(it -> digest.of(it.state()) == digest.of(gateway.state()));

          moveTo.accept(List.of(names.get(17), names.get(18)));
          assertThat(engines.get(18)).matches(hasRows);

          // A leaf takes the place of a parent, and is asked for rows that it never had.
          for (String name : names.subList(0, 6)) {
            Boot boot = gateway.state().nodes().get(name).currentBoot();
            sim.processes.get(name).kill();
            gateway.submit(new Command.Mark(boot, false), clock.deadline(PATIENCE));
          }
          clock.sleep(Duration.ofSeconds(10));
          moveTo.accept(List.of(names.get(18), names.get(19)));
          assertThat(engines.get(19)).matches(hasRows);
        });
  }

  /** It followed another recovery, and would otherwise wait for ever with that state. */
  @Test
  void aNodeThatIsAheadByItsIndexAndBehindByItsStampIsRefused() {
    SimCatalog sim = new SimCatalog(1);
    sim.world.run(
        LIMIT,
        clock -> {
          CatalogState state = sim.join("gateway-1").state();
          Feed feed = new Feed(clock, 1);
          feed.reset(state);
          long ahead = state.index() + 1;
          Instant stamp = state.stampedAt();
          assertThat(feed.after(new Known(state.clusterId(), ahead, stamp.plusMillis(1))))
              .isEmpty();
          assertThatThrownBy(
                  () -> feed.after(new Known(state.clusterId(), ahead, stamp.minusMillis(1))))
              .hasMessageContaining("lost entries");
        });
  }

  @Test
  void theLeaderFeedsOnlyAFewBusyNodesAndTheRestOutliveThem() {
    SimCatalog sim = new SimCatalog(1);
    sim.world.run(
        LIMIT,
        clock -> {
          Catalog gateway = sim.join("gateway-1");
          List<String> names = addEngines(gateway, clock, 60);
          List<Catalog> engines = names.stream().map(sim::join).toList();
          Runnable commitMany =
              () -> IntStream.range(0, 100).forEach(_ -> SimCatalog.commit(gateway, clock, null));
          commitMany.run();

          List<String> polled = new ArrayList<>();
          sim.network.tap(
              (from, _, method, _) -> {
                if (method.equals(CatalogMethods.FEED) && names.indexOf(from) >= 6) {
                  polled.add(from);
                }
              });
          commitMany.run();
          assertThat(polled).hasSizeLessThan(names.size());

          names.subList(0, 6).forEach(name -> sim.processes.get(name).kill());
          commitMany.run();
          clock.sleep(Duration.ofSeconds(2));
          assertThat(engines.subList(6, 60)).allMatch(it -> it.state().lastDelta() == 300);
        });
  }
}
