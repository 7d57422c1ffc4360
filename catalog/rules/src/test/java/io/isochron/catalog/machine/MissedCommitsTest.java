package io.isochron.catalog.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The same entries, in a log that has the verdict which refuses them and in one that lacks it. */
class MissedCommitsTest {
  private static final long VERDICT = 100;

  private final Script script = new Script(4);
  private final int table = script.create("t");
  private final long write =
      script
          .submit(new Command.Open("admin", new Command.Claim(List.of(table), null, null, false)))
          .index();
  private final Entry commit = entry(new Command.Commit(write, List.of(), List.of(), null));

  private Entry entry(Command command) {
    return new Entry(script.clock, script.request("gateway-1", command), true, 0, script.format);
  }

  private static Step kept(CatalogState state, Entry entry) {
    return Rules.apply(state, state.index() + 1, entry, Labels.NONE);
  }

  private static Step missed(CatalogState state, Entry entry) {
    return kept(state, entry.with(new SecondZone.Missed(VERDICT)));
  }

  @ParameterizedTest(name = "it begins term {0}")
  @ValueSource(longs = {0, 7})
  void theTwoPartBeforeTheCommit(long term) {
    CatalogState before = script.state();
    CatalogState kept = kept(before, commit.beginning(term)).state();
    CatalogState refused = missed(before, commit.beginning(term)).state();

    assertThat(kept.lastDelta()).isGreaterThan(refused.lastDelta());
    assertThat(kept.lastDeltaSharedWith(refused.lineage())).isEqualTo(before.lastDelta());
  }

  @Test
  void aRefusalThatFollowsFromTheVerdictWaitsForItToo() {
    Entry drop = entry(new Command.DropTable(table, false, false, "admin", null));
    assertThat(kept(kept(script.state(), commit).state(), drop).deltas()).hasSize(1);

    Outcome outcome = missed(missed(script.state(), commit).state(), drop).outcome();
    assertThat(outcome.refusal()).isNotNull();
    assertThat(outcome.restsOn()).isEqualTo(VERDICT);
  }
}
