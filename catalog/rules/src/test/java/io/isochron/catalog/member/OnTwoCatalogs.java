package io.isochron.catalog.member;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Accepted;
import io.isochron.catalog.Command;
import io.isochron.catalog.SiteCommand;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Machine;
import io.isochron.catalog.machine.Outcome;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.machine.RestoredState;
import io.isochron.catalog.machine.Sites;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.catalog.state.User;
import io.isochron.catalog.state.View;
import io.isochron.catalog.stream.Commit;
import io.isochron.catalog.stream.StreamMethods;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimProcess;
import io.isochron.testkit.sim.SimWorld;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;

/** Two catalogs, one of which replays the stream of the other. */
abstract class OnTwoCatalogs {
  static final Schema SCHEMA =
      new Schema(List.of(new Column(6, "id", DataType.BIGINT, true, null)), List.of(6));
  static final long FAR = 1L << 51;

  private final SimWorld world = new SimWorld(0);
  final Cluster primary = new Cluster(Instant.parse("2027-01-05T12:00:00Z"), "row", "column");

  /** Its clock is an hour behind. */
  final Cluster standby = new Cluster(Instant.parse("2027-01-05T11:00:00Z"), "memory", "analytic");

  final class Cluster {
    final Replica replica;
    final StreamServer server;
    final List<Node> nodes;
    Instant clock;
    long index;

    Cluster(Instant clock, String... engines) {
      this.clock = clock;
      SimProcess process = world.newProcess(engines[0]);
      replica = new Replica(new SimDisk(0).mount(), process, 64);
      server = new StreamServer(replica.feed(), replica.history(), process);
      nodes =
          Stream.of("gateway", engines[0], engines[1]).map(it -> Node.of(it, it, it, it)).toList();
    }

    void start() {
      for (Node node : state().nodes().values()) {
        log(new Request.Start(node.name(), node.boot(), index, 0)).accepted();
      }
    }

    void become(Replica.Image image) {
      replica.restore(image, primary.replica::contents);
      index = Math.max(index, state().index());
    }

    void follow(Cluster source) {
      CatalogState snapshot = source.state();
      UUID id = new UUID(2, snapshot.clusterId().getLeastSignificantBits() + 1);
      CatalogState restored =
          RestoredState.of(
              snapshot, id, nodes, it -> snapshot.tables().get(it).history(), _ -> true);
      replica.restore(
          new Replica.Image(
              new Machine.Image(Sites.following(restored, StreamPosition.of(snapshot)), Map.of()),
              source.replica.snapshot().history()),
          source.replica::contents);
      index = state().index();
      start();
    }

    /** Makes or replaces a view of some tables and views. */
    Outcome view(String name, Map<String, Integer> tables, String... views) {
      Map<String, Integer> read = Stream.of(views).collect(Collectors.toMap(it -> it, _ -> 0));
      View view =
          new View(
              0,
              name,
              "at " + index,
              List.of(),
              state().lastDelta(),
              tables,
              Map.of(),
              read,
              List.of(),
              "UTC",
              Map.of());
      return define(new Command.CreateView(view, true));
    }

    CatalogState state() {
      return replica.state();
    }

    StreamPosition position() {
      return state().site().upstream().position();
    }

    List<DeltaRecord> deltas() {
      return replica.history().after(0, Integer.MAX_VALUE);
    }

    Outcome log(Request request) {
      clock = clock.plusMillis(1);
      return replica.apply(++index, new Entry(clock, request).encode());
    }

    Outcome attempt(Command command) {
      return log(
          new Request.Submit(state().nodes().get("gateway").currentBoot(), index, 0, command));
    }

    Accepted submit(SiteCommand command) {
      return attempt(new Command.OfSite(command)).accepted();
    }

    Outcome define(Command.Definition definition) {
      return attempt(new Command.As(User.ADMIN, definition));
    }

    Outcome create(String name) {
      List<String> engines = nodes.stream().filter(Node::isEngine).map(Node::role).toList();
      return define(new Command.CreateTable(name, SCHEMA, engines, User.ADMIN, null));
    }

    Outcome write(int table, int shard) {
      Command.Open open =
          new Command.Open(
              User.ADMIN, new Command.Claim(List.of(table), null, "at " + index, false));
      Command.Rows rows = new Command.Rows(table, shard, 1, Long.toString(index).getBytes(UTF_8));
      return attempt(
          new Command.WriteRows(
              new Command.OpenLate(open, state().lastDelta()), List.of(rows), null));
    }

    void recover(long next) {
      log(new Request.Recover(List.of(), List.of(), List.of(), state().lastDelta(), next))
          .accepted();
      start();
    }

    StreamMethods.Page pageOf(Cluster source, int mostDeltas) {
      return source.server.page(
          source.state(), new StreamMethods.Next(position(), mostDeltas, false));
    }

    void replay(StreamMethods.Page page, List<StreamMethods.Planned> batches) {
      var ahead = page.checkpointsBeforeBatches();
      for (StreamMethods.Planned batch : batches) {
        List<SiteCommand.Carried> commits =
            batch.begin().commits().stream()
                .map(it -> new SiteCommand.Carried(it, rowsOf(it, batch)))
                .toList();
        SiteCommand replay =
            new SiteCommand.Replay(
                batch.begin().from(),
                commits,
                batch.begin().purged(),
                ahead.get(batch.begin().from()).countersMovedFrom(state()));
        submit(replay);
        assertRefused(SqlState.ROLLED_BACK, () -> submit(replay));
      }
    }

    /** Replays one page, and returns whether it had anything. */
    boolean replay(Cluster source, int mostDeltas) {
      var page = pageOf(source, mostDeltas);
      replay(page, page.batches());
      submit(new SiteCommand.ReplayCheckpoint(page.checkpoint()));
      return !page.batches().isEmpty();
    }

    void catchUp(Cluster source) {
      while (replay(source, 1000)) {
        replica.spill();
      }
      assertThat(deltas()).isEqualTo(source.deltas());
    }
  }

  private static List<Command.Rows> rowsOf(Commit commit, StreamMethods.Planned batch) {
    List<Command.Rows> rows = new ArrayList<>();
    for (StreamMethods.ShardSource shard : batch.shards()) {
      for (Change change : shard.pending()) {
        if (change.delta() == commit.delta().delta()) {
          rows.add(new Command.Rows(shard.span().table(), shard.span().shard(), 1, change.rows()));
        }
      }
    }
    return rows;
  }

  static void assertRefused(SqlState state, Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            IsochronException.class, e -> assertThat(e.state()).isEqualTo(state));
  }

  @BeforeEach
  void form() {
    primary.log(new Request.Bootstrap(new UUID(1, 1), primary.nodes)).accepted();
    primary.start();
    primary.create("first").accepted();
    standby.follow(primary);
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 20));
  }
}
