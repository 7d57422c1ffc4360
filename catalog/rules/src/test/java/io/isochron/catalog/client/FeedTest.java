package io.isochron.catalog.client;

import static io.isochron.catalog.client.SimCatalog.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.feed.Feed;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.CatalogMethods.Known;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.run.Scheduler;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.rpc.Method;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
