package io.isochron.gateway;

import static io.isochron.gateway.RestoreModel.DRAWN;
import static io.isochron.gateway.RestoreModel.NULL;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.gateway.RestoreModel.Field;
import io.isochron.gateway.RestoreModel.Restore;
import io.isochron.gateway.RestoreModel.Version;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Migrations of several steps in one transaction, between writes, restores and reverts, which must
 * leave what {@link RestoreModel} says. {@code -Dseed=N} and {@code -Dseeds=N} play others, and
 * more. Only a default that draws gives a positive value.
 */
class RandomRestoresTest extends GatewayTest {
  private static final String HIDDEN_KEY = "sys_row";
  private static final String DONE = "00000";
  private static final int SHIFT = 1_000_000;

  private final Random random = new Random();
  private final StringBuilder story = new StringBuilder();
  private final NavigableMap<Long, Version> versions = new TreeMap<>();
  private final List<Restore> restores = new ArrayList<>();
  private final List<Long> rebuilds = new ArrayList<>();
  private Map<Integer, Field> fields = new TreeMap<>();
  private Set<Integer> key = Set.of();
  private int counter;

  /** The last delta that rebuilt the table, and both gained and lost a column. */
  private long lastSwap;

  static LongStream seeds() {
    return LongStream.iterate(Long.getLong("seed", 1), it -> it + 1)
        .limit(Long.getLong("seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRestoreLeavesEveryColumnAsTheManualSays(long seed) throws SQLException {
    random.setSeed(seed);
    var _ = random.nextLong();
    story.append("seed ").append(seed);
    Stream.of("a", "b", "c")
        .forEach(it -> fields.put(++counter, new Field(it, NULL, NULL, false, 0)));
    run(
        "CREATE SEQUENCE #_q START 100000; CREATE TABLE #_r (a INT, b INT, c INT) WITH (shards = 2)");
    run("INSERT INTO #_r VALUES (-1, -1, -1), (-2, -1, -2), (-3, -2, NULL), (-4, -4, -4)");
    key = Set.of(hiddenKey());
    run(rekey(pick(List.of(Set.of(1), Set.of(1), Set.of(1, 2), Set.of()))));
    note();
    for (int step = 0; step < 25; step++) {
      switch (random.nextInt(7)) {
        case 0, 1 -> restore(random.nextBoolean() ? versions.firstKey() : pick(versions.keySet()));
        case 2, 3 -> commit(1, false);
        default -> commit(random.nextInt(1, 5), true);
      }
    }
    run("DROP TABLE #_r PURGE");
  }

  private <T> T pick(Collection<T> among) {
    return List.copyOf(among).get(random.nextInt(among.size()));
  }

  private void run(String sql) {
    assertThat(attempt(sql)).as("%s", story).isEqualTo(DONE);
  }

  /** Returns the SQLSTATE. */
  private String attempt(String sql) {
    story.append(";\n").append(sql);
    try {
      one.run(sql);
      return DONE;
    } catch (SQLException e) {
      story.append(" /* ").append(e.getMessage()).append(" */");
      return e.getSQLState();
    }
  }

  private Version now() {
    return versions.lastEntry().getValue();
  }

  private void note() throws SQLException {
    long delta = Long.parseLong(one.run("SELECT last_commit_delta()"));
    story.append(" /* delta ").append(delta).append(" */");
    versions.put(delta, new Version(new TreeMap<>(fields), key, read("true")));
  }

  private List<Map<Integer, String>> read(String condition) throws SQLException {
    String query =
        "SELECT %s FROM #_r WHERE %s ORDER BY %s"
            .formatted(names(fields.keySet()), condition, names(key));
    List<Map<Integer, String>> rows = new ArrayList<>();
    for (String line : two.run(query).split(";", -1)) {
      if (!line.isEmpty()) {
        var values = List.of(line.split(",", -1)).iterator();
        Map<Integer, String> row = new HashMap<>();
        fields.keySet().forEach(id -> row.put(id, values.next()));
        rows.add(row);
      }
    }
    return rows;
  }

  private String names(Set<Integer> ids) {
    return ids.stream().sorted().map(it -> field(it).name()).collect(Collectors.joining(", "));
  }

  private Field field(int id) {
    return requireNonNull(fields.get(id));
  }

  private List<Integer> visible() {
    return fields.keySet().stream().filter(it -> !field(it).name().equals(HIDDEN_KEY)).toList();
  }

  private String constant() {
    return Integer.toString(-random.nextInt(1, 7));
  }

  private void commit(int steps, boolean defines) throws SQLException {
    long before = versions.lastKey();
    Version was = now();
    String generation = generation();
    List<String> statements = new ArrayList<>();
    while (statements.size() < steps) {
      statements.add(defines && random.nextInt(5) > 0 ? definition() : write());
    }
    String state = attempt("BEGIN; " + String.join("; ", statements) + "; COMMIT");
    if (!state.equals(DONE)) {
      assertThat(state).as("%s", story).isIn("23502", "23505");
      run("ROLLBACK");
      fields = new TreeMap<>(was.fields());
      key = was.key();
      return;
    }
    note();
    boolean isRebuilt = !generation().equals(generation);
    if (isRebuilt) {
      rebuilds.add(versions.lastKey());
    }
    boolean converts =
        fields.keySet().stream()
            .anyMatch(
                it ->
                    !was.fields().containsKey(it)
                        || was.field(it).conversions() != field(it).conversions());
    boolean swaps = converts && !fields.keySet().containsAll(was.fields().keySet());
    lastSwap = swaps && isRebuilt ? versions.lastKey() : lastSwap;
    if (!isRebuilt
        && !swaps
        && !read("sys_from = " + versions.lastKey()).isEmpty()
        && random.nextInt(4) == 0) {
      check(
          "REVERT DELTA " + versions.lastKey(),
          new RestoreModel(versions, before, List.of(), Set.of(), List.of(), List.of()),
          false);
    }
  }

  private String generation() throws SQLException {
    return one.run("SELECT table_id FROM sys.tables WHERE table_name = '#_r'");
  }

  private String write() {
    String some = field(pick(visible())).name();
    String where = " WHERE %s = %s".formatted(field(visible().getFirst()).name(), constant());
    return switch (random.nextInt(7)) {
      case 0 -> "DELETE FROM #_r" + where;
      case 1, 2 -> {
        Set<Integer> given =
            new TreeSet<>(List.of(visible().getFirst(), pick(visible()), pick(visible())));
        yield "INSERT INTO #_r (%s) VALUES (%s)"
            .formatted(
                names(given),
                given.stream().map(_ -> constant()).collect(Collectors.joining(", ")));
      }
      case 3 -> "UPDATE #_r SET %s = -abs(%s)".formatted(some, field(pick(visible())).name());
      default -> "UPDATE #_r SET %s = %s%s".formatted(some, constant(), where);
    };
  }

  private String definition() {
    int id = random.nextBoolean() ? visible().getLast() : pick(visible());
    Field old = field(id);
    String alter = "ALTER TABLE #_r ALTER " + old.name();
    return switch (random.nextInt(12)) {
      case 0, 1, 2 -> {
        String value = pick(List.of(NULL, constant(), DRAWN));
        fields.put(id, new Field(old.name(), old.first(), value, old.notNull(), old.conversions()));
        yield alter + (value.equals(NULL) ? " DROP DEFAULT" : " SET DEFAULT " + written(value));
      }
      case 3 -> alter + " TYPE " + pick(List.of("INT", "BIGINT", "NUMERIC(20)"));
      case 4 -> {
        if (id <= 3) {
          yield write();
        }
        String first =
            Set.of(NULL, DRAWN).contains(old.first())
                ? old.first()
                : Long.toString(Long.parseLong(old.first()) - SHIFT);
        fields.put(
            id,
            new Field(old.name(), first, old.byDefault(), old.notNull(), old.conversions() + 1));
        yield alter + " TYPE BIGINT USING -abs(%s) - %d".formatted(old.name(), SHIFT);
      }
      case 5, 6 -> {
        Set<Integer> widened = new TreeSet<>(key);
        widened.retainAll(visible());
        widened.add(id);
        yield rekey(
            pick(List.of(widened, widened, Set.of(id), Set.of(visible().getFirst()), Set.of())));
      }
      case 7 -> {
        String name = "c" + ++counter;
        fields.put(
            id, new Field(name, old.first(), old.byDefault(), old.notNull(), old.conversions()));
        yield "ALTER TABLE #_r RENAME %s TO %s".formatted(old.name(), name);
      }
      case 8 -> {
        if (id == 1 || key.contains(id)) {
          yield write();
        }
        fields.remove(id);
        yield "ALTER TABLE #_r DROP " + old.name();
      }
      default -> {
        String value = pick(List.of(NULL, constant(), DRAWN));
        boolean isSerial = value.equals(DRAWN) && random.nextBoolean();
        String name = "c" + ++counter;
        fields.put(counter, new Field(name, value, value, isSerial, 0));
        yield "ALTER TABLE #_r ADD "
            + name
            + (isSerial ? " SERIAL" : " INT DEFAULT " + written(value));
      }
    };
  }

  private String written(String value) {
    return value.equals(DRAWN)
        ? pick(List.of("nextval('#_q')", "(200000 + random() * 1e9)::int"))
        : value;
  }

  private int hiddenKey() {
    fields.put(++counter, new Field(HIDDEN_KEY, DRAWN, DRAWN, true, 0));
    return counter;
  }

  private String rekey(Set<Integer> wanted) {
    String drop = "ALTER TABLE #_r DROP CONSTRAINT IF EXISTS #_r_pkey";
    if (wanted.isEmpty()) {
      key = visible().containsAll(key) ? Set.of(hiddenKey()) : key;
      return drop;
    }
    fields.keySet().retainAll(visible());
    key = wanted;
    for (int id : wanted) {
      Field old = field(id);
      fields.put(id, new Field(old.name(), old.first(), old.byDefault(), true, old.conversions()));
    }
    return drop + ", ADD PRIMARY KEY (" + names(wanted) + ")";
  }

  private void restore(long delta) throws SQLException {
    String sql = "RESTORE TABLE #_r TO DELTA " + delta;
    Set<Map<Integer, String>> redrawn = new HashSet<>();
    for (Restore earlier : restores) {
      redrawn.addAll(earlier.to() == delta ? read("sys_from = " + earlier.at()) : List.of());
    }
    List<Map<Integer, String>> rebuilt =
        rebuilds.isEmpty() ? List.of() : read("sys_from = " + rebuilds.getLast());
    RestoreModel model = new RestoreModel(versions, delta, restores, redrawn, rebuilds, rebuilt);
    if (check(sql, model, lastSwap > delta)) {
      restores.add(new Restore(versions.lastKey(), delta));
      if (random.nextBoolean()) {
        List<Map<Integer, String>> rows = now().rows();
        run(sql);
        note();
        restores.add(new Restore(versions.lastKey(), delta));
        assertThat(now().rows()).as("%s", story).isEqualTo(rows);
      }
    }
  }

  /** Returns whether the statement succeeded. */
  private boolean check(String sql, RestoreModel model, boolean mayRefuse) throws SQLException {
    List<Map<Integer, String>> before = now().rows();
    String state = attempt(sql);
    if (!mayRefuse || !state.equals("0A000")) {
      assertThat(state)
          .as("%s", story)
          .isIn(model.errors().isEmpty() ? Set.of(DONE) : model.errors());
    }
    if (!state.equals(DONE)) {
      assertThat(read("true")).as("%s", story).isEqualTo(before);
      return false;
    }
    note();
    List<Map<Integer, String>> unmatched = new ArrayList<>(now().rows());
    for (Map<Integer, String> wanted :
        model.rows().stream()
            .sorted(Comparator.comparing(it -> it.containsValue(DRAWN)))
            .toList()) {
      var found = unmatched.stream().filter(it -> matches(it, wanted, before)).findFirst();
      assertThat(found)
          .as("%s\nwanted %s\nof %s\nin %s\nbefore %s", story, wanted, fields, now().rows(), before)
          .isPresent();
      unmatched.remove(found.orElseThrow());
    }
    assertThat(unmatched).as("%s", story).isEmpty();
    return true;
  }

  private static boolean matches(
      Map<Integer, String> row, Map<Integer, String> wanted, List<Map<Integer, String>> before) {
    return row.entrySet().stream()
        .allMatch(
            cell ->
                DRAWN.equals(wanted.get(cell.getKey()))
                    ? !cell.getValue().equals(NULL)
                        && !cell.getValue().startsWith("-")
                        && before.stream().noneMatch(it -> it.entrySet().contains(cell))
                    : cell.getValue().equals(wanted.get(cell.getKey())));
  }
}
