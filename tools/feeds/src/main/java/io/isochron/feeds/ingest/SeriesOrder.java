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
   * The series take turns, as few as keep the lines of each partition and each row in order. Under
   * a foreign key any line may bear on any other, so all keep their order.
   */
  static List<List<Line>> turns(List<Line> lines, int seriesCount, TargetTable table) {
    if (seriesCount == 1) {
      return lines.isEmpty() ? List.of() : List.of(lines);
    }
    TreeMap<Integer, List<Line>> turns = new TreeMap<>();
    Map<Integer, Integer> ofPartition = new HashMap<>();
    Map<Long, Integer> ofRow = new HashMap<>();
    int floor = 0;
    for (Line line : lines) {
      boolean namesRow = !table.key().isEmpty() && line.hasRow() && line.keyHash() != Line.ANY_KEY;
      long row = line.rowHash();
      int earliest =
          Math.max(
              Math.max(floor, ofPartition.getOrDefault(line.partition(), 0)),
              namesRow ? ofRow.getOrDefault(row, 0) : 0);
      int turn = earliest + Math.floorMod(Offsets.seriesOf(line) - earliest, seriesCount);
      turns.computeIfAbsent(turn, _ -> new ArrayList<>()).add(line);
      ofPartition.put(line.partition(), turn);
      if (table.ties() != RowTies.NONE && line.hasRow()) {
        floor = turn;
      }
      if (namesRow) {
        ofRow.put(row, turn);
      }
    }
    return List.copyOf(turns.values());
  }
}
