package io.isochron.catalog.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.User;
import io.isochron.catalog.state.View;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** A full stack stops a member, so no rule may go deeper for what users have defined. */
class ShallowRulesTest {
  private static final int VIEWS = 1000;

  private final Script script = new Script();

  private void define(Command.Definition command) {
    script.submit(new Command.As(User.ADMIN, command));
  }

  @Test
  void aLongChainOfViewsIsDroppedOnASmallStack() throws Exception {
    int table = script.create("t");
    for (int n = 1; n <= VIEWS; n++) {
      View view =
          new View(
              0,
              "v" + n,
              "SELECT",
              List.of(),
              script.state().lastDelta(),
              n == 1 ? Map.of("t", table) : Map.of(),
              Map.of(),
              n == 1 ? Map.of() : Map.of("v" + (n - 1), 0),
              List.of(),
              "UTC",
              Map.of());
      define(new Command.CreateView(view, false));
    }
    assertThat(script.state().views()).hasSize(VIEWS);
    // Loading the classes of a drop takes more stack than running it.
    define(new Command.DropTable(script.create("u"), true, true, User.ADMIN, null));

    FutureTask<?> drop =
        new FutureTask<>(
            () -> define(new Command.DropTable(table, true, true, User.ADMIN, null)), true);
    Thread.ofPlatform().stackSize(256 << 10).start(drop);
    drop.get();

    assertThat(script.state().views()).isEmpty();
  }
}
