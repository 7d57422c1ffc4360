package io.isochron.testkit.engine;

import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A table's deltas, made from a seed as they are asked for, and the model of them all. */
final class Workload {
  /** One delta's changes, in key order. */
  record Delta(long number, Schema schema, List<Batch> batches) {}

  private static final long[] EXTREMES = {Long.MIN_VALUE, Long.MAX_VALUE, 0, -1, 1L << 32};

  private final SplittableRandom random;
  private final KeyShape shape;
  private final Model model = new Model();
  private final ConcurrentNavigableMap<Long, Delta> log = new ConcurrentSkipListMap<>();
  private final List<Column> columns = new ArrayList<>();
  private final List<Integer> keyIds = new ArrayList<>();
  private final List<Integer> valueIds = new CopyOnWriteArrayList<>();
  private final AtomicInteger keyCount = new AtomicInteger();

  Workload(long seed) {
    random = new SplittableRandom(seed);
    List<KeyShape> shapes = List.of(KeyShape.values());
    shape = shapes.get(Math.floorMod(seed, shapes.size()));
    shape.types().forEach(type -> keyIds.add(newColumn(type)));
    addColumns(random.nextInt(6));
  }

  Model model() {
    return model;
  }

  /** Every value column that the table ever had. */
  int[] valueIds() {
    return valueIds.stream().mapToInt(id -> id).toArray();
  }

  String key(int nth) {
    return shape.key(nth);
  }

  /** A key that was probably used. */
  String anyKey(RandomGenerator choice) {
    return key(choice.nextInt(keyCount.get() * 9 / 8 + 2));
  }

  @Nullable Delta after(long delta) {
    Map.Entry<Long, Delta> next = log.higherEntry(delta);
    return next == null ? null : next.getValue();
  }

  /** The last delta up to this number that changed the table, or 0. */
  long lastChange(long delta) {
    return Objects.requireNonNullElse(log.floorKey(delta), 0L);
  }

  long last() {
    return lastChange(Long.MAX_VALUE);
  }

  Schema schemaAt(long delta) {
    return requireNonNull(log.floorEntry(delta)).getValue().schema();
  }

  void addColumns(int count) {
    for (int i = 0; i < count; i++) {
      valueIds.add(newColumn(random.nextBoolean() ? DataType.BIGINT : DataType.BYTEA));
    }
  }

  /** Adds a delta of about this many inserts, updates and deletes, and sometimes other columns. */
  Delta addRandom(int rows) {
    if (random.nextInt(8) == 0) {
      addColumns(1);
    }
    if (random.nextInt(12) == 0 && columns.size() > keyIds.size()) {
      columns.remove(random.nextInt(keyIds.size(), columns.size()));
    }
    int insertPercent = keyCount.get() < rows ? 80 : 40 * random.nextInt(3);
    int deletePercent = random.nextInt(10) == 0 ? 90 : 10;
    boolean recentOnly = random.nextInt(3) == 0;
    int[] ids = schema().valueIds();
    SortedMap<String, SortedMap<Integer, Object>> changes = new TreeMap<>();
    for (int i = 0; i < rows; i++) {
      int used = keyCount.get();
      int nth =
          used == 0 || random.nextInt(100) < insertPercent
              ? keyCount.getAndIncrement()
              : random.nextInt(recentOnly ? used * 9 / 10 : 0, used);
      String key = key(nth);
      changes.put(
          key, random.nextInt(100) < deletePercent ? delete(key) : upsert(key, values(ids, nth)));
    }
    return add(List.copyOf(changes.values()));
  }

  /** Adds a delta that gives each of the first keys these values. */
  Delta addUpserts(int rows, IntFunction<Map<Integer, Object>> values) {
    keyCount.accumulateAndGet(rows, Math::max);
    SortedMap<String, SortedMap<Integer, Object>> changes = new TreeMap<>();
    for (int nth = 0; nth < rows; nth++) {
      changes.put(key(nth), upsert(key(nth), values.apply(nth)));
    }
    return add(List.copyOf(changes.values()));
  }

  /** Adds a delta of these changes, which are in key order. */
  Delta add(List<SortedMap<Integer, Object>> changes) {
    long jump = last() < 1L << 51 && last() % 2 == 1 ? 1L << 51 : 1L << 32; // As by a recovery.
    long gap = random.nextInt(40) == 0 ? jump : 1 + random.nextInt(3) / 2 * random.nextInt(4);
    int rowsEach = random.nextBoolean() ? Batch.ROWS : 1 + random.nextInt(changes.size() / 2 + 1);
    Delta delta =
        new Delta(last() + gap, schema(), Cells.batches(changes, Math.min(rowsEach, Batch.ROWS)));
    model.apply(delta.number, changes);
    log.put(delta.number, delta);
    return delta;
  }

  /** Adds a column of bytes, and returns its id. */
  int addBytesColumn() {
    valueIds.add(newColumn(DataType.BYTEA));
    return valueIds.getLast();
  }

  static SortedMap<Integer, Object> upsert(String key, Map<Integer, Object> values) {
    SortedMap<Integer, Object> change = new TreeMap<>(values);
    change.put(ColumnIds.KEY, key);
    change.put(ColumnIds.OP, ColumnIds.UPSERT);
    return change;
  }

  static SortedMap<Integer, Object> delete(String key) {
    return new TreeMap<>(Map.of(ColumnIds.KEY, key, ColumnIds.OP, ColumnIds.DELETE));
  }

  /** Random bytes, which no engine can compress. */
  String noise(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return Version.text(bytes);
  }

  private Map<Integer, Object> values(int[] ids, int nth) {
    Map<Integer, Object> values = new TreeMap<>();
    for (int id : ids) {
      int nullPercent = ids.length > 50 ? 95 : id % 3 * id % 4 * 30;
      if (random.nextInt(100) >= nullPercent) {
        values.put(id, ColumnIds.holdsBytes(id) ? bytes(id / 2, nth) : number(id / 2, nth));
      }
    }
    return values;
  }

  /** Each column has a spread of its own, so that every encoding gets its turn. */
  private Object number(int column, int nth) {
    return switch (column % 5) {
      case 0 -> EXTREMES[random.nextInt(EXTREMES.length)];
      case 1 -> random.nextLong();
      case 2 -> last();
      case 3 -> 1000L * nth + random.nextInt(1000);
      default -> random.nextLong(-3, 9);
    };
  }

  private Object bytes(int column, int nth) {
    return switch (column % 4) {
      case 0 -> "\0ab\u00ff".substring(random.nextInt(5));
      case 1 -> noise(random.nextInt(500) == 0 ? 20_000 : random.nextInt(40));
      case 2 -> "a prefix that all values share " + (100_000 + nth);
      default -> noise(5);
    };
  }

  private int newColumn(DataType type) {
    int id = ColumnIds.of(keyIds.size() + valueIds.size(), type.holdsBytes());
    columns.add(new Column(id, "c" + id, type, false, null));
    return id;
  }

  private Schema schema() {
    return new Schema(List.copyOf(columns), List.copyOf(keyIds));
  }
}
