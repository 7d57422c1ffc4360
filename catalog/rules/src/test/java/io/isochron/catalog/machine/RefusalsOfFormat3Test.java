package io.isochron.catalog.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Branch;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.User;
import io.isochron.catalog.state.View;
import io.isochron.core.error.SqlState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Members remember their answers, so those of two releases must refuse alike. */
class RefusalsOfFormat3Test {
  private static Command.As asAdmin(Command.Definition command) {
    return new Command.As(User.ADMIN, command);
  }

  @Test
  void aViewIsTheFirstReasonAgainstDroppingALockedTable() {
    Script script = new Script(3);
    int table = script.create("t");
    View view =
        new View(
            0,
            "v",
            "TABLE t",
            List.of(),
            script.state().lastDelta(),
            Map.of("t", table),
            Map.of(),
            Map.of(),
            List.of(),
            "UTC",
            Map.of());
    script.submit(asAdmin(new Command.CreateView(view, false)));
    script.submit(
        new Command.Open(User.ADMIN, new Command.Claim(List.of(table), null, null, false)));

    Command drop = asAdmin(new Command.DropTable(table, false, false, User.ADMIN, null));

    assertThat(script.refusal(drop).state()).isEqualTo(SqlState.DEPENDED_ON);
  }

  @ParameterizedTest
  @CsvSource({"3, false", "4, true"})
  void anotherUsersIngestLabelShowsItsDeltaOnlyFromFormat4On(int format, boolean shows) {
    Script script = new Script(format);
    int table = script.create("t");
    String origin = LogicalTable.of(script.state(), script.table(table)).origin();
    String label = "ingest kafka topic into %s from partition 0 #1".formatted(origin);
    script.submit(script.commit(script.begin(label), table));
    script.submit(asAdmin(new Command.CreateUser("bob", false, null)));
    script.submit(
        asAdmin(
            new Command.Grant(
                false, Right.CHANGES, List.of(Securable.table(table)), List.of("bob"), Map.of())));

    Command again = new Command.Open("bob", new Command.Claim(List.of(table), null, label, false));

    assertThat(script.refusal(again).state() == SqlState.UNIQUE_VIOLATION).isEqualTo(shows);
  }

  @ParameterizedTest
  @CsvSource({"3, false", "4, true"})
  void aReturnToEditsThatNoLongerFitIsRefusedOnlyFromFormat4On(int format, boolean isRefused) {
    Script script = new Script(format);
    int table = script.create("t");
    long write =
        script.submit(new Command.Open(User.ADMIN, Writes.NOTHING, false, 0, true)).index();
    Command.As index = asAdmin(new Command.CreateIndex(table, "i", List.of("id")));
    Command.As user = asAdmin(new Command.CreateUser("bob", false, null));
    script.submit(new Command.Define(write, 1, List.of(user), List.of()));
    Branch.Mark first = script.state().writes().get(write).definitions().mark();
    script.submit(new Command.Define(write, 2, List.of(index), List.of()));
    Branch indexed = script.state().writes().get(write).definitions();
    script.submit(new Command.RewindBranch(write, 3, first));
    script.submit(asAdmin(new Command.DropTable(table, true, false, User.ADMIN, null)));

    Command back =
        new Command.RewindBranch(
            write, 4, new Branch.Mark(indexed.edits(), first.locks(), first.events()));

    assertThat(script.log(script.request("gateway-1", back)).refusal() != null)
        .isEqualTo(isRefused);
  }
}
