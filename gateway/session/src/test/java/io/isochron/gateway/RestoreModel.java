package io.isochron.gateway;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the manual says that a RESTORE leaves in every column, from the table at each delta. */
final class RestoreModel {
  static final String NULL = "null";

  /** Stands for a value that no row has had. */
  static final String DRAWN = "drawn";

  /**
   * A column.
   *
   * @param first what the rows got as it was added
   * @param conversions how many times USING has given it other values
   */
  record Field(String name, String first, String byDefault, boolean notNull, int conversions) {}

  /** The table at one delta. Columns are known by numbers that they keep for life. */
  record Version(Map<Integer, Field> fields, Set<Integer> key, List<Map<Integer, String>> rows) {
    Field field(int id) {
      return requireNonNull(fields.get(id));
    }

    Map<Integer, Integer> keyConversions() {
      return key.stream().collect(Collectors.toMap(it -> it, it -> field(it).conversions));
    }
  }

  /** A delta that restored the table to another. */
  record Restore(long at, long to) {}

  private final NavigableMap<Long, Version> versions;
  private final Version then;
  private final Version now;
  private final Set<Integer> shared;
  private final List<Long> earlier;
  private final Set<Map<Integer, String>> redrawn;
  private final List<Long> rebuilds;
  private final List<Map<Integer, String>> rebuilt;
  private final List<Map<Integer, String>> rows = new ArrayList<>();
  private final Set<String> errors = new TreeSet<>();

  /**
   * @param redrawn the rows that earlier restores to the delta wrote, and nothing since
   * @param rebuilds the deltas that rebuilt the table
   * @param rebuilt the rows that the last of those wrote, and nothing since
   */
  RestoreModel(
      NavigableMap<Long, Version> versions,
      long delta,
      List<Restore> restores,
      Set<Map<Integer, String>> redrawn,
      List<Long> rebuilds,
      List<Map<Integer, String>> rebuilt) {
    this.versions = versions;
    this.rebuilds = rebuilds;
    this.rebuilt = rebuilt;
    this.redrawn = redrawn;
    then = requireNonNull(versions.get(delta));
    now = versions.lastEntry().getValue();
    earlier = restores.stream().filter(it -> it.to == delta).map(Restore::at).toList();
    shared = new TreeSet<>(now.fields.keySet());
    shared.retainAll(then.fields.keySet());
    if (shared.stream().anyMatch(it -> then.field(it).conversions != now.field(it).conversions)) {
      errors.add("0A000");
    }
    List<Map<Integer, String>> wanted = then.rows.stream().map(it -> only(it, shared)).toList();
    for (Map<Integer, String> row : rebuilt) {
      List<Integer> unsettled =
          row.keySet().stream()
              .filter(it -> !shared.contains(it) && !now.key.contains(it) && !isSettled(row, it))
              .toList();
      if (wanted.contains(only(row, shared))
          && !unsettled.isEmpty()
          && unsettled.stream().allMatch(this::mayBeConverted)) {
        errors.add("0A000");
      }
    }
    if (!shared.containsAll(now.key)) {
      addKeys(wanted);
    }
    wanted.forEach(it -> rows.add(whole(it)));
    List<Map<Integer, String>> keys =
        rows.stream().map(it -> only(it, now.key)).filter(it -> !it.containsValue(DRAWN)).toList();
    if (Set.copyOf(keys).size() < keys.size()) {
      errors.add("23505");
    }
    for (Map<Integer, String> row : rows) {
      if (row.keySet().stream().anyMatch(it -> now.field(it).notNull && NULL.equals(row.get(it)))) {
        errors.add("23502");
      }
    }
  }

  List<Map<Integer, String>> rows() {
    return rows;
  }

  /** The SQLSTATEs of which the restore must get one, if there are any. */
  Set<String> errors() {
    return errors;
  }

