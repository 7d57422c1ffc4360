package io.isochron.torture.history;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Every version of one table, worked out from the committed writes. */
final class TableModel {
  /** What a key became at a delta; null if it was deleted. */
  private record Version(long from, @Nullable Row row) {}

  private record Summary(Checksum checksum, long total) {}

  /** A version as a history read shows it, and the delta that replaced it, if any has. */
  record Shown(String line, long to) {}

  private final NavigableMap<Long, List<Version>> keys = new TreeMap<>();
  private final NavigableMap<Long, Summary> summaries =
      new TreeMap<>(Map.of(0L, new Summary(Checksum.EMPTY, 0)));

  /** What the spare columns hold, from each delta on. */
  private final NavigableMap<Long, List<String>> spares = new TreeMap<>(Map.of(0L, List.of()));

  /** Checksums that count the spare columns, by the last change that they include. */
  private final Map<Long, Checksum> wideChecksums = new HashMap<>();

  /** Applies one write's changes, and returns each count that they had wrong. In order of delta. */
  List<String> apply(long delta, List<Change> changes) {
    Summary summary = summary(delta);
    List<String> wrong = new ArrayList<>();
    boolean changed = false;
    long met = 0;
    for (Change change : changes) {
      if (change instanceof Change.Count count && count.rows() != met) {
        wrong.add(count + " should be " + met);
      }
      met = rowsMet(change, delta);
      changed |= met > 0 || !(change instanceof Change.Increase || change instanceof Change.Count);
      switch (change) {
        case Change.Put put ->
            summary = set(summary, delta, put.key(), new Row(put.value(), put.value()));
        case Change.Delete delete -> summary = set(summary, delta, delete.key(), null);
        case Change.Patch patch -> {
          Row old = row(patch.key(), delta);
          long origin = old == null ? Row.NO_NOTE : old.origin();
          summary = set(summary, delta, patch.key(), new Row(patch.value(), origin));
        }
        case Change.Count _, Change.Define _ -> {}
        case Change.Alter alter -> alter(delta, alter);
        case Change.Increase increase -> {
          for (long key = increase.from(); key <= increase.to(); key++) {
            Row old = row(key, delta);
            if (old != null) {
              summary = set(summary, delta, key, new Row(old.value() + 1, old.origin()));
            }
          }
        }
      }
    }
    if (changed) {
      summaries.put(delta, summary);
    }
    return wrong;
  }

  /** How many rows an UPDATE or a DELETE finds. */
  private long rowsMet(Change change, long delta) {
    return switch (change) {
      case Change.Delete delete -> row(delete.key(), delta) == null ? 0 : 1;
      case Change.Increase up -> lines(up.from(), up.to(), delta).size();
      default -> 0;
    };
  }

  private void alter(long delta, Change.Alter alter) {
    List<String> values = new ArrayList<>(spares(delta));
    if (alter.added() > 0) {
      values.add(alter.value());
    } else if (alter.added() < 0) {
      values.removeLast();
    }
    spares.put(delta, values);
  }

  private Summary set(Summary summary, long delta, long key, @Nullable Row row) {
    Row old = row(key, delta);
    List<Version> versions = keys.computeIfAbsent(key, _ -> new ArrayList<>());
    if (!versions.isEmpty() && versions.getLast().from() == delta) {
      versions.removeLast();
    }
    versions.add(new Version(delta, row));
    Checksum checksum = summary.checksum();
    long total = summary.total();
    if (old != null) {
      checksum = checksum.minus(old.line(key));
      total -= old.value();
    }
    return row == null
        ? new Summary(checksum, total)
        : new Summary(checksum.plus(row.line(key)), total + row.value());
  }

  private Summary summary(long delta) {
    return requireNonNull(summaries.floorEntry(delta)).getValue();
  }

  /** The last delta up to this one that changed the table. */
  long lastChange(long delta) {
    return requireNonNull(summaries.floorKey(delta));
  }

  private @Nullable Row row(long key, long delta) {
    List<Version> versions = keys.getOrDefault(key, List.of());
    int place =
        Collections.binarySearch(
            versions, new Version(delta, null), Comparator.comparingLong(Version::from));
    int last = place >= 0 ? place : -place - 2;
    return last < 0 ? null : versions.get(last).row();
  }

  /** The answer to a query, were no history truncated. */
  List<String> answer(Query query, long delta) {
    Summary summary = summary(delta);
    return switch (query) {
      case Query.Point point -> lines(point.key(), point.key(), delta);
      case Query.Range range -> lines(range.from(), range.to(), delta);
      case Query.ByValue by -> linesWith(by.value(), delta);
      case Query.Totals _ -> List.of(summary.checksum().rows() + "\t" + summary.total());
      case Query.Scan _ -> List.of(summary.checksum().line());
      case Query.Check _ -> List.of(checksumOfEveryColumn(delta).line());
      case Query.Changes changes -> List.of(changes(changes.after(), delta).line());
      case Query.Versions of -> versions(of.key(), delta).stream().map(Shown::line).toList();
    };
  }

  private List<String> linesWith(long value, long delta) {
    List<String> lines = new ArrayList<>();
    for (long key : keys.keySet()) {
      Row row = row(key, delta);
      if (row != null && row.value() == value) {
        lines.add(row.line(key));
      }
    }
    return lines;
  }

  private Checksum changes(long after, long delta) {
    Checksum checksum = Checksum.EMPTY;
    for (long key : keys.keySet()) {
      Row row = row(key, delta);
      if (!Objects.equals(row, row(key, after))) {
        checksum =
            checksum.plus(
                row == null
                    ? String.join("\t", Long.toString(key), Row.NULL, Row.NULL, "1")
                    : row.line(key) + "\t0");
      }
    }
    return checksum;
  }

  private List<String> spares(long delta) {
    return requireNonNull(spares.floorEntry(delta)).getValue();
  }

  private Checksum checksumOfEveryColumn(long delta) {
    List<String> values = spares(delta);
    if (values.isEmpty()) {
      return summary(delta).checksum();
    }
    return wideChecksums.computeIfAbsent(
        lastChange(delta),
        _ -> {
          Checksum checksum = Checksum.EMPTY;
          for (String line : lines(Long.MIN_VALUE, Long.MAX_VALUE, delta)) {
            checksum = checksum.plus(line + "\t" + String.join("\t", values));
          }
          return checksum;
        });
  }

  private List<String> lines(long from, long to, long delta) {
    List<String> lines = new ArrayList<>();
    for (long key : keys.subMap(from, true, to, true).keySet()) {
      Row row = row(key, delta);
      if (row != null) {
        lines.add(row.line(key));
      }
    }
    return lines;
  }

  List<Shown> versions(long key, long delta) {
    List<Version> known =
        keys.getOrDefault(key, List.of()).stream().filter(each -> each.from() <= delta).toList();
    List<Shown> shown = new ArrayList<>();
    for (int i = 0; i < known.size(); i++) {
      Row row = known.get(i).row();
      if (row != null) {
        boolean current = i == known.size() - 1;
        long to = current ? Long.MAX_VALUE : known.get(i + 1).from();
        String end = current ? Row.NULL : Long.toString(to);
        shown.add(new Shown(row.line(key) + "\t" + known.get(i).from() + "\t" + end, to));
      }
    }
    return shown;
  }
}
