package io.isochron.testkit.engine;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.packed.PackedBatch;
import io.isochron.engine.Copy;
import io.isochron.engine.Scan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Every version that a table ever had, kept in the plainest way. Thread-safe. */
final class Model {
  private final NavigableMap<String, List<Version>> byKey = new TreeMap<>();

  synchronized void apply(long delta, List<SortedMap<Integer, Object>> changes) {
    for (SortedMap<Integer, Object> change : changes) {
      String key = (String) requireNonNull(change.get(ColumnIds.KEY));
      List<Version> versions = byKey.computeIfAbsent(key, _ -> new ArrayList<>());
      if (!versions.isEmpty() && versions.getLast().to() == ColumnIds.CURRENT) {
        versions.add(versions.removeLast().endedAt(delta));
      }
      if (Objects.equals(change.get(ColumnIds.OP), ColumnIds.UPSERT)) {
        versions.add(new Version(key, delta, ColumnIds.CURRENT, Cells.values(change)));
      }
    }
  }

  /** Adds versions as {@link Scan#history} gives them. */
  synchronized void load(List<SortedMap<Integer, Object>> rows) {
    for (SortedMap<Integer, Object> row : rows) {
      Version version =
          new Version(
              (String) requireNonNull(row.get(ColumnIds.KEY)),
              (Long) requireNonNull(row.get(ColumnIds.SYS_FROM)),
              (Long) requireNonNull(row.get(ColumnIds.SYS_TO)),
              Cells.values(row));
      byKey.computeIfAbsent(version.key(), _ -> new ArrayList<>()).add(version);
    }
  }

  synchronized StoredRow lookup(long delta, String key) {
    return byKey.getOrDefault(key, List.of()).stream()
        .filter(version -> version.from() <= delta && delta < version.to())
        .map(Version::stored)
        .findAny()
        .orElse(StoredRow.ABSENT);
  }

  /** The versions that a scan asks for, in order and clipped, with no regard to its bounds. */
  synchronized List<Version> scan(Scan scan) {
    byte[] end = scan.keys().to();
    String to = end == null ? null : Version.text(end);
    return byKey.tailMap(Version.text(scan.keys().from())).values().stream()
        .flatMap(List::stream)
        .takeWhile(version -> to == null || version.key().compareTo(to) < 0)
        .filter(version -> version.from() <= scan.last() && version.to() > scan.first())
        .filter(
            version ->
                !scan.changedOnly() || version.from() > scan.first() || version.to() <= scan.last())
        .map(version -> version.to() > scan.last() ? version.endedAt(ColumnIds.CURRENT) : version)
        .toList();
  }

  /** What a scan returns from an engine that ignores bounds. */
  List<SortedMap<Integer, Object>> rows(Scan scan) {
    return scan(scan).stream().map(version -> version.cells(scan.columns())).toList();
  }

  /** Asks again for the keys that a lookup of long rows leaves out. */
  private static List<StoredRow> all(
      List<String> keys, Function<BytesVector, List<StoredRow>> lookup) {
    List<StoredRow> rows = new ArrayList<>(lookup.apply(Cells.keys(keys)));
    while (rows.size() < keys.size()) {
      List<StoredRow> more = lookup.apply(Cells.keys(keys.subList(rows.size(), keys.size())));
      assertThat(more).as("the answer for the first key").isNotEmpty();
      rows.addAll(more);
    }
    return rows;
  }

  private static void checkGather(
      Copy copy, long delta, List<String> keys, int[] columns, List<StoredRow> expected) {
    for (int done = 0; done < keys.size(); ) {
      Batch rows =
          copy.gather(delta, Cells.keys(keys.subList(done, keys.size())), columns, 1 << 18);
      assertThat(rows.rows()).as("the rows gathered").isPositive();
      assertThat(PackedBatch.pack(rows))
          .as("the columns gathered at delta %d", delta)
          .isEqualTo(
              PackedBatch.pack(
                  StoredRow.toBatch(expected.subList(done, done + rows.rows()), columns)));
      done += rows.rows();
    }
  }

