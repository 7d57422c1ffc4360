package io.isochron.catalog.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a cluster knows its own marks in the cold store from those of a copy of itself.
 *
 * @param marks the latest that it has made, oldest first
 * @param places for each engine node that has made one, what identified its data folder then
 */
public record ColdClaims(List<Mark> marks, Map<String, Long> places) {
  public static final ColdClaims NONE = new ColdClaims(List.of(), Map.of());

  private static final int MOST_MARKS = 64;

  /** A random number, and the index of the entry that recorded it. */
  public record Mark(long index, long token) {}

  /** Whether a mark has been made since this run began. */
  public boolean isRenewedSince(Boot boot) {
    return !marks.isEmpty() && marks.getLast().index() > boot.index();
  }

  /** These claims and those of a later state, but for marks that no store can still have. */
  public ColdClaims plus(@Nullable ColdClaims later) {
    if (later == null) {
      return this;
    }
    List<Mark> all =
        Stream.concat(marks.stream(), later.marks.stream())
            .distinct()
            .sorted(Comparator.comparingLong(Mark::index))
            .collect(Collectors.toCollection(ArrayList::new));
    all.subList(0, Math.max(0, all.size() - 2 * MOST_MARKS)).retainAll(later.marks);
    Map<String, Long> known = new TreeMap<>(places);
    known.putAll(later.places);
    return new ColdClaims(List.copyOf(all), known);
  }

  /**
   * Adds a mark. The one of index {@code stored} stays, however many never reach the store after
   * it.
   */
  public ColdClaims with(Mark mark, long stored, String node, long place) {
    List<Mark> kept = new ArrayList<>(marks);
    kept.add(mark);
    if (kept.size() > MOST_MARKS) {
      kept.remove(kept.getFirst().index() == stored ? 1 : 0);
    }
    Map<String, Long> known = new TreeMap<>(places);
    known.put(node, place);
    return new ColdClaims(List.copyOf(kept), known);
  }
}
