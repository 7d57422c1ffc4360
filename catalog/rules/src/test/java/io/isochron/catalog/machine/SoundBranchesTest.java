package io.isochron.catalog.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.ColumnChange;
import io.isochron.catalog.Command;
import io.isochron.catalog.ConstraintChange;
import io.isochron.catalog.TypeChange;
import io.isochron.catalog.state.Branch;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.User;
import io.isochron.catalog.state.View;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.DataType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Three writes define and drop every kind of thing at once, and go back to their savepoints. */
class SoundBranchesTest {
  private static final long SEEDS = Long.getLong("branches.seeds", 30);
  private static final int STEPS = 800;
  private static final Sequence.Options NUMBERS =
      new Sequence.Options(DataType.BIGINT, 1, 1, 1, 9, 1, false);

  @Test
  void theCatalogIsSoundAfterEveryEntry() {
    for (long seed = 0; seed < SEEDS; seed++) {
      int[] kinds = new SplittableRandom(-seed).ints(4, 0, 12).toArray();
      assertThat(new Run(new Script(), seed, kinds).firstFlaws()).as("seed " + seed).isEmpty();
    }
  }

  @Test
  void theSameStepsBreakTheRulesOfVersion3() {
    assertFinds("two views", 4);
    assertFinds("two types", 5);
    assertFinds("tag ", 0, 1, 6, 6, 6, 7);
  }

  private static void assertFinds(String flaw, int... kinds) {
    assertThat(
            LongStream.range(0, 200)
                .anyMatch(
                    seed ->
                        new Run(new Script(3), seed, kinds)
                            .firstFlaws().stream().anyMatch(it -> it.startsWith(flaw))))
        .as(flaw)
        .isTrue();
  }

  private record Transaction(long write, List<Branch.Mark> savepoints) {}

  private static final class Run {
    private final Script script;
    private final SplittableRandom random;

    /** A few kinds come often, so that the same things are made, dropped and brought back. */
    private final int[] favourites;

    Run(Script script, long seed, int[] favourites) {
      this.script = script;
      random = new SplittableRandom(seed);
      this.favourites = favourites;
    }

    Set<String> firstFlaws() {
      List<Transaction> open = new ArrayList<>(Stream.generate(this::begin).limit(3).toList());
      for (int step = 1; step <= STEPS && Integrity.flaws(script.state()).isEmpty(); step++) {
        int slot = random.nextInt(open.size());
        Transaction it = open.get(slot);
        int choice = random.nextInt(10);
        if (choice == 0) {
          attempt(new Command.CommitRows(it.write, List.of(), null));
          attempt(new Command.Abort(it.write));
          open.set(slot, begin());
        } else if (choice == 1 && !it.savepoints.isEmpty()) {
          it.savepoints
              .subList(1 + random.nextInt(it.savepoints.size()), it.savepoints.size())
              .clear();
          attempt(new Command.RewindBranch(it.write, step, it.savepoints.getLast()));
        } else {
          it.savepoints.add(script.state().writes().get(it.write).definitions().mark());
          Command.As part =
              new Command.As(User.ADMIN, anyDefinition(Branches.seenBy(script.state(), it.write)));
          attempt(new Command.Define(it.write, step, List.of(part), List.of()));
        }
      }
      return Integrity.flaws(script.state());
    }

    private Transaction begin() {
      return new Transaction(
          script.submit(new Command.Open(User.ADMIN, Writes.NOTHING, false, 0, true)).index(),
          new ArrayList<>());
    }

    private void attempt(Command command) {
      var refusal = script.log(script.request("gateway-1", command)).refusal();
      assertThat(refusal == null ? null : refusal.state()).isNotEqualTo(SqlState.INTERNAL);
    }

    private <T> T any(Collection<T> all) {
      return List.copyOf(all).get(random.nextInt(all.size()));
    }

    private Command.Definition anyDefinition(CatalogState seen) {
      List<Table> living =
          seen.tables().values().stream().filter(it -> it.droppedAt() == 0).toList();
      int kind =
          random.nextInt(4) == 0
              ? random.nextInt(12)
              : favourites[random.nextInt(favourites.length)];
      int number = random.nextInt(4);
      String name =
          (number == 0 && seen.access().findSchema("s").isPresent() ? "s." : "")
              + "r"
              + (random.nextInt(8) == 0 ? 0 : kind)
              + "_"
              + number;
      boolean flag = random.nextBoolean();
      if (living.isEmpty() || kind == 0) {
        return new Command.CreateTable(
            name, Script.SCHEMA.withShards(1), Script.ENGINES, User.ADMIN, null);
      }
      Table table = any(living);
      long latest = script.state().lastDelta();
      List<Integer> key = table.schema().keyIds();
      Constraint.Action none = Constraint.Action.NO_ACTION;
      return switch (kind) {
        case 1 -> new Command.DropTable(table.id(), flag, true, User.ADMIN, null);
        case 2 -> new Command.RenameTable(table.id(), name);
        case 3 -> new Command.RebuildTable(table.id(), table.schema(), true);
        case 4 ->
            seen.views().containsKey(name)
                ? new Command.DropViews(List.of(name), true)
                : new Command.CreateView(view(name, table, seen), false);
        case 5 ->
            new Command.ChangeType(
                name,
                seen.types().containsKey(name)
                    ? new TypeChange.Drop()
                    : new TypeChange.Create(List.of("x"), User.ADMIN));
        case 6 ->
            seen.tags().containsKey(name)
                ? new Command.DropTag(name)
                : new Command.CreateTag(
                    name,
                    table.existsAt(latest) ? latest : Command.CreateTag.OWN_DELTA,
                    List.of(table.id()),
                    User.ADMIN);
        case 7 -> new Command.RaiseFloor(table.id(), latest);
        case 8 ->
            seen.sequences().byName().containsKey(name)
                ? new Command.DropSequences(List.of(name), true)
                : new Command.CreateSequence(
                    name, NUMBERS, flag ? null : new Sequence.Owner(table.id(), key.getFirst()));
        case 9 ->
            new Command.ChangeConstraints(
                table.id(),
                new ConstraintChange.Add(
                    new Constraint.ForeignKey(
                        name,
                        key,
                        any(living).id(),
                        key,
                        false,
                        none,
                        none,
                        Constraint.Timing.NOT_DEFERRABLE,
                        !flag,
                        flag)));
        case 10 ->
            seen.types().isEmpty() || flag
                ? new Command.Grant(
                    false,
                    List.of(Right.SELECT),
                    List.of(Securable.table(table.id())),
                    List.of(User.PUBLIC),
                    Map.of())
                : new Command.ChangeColumns(
                    table.id(),
                    new ColumnChange.Add(
                        name, any(seen.types().values()).type(), false, null, null, null),
                    User.ADMIN,
                    null);
        default -> flag ? new Command.CreateSchema("s", User.ADMIN) : new Command.DropSchema("s");
      };
    }

    private View view(String name, Table table, CatalogState seen) {
      Collection<Sequence> sequences = seen.sequences().byName().values();
      return new View(
          0,
          name,
          "",
          List.of(),
          script.state().lastDelta(),
          Map.of(table.name(), table.id()),
          Map.of(),
          Map.of(),
          List.of(),
          "UTC",
          Map.of(),
          Map.of(),
          Map.of(),
          false,
          sequences.isEmpty() || script.format < 4 ? Map.of() : Map.of("n", any(sequences).id()),
          List.of(),
          0);
    }
  }
}
