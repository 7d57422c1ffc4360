package io.isochron.catalog.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Age;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.TableHistory;
import io.isochron.catalog.state.User;
import io.isochron.catalog.state.View;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Each command here is decided from one state, and reaches the catalog in a later one. */
class StaleCommandsTest {
  private static final Age SHORT = Age.parse("20 seconds");
  private static final Age LONG = Age.parse("7 years");
  private static final Column NUMBER = new Column(6, "n", DataType.BIGINT, false, null);
  private static final Column OTHER = new Column(6, "other", DataType.BIGINT, false, null);

  private final Script script = new Script();
  private final int table = script.create("t");

  private TableHistory history() {
    return script.table(table).history();
  }

  private static Command.Definition view(String name, Column column) {
    return new Command.CreateView(
        new View(
            0,
            name,
            "query",
            List.of(column),
            1,
            Map.of(),
            Map.of(),
            Map.of(),
            List.of(),
            "UTC",
            Map.of()),
        false);
  }

  @Test
  void settingOnePolicyLeavesTheOtherAsItIsByThen() {
    script.submit(new Command.SetPolicies(table, null, SHORT));
    script.submit(new Command.SetPolicies(table, null, LONG, true, false, null));
    script.submit(
        new Command.As(User.ADMIN, new Command.SetPolicies(table, SHORT, null, false, true, null)));

    assertThat(history().retainFor()).isEqualTo(LONG);
    assertThat(script.events.getLast().action().detail())
        .isEqualTo("hot_history: 20 seconds, retain_history: 7 years");
    script.submit(new Command.SetPolicies(table, null, null, true, false, null));
    assertThat(history().hotFor()).isEqualTo(SHORT);
    assertThat(history().retainFor()).isNull();
  }

  @Test
  void noHistoryIsDeletedByAPolicyThatHasBeenRemovedOrChanged() {
    Command truncate = new Command.RaiseFloor(table, script.write(table, 0), SHORT);
    assertThat(script.refusal(truncate).state()).isEqualTo(SqlState.ROLLED_BACK);
    script.submit(new Command.SetPolicies(table, null, LONG));
    assertThat(script.refusal(truncate).state()).isEqualTo(SqlState.ROLLED_BACK);
    assertThat(history().floor()).isZero();

    script.submit(new Command.SetPolicies(table, null, SHORT));
    script.submit(truncate);
    assertThat(history().floor()).isEqualTo(2);
  }

  @Test
  void aRightMeantForADroppedViewIsNotGivenOnTheOneThatTookItsId() {
    Script script = new Script(3); // Later versions give no id out twice.
    script.submit(new Command.CreateUser("eve", false, null));
    script.submit(view("harmless", NUMBER));
    Securable id = Securable.view(script.state().views().get("harmless").id());
    Map<Securable, String> names = Map.of(id, "harmless");
    script.submit(new Command.DropViews(List.of("harmless"), false));
    script.submit(view("salaries", NUMBER));
    assertThat(script.state().nameOf(id)).isEqualTo("salaries");

    for (Command late :
        List.of(
            new Command.Grant(false, List.of(Right.SELECT), List.of(id), List.of("eve"), names),
            new Command.SetOwner(id, "eve", names))) {
      assertThat(script.refusal(late).state()).isEqualTo(SqlState.ROLLED_BACK);
    }
    assertThat(script.state().rights("eve").sees(id)).isFalse();
  }

  @Test
  void aViewIsNotMadeOverOneThatHasBeenMadeAgainWithOtherColumns() {
    View outer =
        new View(
            0,
            "outer",
            "query",
            List.of(NUMBER),
            1,
            Map.of(),
            Map.of(),
            Map.of("inner", 1),
            List.of(),
            "UTC",
            Map.of());
    Command create = new Command.CreateView(outer, false, Map.of("inner", List.of(NUMBER)));
    script.submit(view("inner", OTHER));
    assertThat(script.refusal(create).state()).isEqualTo(SqlState.ROLLED_BACK);

    script.submit(new Command.DropViews(List.of("inner"), false));
    script.submit(view("inner", NUMBER));
    script.submit(create);
    assertThat(script.state().views()).containsKey("outer");
  }

  @Test
  void aDroppedUsersCommandDoesNotRunAsTheNextUserOfThatName() {
    script.submit(new Command.CreateUser("eve", false, null));
    Instant knownAt = script.state().stampedAt();
    script.submit(new Command.DropUsers(List.of("eve"), false));
    script.submit(new Command.CreateUser("eve", true, null));

    Command late =
        new Command.As("eve", new Command.DropTable(table, true, false, "eve", null), knownAt);
    assertThat(script.refusal(late).state()).isEqualTo(SqlState.NOT_PERMITTED);
  }
}
