package io.isochron.catalog.state;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Where one state had a table's old versions, as an engine node keeps that on its disk.
 *
 * @param index that of the state, as are the stamp and the lineage
 * @param ranges hold every version that ended after {@code kept} and by {@code horizon}
 */
public record NotedHistory(
    long index,
    Instant stampedAt,
    Lineage lineage,
    long epoch,
    long kept,
    long horizon,
    List<ColdRange> ranges) {
  public static final Comparator<NotedHistory> OLDEST_FIRST =
      Comparator.comparing(NotedHistory::stampedAt).thenComparingLong(NotedHistory::index);

  /** One node's notes, by table. */
  public record All(Map<Integer, NotedHistory> tables) {}

  public static NotedHistory of(CatalogState state, Table table) {
    TableHistory history = table.history();
    return new NotedHistory(
        state.index(),
        state.stampedAt(),
        state.lineage(),
        history.epoch(),
        history.kept(),
        history.horizon(),
        history.cold());
  }

  /** Whether it tells of entries that a state lacks, and that no recovery of that state gave up. */
  public boolean isAheadOf(long otherIndex, Lineage other) {
    return lineage.recoveries().containsAll(other.recoveries())
        && (index > otherIndex || lineage.firstNotIn(other) != null);
  }

  /** Whether it lists all that a range does, so that none of that has been swept. */
  boolean lists(ColdRange range) {
    return ranges.stream()
        .filter(it -> it.nameSum() == range.nameSum())
        .anyMatch(
            it -> range.listings().isEmpty() || it.names().toList().equals(range.names().toList()));
  }
}
