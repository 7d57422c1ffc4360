package io.isochron.catalog.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.ConsumerChange;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.NamedConsumer;
import io.isochron.catalog.state.User;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConsumersOfFormat3Test {
  private CatalogState state = CatalogState.UNFORMED;
  private int format;

  private void log(Request request) {
    Entry entry = new Entry(Instant.EPOCH, request, true, 0, format);
    Step step = Rules.apply(state, state.index() + 1, entry, Labels.NONE);
    step.outcome().accepted();
    state = step.state();
  }

  private void submit(Command command) {
    log(new Request.Submit(state.nodes().get("row-1").currentBoot(), state.index(), 0, command));
  }

  @ParameterizedTest
  @CsvSource({"3, 2", "4, 0"})
  void aTruncationWaitsForAStandbyOnlyFromFormat4On(int format, long kept) {
    this.format = format;
    log(new Request.Bootstrap(new UUID(1, 1), List.of(Script.node("row-1"), Script.node("row-2"))));
    log(new Request.Start("row-1", 0, 1, 0));
    var create = new ConsumerChange.Create(List.of(), null, NamedConsumer.USUAL_MAX_LAG);
    submit(new Command.ChangeConsumer("standby_b", User.ADMIN, create));
    for (String name : List.of("t", "u")) {
      submit(new Command.CreateTable(name, Script.SCHEMA, List.of("row"), "ada", null));
    }
    submit(new Command.RaiseFloor(1, 2));

    assertThat(state.tables().get(1).history().kept()).isEqualTo(kept);
  }
}
