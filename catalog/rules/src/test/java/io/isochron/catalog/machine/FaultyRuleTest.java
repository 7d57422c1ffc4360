package io.isochron.catalog.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Command;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FaultyRuleTest {
  private final Script script = new Script();

  private Machine machine(Labels labels) {
    return new Machine(
        new Machine.Image(script.state(), Map.of("gateway-1", script.runOf("gateway-1"))), labels);
  }

  private Step apply(Machine machine, long index, Command command) {
    return machine.apply(index, new Entry(script.clock, script.request("gateway-1", command)));
  }

  @Test
  void aBugInARuleRefusesItsCommandAndTheCatalogGoesOn() {
    Machine machine = machine(Labels.NONE);

    Step faulty = apply(machine, 100, new Command.ReleaseAll(Collections.singletonList(null)));

    assertThat(faulty.outcome().refusal().state()).isEqualTo(SqlState.INTERNAL);
    assertThat(faulty.state()).isEqualTo(script.state());
    assertThat(apply(machine, 101, new Command.Tick()).state().index()).isEqualTo(101);
  }

  @Test
  void oneMembersUnreadableDiskIsNoRefusal() {
    Machine machine =
        machine(
            _ -> {
              throw new UncheckedIOException(new IOException("bad sector"));
            });

    assertThatThrownBy(() -> apply(machine, 100, Script.open("label")))
        .hasRootCauseMessage("bad sector");
  }

  @Test
  void oneMembersFullStackIsNoRefusal() {
    Machine machine =
        machine(
            _ -> {
              throw new StackOverflowError();
            });

    assertThatThrownBy(() -> apply(machine, 100, Script.open("label")))
        .isInstanceOf(StackOverflowError.class);
  }
}
