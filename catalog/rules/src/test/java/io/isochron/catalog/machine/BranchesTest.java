package io.isochron.catalog.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.ColumnChange;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.Branch;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.User;
import io.isochron.catalog.state.View;
import io.isochron.core.error.Failure;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An open write's definitions are its own until it commits them, as one delta. */
class BranchesTest {
  private final Script script = new Script();
  private final int old = script.create("old");
  private long step;

  private long open() {
    return open(User.ADMIN);
  }

  private long open(String user) {
    return script.submit(new Command.Open(user, Writes.NOTHING, false, 0, true)).index();
  }

  private Command.Define defining(long write, Command.Definition... commands) {
    return new Command.Define(
        write,
        ++step,
        Stream.of(commands).map(it -> new Command.As(User.ADMIN, it)).toList(),
        List.of());
  }

  private void define(long write, Command.Definition... commands) {
    script.submit(defining(write, commands));
  }

  private SqlState refusal(Command command) {
    Failure failure = script.refusal(command);
    return failure.toException().state();
  }

  private void alone(Command.Definition command) {
    script.submit(new Command.As(User.ADMIN, command));
  }

  private CatalogState seenBy(long write) {
    return Branches.seenBy(script.state(), write);
  }

  private Table seen(long write, String name) {
    return seenBy(write).table(name, seenBy(write).lastDelta()).orElseThrow();
  }

  private Branch.Mark mark(long write) {
    return script.state().writes().get(write).definitions().mark();
  }

  private long commit(long write) {
    return script.submit(new Command.CommitRows(write, List.of(), null)).delta();
  }

  private static Command.Definition table(String name) {
    return new Command.CreateTable(name, Script.SCHEMA, Script.ENGINES, User.ADMIN, null);
  }

  private static Command.Definition drop(int table, boolean purge) {
    return new Command.DropTable(table, purge, false, User.ADMIN, null);
  }

  private static Command.Definition change(int table, ColumnChange change) {
    return new Command.ChangeColumns(table, change, User.ADMIN, null);
  }

  private static Command.Definition add(int table, String column) {
    return change(table, new ColumnChange.Add(column, DataType.BIGINT, false, null, null, null));
  }

  private Command.Definition view(String name, String table, int id) {
    return new Command.CreateView(
        new View(
            0,
            name,
            "TABLE " + table,
            List.of(),
            script.state().lastDelta(),
            Map.of(table, id),
            Map.of(),
            Map.of(),
            List.of(),
            "UTC",
            Map.of()),
        false);
  }

  private static Command.Definition grant(Right right, Securable thing, String user) {
    return new Command.Grant(false, List.of(right), List.of(thing), List.of(user), Map.of());
  }

  @Test
  void definitionsAndRowsCommitAsOneDeltaThoughOthersCommitBetween() {
    long write = open();
    define(write, table("new"), add(old, "x"));
    int id = seen(write, "new").id();
    int other = script.create("other");
    script.write(other, 1);
    define(write, add(id, "y"), new Command.CreateIndex(id, "by_y", List.of("y")));
    script.restartFromSnapshot();
    assertThat(script.state().tables()).containsOnlyKeys(old, other);
    assertThat(script.table(old).schemas()).hasSize(1);
    int events = script.events.size();

    long before = script.state().lastDelta();
    long delta = script.submit(script.commit(write, id, 3)).delta();

    assertThat(delta).isEqualTo(before + 1);
    assertThat(script.table(id).schemas()).extracting(Table.Columns::since).containsExactly(delta);
    assertThat(script.table(id).shards().get(3).lastChange()).isEqualTo(delta);
    assertThat(script.table(id).indexes()).hasSize(1);
    assertThat(script.table(old).schemaAt(delta).column("x")).isPresent();
    assertThat(script.table(old).schemaAt(before).column("x")).isEmpty();
    assertThat(script.table(old).lockedBy()).isZero();
    assertThat(script.deltas.getLast().tables()).containsExactly("old", "new");
    assertThat(script.events.subList(events, script.events.size()))
        .allMatch(it -> it.latestDelta() == delta)
        .extracting(it -> it.action().kind())
        .containsExactly("create_table", "alter_table", "alter_table", "create_index");
  }

  @Test
  void aRollbackOrALostGatewayLeavesNothing() {
    CatalogState before = script.state();
    for (boolean aborts : List.of(true, false)) {
      long write = open();
      define(write, table("new"), drop(old, true), new Command.CreateUser("ann", true, null));
      if (aborts) {
        script.submit(new Command.Abort(write));
      } else {
        script.start("gateway-1");
      }
      assertThat(script.state().tables()).isEqualTo(before.tables());
      assertThat(script.state().access()).isEqualTo(before.access());
      assertThat(script.state().lastDelta()).isEqualTo(before.lastDelta());
      assertThat(script.state().writes()).isEmpty();
    }
  }

  @Test
  void aThousandNewColumnsAreOneSchema() {
    long write = open();
    for (int i = 0; i < 1000; i++) {
      define(write, add(old, "c" + i));
    }
    commit(write);
    assertThat(script.table(old).schemas()).hasSize(2);
    assertThat(script.table(old).schema().columns()).hasSize(1001);
  }

  @Test
  void aColumnThatWasAddedAndDroppedKeepsItsId() {
    long write = open();
    define(write, add(old, "a"));
    int first = seen(write, "old").column("a").id();
    define(write, change(old, new ColumnChange.Drop("a", false)), add(old, "b"));
    commit(write);
    alone(add(old, "c"));
    assertThat(script.table(old).schema().columns())
        .extracting(Column::id)
        .doesNotHaveDuplicates()
        .doesNotContain(first);
  }

