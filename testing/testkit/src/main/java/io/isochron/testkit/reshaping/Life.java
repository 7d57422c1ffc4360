package io.isochron.testkit.reshaping;

import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The model of one table, whatever it is called and however often it is rebuilt. */
final class Life {
  /** Its name from each delta on; empty once it is dropped. */
  final NavigableMap<Long, String> names = new TreeMap<>();

  /** Also those that it had only within a delta. */
  final Set<String> everNamed = new HashSet<>();

  private final NavigableMap<Long, Map<Integer, Long>> rows = new TreeMap<>();

  /** The highest delta before which its history has been truncated. */
  long floor;

  /** The deltas that changed a type by more than a cast. */
  final NavigableSet<Long> conversions = new TreeSet<>();

  boolean hasRetention;
  boolean isPurged;

  /** Whether it is purged, or had been dropped when a name that it once had was purged. */
  boolean mayBePurged;

  String nameAt(long delta) {
    return Optional.ofNullable(names.floorEntry(delta)).map(Map.Entry::getValue).orElse("");
  }

  Map<Integer, Long> rowsAt(long delta) {
    return Optional.ofNullable(rows.floorEntry(delta)).map(Map.Entry::getValue).orElse(Map.of());
  }

  /** The rows that the latest delta leaves, for that delta to change. */
  Map<Integer, Long> changedBy(long delta) {
    rows.putIfAbsent(delta, new TreeMap<>(rowsAt(delta)));
    return rowsAt(delta);
  }

  /** Whether a delta's statements may have written a row, if only with the value that it had. */
  boolean isWrittenBy(long delta) {
    return rows.containsKey(delta);
  }

  boolean hasChangedAfter(long delta, int key) {
    return rows.tailMap(delta, false).values().stream()
        .anyMatch(later -> !Objects.equals(later.get(key), rowsAt(delta).get(key)));
  }
}
