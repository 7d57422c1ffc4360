package io.isochron.simulation;

import static java.time.temporal.ChronoUnit.MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.ProfileChange;
import io.isochron.catalog.feed.StateDigest;
import io.isochron.catalog.format4.Rules;
import io.isochron.catalog.machine.Branches;
import io.isochron.catalog.machine.Decision;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Labels;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.machine.Result;
import io.isochron.catalog.machine.Step;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.EventRecord;
import io.isochron.catalog.state.Table;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.SqlState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Holds each change that a leader decides against what its logged result makes of the state, and
 * against what the frozen rules make of the request. A rule that is changed on purpose must be
 * excused, by as little as can be, in {@link CommonGround}.
 */
final class SideBySide {
  private static final StateDigest FORMAT_4 = new StateDigest(4);

  private SideBySide() {}

  static void check(Decision decision) {
    CatalogState before = decision.before().state();
    Step decided = decision.effect().step();
    if (decided.state().index() == before.index()) {
      return;
    }
    Result logged = (Result) Entry.decode(decision.entry().encode()).request();
    Object replayed = effectOf(logged.effectOn(before).step());
    StateDigest current = new StateDigest(Format.CURRENT);
    if (current.of(replayed) != current.of(effectOf(decided))) {
      assertThat(replayed).as("its result").isEqualTo(effectOf(decided));
    }

    Step frozen = frozen(before, decision.asked(), decided);
    if (!isUnknownTo(frozen)
        && !hasNewWords(before, decision.asked().request())
        && FORMAT_4.of(effectOf(frozen)) != FORMAT_4.of(effectOf(decided))) {
      CommonGround common = new CommonGround(before, decision.asked().request(), frozen, decided);
      assertThat(common.of(effectOf(frozen)))
          .as("the frozen rules")
          .isEqualTo(common.of(effectOf(decided)));
    }
  }

  private static Step frozen(CatalogState before, Entry asked, Step decided) {
    return asked.request() instanceof Request.Submit submit
            && submit.command() instanceof Command.CommitEach(var commits)
            && !decided.deltas().isEmpty()
        ? oneByOne(before, asked, commits, decided)
        : Rules.apply(before, decided.state().index(), asked, Labels.NONE);
  }

  /** The frozen rules know no groups, so each commit that a group saved runs alone. */
  private static Step oneByOne(
      CatalogState before, Entry asked, List<Command> commits, Step decided) {
    long index = decided.state().index();
    // The entry takes a stamp of its own, and its first delta the next.
    Instant stamp = Collections.max(List.of(asked.time(), before.stampedAt().plus(1, MICROS)));
    CatalogState state = before;
    List<DeltaRecord> deltas = new ArrayList<>();
    List<EventRecord> events = new ArrayList<>();
    for (int nth = 0; nth < commits.size(); nth++) {
      if ((decided.outcome().answer() >>> nth & 1) != 0) {
        Entry alone = alone(asked, commits.get(nth), stamp.plus(1, MICROS));
        Step step = Rules.apply(state, index, alone, Labels.NONE);
        assertThat(step.outcome().refusal()).as("a saved commit, under the frozen rules").isNull();
        state = step.state();
        deltas.addAll(step.deltas());
        events.addAll(step.events());
      }
    }
    return new Step(state, decided.outcome(), deltas, events);
  }

  private static Entry alone(Entry group, Command commit, Instant time) {
    Request.Submit all = (Request.Submit) group.request();
    Request one = new Request.Submit(all.boot(), all.sequence(), all.settled(), commit);
    return new Entry(
        time, one, group.audited(), group.term(), group.format(), group.clocks(), group.zone());
  }

  /**
   * The frozen rules have no event for a failed login, and another for a change of shards. Their
   * RESET ALL would take a role's limits too.
   */
  private static boolean hasNewWords(CatalogState before, Request request) {
    return request instanceof Request.Submit submit
        && switch (submit.command()) {
          case Command.Tick tick -> !tick.failedLogins().isEmpty();
          case Command.Define define ->
              define.parts().stream()
                  .anyMatch(it -> changesShards(before, it.command()) || resetsAll(it));
          case Command.As as -> resetsAll(as);
          default -> false;
        };
  }

  private static boolean resetsAll(Command.As as) {
    return as.command() instanceof Command.ChangeProfile it
        && it.change().equals(new ProfileChange.SetDefaultSetting(null, null));
  }

  private static boolean changesShards(CatalogState before, Command command) {
    if (!(command instanceof Command.RebuildTable rebuild)) {
      return false;
    }
    Table old = Branches.findPlaced(before, rebuild.table());
    return old != null && old.shardCount() != rebuild.schema().shards();
  }

  private static boolean isUnknownTo(Step frozen) {
    return frozen.outcome().refusal() != null
        && frozen.outcome().refusal().state() == SqlState.NOT_SUPPORTED;
  }

  private static Object effectOf(Step step) {
    return List.of(step.state(), step.deltas(), step.events(), step.outcome().answer());
  }
}