  @Test
  void whatAWriteHasDefinedOrRestsOnIsLocked() {
    int read = script.create("read");
    alone(new Command.CreateUser("bob", false, null));
    long write = open();
    define(
        write,
        table("new"),
        add(old, "x"),
        view("v", "read", read),
        grant(Right.SELECT, Securable.table(old), "bob"),
        new Command.CreateUser("ann", false, null));
    long other = open();
    for (Command.Definition command :
        List.of(
            table("new"),
            table("v"),
            new Command.CreateIndex(read, "new", List.of("id")),
            new Command.CreateIndex(old, "i", List.of("id")),
            view("w", "old", old),
            drop(read, false),
            new Command.DropUsers(List.of("bob"), false),
            new Command.CreateUser("ann", false, null))) {
      assertThat(refusal(defining(other, command)))
          .as("%s", command)
          .isEqualTo(SqlState.TABLE_BUSY);
      assertThat(refusal(new Command.As(User.ADMIN, command))).isEqualTo(SqlState.TABLE_BUSY);
    }
    Command.Claim rows = new Command.Claim(List.of(old), null, null, false);
    assertThat(refusal(new Command.Open(User.ADMIN, rows))).isEqualTo(SqlState.TABLE_BUSY);

    define(other, view("w", "read", read), new Command.CreateIndex(read, "i", List.of("id")));
    define(other, table("newer"));
    commit(other);
    commit(write);
    assertThat(script.state().views().values()).extracting(View::id).containsExactly(1, 2);
    assertThat(script.state().tables()).hasSize(4);
    assertThat(script.table(read).indexes()).hasSize(1);
  }

  @Test
  void goingBackFreesNamesAndNoLateCommandUndoesThat() {
    long write = open();
    define(write, table("kept"));
    Branch.Mark mark = mark(write);
    define(write, table("undone"));
    int undone = seen(write, "undone").id();
    Command late = defining(write, table("late"));
    script.submit(new Command.RewindBranch(write, ++step, mark));
    assertThat(refusal(late)).isEqualTo(SqlState.ROLLED_BACK);
    alone(table("undone"));
    define(write, table("next"));
    assertThat(seen(write, "next").id()).isNotEqualTo(undone);

    script.submit(script.commit(write, undone, 0));

    assertThat(script.deltas.getLast().tables()).containsExactly("kept", "next");
    assertThat(script.state().stages()).isEmpty();
  }

  @Test
  void aTableThatIsCreatedAndDroppedLeavesNothing() {
    long write = open();
    define(write, table("scratch"));
    int id = seen(write, "scratch").id();
    define(write, drop(id, false));
    script.submit(script.commit(write, id, 0));
    assertThat(script.state().tables()).containsOnlyKeys(old);
    assertThat(script.state().access().grants()).isEmpty();
    assertThat(script.state().stages()).isEmpty();
  }

  @Test
  void aTagOfItsOwnDeltaGetsTheNumberOfTheCommit() {
    long write = open();
    define(write, new Command.CreateTag("t", Command.CreateTag.OWN_DELTA, List.of(), User.ADMIN));
    script.write(old, 0);
    long delta = commit(write);
    assertThat(script.state().tag("t").delta()).isEqualTo(delta);
  }

  @Test
  void aTagKeepsItsDeltaBeforeItCommitsAndAgainstAnEarlierPurge() {
    long first = script.write(old, 0);
    long second = script.write(old, 0);
    Command.Definition tag = new Command.CreateTag("t", first, List.of(old), User.ADMIN);
    long write = open();
    define(write, tag);
    assertThat(refusal(new Command.RaiseFloor(old, second))).isEqualTo(SqlState.DEPENDED_ON);
    script.submit(new Command.Abort(write));

    write = open();
    define(write, drop(old, true));
    alone(tag);
    assertThat(refusal(new Command.CommitRows(write, List.of(), null)))
        .isEqualTo(SqlState.DEPENDED_ON);
  }

  @Test
  void definitionsThatTakeNoDeltaCommitWithoutOneAndKeepOthersRows() {
    long write = open();
    define(write, new Command.CreateIndex(old, "i", List.of("id")));
    long delta = script.write(old, 5);
    assertThat(script.submit(new Command.CommitBranch(write)).delta()).isEqualTo(delta);
    assertThat(script.table(old).indexes()).hasSize(1);
    assertThat(script.table(old).shards().get(5).lastChange()).isEqualTo(delta);
  }

  @Test
  void aUserWhoLosesTheRightToDefineLosesTheirOpenDefinitions() {
    alone(new Command.CreateUser("eve", true, null));
    long write = open("eve");
    define(write, new Command.CreateUser("mallory", true, null));
    alone(new Command.AlterUser("eve", false, false, null));
    assertThat(script.state().writes()).isEmpty();

    write = open("eve");
    assertThat(refusal(defining(write, table("t")))).isEqualTo(SqlState.NOT_PERMITTED);
    assertThat(refusal(new Command.Extend(write, new Command.Claim(List.of(), null, "l", false))))
        .isEqualTo(SqlState.NOT_PERMITTED);
  }

  @Test
  void aNewTableNeverCommitsOnANodeThatHasLeft() {
    alone(drop(old, true));
    long write = open();
    define(write, table("new"));

    script.submit(new Command.RemoveNode("memory-1"));
    assertThat(refusal(new Command.CommitRows(write, List.of(), null)))
        .isEqualTo(SqlState.ROLLED_BACK);
  }
}
