package io.isochron.catalog.machine;

import static java.util.Objects.requireNonNullElse;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.ColdClaims;
import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdListing;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.ColdRoom;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import io.isochron.catalog.state.TaggedDeltas;
import io.isochron.core.error.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A table's cold horizon, its floor and its policies. None of these takes a delta or a lock. */
final class Retention {
  private Retention() {}

  static void setPolicies(Draft draft, Command.SetPolicies set) {
    Table table = draft.table(set.table());
    Duration expected = set.expectEvery();
    if (expected != null) {
      table =
          table.withOptions(table.options().withExpectEvery(expected.isZero() ? null : expected));
    }
    Duration lease = set.readLease();
    if (lease != null) {
      table = table.withOptions(table.options().withReadLease(lease.isZero() ? null : lease));
    }
    TableHistory old = table.history();
    draft.put(
        table.withHistory(
            old.withPolicies(
                set.leavesHot() ? old.hotFor() : set.hotFor(),
                set.leavesRetain() ? old.retainFor() : set.retainFor(),
                requireNonNullElse(set.passesTags(), old.passesTags()))));
  }

  static void raiseFloor(Draft draft, Command.RaiseFloor raise) {
    Table table = draft.table(raise.table());
    draft.before.requireReached(raise.floor());
    TableHistory old = table.history();
    for (Table generation :
        draft.site.upstream() == null
            ? LogicalTable.of(draft.before, table).generations()
            : List.of(table)) {
      if (raise.byPolicy() == null
          || raise.floor() > TaggedDeltas.highestFloorByOwnTags(draft.before, generation)) {
        Tags.requireNoneBefore(draft, generation, raise.floor());
      }
    }
    if (raise.byPolicy() != null && !raise.byPolicy().equals(old.retainFor())) {
      throw SqlState.ROLLED_BACK.error(
          "the retain_history of \"%s\" has changed meanwhile".formatted(table.name()));
    }
    Consumers.requireNonePassed(draft, table, raise);
    long kept =
        raise.byPolicy() == null ? Consumers.deletable(draft, table, raise.floor()) : old.kept();
    Stream<Long> passed =
        TaggedDeltas.of(draft.before, table)
            .filter(delta -> old.floor() <= delta && delta < raise.floor());
    List<Long> tagged = Stream.concat(old.tagged().stream(), passed).distinct().sorted().toList();
    shrink(draft, table, old.raisedTo(raise.floor(), kept, tagged));
  }

  /** Gives up the deltas below the tables' floors that have lost their last tags. */
  static void dropUntagged(Draft draft) {
    for (Table table : draft.tables.values()) {
      TableHistory old = table.history();
      List<Long> left =
          old.tagged().isEmpty() ? List.of() : TaggedDeltas.belowFloor(draft.state(), table);
      if (left.size() < old.tagged().size()) {
        shrink(draft, table, old.raisedTo(0, 0, left));
      }
    }
  }

  static void letGo(Draft draft, Command.LetGo letGo) {
    Table table = draft.tables.get(letGo.table());
    if (table != null) {
      raise(draft, table, 0, letGo.delta());
      dropUntagged(draft);
    }
  }

  static void raise(Draft draft, Table table, long floor, long kept) {
    shrink(draft, table, table.history().raisedTo(floor, kept));
  }

  static void dropSnapshot(Draft draft, Command.DropSnapshot drop) {
    Table table = draft.table(drop.table());
    TableHistory old = table.history();
    shrink(draft, table, old.withStored(withoutSnapshot(old, drop.delta())));
  }

  private static Stream<ColdRange> withoutSnapshot(TableHistory history, long delta) {
    return history.stored().filter(it -> !it.isSnapshot() || it.through() != delta);
  }

  /** A listing has keys in it, and cannot be deleted until the epoch of its name has ended. */
  @SuppressWarnings("ReferenceEquality") // Most rises of a floor leave both lists alone.
  private static void shrink(Draft draft, Table table, TableHistory now) {
    if (now.cold() == table.history().cold() && now.snapshots() == table.history().snapshots()) {
      draft.put(table.withHistory(now));
      return;
    }
    TableHistory next = now;
    for (long epoch : new long[] {now.epoch(), now.compactionEpoch()}) {
      if (listingsOf(epoch, now) < listingsOf(epoch, table.history())) {
        next = next.afterEpoch(epoch, 0);
      }
    }
    draft.put(table.withHistory(next));
  }

  private static long listingsOf(long epoch, TableHistory history) {
    return history.listings().filter(it -> it.madeIn() == epoch).count();
  }

  /** A floor that rises at no user's command does so by the table's policy. */
  static void recordPolicy(Draft draft, Command.RaiseFloor raise) {
    draft.recorder.addByPolicy(
        raise.table(), draft.stamp, AuditEvents.truncation(draft.table(raise.table())));
  }

