package io.isochron.catalog.machine;

import static java.util.Objects.requireNonNullElse;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.ColdClaims;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import io.isochron.core.error.SqlState;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A table's cold horizon, its floor and its policies. None of these takes a delta or a lock. */
final class Retention {
  private Retention() {}

  static void setPolicies(Draft draft, Command.SetPolicies set) {
    Table table = draft.table(set.table());
    TableHistory old = table.history();
    draft.put(
        table.withHistory(
            new TableHistory(
                old.horizon(),
                old.floor(),
                old.epoch(),
                old.cold(),
                set.leavesHot() ? old.hotFor() : set.hotFor(),
                set.leavesRetain() ? old.retainFor() : set.retainFor())));
  }

  static void raiseFloor(Draft draft, Command.RaiseFloor raise) {
    Table table = draft.table(raise.table());
    draft.before.requireCommitted(raise.floor());
    Tags.requireNoneBefore(draft, table, raise.floor());
    TableHistory old = table.history();
    if (raise.byPolicy() != null && !raise.byPolicy().equals(old.retainFor())) {
      throw SqlState.ROLLED_BACK.error(
          "the retain_history of \"%s\" has changed meanwhile".formatted(table.name()));
    }
    long floor = Math.max(old.floor(), raise.floor());
    put(draft, table, old.horizon(), floor, old.epoch(), old.cold().stream());
  }

  /** A floor that rises at no user's command does so by the table's policy. */
  static void recordPolicy(Draft draft, Command.RaiseFloor raise) {
    draft.recorder.addByPolicy(
        raise.table(), draft.stamp, Deeds.truncation(draft.table(raise.table())));
  }

  static void archive(Draft draft, Command.Archive archive) {
    Table table = draft.table(archive.table());
    TableHistory old = table.history();
    ColdRange added = archive.range();
    draft.before.requireCommitted(added.through());
    if (archive.epoch() != old.epoch()) {
      throw SqlState.ROLLED_BACK.error(
          "another move of the history of \"%s\" ended first; try again".formatted(table.name()));
    }
    if (added.after() > old.oldestHot()
        || added.after() >= added.through()
        || old.cold().stream().anyMatch(range -> splits(added, range, old.floor()))) {
      throw SqlState.INVALID_PARAMETER.error(
          "a move must leave no gap in cold history, and replace only whole ranges");
    }
    Stream<ColdRange> ranges =
        Stream.concat(
                old.cold().stream().filter(range -> !overlaps(added, range)),
                Stream.of(added).filter(range -> !range.files().isEmpty()))
            .sorted(Comparator.comparingLong(ColdRange::through));
    put(
        draft,
        table,
        Math.max(old.horizon(), added.through()),
        old.floor(),
        old.epoch() + 1,
        ranges);
  }

  static void endEpoch(Draft draft, Command.EndEpoch end) {
    Table table = draft.tables.get(end.table());
    if (table != null && table.history().epoch() == end.epoch()) {
      put(
          draft,
          table,
          table.horizon(),
          table.floor(),
          end.epoch() + 1,
          table.history().cold().stream());
    }
  }

  static void mark(Draft draft, Command.MarkColdFile mark) {
    Table table = draft.tables.get(mark.table());
    if (table != null) {
      Stream<ColdRange> ranges = table.history().cold().stream().map(range -> marked(range, mark));
      put(draft, table, table.horizon(), table.floor(), table.history().epoch(), ranges);
    }
  }

  static void claimStore(Draft draft, Boot sender, Command.ClaimColdStore claim) {
    ColdClaims.Mark mark = new ColdClaims.Mark(draft.index, claim.token());
    draft.coldClaims =
        requireNonNullElse(draft.coldClaims, ColdClaims.NONE)
            .with(mark, claim.stored(), sender.node(), claim.place());
  }

  private static ColdRange marked(ColdRange range, Command.MarkColdFile mark) {
    return new ColdRange(
        range.after(),
        range.through(),
        range.files().stream()
            .map(file -> file.name().equals(mark.name()) ? file.marked(mark.damaged()) : file)
            .toList());
  }

  private static boolean overlaps(ColdRange one, ColdRange other) {
    return one.after() < other.through() && other.after() < one.through();
  }

  /** Whether a new range would replace only part of what an old one holds above the floor. */
  private static boolean splits(ColdRange added, ColdRange range, long floor) {
    return overlaps(added, range)
        && (added.through() < range.through() || added.after() > Math.max(range.after(), floor));
  }

  private static void put(
      Draft draft, Table table, long horizon, long floor, long epoch, Stream<ColdRange> cold) {
    TableHistory old = table.history();
    List<ColdRange> retained = cold.filter(range -> range.through() > floor).toList();
    draft.put(
        table.withHistory(
            new TableHistory(horizon, floor, epoch, retained, old.hotFor(), old.retainFor())));
  }
}
