package io.isochron.catalog.member;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Accepted;
import io.isochron.catalog.Command;
import io.isochron.catalog.ConstraintChange;
import io.isochron.catalog.ConsumerChange;
import io.isochron.catalog.SiteCommand;
import io.isochron.catalog.SiteCommand.Promote;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Integrity;
import io.isochron.catalog.machine.Machine;
import io.isochron.catalog.machine.Outcome;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.machine.RestoredState;
import io.isochron.catalog.machine.Sites;
import io.isochron.catalog.state.Age;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.ClockDoubts;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.NamedConsumer;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.User;
import io.isochron.catalog.state.View;
import io.isochron.catalog.stream.Commit;
import io.isochron.catalog.stream.StreamMethods;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimProcess;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two catalogs, one of which replays the stream of the other. */
class TwoSitesTest {
  private static final Schema SCHEMA =
      new Schema(List.of(new Column(6, "id", DataType.BIGINT, true, null)), List.of(6));
  private static final long FAR = 1L << 51;

  private final SimWorld world = new SimWorld(0);
  private final Cluster primary =
      new Cluster(Instant.parse("2027-01-05T12:00:00Z"), "row", "column");

  /** Its clock is an hour behind. */
  private final Cluster standby =
      new Cluster(Instant.parse("2027-01-05T11:00:00Z"), "memory", "analytic");

  private final class Cluster {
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

    /** Replays one page, and returns whether it had anything. */
    boolean replay(Cluster source, int mostDeltas) {
      var page =
          source.server.page(source.state(), new StreamMethods.Next(position(), mostDeltas, false));
      for (StreamMethods.Planned batch : page.batches()) {
        List<SiteCommand.Carried> commits =
            batch.begin().commits().stream()
                .map(it -> new SiteCommand.Carried(it, rowsOf(it, batch)))
                .toList();
        SiteCommand replay =
            new SiteCommand.Replay(batch.begin().from(), commits, batch.begin().purged());
        submit(replay);
        assertRefused(SqlState.ROLLED_BACK, () -> submit(replay));
      }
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

  private static void assertRefused(SqlState state, Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            IsochronException.class, e -> assertThat(e.state()).isEqualTo(state));
  }

