package io.isochron.catalog.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.ColumnChange;
import io.isochron.catalog.Command;
import io.isochron.catalog.Precondition;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.Reservation;
import io.isochron.catalog.state.User;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A table that was created ahead of its transaction's end stays if, and only if, that commits. */
class Format2DefinitionsTest {
  private static final List<Reservation.Name> NAMES =
      List.of(Reservation.Kind.RELATION.of("t"), Reservation.Kind.ROWS.of("t"));

  private final Script script = new Script(4);
  private final long reservation =
      script.submit(new Command.Reserve(0, User.ADMIN, NAMES, 0, false)).index();
  private final int table = createEarly();
  private final Command keep = new Command.Together(List.of(), List.of(reservation), null, null);
  private final Command abort = new Command.Abort(reservation);

  /** The rules of version 5 know no reservations. */
  @Test
  void theVersionRisesOnlyOnceItIsTakenBack() {
    assertThat(script.refusal(new Command.Upgrade(5)).message()).contains("rolled back");
    script.submit(abort);
    script.submit(new Command.Upgrade(5));
    assertThat(script.state().formatVersion()).isEqualTo(5);
  }

  private int createEarly() {
    Precondition precondition = Precondition.of(script.state(), Map.of(), 0);
    Command.Definition drop =
        new Command.DropTable(precondition.nextTable(), true, false, User.ADMIN, null);
    Command.Definition create =
        new Command.CreateTable("t", Script.SCHEMA, Script.ENGINES, User.ADMIN, null);
    script.submit(
        new Command.Together(
            List.of(new Command.As(User.ADMIN, create)),
            List.of(),
            precondition,
            new Command.Inverses(reservation, List.of(drop), false)));
    return precondition.nextTable();
  }

  /** Opens a write that holds the table. */
  private long heir(boolean isOwn) {
    long write = script.submit(new Command.Open(User.ADMIN, Writes.NOTHING)).index();
    script.submit(new Command.Reserve(reservation, User.ADMIN, NAMES, write, isOwn));
    script.submit(new Command.Extend(write, new Command.Claim(List.of(table), null, null, true)));
    return write;
  }

  private void assertRefused(Command command, SqlState state) {
    assertThat(script.refusal(command).state()).isEqualTo(state);
  }

  @Test
  void itIsHeldUntilItIsTakenBackThoughItsGatewayHasRestarted() {
    script.start("gateway-1");
    script.restartFromSnapshot();
    assertThat(script.state().writes().values()).singleElement().matches(it -> it.undo().due());
    assertRefused(
        new Command.Open(User.ADMIN, new Command.Claim(List.of(table), null, null, false)),
        SqlState.TABLE_BUSY);
    script.submit("gateway-2", abort);
    assertThat(script.state().tables()).isEmpty();
    assertThat(script.state().writes()).isEmpty();
    assertThat(script.deltas).hasSize(2);
  }

  @Test
  void aGatewayThatWasMarkedDownCannotCommitIt() {
    long write = heir(true);
    script.submit("gateway-2", new Command.Mark(script.boot("gateway-1"), false));
    for (Command late :
        List.of(
            keep,
            script.commit(write, table, 0),
            new Command.Reserve(reservation, User.ADMIN, NAMES, 0, false))) {
      assertRefused(late, SqlState.ROLLED_BACK);
    }
  }

  @Test
  void aCommitThatComesAfterTheTakeBackIsRefused() {
    long write = heir(true);
    script.submit(abort);
    assertRefused(script.commit(write, table, 0), SqlState.ROLLED_BACK);
    assertRefused(keep, SqlState.ROLLED_BACK);
    assertThat(script.state().tables()).isEmpty();
  }

  @Test
  void aTakeBackThatComesAfterTheCommitIsRefused() {
    long write = heir(true);
    script.submit(new Command.Reserve(reservation, User.ADMIN, NAMES, write - 1, true)); // Late.
    script.submit(script.commit(write, table, 0));
    assertRefused(abort, SqlState.ROLLED_BACK);
    assertThat(script.state().tables()).containsKey(table);
  }

  @Test
  void aCommitThatIsRolledBackDoesNotKeepIt() {
    long write = heir(true);
    script.submit(new Command.OpenStream(write, User.ADMIN, List.of(table), null, null));
    assertRefused(script.commit(write, table, 0), SqlState.ROLLED_BACK);
    script.submit(abort);
    assertThat(script.state().tables()).isEmpty();
  }

  @Test
  void aReaderThatHoldsItsTablesStillDoesNotKeepIt() {
    int other = script.create("other");
    long hold = script.submit(new Command.HoldTables(User.ADMIN, List.of(table, other))).index();
    script.submit(abort);
    assertThat(script.state().tables()).containsOnlyKeys(other);
    assertThat(script.table(other).lockedBy()).isEqualTo(hold);
    script.submit(new Command.Abort(hold));
  }

  /** Adds columns early to a table that stays, the first with a default of 6 MB. */
  private Command addingEarly(int to, String... names) {
    List<Command.As> parts = new ArrayList<>();
    List<Command.Definition> inverses = new ArrayList<>();
    for (String name : names) {
      String value = parts.isEmpty() ? "x".repeat(6 << 20) : null;
      ColumnChange add = new ColumnChange.Add(name, DataType.TEXT, false, value, null, null);
      parts.add(new Command.As(User.ADMIN, new Command.ChangeColumns(to, add, User.ADMIN, null)));
      inverses.add(
          new Command.ChangeColumns(to, new ColumnChange.Drop(name, false), User.ADMIN, null));
    }
    return new Command.Together(
        parts,
        List.of(),
        Precondition.of(script.state(), Map.of(), 0),
        new Command.Inverses(reservation, inverses, false));
  }

  @Test
  void theSchemasOfOneEntryAllCountAgainstTheRoom() {
    assertRefused(addingEarly(script.create("other"), "a", "b", "c"), SqlState.LIMIT_EXCEEDED);
  }

  @Test
  void rowsThatAnotherConnectionHasCommittedKeepIt() {
    script.submit(script.commit(heir(false), table, 0));
    assertRefused(abort, SqlState.ACTIVE_TRANSACTION);
    assertThat(script.state().tables()).containsKey(table);
    assertThat(script.state().writes()).isEmpty();
  }

  @Test
  void soDoesAnotherConnectionsWriteThatHoldsIt() {
    long joined = heir(false);
    assertRefused(abort, SqlState.ACTIVE_TRANSACTION);
    assertThat(script.state().writes().values()).extracting(OpenWrite::id).containsExactly(joined);
    script.submit(script.commit(joined, table, 0));
  }

  @Test
  void aRecoveryKeepsItSinceItsCommitMayBeAmongTheLostEntries() {
    script.log(new Request.Recover(List.of(), List.of(), List.of(), 0, 1L << 50)).accepted();
    assertThat(script.state().writes()).isEmpty();
    assertThat(script.state().tables()).containsKey(table);
  }
}
