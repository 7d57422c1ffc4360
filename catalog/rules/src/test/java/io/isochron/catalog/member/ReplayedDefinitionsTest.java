package io.isochron.catalog.member;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.ConstraintChange;
import io.isochron.catalog.SiteCommand;
import io.isochron.catalog.machine.Integrity;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Comment;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Sequences;
import io.isochron.catalog.state.SetAside;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.User;
import io.isochron.catalog.state.View;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.DataType;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Views, sequences, rights and comments on followers that lag. */
class ReplayedDefinitionsTest extends OnTwoCatalogs {
  private static final Sequence.Options NARROW =
      new Sequence.Options(DataType.SMALLINT, 1, 1, 1, Short.MAX_VALUE, 1, false);

  @ParameterizedTest
  @MethodSource("seeds")
  void aStandbyAndItsOwnFollowerAreSoundAtEveryDeltaAndEqualOnceLevel(int seed) {
    Cluster third = new Cluster(primary.clock, "column", "memory");
    third.follow(standby);
    Random random = new Random(seed);
    for (int round = 0; round < 5; round++) {
      for (int step = 0; step < 200; step++) {
        changeAtRandom(random);
      }
      while (standby.replay(primary, 1 + random.nextInt(3))) {
        assertThat(Integrity.flaws(standby.state())).isEmpty();
        if (random.nextBoolean()) {
          third.replay(standby, 1 + random.nextInt(4));
          assertThat(Integrity.flaws(third.state())).isEmpty();
        }
      }
      third.catchUp(standby);
      for (Cluster copy : List.of(standby, third)) {
        assertThat(definitions(copy.state()))
            .zipSatisfy(definitions(primary.state()), (got, own) -> assertThat(got).isEqualTo(own));
        assertThat(copy.state().site().setAside()).isEqualTo(SetAside.NONE);
      }
    }
  }

  private static List<Object> definitions(CatalogState state) {
    return List.of(
        state.tables().keySet(),
        state.tables().values().stream()
            .filter(it -> it.droppedAt() == 0)
            .map(Table::schema)
            .toList(),
        state.views(),
        state.sequences().byName(),
        state.sequences().byName().values().stream().map(state.sequences()::counterOf).toList(),
        state.access(),
        state.comments(),
        state.lastIds());
  }

  /** Many of these are refused. */
  private void changeAtRandom(Random random) {
    CatalogState state = primary.state();
    List<Table> tables =
        state.tables().values().stream().filter(it -> it.droppedAt() == 0).toList();
    if (tables.size() < 3) {
      primary.create("t" + random.nextInt(5));
      return;
    }
    Table table = tables.get(random.nextInt(tables.size()));
    int other = tables.get(random.nextInt(tables.size())).id();
    String viewName = "v" + random.nextInt(4);
    View view = state.views().get(viewName);
    String sequenceName = "s" + random.nextInt(3);
    Sequence sequence = state.sequences().byName().get(sequenceName);
    Sequence.Owner owner = new Sequence.Owner(table.id(), SCHEMA.keyIds().getFirst());
    if (view == null || sequence == null) {
      primary.view(viewName, Map.of(table.name(), table.id()));
      primary.define(new Command.CreateSequence(sequenceName, NARROW, owner));
      return;
    }
    boolean isOnView = random.nextBoolean();
    Securable thing = isOnView ? Securable.view(view.id()) : sequence.securable();
    String name = isOnView ? viewName : sequenceName;
    String user = "u" + random.nextInt(3);
    switch (random.nextInt(20)) {
      case 0 ->
          primary.define(
              new Command.DropTable(table.id(), true, random.nextBoolean(), User.ADMIN, null));
      case 1 ->
          primary.define(
              new Command.DropTable(
                  1 + random.nextInt(state.nextTableId(0)),
                  random.nextBoolean(),
                  true,
                  User.ADMIN,
                  null));
      case 2, 3 -> primary.view(viewName, Map.of(table.name(), table.id()));
      case 4 -> primary.view("v" + random.nextInt(4), Map.of(), viewName);
      case 5 ->
          primary.define(
              isOnView
                  ? new Command.DropViews(List.of(name), true)
                  : new Command.DropSequences(List.of(name), true));
      case 6 ->
          primary.define(
              new Command.AlterSequence(
                  sequence,
                  "s" + random.nextInt(4),
                  NARROW,
                  owner,
                  random.nextBoolean() ? 1L : null));
      case 7 -> primary.attempt(new Command.TakeNumbers(sequence, 0, 5));
      case 8 ->
          primary.define(
              new Command.SetComment(
                  thing,
                  name,
                  new Comment(Comment.Part.WHOLE, "", random.nextBoolean() ? user : "")));
      case 9 -> primary.define(new Command.CreateUser(user, false, null));
      case 10 -> primary.define(new Command.DropUsers(List.of(user), true));
      case 11 -> primary.define(new Command.SetOwner(thing, user, Map.of(thing, name)));
      case 12 ->
          primary.define(
              new Command.Grant(
                  random.nextBoolean(),
                  List.of(Right.SELECT),
                  List.of(thing),
                  List.of(user),
                  Map.of(thing, name)));
      case 13 -> {
        Constraint.Action none = Constraint.Action.NO_ACTION;
        Constraint key =
            new Constraint.ForeignKey(
                "k" + primary.index,
                SCHEMA.keyIds(),
                other,
                SCHEMA.keyIds(),
                false,
                none,
                none,
                Constraint.Timing.NOT_DEFERRABLE,
                primary.index % 2 == 0,
                primary.index % 2 != 0);
        primary.define(new Command.ChangeConstraints(table.id(), new ConstraintChange.Add(key)));
      }
      case 14 -> primary.define(new Command.RenameTable(table.id(), "t" + random.nextInt(5)));
      default -> primary.write(table.id(), 0);
    }
  }

