package io.isochron.gateway;

import static io.isochron.gateway.SchemaChangesTest.asOf;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Transactions of rebuilds, renames, drops and writes, between purges, restores and reverts. Every
 * delta is compared with a model. {@code -Dseed=N} and {@code -Dseeds=N} play others, and more.
 */
class RandomMigrationsTest extends GatewayTest {
  private static final List<String> NAMES = List.of("#_a", "#_b", "#_c");
  private static final int KEYS = 4;
  private static final String NO_TABLE = "42P01";

  /** A table at one delta. Its identity lasts for life. */
  private record Version(int identity, int rebuilds, Map<Integer, Integer> rows) {
    Version with(Map<Integer, Integer> others) {
      return new Version(identity, rebuilds, others);
    }
  }

  private record Dropped(String name, int identity) {}

  private final Random random = new Random();
  private final StringBuilder story = new StringBuilder();
  private final NavigableMap<Long, Map<String, Version>> deltas = new TreeMap<>();
  private final List<Dropped> dropped = new ArrayList<>();
  private final Set<Integer> purged = new HashSet<>();
  private Map<String, Version> now = new TreeMap<>();
  private int counter;

  static LongStream seeds() {
    return LongStream.iterate(Long.getLong("seed", 1), it -> it + 1)
        .limit(Long.getLong("seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyDeltaKeepsItsTables(long seed) throws SQLException {
    random.setSeed(seed);
    story.append("seed ").append(seed);
    deltas.put(loaded, Map.of());
    for (int step = 0; step < 40; step++) {
      switch (random.nextInt(6)) {
        case 0 -> purge(pick(NAMES));
        case 1 -> restore(pick(NAMES), pick(List.copyOf(deltas.keySet())));
        case 2 -> compareChanges(pick(NAMES));
        default -> migrate();
      }
    }
    deltas.forEach((delta, tables) -> NAMES.forEach(name -> compare(name, delta, tables)));
    List.copyOf(now.keySet()).forEach(this::purge);
    List.copyOf(dropped).forEach(it -> purge(it.name));
  }

  private <T> T pick(List<T> among) {
    return among.get(random.nextInt(among.size()));
  }

  /** The result, or else the code of the error. */
  private String outcome(String sql) {
    try {
      return one.run(sql);
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  private void run(String sql) {
    story.append('\n').append(sql);
    try {
      one.run(sql);
    } catch (SQLException e) {
      throw new AssertionError(story.toString(), e);
    }
  }

  private void expect(String sql, String wanted) {
    assertThat(outcome(sql)).as("%s%n%s", story, sql).isEqualTo(wanted);
  }

  private void noteDelta() {
    deltas.put(Long.parseLong(outcome("SELECT read_delta()")), Map.copyOf(now));
    story.append(" -- delta ").append(deltas.lastKey());
  }

  private Optional<Version> at(long delta, Version table) {
    return requireNonNull(deltas.get(delta)).values().stream()
        .filter(it -> it.identity == table.identity)
        .findAny();
  }

  private void migrate() {
    long before = deltas.lastKey();
    run("BEGIN");
    for (int left = 1 + random.nextInt(4); left > 0; left--) {
      if (random.nextInt(5) > 0) {
        change(pick(NAMES));
      } else {
        Map<String, Version> kept = new TreeMap<>(now);
        int drops = dropped.size();
        run("SAVEPOINT s");
        change(pick(NAMES));
        change(pick(NAMES));
        run("ROLLBACK TO s");
        now = kept;
        dropped.subList(drops, dropped.size()).clear();
      }
    }
    run("COMMIT");
    noteDelta();
    if (random.nextInt(3) == 0) {
      revertTo(before);
    }
  }

  private void change(String name) {
    Version table = now.get(name);
    if (table == null) {
      run("CREATE TABLE %s (id INT PRIMARY KEY, v INT) WITH (shards = 1)".formatted(name));
      now.put(name, new Version(++counter, 0, Map.of()));
      write(name);
      return;
    }
    switch (random.nextInt(9)) {
      case 0 -> {
        run("DROP TABLE " + name);
        now.remove(name);
        at(deltas.lastKey(), table).ifPresent(it -> dropped.add(new Dropped(name, it.identity)));
      }
      case 1, 2 -> swap(name, pick(NAMES));
      case 3, 4 -> {
        String type = table.rebuilds % 2 == 0 ? "BIGINT" : "INT";
        run("ALTER TABLE %s ALTER id TYPE %s".formatted(name, type));
        now.put(name, new Version(table.identity, table.rebuilds + 1, table.rows));
      }
      default -> write(name);
    }
  }

  private void swap(String name, String other) {
    rename(name, "#_aside");
    if (now.containsKey(other)) {
      rename(other, name);
    }
    rename("#_aside", other);
  }

  private void rename(String from, String to) {
    run("ALTER TABLE %s RENAME TO %s".formatted(from, to));
    now.put(to, requireNonNull(now.remove(from)));
  }

  private void write(String name) {
    Version table = requireNonNull(now.get(name));
    Map<Integer, Integer> rows = new TreeMap<>(table.rows);
    int key = random.nextInt(KEYS);
    if (rows.containsKey(key) && random.nextBoolean()) {
      run("DELETE FROM %s WHERE id = %d".formatted(name, key));
      rows.remove(key);
    } else {
      rows.put(key, ++counter);
      run("UPSERT INTO %s VALUES (%d, %d)".formatted(name, key, counter));
    }
    now.put(name, table.with(rows));
  }

  /** Reverts the latest delta, which follows this one. */
  private void revertTo(long before) {
    String sql = "REVERT DELTA " + deltas.lastKey();
    Map<String, Version> wanted = new TreeMap<>(now);
    wanted.replaceAll((_, it) -> it.with(at(before, it).map(Version::rows).orElse(Map.of())));
    List<Version> rebuilt =
        now.values().stream()
            .filter(it -> at(before, it).orElse(it).rebuilds != it.rebuilds)
            .toList();
    boolean isRebuiltByHand =
        requireNonNull(deltas.get(before)).entrySet().stream()
            .anyMatch(
                then -> {
                  Version table = now.get(then.getKey());
                  return table != null
                      && table.identity != then.getValue().identity
                      && !table.equals(wanted.get(then.getKey()));
                });
    if (isRebuiltByHand || rebuilt.stream().anyMatch(it -> !it.rows.isEmpty())) {
      expect(sql, NO_TABLE);
    } else if (rebuilt.isEmpty() && !wanted.equals(now)) {
      run(sql);
      now = wanted;
      noteDelta();
    }
  }

  private void purge(String name) {
    run("DROP TABLE IF EXISTS %s PURGE".formatted(name));
    Optional.ofNullable(now.remove(name))
        .map(it -> new Dropped(name, it.identity))
        .or(() -> dropped.reversed().stream().filter(it -> it.name.equals(name)).findFirst())
        .ifPresent(
            it -> {
              dropped.remove(it);
              purged.add(it.identity);
            });
    noteDelta();
  }

  private void restore(String name, long delta) {
    String sql = "RESTORE TABLE %s TO DELTA %d".formatted(name, delta);
    Version table = now.get(name);
    Version then = table == null ? null : at(delta, table).orElse(null);
    if (table == null || then == null) {
      expect(sql, NO_TABLE);
    } else {
      run(sql);
      now.put(name, table.with(then.rows));
      noteDelta();
    }
  }

  private void compareChanges(String name) {
    Version table = now.get(name);
    for (long first : deltas.keySet()) {
      Version then = table == null ? null : at(first, table).orElse(null);
      if (table != null && then != null) {
        expect(
            "SELECT id FROM changes('%s', %d, %d) ORDER BY 1"
                .formatted(name, first, deltas.lastKey()),
            IntStream.range(0, KEYS)
                .filter(key -> !Objects.equals(then.rows.get(key), table.rows.get(key)))
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(";")));
      }
    }
  }

  private void compare(String name, long delta, Map<String, Version> tables) {
    Version table = tables.get(name);
    expect(
        "SELECT * FROM " + name + asOf(delta) + "ORDER BY 1",
        table == null || purged.contains(table.identity)
            ? NO_TABLE
            : table.rows.entrySet().stream()
                .map(row -> row.getKey() + "," + row.getValue())
                .collect(Collectors.joining(";")));
  }
}
