package io.isochron.testkit.reshaping;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/** The model of all tables, on which the committed transactions run again, one after another. */
final class Lives {
  static final int KEYS = 6;

  record Tag(long delta, List<Life> tables) {}

  private final List<Life> all = new ArrayList<>();
  final Map<String, Tag> tags = new TreeMap<>();
  final Map<String, Life> views = new TreeMap<>();

  /** The delta of the transaction that is running. */
  long now;

  static void require(boolean holds, String broken, Object... details) {
    if (!holds) {
      throw new IllegalStateException(broken + " " + List.of(details));
    }
  }

  Optional<Life> named(String name, long delta) {
    return all.stream().filter(it -> it.nameAt(delta).equals(name)).findAny();
  }

  Life named(String name) {
    require(named(name, now).isPresent(), "a statement found a table that does not exist", name);
    return named(name, now).orElseThrow();
  }

  Map<Integer, Long> rows(String name) {
    return named(name).changedBy(now);
  }

  void create(String name) {
    Life table = new Life();
    call(table, name);
    all.add(table);
  }

  void rename(String from, String to) {
    call(named(from), to);
  }

  private void call(Life table, String name) {
    require(named(name, now).isEmpty(), "two tables have one name", name);
    table.names.put(now, name);
    table.everNamed.add(name);
  }

  void drop(String name) {
    Life table = named(name);
    table.names.put(now, "");
    views.values().removeIf(table::equals);
  }

  void purge(String name) {
    if (named(name, now).isPresent()) {
      require(!isTagged(named(name), now), "a tagged table was purged", name);
      named(name).isPurged = true;
      drop(name);
    }
    all.stream()
        .filter(it -> it.nameAt(now).isEmpty() && it.everNamed.contains(name))
        .forEach(it -> it.mayBePurged = true);
  }

  void tag(String tag, long delta, String name) {
    tags.put(tag, new Tag(delta, named(name, delta).stream().toList()));
  }

  /** Whether a tag keeps a delta of a table from being truncated. */
  boolean isTagged(Life table, long delta) {
    return tags.values().stream().anyMatch(it -> it.delta <= delta && it.tables.contains(table));
  }

  void restore(String name, long delta) {
    require(!named(name).nameAt(delta).isEmpty(), "a table was restored to before its life", name);
    rows(name).clear();
    rows(name).putAll(named(name).rowsAt(delta));
  }

  void revert(long delta) {
    for (Life table : all) {
      String name = table.nameAt(delta);
      for (int key = 0; key < KEYS && !name.isEmpty() && !table.mayBePurged; key++) {
        Long before = table.rowsAt(delta - 1).get(key);
        if (!Objects.equals(before, table.rowsAt(delta).get(key))
            && !table.hasChangedAfter(delta, key)) {
          require(!table.nameAt(now).isEmpty(), "a revert left out a dropped table", name);
          require(
              named(name, delta - 1).orElse(table).equals(table),
              "a revert gave a name the rows of a table that it did not mean before",
              name);
          table.changedBy(now).compute(key, (_, _) -> before);
        }
      }
    }
  }
}
