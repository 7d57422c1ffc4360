package io.isochron.catalog.state;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.Collection;
import java.util.Collections;
import java.util.stream.Stream;

/** The heap that the list of cold files takes on every node, and how much of it they can spare. */
public record ColdRoom(long used, long room) {
  /** The list may take one part in this many of a heap, and the last move as much again. */
  private static final int HEAP_PARTS = 8;

  private static final long LEAST_BYTES = 4_000_000;

  /**
   * Whatever the heaps, the state is written in each snapshot and sent to each node that starts.
   */
  private static final long MOST_BYTES = 1_000_000_000;

  /** Nodes of format 1 told no heap, and refused no move. */
  public static ColdRoom of(CatalogState state) {
    Collection<Long> heaps = state.backlog().heaps().values();
    return new ColdRoom(
        state.tables().values().stream()
            .mapToLong(table -> table.history().sum(ColdRange::weight))
            .sum(),
        heaps.isEmpty()
            ? Long.MAX_VALUE
            : Math.clamp(Collections.min(heaps) / HEAP_PARTS, LEAST_BYTES, MOST_BYTES));
  }

  /** Whether the list is full only until some of its records have moved to listings. */
  public static boolean isAboutToClear(CatalogState state) {
    ColdRoom list = of(state);
    return list.used >= list.room && list.used - listable(state) < list.room;
  }

  /** The weight of the records that could move to listings. */
  public static long listable(CatalogState state) {
    return state.tables().values().stream()
        .mapToLong(table -> table.history().sum(it -> it.isListable() ? it.weight() : 0))
        .sum();
  }

  /** Refuses to move a horizon once the list is full. */
  public void requireSome() {
    if (used >= room) {
      throw full();
    }
  }

  /** Refuses to go on with moves whose files so far would fill the list on their own. */
  public void requireFor(Stream<ColdFile> arriving) {
    if (arriving.mapToLong(ColdFile::weight).sum() > room) {
      throw full();
    }
  }

  private IsochronException full() {
    return SqlState.OUT_OF_MEMORY.error(
        ("the list of cold files may take %d MB on each node, and has no room for this move, so the"
                + " history stays in the engines; %struncate some history")
            .formatted(
                room / 1_000_000,
                room < MOST_BYTES ? "raise the least memory_mb of the nodes, or " : ""));
  }
}