  static void archive(Draft draft, Command.Archive archive) {
    Table table = draft.table(archive.table());
    TableHistory old = table.history();
    ColdRange added = archive.range();
    draft.before.requireReached(added.through());
    requireEpoch(table, archive.epoch());
    if (added.isSnapshot() && added.through() <= old.horizon()) {
      Stream<ColdRange> all =
          Stream.concat(withoutSnapshot(old, added.through()), Stream.of(added));
      record(draft, table, archive, all);
      return;
    }
    if (added.through() > old.horizon()) {
      ColdRoom.of(draft.before).requireSome();
    }
    if (added.after() > old.keptHot()
        || added.through() > old.horizon() && archive.epoch() != old.epoch()
        || added.after() >= added.through()
        || old.cold().stream().anyMatch(range -> splits(added, range, old.oldestStored()))) {
      throw SqlState.INVALID_PARAMETER.error(
          "a move must leave no gap in cold history, and replace only whole ranges");
    }
    boolean unwitnessed =
        added.unwitnessed()
            || old.cold().stream().anyMatch(range -> overlaps(added, range) && range.unwitnessed());
    Stream<ColdRange> all =
        Stream.concat(
            old.stored().filter(range -> range.isSnapshot() || !overlaps(added, range)),
            Stream.of(added.withUnwitnessed(unwitnessed))
                .filter(range -> unwitnessed || range.fileCount() > 0));
    record(draft, table, archive, all);
  }

  private static void record(
      Draft draft, Table table, Command.Archive move, Stream<ColdRange> all) {
    TableHistory now = table.history().withStored(all).raisedTo(0, 0);
    shrink(draft, table, now.afterEpoch(move.epoch(), move.range().through()));
  }

  static void archivePart(Draft draft, Command.ArchivePart command) {
    Command.Archive part = command.part();
    Table table = draft.table(part.table());
    requireEpoch(table, part.epoch());
    List<ColdFile> earlier =
        table.history().arrivingIn(part.epoch()).getOrDefault(command.move(), List.of());
    if (earlier.size() != command.before()) {
      throw SqlState.INVALID_PARAMETER.error("the parts of a move must come in order, each once");
    }
    List<ColdFile> files = Stream.concat(earlier.stream(), part.range().files().stream()).toList();
    if (command.isLast()) {
      archive(draft, new Command.Archive(table.id(), part.epoch(), part.range().withFiles(files)));
      return;
    }
    draft.put(table.withHistory(table.history().withArriving(part.epoch(), command.move(), files)));
    ColdRoom.of(draft.before)
        .requireFor(
            draft.tables.values().stream()
                .flatMap(
                    it -> Stream.of(it.history().arriving(), it.history().compaction().arriving()))
                .flatMap(moves -> moves.values().stream())
                .flatMap(List::stream));
  }

  private static void requireEpoch(Table table, long epoch) {
    if (epoch != table.history().epochLike(epoch)) {
      throw SqlState.ROLLED_BACK.error(
          "another move of the history of \"%s\" ended first; try again".formatted(table.name()));
    }
  }

  static void endEpoch(Draft draft, Command.EndEpoch end) {
    Table table = draft.tables.get(end.table());
    if (table != null && table.history().epochLike(end.epoch()) == end.epoch()) {
      draft.put(table.withHistory(table.history().afterEpoch(end.epoch(), 0)));
    }
  }

  /** The epoch goes on, so that a move which is under way can still be recorded. */
  static void list(Draft draft, Command.ListFiles list) {
    Table table = draft.table(list.table());
    requireEpoch(table, list.epoch());
    ColdRange old =
        table
            .history()
            .stored()
            .filter(range -> range.through() == list.through() && range.isListable())
            .filter(range -> haveSameFiles(range, range.listedIn(list.listings())))
            .findFirst()
            .orElseThrow(
                () ->
                    SqlState.ROLLED_BACK.error(
                        "the cold files of \"%s\" have changed meanwhile".formatted(table.name())));
    changeRanges(
        draft, table.id(), range -> range.equals(old) ? old.listedIn(list.listings()) : range);
  }

  private static boolean haveSameFiles(ColdRange one, ColdRange other) {
    return one.fileCount() == other.fileCount() && one.nameSum() == other.nameSum();
  }

  static void mark(Draft draft, Command.MarkColdFile mark) {
    changeRanges(
        draft,
        mark.table(),
        range -> changeListing(marked(range, mark), mark.name(), it -> it.marked(mark.damaged())));
  }

  static void mark(Draft draft, Command.MarkListedFile mark) {
    UnaryOperator<ColdListing> change =
        it ->
            mark.place() >= 0 && mark.place() < it.files()
                ? it.marked(mark.place(), mark.damaged())
                : it;
    changeRanges(draft, mark.table(), range -> changeListing(range, mark.listing(), change));
  }

  private static void changeRanges(Draft draft, int id, UnaryOperator<ColdRange> change) {
    Table table = draft.tables.get(id);
    if (table != null) {
      draft.put(
          table.withHistory(table.history().withStored(table.history().stored().map(change))));
    }
  }

  private static ColdRange changeListing(
      ColdRange range, String name, UnaryOperator<ColdListing> change) {
    return range.listings().stream().noneMatch(it -> it.name().equals(name))
        ? range
        : range.listedIn(
            range.listings().stream()
                .map(it -> it.name().equals(name) ? change.apply(it) : it)
                .toList());
  }

  static void claimStore(Draft draft, Boot sender, Command.ClaimColdStore claim) {
    ColdClaims.Mark mark = new ColdClaims.Mark(draft.index, claim.token());
    draft.coldClaims =
        requireNonNullElse(draft.coldClaims, ColdClaims.NONE)
            .with(mark, claim.stored(), sender.node(), claim.place());
  }

  private static ColdRange marked(ColdRange range, Command.MarkColdFile mark) {
    return range.withFiles(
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
}
