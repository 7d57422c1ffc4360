package io.isochron.simulation;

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
import io.isochron.catalog.state.Edits;
import io.isochron.catalog.state.EventRecord;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableOptions;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.SqlState;
import java.util.List;
import java.util.stream.Stream;

/**
 * Holds each change that a leader decides against what its logged result makes of the state, and
 * against what the frozen rules make of the request. A rule that is changed on purpose must be
 * excused here.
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
    requireSame(
        new StateDigest(Format.CURRENT),
        effectOf(logged.effectOn(before).step()),
        effectOf(decided),
        "its result");

    Step frozen = Rules.apply(before, decided.state().index(), decision.asked(), Labels.NONE);
    if (!isUnknownTo(frozen)
        && !hasOptions(decided.state())
        && !hasOptions(before)
        && !hasNewWords(before, decision.asked().request())) {
      if (dropsRecorded(decided) > dropsRecorded(frozen)) {
        requireSame(FORMAT_4, unrecorded(frozen), unrecorded(decided), "the frozen rules");
      } else if (placesOtherwise(frozen.state(), decided.state(), before)) {
        requireSame(FORMAT_4, unplaced(frozen), unplaced(decided), "the frozen rules");
      } else {
        requireSame(FORMAT_4, effectOf(frozen), effectOf(decided), "the frozen rules");
      }
    }
  }

  /**
   * The frozen rules have no event for a failed login, no seals, no count of late rows, and another
   * event for a change of shards.
   */
  private static boolean hasNewWords(CatalogState before, Request request) {
    return request instanceof Request.Submit submit
        && switch (submit.command()) {
          case Command.Commit commit -> commit.leftOut() > 0;
          case Command.CommitRows commit -> commit.leftOut() > 0;
          case Command.IfUnchanged it ->
              (it.commit() instanceof Command.CommitRows rows && rows.leftOut() > 0)
                  || (it.commit() instanceof Command.Commit commit && commit.leftOut() > 0);
          case Command.Tick tick -> !tick.failedLogins().isEmpty();
          case Command.SetPolicies set -> set.readLease() != null || set.expectEvery() != null;
          case Command.Define define ->
              define.parts().stream()
                  .anyMatch(it -> changesShards(before, it.command()) || isNew(it));
          case Command.As as -> isNew(as);
          case Command.Together together -> together.parts().stream().anyMatch(SideBySide::isNew);
          default -> false;
        };
  }

  /** The frozen rules neither set nor keep these. */
  private static boolean hasOptions(CatalogState state) {
    return Stream.concat(
            state.tables().values().stream().map(Table::options),
            state.writes().values().stream()
                .flatMap(write -> Stream.ofNullable(write.branch()))
                .flatMap(branch -> branch.edits().tables().values().stream())
                .map(Edits.TableEdit::options))
        .anyMatch(options -> !options.equals(TableOptions.NONE));
  }

  /** A seal; or a RESET ALL, which under the frozen rules would take a role's limits too. */
  private static boolean isNew(Command.As as) {
    return (as.command() instanceof Command.CreateTag tag && tag.seal() != null)
        || (as.command() instanceof Command.ChangeProfile it
            && it.change().equals(new ProfileChange.SetDefaultSetting(null, null)));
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

  /** Whether a definition has chosen other holders: new tables' partners are now mixed. */
  private static boolean placesOtherwise(
      CatalogState frozen, CatalogState decided, CatalogState before) {
    return !copies(decided).equals(copies(before)) && !holders(frozen).equals(holders(decided));
  }

  private static List<List<String>> holders(CatalogState state) {
    return tables(state).flatMap(it -> it.shards().stream()).map(Shard::holders).toList();
  }

  private static List<Object> copies(CatalogState state) {
    return tables(state).<Object>map(it -> List.of(it.id(), it.copies())).toList();
  }

  private static Stream<Table> tables(CatalogState state) {
    return Stream.concat(
        state.tables().values().stream(),
        state.writes().values().stream()
            .flatMap(it -> Stream.ofNullable(it.branch()))
            .flatMap(it -> it.created().values().stream()));
  }

  /** The frozen rules have no event for a foreign key or a default that goes by cascade. */
  private static long dropsRecorded(Step step) {
    return Stream.concat(
            step.events().stream().map(EventRecord::action),
            step.state().writes().values().stream()
                .flatMap(it -> it.definitions().events().stream()))
        .filter(it -> it.detail().matches("drop (constraint|the default of) .*"))
        .count();
  }

  private static Object unrecorded(Step step) {
    List<Table> tables = tables(step.state()).map(it -> it.withShards(List.of())).toList();
    return List.of(tables, step.deltas(), step.outcome().answer());
  }

  private static Object unplaced(Step step) {
    return List.of(unrecorded(step), step.events());
  }

  private static void requireSame(StateDigest digest, Object other, Object decided, String what) {
    if (digest.of(other) != digest.of(decided)) {
      assertThat(other).as(what).isEqualTo(decided);
    }
  }

  private static Object effectOf(Step step) {
    return List.of(step.state(), step.deltas(), step.events(), step.outcome().answer());
  }
}
