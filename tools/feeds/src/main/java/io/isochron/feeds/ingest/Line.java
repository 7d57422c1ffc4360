package io.isochron.feeds.ingest;

import io.isochron.core.bytes.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What one record comes to.
 *
 * @param columns the list of the COPY that takes it; empty if it changes nothing
 * @param csv with its line end
 * @param keyHash equal for two lines that may concern one row
 */
record Line(int partition, long offset, String columns, byte[] csv, long keyHash) {
  /** The hash of a line that leaves its key to a default, and so may concern any row. */
  static final long ANY_KEY = Long.MIN_VALUE;

  /** One that only moves its partition's position past an offset. */
  static Line passing(int partition, long offset) {
    return new Line(partition, offset, "", Bytes.EMPTY, 0);
  }

  boolean hasRow() {
    return !columns.isEmpty();
  }

  /**
   * Sorts lines into as few runs of like columns as keep each key's lines in order. Each run costs
   * a statement, and a feed that leaves out its NULLs changes columns at nearly every record.
   */
  static List<List<Line>> runs(List<Line> lines) {
    List<Line> rows = lines.stream().filter(Line::hasRow).toList();
    if (rows.stream().allMatch(it -> it.columns.equals(rows.getFirst().columns))) {
      return rows.isEmpty() ? List.of() : List.of(rows);
    }
    boolean knowsKeys = rows.stream().noneMatch(it -> it.keyHash == ANY_KEY);
    record Place(int round, String columns) {}
    Map<Long, Place> lastOfKey = new HashMap<>();
    List<Map<String, List<Line>>> rounds = new ArrayList<>();
    for (Line line : rows) {
      long key = knowsKeys ? line.keyHash : ANY_KEY;
      Place last = lastOfKey.get(key);
      int round =
          last == null ? 0 : last.columns.equals(line.columns) ? last.round : last.round + 1;
      lastOfKey.put(key, new Place(round, line.columns));
      if (round == rounds.size()) {
        rounds.add(new LinkedHashMap<>());
      }
      rounds.get(round).computeIfAbsent(line.columns, _ -> new ArrayList<>()).add(line);
    }
    return rounds.stream().flatMap(round -> round.values().stream()).toList();
  }
}
