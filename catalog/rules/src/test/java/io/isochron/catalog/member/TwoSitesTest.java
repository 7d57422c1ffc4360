package io.isochron.catalog.member;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.ConstraintChange;
import io.isochron.catalog.ConsumerChange;
import io.isochron.catalog.SiteCommand;
import io.isochron.catalog.SiteCommand.Promote;
import io.isochron.catalog.machine.Integrity;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.machine.Sites;
import io.isochron.catalog.state.Age;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ClockDoubts;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.NamedConsumer;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.User;
import io.isochron.catalog.state.View;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.DataType;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class TwoSitesTest extends OnTwoCatalogs {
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

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 10})
  void commitsThatShareAnEntryArriveOneByOneWhereverTheStreamIsCut(int mostDeltas) {
    Command.OpenLate open =
        new Command.OpenLate(
            new Command.Open(User.ADMIN, new Command.Claim(List.of(1), null, null, false)),
            Long.MAX_VALUE);
    List<Command> commits = new ArrayList<>();
    for (int nth = 0; nth < 5; nth++) {
      Command.Rows rows = new Command.Rows(1, nth % 2, 1, new byte[] {(byte) nth});
      commits.add(new Command.WriteRows(open, List.of(rows), null));
    }
    assertThat(primary.attempt(new Command.CommitEach(commits)).answer()).isEqualTo(0b11111);
    while (standby.replay(primary, mostDeltas)) {
      assertThat(Integrity.flaws(standby.state())).isEmpty();
    }
    assertThat(standby.deltas()).isEqualTo(primary.deltas());
    assertThat(described(standby.state())).isEqualTo(described(primary.state()));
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
            "refers",
            key,
            1,
            key,
            false,
            none,
            none,
            Constraint.Timing.NOT_DEFERRABLE,
            true,
            false);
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
      primary.clock = primary.clock.plusSeconds(11);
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

  @Test
  void aRestoreOrARecoveryThatKnowsNothingOfAFirstFailoverPassesItsNumbers() {
    CatalogState state = primary.state();
    Random random = new Random(1);
    long taken =
        Sites.failoverNumber(
            standby.state(), state.lastDelta(), primary.clock.plusSeconds(1), random);
    assertThat(standby.submit(new Promote(Promote.Kind.FAILOVER, taken)).delta()).isEqualTo(taken);
    assertThat(
            state
                .gaps()
                .nextNumber(
                    state.lastDelta(), state.stampedAt(), primary.clock.plusSeconds(11), random))
        .isEqualTo(taken + 10_000_000);
  }

  @Test
  void noCommandOpensAWriteOnAStandby() {
    assertRefused(
        SqlState.READ_ONLY,
        () -> standby.attempt(new Command.HoldTables(User.ADMIN, List.of(1))).accepted());
  }
}