  void checkLookup(Copy copy, long delta, List<String> keys) {
    List<StoredRow> found = all(keys, rest -> copy.lookup(delta, rest));
    assertThat(found).as("one answer for each key").hasSameSizeAs(keys);
    if (delta % 4 == 0) {
      int[] some = {ColumnIds.of(1, true), ColumnIds.of(2, false), ColumnIds.of(500, false)};
      assertThat(
              PackedBatch.pack(
                  StoredRow.toBatch(all(keys, rest -> copy.lookup(delta, rest, some)), some)))
          .as("a lookup of some columns at delta %d", delta)
          .isEqualTo(PackedBatch.pack(StoredRow.toBatch(found, some)));
      checkGather(copy, delta, keys, some, found);
      checkGather(
          copy,
          delta,
          keys,
          IntStream.range(0, 400).map(i -> ColumnIds.FIRST_VALUE + i).toArray(),
          found);
    }
    for (int i = 0; i < keys.size(); i++) {
      StoredRow actual = found.get(i);
      StoredRow expected = lookup(delta, keys.get(i));
      if (actual.sysFrom() != expected.sysFrom()
          || !Arrays.equals(actual.values(), expected.values())) {
        throw new AssertionError(
            "at delta %d, key %s gave %s, not %s"
                .formatted(delta, show(keys.get(i)), show(actual), show(expected)));
      }
    }
  }

  /**
   * Checks a scan's answer, from which a version may be missing only if it fails a bound or ended
   * at or before the floor.
   */
  void checkScan(Scan scan, long floor, List<SortedMap<Integer, Object>> answer) {
    Map<Object, Integer> unexplained = new HashMap<>();
    answer.forEach(row -> unexplained.merge(row, 1, Integer::sum));
    List<Version> versions = scan(scan);
    Map<Boolean, List<Version>> byNeed =
        versions.stream()
            .collect(
                Collectors.partitioningBy(
                    version ->
                        version.to() > floor
                            && scan.bounds().stream().allMatch(bound -> passes(version, bound))));
    for (Version version : requireNonNull(byNeed.get(true))) {
      if (unexplained.merge(version.cells(scan.columns()), -1, Integer::sum) < 0) {
        throw failure(scan, "left out", version);
      }
    }
    for (Version version : requireNonNull(byNeed.get(false))) {
      unexplained.merge(version.cells(scan.columns()), -1, Integer::sum);
    }
    unexplained.forEach(
        (row, count) -> {
          if (count > 0) {
            throw failure(scan, "made up or repeated", row);
          }
        });
    if (scan.ordered()) {
      Iterator<Version> rest = versions.iterator();
      for (SortedMap<Integer, Object> row : answer) {
        do {
          if (!rest.hasNext()) {
            throw failure(scan, "is out of order at", row);
          }
        } while (!rest.next().cells(scan.columns()).equals(row));
      }
    }
  }

  private static boolean passes(Version version, Scan.Bound bound) {
    Object cell = version.cells(bound.column()).get(bound.column());
    return switch (bound) {
      case Scan.LongBound(_, long min, long max) ->
          cell instanceof Long value && value >= min && value <= max;
      case Scan.BytesBound(_, byte[] min, byte[] max) ->
          cell instanceof String value
              && value.compareTo(Version.text(min)) >= 0
              && (max == null || value.compareTo(Version.text(max)) <= 0);
    };
  }

  private static AssertionError failure(Scan scan, String what, Object row) {
    return new AssertionError(
        "a scan of columns %s %s %s: %s"
            .formatted(Arrays.toString(scan.columns()), what, show(row.toString()), scan));
  }

  private static String show(StoredRow row) {
    return row.exists()
        ? show(Version.text(row.values())) + " from delta " + row.sysFrom()
        : "no row";
  }

  private static String show(String bytes) {
    return bytes
        .chars()
        .limit(400)
        .mapToObj(c -> c >= ' ' && c <= '~' ? Character.toString(c) : "\\%02x".formatted(c))
        .collect(Collectors.joining());
  }
}
