package io.isochron.feeds.ingest;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Divides lines among deltas, each of which can move only one series of {@link Offsets}. */
final class SeriesOrder {
  private SeriesOrder() {}

  /**
   * The series take turns, as few as keep the lines of each partition and each row in order.
   *
   * @param deletesReachFar whether deletes and moves of keys have to keep their places among others
   */
  static List<List<Line>> turns(
      List<Line> lines, int seriesCount, boolean hasKey, boolean deletesReachFar) {
    if (seriesCount == 1) {
      return lines.isEmpty() ? List.of() : List.of(lines);
    }
    TreeMap<Integer, List<Line>> turns = new TreeMap<>();
    Map<Integer, Integer> ofPartition = new HashMap<>();
    Map<Long, Integer> ofRow = new HashMap<>();
    int floor = 0;
    Line last = null;
    for (Line line : lines) {
      if (deletesReachFar && line.hasRow()) {
        floor = last == null || commute(last, line) ? floor : turns.lastKey();
        last = line;
      }
      boolean namesRow = hasKey && line.hasRow() && line.keyHash() != Line.ANY_KEY;
      long row = line.rowHash();
      int earliest =
          Math.max(
              Math.max(floor, ofPartition.getOrDefault(line.partition(), 0)),
              namesRow ? ofRow.getOrDefault(row, 0) : 0);
      int turn = earliest + Math.floorMod(Offsets.seriesOf(line) - earliest, seriesCount);
      turns.computeIfAbsent(turn, _ -> new ArrayList<>()).add(line);
      ofPartition.put(line.partition(), turn);
      if (namesRow) {
        ofRow.put(row, turn);
      }
    }
    return List.copyOf(turns.values());
  }

  private static boolean commute(Line one, Line other) {
    return !(one.keyChange() instanceof KeyChange.Move)
        && !(other.keyChange() instanceof KeyChange.Move)
        && (one.effect() == Line.Effect.DELETE) == (other.effect() == Line.Effect.DELETE);
  }
}
