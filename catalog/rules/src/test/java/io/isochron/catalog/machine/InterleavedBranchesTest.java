package io.isochron.catalog.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.ColumnChange;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.Age;
import io.isochron.catalog.state.Branch;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.User;
import io.isochron.catalog.state.View;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Three writes define things at once, over so few names that they keep meeting. Their locks must
 * make the result that of running each write's statements, by name, at its commit.
 */
class InterleavedBranchesTest {
  private static final long SEEDS = Long.getLong("branches.seeds", 60);
  private static final int STEPS = 400;

  /** Resolves its names in a state, as a gateway does. */
  private interface Statement extends Function<CatalogState, Command.Definition> {}

  private static final class Transaction {
    long write;
    final List<Statement> statements = new ArrayList<>();
    Branch.Mark savepoint = Branch.EMPTY.mark();
    int saved;
  }

  @Test
  void concurrentDefinitionsHaveTheResultOfTheirCommitsInOrder() {
    int committed = 0;
    for (long seed = 0; seed < SEEDS; seed++) {
      try {
        committed += run(new SplittableRandom(seed));
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed + " fails: " + e, e);
      }
    }
    assertThat(committed).isGreaterThan(20 * (int) SEEDS);
  }

  private static int run(SplittableRandom random) {
    Script concurrent = new Script();
    Script serial = new Script();
    Transaction[] open = new Transaction[3];
    int committed = 0;
    for (int step = 1; step <= STEPS; step++) {
      int slot = random.nextInt(open.length);
      Transaction it = open[slot];
      if (it == null) {
        open[slot] = new Transaction();
        open[slot].write =
            concurrent.submit(new Command.Open(User.ADMIN, Writes.NOTHING, false, 0, true)).index();
        continue;
      }
      switch (random.nextInt(16)) {
        case 0, 1, 2 -> {
          concurrent.submit(new Command.CommitRows(it.write, List.of(), null));
          for (Statement statement : it.statements) {
            serial.submit(new Command.As(User.ADMIN, statement.apply(serial.state())));
          }
          assertThat(describe(concurrent.state())).isEqualTo(describe(serial.state()));
          committed += it.statements.size();
          open[slot] = null;
        }
        case 3 -> {
          it.savepoint = concurrent.state().writes().get(it.write).definitions().mark();
          it.saved = it.statements.size();
          concurrent.restartFromSnapshot();
        }
        case 4 -> {
          concurrent.submit(new Command.RewindBranch(it.write, step, it.savepoint));
          it.statements.subList(it.saved, it.statements.size()).clear();
        }
        default -> define(concurrent, it, step, anyStatement(random));
      }
    }
    return committed;
  }

  private static void define(Script script, Transaction it, int step, Statement statement) {
    try {
      Command.Definition command = statement.apply(Branches.seenBy(script.state(), it.write));
      script.submit(
          new Command.Define(
              it.write, step, List.of(new Command.As(User.ADMIN, command)), List.of()));
      it.statements.add(statement);
    } catch (IsochronException refusal) {
      assertThat(refusal.state()).isNotIn(SqlState.INTERNAL, SqlState.ROLLED_BACK);
    }
  }

  private static Statement anyStatement(SplittableRandom random) {
    String name = "r" + random.nextInt(4);
    String other = "r" + random.nextInt(4);
    String index = "i" + random.nextInt(2);
    String column = "c" + random.nextInt(2);
    String user = "u" + random.nextInt(2);
    boolean flag = random.nextBoolean();
    return switch (random.nextInt(17)) {
      case 0, 1 ->
          _ -> new Command.CreateTable(name, Script.SCHEMA, Script.ENGINES, User.ADMIN, null);
      case 2 -> it -> new Command.DropTable(table(it, name).id(), flag, true, User.ADMIN, null);
      case 3 ->
          it ->
              change(
                  it, name, new ColumnChange.Add(column, DataType.TEXT, false, null, null, null));
      case 4 -> it -> change(it, name, new ColumnChange.Drop(column, true));
      case 5 -> it -> change(it, name, new ColumnChange.Rename(column, flag ? "c0" : "c1"));
      case 6 ->
          it -> new Command.CreateIndex(table(it, name).id(), index, List.of(flag ? column : "id"));
      case 7 -> _ -> new Command.DropIndexes(List.of(index));
      case 8, 9 -> it -> new Command.CreateView(view(it, name, other), flag);
      case 10 -> it -> new Command.DropViews(List.of(it.nameOf(view(it, name))), flag);
      case 11 -> _ -> new Command.CreateUser(user, false, null);
      case 12 ->
          _ ->
              flag
                  ? new Command.DropUsers(List.of(user), false)
                  : new Command.AlterUser(user, name.equals(other), false, null);
      case 13, 14 ->
          it ->
              new Command.Grant(
                  flag, List.of(Right.SELECT), List.of(thing(it, name)), List.of(user), Map.of());
      case 15 -> it -> new Command.SetOwner(thing(it, name), flag ? user : User.ADMIN, Map.of());
      default ->
          it ->
              new Command.SetPolicies(table(it, name).id(), flag ? Age.parse("1 day") : null, null);
    };
  }

  private static Command.Definition change(CatalogState state, String name, ColumnChange change) {
    return new Command.ChangeColumns(table(state, name).id(), change, User.ADMIN, null);
  }

  private static Table table(CatalogState state, String name) {
    return state
        .table(name, state.lastDelta())
        .orElseThrow(() -> SqlState.UNDEFINED_TABLE.error(name));
  }

  private static Securable view(CatalogState state, String name) {
    if (!state.views().containsKey(name)) {
      throw SqlState.UNDEFINED_TABLE.error(name);
    }
    return Securable.view(state.views().get(name).id());
  }

  private static Securable thing(CatalogState state, String name) {
    return state.views().containsKey(name)
        ? view(state, name)
        : Securable.table(table(state, name).id());
  }

  /** One that reads every column of a table, or another view. */
  private static View view(CatalogState state, String name, String read) {
    boolean overView = state.views().containsKey(read);
    Table table = overView ? null : table(state, read);
    return new View(
        0,
        name,
        "TABLE " + read,
        List.of(),
        state.lastDelta(),
        overView ? Map.of() : Map.of(read, table.id()),
        overView
            ? Map.of()
            : Map.of(read, table.schema().columns().stream().map(Column::id).toList()),
        overView ? Map.of(read, 0) : Map.of(),
        List.of(),
        "UTC",
        Map.of());
  }

  /** All that users can tell apart. Ids and the numbers of deltas may differ. */
  private static List<String> describe(CatalogState state) {
    Stream<String> tables =
        state.tables().values().stream()
            .filter(it -> it.droppedAt() == 0)
            .map(
                it ->
                    "table %s %s %s %s %s"
                        .formatted(
                            it.name(),
                            it.schema().columns().stream().map(Column::name).toList(),
                            it.indexes().stream().map(index -> index.name()).toList(),
                            it.history().hotFor(),
                            state.access().on(Securable.table(it.id()))));
    Stream<String> views =
        state.views().values().stream()
            .map(
                it ->
                    "view %s %s %s"
                        .formatted(
                            it.name(), it.query(), state.access().on(Securable.view(it.id()))));
    Stream<String> users =
        state.access().users().values().stream().map(it -> it.name() + " " + it.superuser());
    state
        .access()
        .grants()
        .forEach(
            (thing, grants) -> {
              assertThat(state.findName(thing)).isPresent();
              assertThat(state.access().users()).containsKey(grants.owner());
              assertThat(state.access().users().keySet()).containsAll(grants.given().keySet());
            });
    return Stream.of(tables, views, users).flatMap(it -> it).sorted().toList();
  }
}
