package io.isochron.catalog.state;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where lost entries left the old versions of a recovered state's tables. The engines and the cold
 * store have acted on those entries, so the recovered state has to look there too.
 *
 * @param tables by id, those that can still be read at the last delta that is kept
 * @param claims null while the store has files that are needed and not listed, which owning it
 *     would delete
 */
public record MovedHistory(Map<Integer, TableHistory> tables, @Nullable ColdClaims claims) {
  public static final MovedHistory UNKNOWN = new MovedHistory(Map.of(), null);

  /** From the state that is kept, and one whose last entries are lost. */
  public static MovedHistory between(CatalogState kept, CatalogState later) {
    long last = kept.lastDeltaSharedWith(later.lineage());
    Map<Integer, TableHistory> tables = new TreeMap<>();
    boolean leavesFiles = false;
    for (Table old : kept.tables().values()) {
      Table now = later.tables().get(old.id());
      if (now == null || now.createdAt() != old.createdAt()) {
        continue;
      }
      // The last two hold unless the states parted before the kept one moved history of its own.
      boolean isReadable =
          Math.min(now.history().kept(), now.lastDelta()) <= last
              && old.history().keptHot() <= last
              && old.horizon() <= now.horizon();
      boolean isMixed = Math.min(now.horizon(), now.lastDelta()) > last;
      if (isReadable) {
        TableHistory moved = isMixed ? unmixed(last, old.history(), now.history()) : now.history();
        tables.put(old.id(), upTo(last, old.history(), moved));
      }
      leavesFiles |= isMixed || !isReadable;
    }
    return new MovedHistory(tables, leavesFiles ? null : later.coldClaims());
  }

  /**
   * This with the files that have taken the place of a table's, if a later note lacks some of
   * those. Whatever else lost entries archived is left to the engines to take back.
   */
  public Optional<MovedHistory> correctedBy(CatalogState kept, int id, NotedHistory note) {
    Table table = kept.tables().get(id);
    if (table == null) {
      return Optional.empty();
    }
    TableHistory old = tables.getOrDefault(id, table.history());
    long last = kept.lastDeltaSharedWith(note.lineage());
    if (old.cold().stream().allMatch(note::lists)
        || Math.max(table.createdAt(), Math.max(old.keptHot(), note.kept())) > last) {
      return Optional.empty();
    }
    long needed =
        note.ranges().stream()
            .filter(it -> it.after() < old.horizon())
            .mapToLong(ColdRange::through)
            .reduce(Math.min(old.horizon(), note.horizon()), Math::max);
    TableHistory now =
        new TableHistory(note.horizon(), note.kept(), note.epoch(), note.ranges(), null, null);
    Map<Integer, TableHistory> all = new TreeMap<>(tables);
    all.put(id, upTo(last, old, unmixed(Math.min(needed, last), old, now)));
    return Optional.of(new MovedHistory(all, null));
  }

  /**
   * Without the ranges in which lost deltas ended versions. The engines take theirs back from those
   * files, so the epoch stays one in which they are not swept.
   */
  private static TableHistory unmixed(long last, TableHistory old, TableHistory now) {
    long horizon =
        now.cold().stream()
            .filter(it -> it.through() > last)
            .mapToLong(ColdRange::after)
            .reduce(last, Math::min);
    List<ColdRange> whole = now.cold().stream().filter(it -> it.through() <= last).toList();
    return new TableHistory(horizon, now.kept(), old.epoch(), whole, null, null);
  }

  /** The policies stay, and the floor rises only over what may have been deleted. */
  private static TableHistory upTo(long last, TableHistory old, TableHistory now) {
    List<ColdRange> ranges =
        now.cold().stream()
            .filter(it -> it.after() < last)
            .map(it -> it.endingAt(Math.min(it.through(), last)))
            .toList();
    long gone = Math.min(now.kept(), last);
    return new TableHistory(
            Math.min(now.horizon(), last),
            old.floor(),
            Math.max(old.epoch(), now.epoch()),
            ranges,
            old.hotFor(),
            old.retainFor(),
            old.lingering(),
            Map.of())
        .raisedTo(gone, gone);
  }
}
