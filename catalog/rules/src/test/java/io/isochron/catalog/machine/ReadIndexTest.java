package io.isochron.catalog.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Tag;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReadIndexTest {
  @Test
  void aLookupNeedNotHearOfALockButMustOfADeltaOrOfOtherEngines() {
    Script script = new Script();
    int table = script.create("t");
    CatalogState created = script.state();

    long write = script.begin("first", table);
    assertThat(script.state().readsAs(created)).isTrue();

    script.submit(new Command.Commit(write, List.of(), List.of(), null));
    CatalogState committed = script.state();
    assertThat(committed.readsAs(created)).isFalse();

    script.submit(new Command.SetEngines(table, List.of("row", "column")));
    assertThat(script.state().readsAs(committed)).isFalse();
  }

  /** A part that is in neither list needs a decision, and perhaps a line in {@code readsAs}. */
  @Test
  void eachPartOfTheStateIsComparedOrCannotChangeARead() {
    String compared =
        "lastDelta access site recoveries lastFence tables tableIds tags views formerViews types sequences";
    String harmless =
        "index clusterId formatVersion stampedAt nodes writes stages decidedAt coldClaims backlog audit lineage comments sessions clocks consumers lastIds";

    assertThat(CatalogState.class.getRecordComponents())
        .extracting(RecordComponent::getName)
        .containsExactlyInAnyOrder((compared + " " + harmless).split(" "));
  }

  @Test
  void aLookupMustHearOfATagThatIsAllThatChanged() {
    CatalogState state = new Script().state();
    Map<String, Tag> tags =
        Map.of("closed", new Tag("closed", 0, List.of(), "ada", state.stampedAt()));

    assertThat(
            state
                .withDefinitions(state.lastDelta(), state.tables(), tags, state.views(), state)
                .readsAs(state))
        .isFalse();
  }
}