  private void addKeys(List<Map<Integer, String>> wanted) {
    boolean isWidened = now.key.containsAll(then.key);
    Set<Integer> identity = new TreeSet<>(shared);
    if (shared.containsAll(then.key)) {
      identity.removeIf(it -> !then.key.contains(it) && !now.key.contains(it));
    }
    for (int id : now.key) {
      String first = now.field(id).first;
      if (isWidened && !shared.contains(id) && !Set.of(NULL, DRAWN).contains(first)) {
        wanted.forEach(it -> it.put(id, first));
        identity.add(id);
      }
    }
    if (identity.containsAll(now.key)) {
      return;
    }
    List<Map<Integer, String>> unclaimed = new ArrayList<>(whenKeyed().rows);
    for (Map<Integer, String> row : wanted) {
      Map<Integer, String> found = find(unclaimed, row, identity);
      if (found != null) {
        unclaimed.remove(found);
        row.putAll(only(found, now.key));
      }
    }
    if (wanted.stream().anyMatch(it -> find(unclaimed, it, identity) != null)) {
      errors.add("0A000");
    }
  }

  private Version whenKeyed() {
    Version found = now;
    for (var version : versions.descendingMap().entrySet()) {
      if (!version.getValue().keyConversions().equals(now.keyConversions())) {
        break;
      }
      found = version.getValue();
      if (earlier.contains(version.getKey())) {
        break;
      }
    }
    return found;
  }

  private Map<Integer, String> whole(Map<Integer, String> wanted) {
    Map<Integer, String> today =
        wanted.keySet().containsAll(now.key) ? find(now.rows, wanted, wanted.keySet()) : null;
    if (today != null
        && today.keySet().stream().allMatch(it -> wanted.containsKey(it) || isSettled(today, it))) {
      return today;
    }
    Map<Integer, String> row = new HashMap<>(wanted);
    now.fields.forEach((id, field) -> row.putIfAbsent(id, field.byDefault));
    return row;
  }

  private boolean isSettled(Map<Integer, String> row, int id) {
    Field field = now.field(id);
    return field.first.equals(DRAWN)
        || field.first.equals(row.get(id))
        || field.byDefault.equals(row.get(id))
        || field.byDefault.equals(DRAWN) && redrawn.contains(row)
        || rebuilt.contains(row) && isCarried(id) && isAsRestored(row);
  }

  /** The last restore to the delta before the last rebuild, or 0. */
  private long restoredBeforeRebuild() {
    return earlier.stream()
        .filter(it -> !rebuilds.isEmpty() && it < rebuilds.getLast())
        .reduce(0L, Math::max);
  }

  private boolean isCarried(int id) {
    return !now.key.contains(id)
        && !now.field(id).first.equals(DRAWN)
        && now.field(id).byDefault.equals(DRAWN)
        && madeAt(id) < restoredBeforeRebuild();
  }

  private boolean mayBeConverted(int id) {
    long restored = restoredBeforeRebuild();
    return now.field(id).byDefault.equals(DRAWN)
        && restored != 0
        && madeAt(id) > restored
        && rebuilds.contains(madeAt(id));
  }

  /** The delta that added a column, or last converted it. */
  private long madeAt(int id) {
    return versions.entrySet().stream()
        .filter(it -> it.getValue().fields.containsKey(id))
        .filter(it -> it.getValue().field(id).conversions == now.field(id).conversions)
        .findFirst()
        .orElseThrow()
        .getKey();
  }

  private boolean isAsRestored(Map<Integer, String> row) {
    Set<Integer> ids = new TreeSet<>(row.keySet());
    ids.removeIf(it -> !shared.contains(it) && !isCarried(it));
    return find(requireNonNull(versions.get(restoredBeforeRebuild())).rows, row, ids) != null;
  }

  private static @Nullable Map<Integer, String> find(
      List<Map<Integer, String>> among, Map<Integer, String> row, Set<Integer> ids) {
    return among.stream()
        .filter(it -> only(it, ids).equals(only(row, ids)))
        .findFirst()
        .orElse(null);
  }

  static Map<Integer, String> only(Map<Integer, String> row, Set<Integer> ids) {
    Map<Integer, String> some = new HashMap<>(row);
    some.keySet().retainAll(ids);
    return some;
  }
}