  @BeforeEach
  void form() {
    primary.log(new Request.Bootstrap(new UUID(1, 1), primary.nodes)).accepted();
    primary.start();
    primary.create("first").accepted();
    CatalogState snapshot = primary.state();
    CatalogState restored =
        RestoredState.of(
            snapshot,
            new UUID(2, 2),
            standby.nodes,
            id -> snapshot.tables().get(id).history(),
            _ -> true);
    standby.become(
        new Replica.Image(
            new Machine.Image(Sites.following(restored, StreamPosition.of(snapshot)), Map.of()),
            primary.replica.snapshot().history()));
    standby.start();
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aStandbyEndsWithTheSameCatalogHoweverTheStreamIsCut(int seed) {
    Random random = new Random(seed);
    for (int step = 0; step < 900; step++) {
      int table = Math.max(1, primary.state().nextTableId(0) - 1 - random.nextInt(4));
      String name = "n" + random.nextInt(6);
      long delta = primary.state().lastDelta();
      switch (random.nextInt(14)) {
        case 0 -> primary.create(name);
        case 1 ->
            primary.define(
                new Command.DropTable(table, random.nextBoolean(), true, User.ADMIN, null));
        case 2 -> primary.define(new Command.CreateTag(name, delta, List.of(table), User.ADMIN));
        case 3 -> primary.define(new Command.DropTag(name));
        case 4 -> primary.define(new Command.CreateUser(name + step, false, null));
        case 5 -> primary.define(new Command.RenameTable(table, name));
        case 6 -> primary.define(new Command.RaiseFloor(table, delta));
        case 7 -> primary.replica.spill();
        default -> primary.write(table, random.nextInt(3));
      }
      if (step % 400 == 399) {
        primary.recover(FAR + step * 1000L);
      }
      if (random.nextInt(seed % 2 == 0 ? 10 : 1000) == 0) {
        standby.replay(primary, 1 + random.nextInt(20));
      }
    }
    standby.catchUp(primary);
    assertThat(described(standby.state()))
        .zipSatisfy(described(primary.state()), (copy, own) -> assertThat(copy).isEqualTo(own));
    assertThat(standby.state().stages().values().stream().mapToInt(it -> it).sum())
        .isEqualTo(primary.state().stages().values().stream().mapToInt(it -> it).sum());
    assertThat(standby.state().stampedAt()).isAfterOrEqualTo(primary.state().stampedAt());
  }

  private static List<Object> described(CatalogState state) {
    List<Object> all =
        new ArrayList<>(List.of(state.tags(), state.access(), state.backlog().bytes()));
    for (Table table : state.tables().values()) {
      all.add(
          table
              .withHistory(table.history().inEpoch(0))
              .withCopies(List.of())
              .withShards(List.of()));
      table.shards().stream()
          .flatMap(shard -> shard.pending().stream())
          .forEach(it -> all.add(List.of(it.delta(), it.previous(), new String(it.rows(), UTF_8))));
    }
    return all;
  }

  @Test
  void aTableWhoseRowsWerePurgedUnreadDoesNotAnswerWithOlderOnes() {
    primary.write(1, 0).accepted();
    primary.define(new Command.DropTable(1, true, true, User.ADMIN, null)).accepted();
    standby.replay(primary, 1);
    assertThat(standby.state().lastDelta()).isEqualTo(2);
    assertThat(standby.state().tables()).isEmpty();
  }

  @Test
  void whatDependsOnATableThatWasPurgedUnreadGoesWithIt() {
    primary.create("child").accepted();
    List<Integer> key = SCHEMA.keyIds();
    Constraint.Action none = Constraint.Action.NO_ACTION;
    Constraint refers =
        new Constraint.ForeignKey(
            "refers", key, 1, key, false, none, none, Constraint.Timing.NOT_DEFERRABLE, true);
    primary.define(new Command.ChangeConstraints(2, new ConstraintChange.Add(refers))).accepted();
    Sequence.Options numbers = new Sequence.Options(DataType.BIGINT, 1, 1, 1, 9, 1, false);
    primary
        .define(new Command.CreateSequence("own", numbers, new Sequence.Owner(1, key.getFirst())))
        .accepted();
    View view =
        new View(
            0,
            "reads",
            "TABLE first",
            List.of(),
            primary.state().lastDelta(),
            Map.of("first", 1),
            Map.of(),
            Map.of(),
            List.of(),
            "UTC",
            Map.of());
    primary.define(new Command.CreateView(view, false)).accepted();
    standby.catchUp(primary);
    primary.write(1, 0).accepted();
    primary.define(new Command.RenameTable(2, "renamed")).accepted();
    primary.write(2, 0).accepted();
    primary.define(new Command.DropTable(1, true, true, User.ADMIN, null)).accepted();
    while (standby.replay(primary, 1)) {
      assertThat(standby.state().tables()).containsOnlyKeys(2);
      assertThat(Integrity.flaws(standby.state())).isEmpty();
    }
    assertThat(standby.deltas()).isEqualTo(primary.deltas());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRecoveryThatLostWhatTheStandbyHasEndsTheStream(boolean isDelta) {
    Replica.Image kept = primary.replica.snapshot();
    (isDelta ? primary.write(1, 0) : primary.define(new Command.CreateUser("ann", false, null)))
        .accepted();
    standby.catchUp(primary);
    primary.become(kept);
    primary.recover(FAR);
    primary.write(1, 0).accepted();
    assertRefused(SqlState.HISTORY_GONE, () -> standby.replay(primary, 10));
  }

  @Test
  void rolesChangeBackAndForthAndALateRequestChangesNone() {
    assertRefused(SqlState.READ_ONLY, () -> standby.write(1, 0).accepted());
    List<SiteCommand> late = switchOver(primary, standby);
    switchOver(standby, primary);
    assertThat(primary.deltas()).extracting(DeltaRecord::delta).containsExactly(1L, 2L, 3L);
    assertThat(primary.deltas()).extracting(DeltaRecord::committedAt).isSorted();
    assertRefused(SqlState.ROLLED_BACK, () -> primary.submit(late.getFirst()));
    assertRefused(SqlState.ROLLED_BACK, () -> standby.submit(late.getLast()));
  }

  /** Returns the fence and the promotion. */
  private static List<SiteCommand> switchOver(Cluster from, Cluster to) {
    long open =
        from.attempt(new Command.Open(User.ADMIN, new Command.Claim(List.of(1), null, null, false)))
            .accepted()
            .index();
    SiteCommand fence =
        new SiteCommand.InRole(
            from.state().site().roleSince(), new SiteCommand.Fence(to.state().clusterId()));
    SiteCommand promote =
        new SiteCommand.InRole(
            to.state().site().roleSince(), new Promote(Promote.Kind.SWITCHOVER, FAR));
    from.submit(fence);
    assertRefused(
        SqlState.READ_ONLY,
        () -> from.attempt(new Command.CommitRows(open, List.of(), null)).accepted());
    to.catchUp(from);
    to.submit(promote);
    to.write(1, 0).accepted();
    from.submit(new SiteCommand.Demote(to.state().site().promotion(), Bytes.EMPTY));
    from.catchUp(to);
    return List.of(fence, promote);
  }

  @Test
  void aPrimaryThatWentOnCannotFollowFromWhereItIs() {
    standby.submit(new Promote(Promote.Kind.FAILOVER, FAR));
    primary.define(new Command.CreateUser("ann", false, null)).accepted();
    primary.submit(new SiteCommand.Fence(standby.state().clusterId()));
    SiteCommand demote = new SiteCommand.Demote(standby.state().site().promotion(), Bytes.EMPTY);
    assertRefused(SqlState.HISTORY_GONE, () -> primary.submit(demote));
  }

  @Test
  void aPromotionJumpsPastAJumpThatItsCommandDidNotKnowOf() {
    primary.recover(FAR);
    standby.catchUp(primary);
    assertThat(standby.submit(new Promote(Promote.Kind.FAILOVER, FAR + 7)).delta())
        .isGreaterThan(FAR + (1L << 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void ofTwoStandbysTheOneThatTakesOverLaterGetsTheHigherNumbers(int seed) {
    Random random = new Random(seed);
    for (int failovers = 0; failovers < 3; failovers++) {
      standby.catchUp(primary);
      CatalogState state = standby.state();
      long earlier =
          Sites.failoverNumber(state, state.lastDelta(), primary.clock.plusSeconds(1), random);
      long later =
          Sites.failoverNumber(state, state.lastDelta(), primary.clock.plusSeconds(11), random);
      assertThat(earlier).isGreaterThan(state.lastDelta() + (1L << 40));
      assertThat(later).isEqualTo(earlier + 10_000_000);
      primary.recover(later);
    }
  }

  @Test
  void aTableKeepsAStandbysEnginesWhileThePrimaryKeepsItsOwn() {
    List<String> own = standby.state().tables().get(1).copies();
    for (String engine : List.of("row", "column")) {
      standby.attempt(new Command.AddNode(Node.of(engine, engine, engine, engine))).accepted();
    }
    primary.define(new Command.RenameTable(1, "second")).accepted();
    primary.create("third").accepted();
    standby.catchUp(primary);
    assertThat(standby.state().tables().get(1).copies()).isEqualTo(own);
    assertThat(standby.state().tables().get(2).copies()).containsExactly("row", "column");
  }

  @Test
  void aTruncationHasItsPlaceInTheStreamThoughAStandbyHoldsTheHistory() {
    ConsumerChange create = ConsumerChange.Create.ofCluster(1, NamedConsumer.USUAL_MAX_LAG);
    primary.attempt(new Command.ChangeConsumer("standby_1", User.ADMIN, create)).accepted();
    primary.write(1, 0).accepted();
    long floor = primary.write(1, 0).accepted().delta();
    primary.define(new Command.RaiseFloor(1, floor)).accepted();
    primary.write(1, 0).accepted();
    primary.write(1, 0).accepted();
    standby.replay(primary, 3);
    assertThat(standby.state().lastDelta()).isEqualTo(floor + 1);
    assertThat(standby.state().tables().get(1).floor()).isEqualTo(floor);
  }

  @Test
  void aBackupOfAStandbyHoldsItsFloorBackUpToABound() {
    Age policy = new Age(0, null);
    primary.define(new Command.SetPolicies(1, null, policy)).accepted();
    ConsumerChange create = ConsumerChange.Create.ofCluster(1, NamedConsumer.USUAL_MAX_LAG);
    standby.attempt(new Command.ChangeConsumer("backup", User.ADMIN, create)).accepted();
    long last = primary.write(1, 0).accepted().delta();
    primary.attempt(new Command.RaiseFloor(1, last, policy)).accepted();
    standby.catchUp(primary);
    assertThat(standby.state().tables().get(1).floor()).isEqualTo(1);
    standby.clock = standby.clock.plus(Duration.ofDays(8));
    standby.catchUp(primary);
    assertThat(standby.state().tables().get(1).floor()).isEqualTo(last);
  }

  @Test
  void aRecoveredStandbyFollowsOnButMayHaveLostAPromotion() {
    Replica.Image kept = standby.replica.snapshot();
    primary.write(1, 0).accepted();
    standby.catchUp(primary);
    standby.become(kept);
    standby.recover(FAR);
    standby.catchUp(primary);
    assertThat(standby.submit(new Promote(Promote.Kind.SWITCHOVER, FAR + 7)).delta())
        .isEqualTo(FAR + 7);
  }

  @Test
  void aStandbyDoubtsTheStampsThatItsPrimaryDoubts() {
    Instant now = primary.clock;
    primary.log(
        new Request.InheritDoubts(null, List.of(new ClockDoubts.Span(now, now.plusSeconds(9)))));
    standby.catchUp(primary);
    assertThat(standby.state().clocks().mayMisorder(now, now.plusSeconds(1))).isTrue();
  }
}
