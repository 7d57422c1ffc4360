package io.isochron.catalog.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import java.util.List;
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
}