  @Test
  void aViewThatIsMovedOffATableBeforeItsPurgeKeepsItsReaders() {
    primary.create("second").accepted();
    primary.view("rates", Map.of("first", 1)).accepted();
    primary.view("report", Map.of(), "rates").accepted();
    primary.write(1, 0).accepted();
    primary.view("rates", Map.of("second", 2)).accepted();
    primary.define(new Command.DropTable(1, true, false, User.ADMIN, null)).accepted();
    standby.catchUp(primary);
    assertThat(standby.state().views()).containsOnlyKeys("rates", "report");
  }

  /** Writes rows that have the first 9000 numbers of a sequence, and then two more deltas. */
  private Sequence numberRows() {
    primary.define(new Command.CreateSequence("s", NARROW, null)).accepted();
    standby.catchUp(primary);
    Sequence sequence = primary.state().sequences().byName().get("s");
    primary.attempt(new Command.TakeNumbers(sequence, 0, 9000)).accepted();
    IntStream.range(0, 3).forEach(_ -> primary.write(1, 0).accepted());
    return sequence;
  }

  private long numberAfterFailover(Sequence sequence, int deltasAPage) {
    var page = standby.pageOf(primary, deltasAPage);
    standby.replay(page, page.batches().subList(0, 1));
    standby.submit(new SiteCommand.Promote(SiteCommand.Promote.Kind.FAILOVER, FAR));
    // It is too narrow to skip, so the operator has it go on from where it stands.
    var stands = standby.state().sequences().counterOf(sequence);
    var _ =
        standby
            .attempt(new Command.SetCounter(sequence, 0, stands.last(), stands.isCalled()))
            .accepted();
    return standby.attempt(new Command.TakeNumbers(sequence, 0, 1)).accepted().answer();
  }

  private void befall(Sequence sequence, String fate) {
    if (fate.equals("rewound")) {
      primary.attempt(new Command.SetCounter(sequence, 0, 5, true)).accepted();
    } else if (!fate.equals("kept")) {
      Command.Definition change =
          fate.equals("dropped")
              ? new Command.DropSequences(List.of(sequence.name()), false)
              : new Command.AlterSequence(sequence, sequence.name(), NARROW, null, 1L);
      Command.Claim nothing = new Command.Claim(List.of(), null, null, false);
      long write =
          primary.attempt(new Command.Open(User.ADMIN, nothing, false, 0, true)).accepted().index();
      List<Command.As> changes = List.of(new Command.As(User.ADMIN, change));
      primary.attempt(new Command.Define(write, 1, changes, List.of())).accepted();
      primary.attempt(new Command.CommitBranch(write)).accepted();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"kept", "rewound", "restarted", "dropped"})
  void aStandbyThatIsPromotedWithinAPageHasItsSequencePastItsRows(String fate) {
    Sequence sequence = numberRows();
    befall(sequence, fate);
    assertThat(numberAfterFailover(sequence, 100)).isGreaterThan(9000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"rewound", "restarted", "dropped"})
  void soItHasIfTheSequenceWasSetBackBeyondThatPage(String fate) {
    Sequence sequence = numberRows();
    for (int n = 0; n < 200; n++) {
      primary.define(new Command.CreateSequence("brief", NARROW, null)).accepted();
      befall(primary.state().sequences().byName().get("brief"), "dropped");
    }
    primary.replica.spill();
    assertThat(standby.pageOf(primary, 1).checkpoint().counters()).hasSizeLessThan(3);
    befall(sequence, fate);
    var _ = primary.attempt(new Command.SetCounter(sequence, 0, 1, false));
    assertThat(numberAfterFailover(sequence, 1)).isGreaterThan(9000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"rewound", "restarted", "dropped"})
  void soHasABackupThatIsTakenFromAStandby(String fate) {
    Cluster backup = new Cluster(primary.clock, "column", "memory");
    backup.follow(standby);
    Sequence sequence = numberRows();
    backup.catchUp(standby);
    befall(sequence, fate);
    standby.catchUp(primary);
    backup.replay(standby, 1);
    assertThat(backup.state().sequences().counterOf(sequence).last()).isEqualTo(9000);
  }

  @Test
  void aRestoreOfIncrementsSkipsMoreNumbersThanTheTimeSinceCouldUse() {
    Sequence.Options wide =
        new Sequence.Options(DataType.BIGINT, 1, 1, 1, Long.MAX_VALUE, 1, false);
    primary.define(new Command.CreateSequence("s", wide, null)).accepted();
    standby.catchUp(primary);
    standby.clock = primary.clock.plusSeconds(3600);
    standby.submit(new SiteCommand.Promote(SiteCommand.Promote.Kind.RESTORE, FAR));
    Sequences all = standby.state().sequences();
    assertThat(all.counterOf(all.byName().get("s")).last()).isGreaterThan(3600 * 15_000_000L);
  }
}
