package io.isochron.catalog.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.core.error.SqlState;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class AtMostOnceTest {
  private final Script script = new Script();

  @Test
  void aRepeatedCommandGetsItsFirstAnswerAlsoAfterASnapshot() {
    int orders = script.create("orders");
    long holder = script.begin(null, orders);
    Request refused = script.request("gateway-2", Script.open(null, orders));
    Outcome busy = script.log(refused);
    Request commit = script.request("gateway-1", script.commit(holder, orders, 0));
    Outcome committed = script.log(commit);

    script.restartFromSnapshot();
    assertThat(script.log(commit)).isEqualTo(committed);
    assertThat(script.log(refused)).isEqualTo(busy);
    assertThat(script.state().writes()).isEmpty();
    assertThat(script.write(orders, 0)).isEqualTo(committed.delta() + 1);
  }

  @Test
  void aCommandThatItsSenderHasGivenUpOnNeverRuns() {
    Request.Submit late = script.request("gateway-1", Script.open(null));
    script.log(
        new Request.Submit(
            late.boot(), late.sequence() + 1, late.sequence() + 1, new Command.Tick()));
    assertThat(script.log(late).refusal().state()).isEqualTo(SqlState.OUTCOME_UNKNOWN);
    assertThat(script.state().writes()).isEmpty();
  }

  @Test
  void answersAreBoundedAndAForgottenCommandDoesNotRunAgain() {
    Request first = script.request("gateway-1", Script.open(null));
    script.log(first);
    for (int i = 0; i < Machine.MOST_ANSWERS + 10; i++) {
      script.submit(new Command.Tick());
    }
    assertThat(script.runOf("gateway-1").answers()).hasSize(Machine.MOST_ANSWERS);
    assertThat(script.log(first).refusal().state()).isEqualTo(SqlState.OUTCOME_UNKNOWN);
    assertThat(script.state().writes()).hasSize(1);
  }

  @Test
  void aLateMessageOfAnEarlierRunChangesNothing() {
    Request start = new Request.Start("gateway-1", script.boot("gateway-1").index(), -1, 0);
    assertThat(script.log(start)).isEqualTo(script.log(start));
    Request open = script.request("gateway-1", Script.open(null));
    script.start("gateway-1");
    CatalogState before = script.state();

    assertThat(script.log(start).refusal()).isNotNull();
    assertThat(script.log(open).refusal()).isNotNull();
    assertThat(script.state()).isSameAs(before);
  }

  @Test
  void aStrangerCannotStartAndAClusterIsFormedOnce() {
    assertThat(script.log(new Request.Start("row-9", 0, 1, 0)).refusal().message())
        .contains("not a member");
    assertThat(script.log(new Request.Bootstrap(new UUID(3, 4), List.of())).refusal().state())
        .isEqualTo(SqlState.DUPLICATE_OBJECT);
  }
}
