package io.isochron.core.schema;

import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.Sharding;
import io.isochron.core.batch.Shards;
import io.isochron.core.bytes.Since;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A table's columns at one delta.
 *
 * @param columns in the order that users see
 * @param keyIds the ids of the primary key's columns, in the key's order
 * @param shardBy how many leading columns of the key decide a row's shard, or 0 if all do
 * @param defaults those that are not constants, by the ids of their columns
 * @param constraints in the order in which they were added; an older table's key is not among them
 * @param shards how many the table has, or 0 for the default
 * @param fillings of the columns that were added to the table from format 5 on, by their ids
 * @param newerBy the id of the column that an upsert may not lower, or 0
 */
public record Schema(
    List<Column> columns,
    List<Integer> keyIds,
    @Since(2) int shardBy,
    @Since(3) Map<Integer, ComputedDefault> defaults,
    @Since(3) List<Constraint> constraints,
    @Since(3) int shards,
    @Since(5) Map<Integer, Filling> fillings,
    @Since(5) int newerBy) {
  /** The key of a table that was given none. It is always the last column. */
  public static final String HIDDEN_KEY = "sys_row";

  public static final int MAX_COLUMNS = 1600;

  /** The most that one row's values may take. */
  public static final int MAX_ROW_BYTES = 8 << 20;

  public Schema {
    shards = shards == 0 ? Shards.DEFAULT : shards;
  }

  /** Of a table that is sharded by its whole key. */
  public Schema(List<Column> columns, List<Integer> keyIds) {
    this(columns, keyIds, 0);
  }

  /** Of a table with only constant defaults, and no constraint but its key. */
  public Schema(List<Column> columns, List<Integer> keyIds, int shardBy) {
    this(columns, keyIds, shardBy, Map.of(), List.of(), Shards.DEFAULT, Map.of(), 0);
  }

  /** The same key, among other columns. A default or a constraint goes with any of its columns. */
  public Schema withColumns(List<Column> changed) {
    Set<Integer> ids = changed.stream().map(Column::id).collect(Collectors.toSet());
    Map<Integer, ComputedDefault> kept = new TreeMap<>(defaults);
    kept.keySet().retainAll(ids);
    Map<Integer, Filling> filled = new TreeMap<>(fillings);
    filled.keySet().retainAll(ids);
    return new Schema(
        changed.stream().sorted(Comparator.comparing(it -> it.name().equals(HIDDEN_KEY))).toList(),
        keyIds,
        shardBy,
        kept,
        constraints.stream().filter(it -> ids.containsAll(it.usedColumns())).toList(),
        shards,
        filled,
        ids.contains(newerBy) ? newerBy : 0);
  }

  /** With another column in the place of one, whose default and constraints it takes over. */
  public Schema withColumnReplaced(Column old, Column replacement) {
    IntUnaryOperator ids = id -> id == old.id() ? replacement.id() : id;
    Map<Integer, ComputedDefault> moved = new TreeMap<>();
    defaults.forEach((id, computed) -> moved.put(ids.applyAsInt(id), computed));
    Map<Integer, Filling> filled = new TreeMap<>();
    fillings.forEach((id, filling) -> filled.put(ids.applyAsInt(id), filling));
    return new Schema(
        columns.stream().map(it -> it.id() == old.id() ? replacement : it).toList(),
        keyIds.stream().map(ids::applyAsInt).toList(),
        shardBy,
        moved,
        constraints.stream().map(it -> it.with(it.name(), ids)).toList(),
        shards,
        filled,
        ids.applyAsInt(newerBy));
  }

  public Schema withConstraints(List<Constraint> changed) {
    return new Schema(columns, keyIds, shardBy, defaults, changed, shards, fillings, newerBy);
  }

  public Schema withFilling(Column column, Filling filling) {
    Map<Integer, Filling> changed = new TreeMap<>(fillings);
    changed.put(column.id(), filling);
    return new Schema(columns, keyIds, shardBy, defaults, constraints, shards, changed, newerBy);
  }

  public Schema withShards(int count) {
    return new Schema(columns, keyIds, shardBy, defaults, constraints, count, fillings, newerBy);
  }

  public Schema withNewerBy(int column) {
    return new Schema(columns, keyIds, shardBy, defaults, constraints, shards, fillings, column);
  }

  /** With a constant default for a column, or a computed one, or none. */
  public Schema withDefault(
      Column column, @Nullable String constant, @Nullable ComputedDefault computed) {
    Map<Integer, ComputedDefault> changed = new TreeMap<>(defaults);
    changed.compute(column.id(), (_, _) -> computed);
    return new Schema(columns, keyIds, shardBy, changed, constraints, shards, fillings, newerBy)
        .withColumnReplaced(
            column,
            new Column(column.id(), column.name(), column.type(), column.notNull(), constant));
  }

  /** The same with each expression of its defaults and constraints replaced. */
  public Schema withExpressions(UnaryOperator<StoredExpression> change) {
    Map<Integer, ComputedDefault> changed = new TreeMap<>(defaults);
    changed.replaceAll(
        (_, it) -> new ComputedDefault(change.apply(it.expression()), it.identity()));
    List<Constraint> rules = constraints.stream().map(it -> it.withCondition(change)).toList();
    return new Schema(columns, keyIds, shardBy, changed, rules, shards, fillings, newerBy);
  }

  /** The column with this {@link ColumnIds#nth place} among the ids, which no cast changes. */
  public Optional<Column> columnInPlace(int place) {
    return columns.stream().filter(it -> ColumnIds.nth(it.id()) == place).findAny();
  }

  public boolean hasHiddenKey() {
    return columns.getLast().name().equals(HIDDEN_KEY);
  }

  /** The columns that {@code *} stands for. */
  public List<Column> visibleColumns() {
    return hasHiddenKey() ? columns.subList(0, columns.size() - 1) : columns;
  }

  public Optional<Constraint> constraint(String name) {
    return constraints.stream().filter(it -> it.name().equals(name)).findFirst();
  }

  /** The constraints that a change of rows must heed. */
  public List<Constraint> enforced() {
    return constraints.stream().filter(it -> !it.notEnforced()).toList();
  }

  public <T extends Constraint> List<T> enforced(Class<T> kind) {
    return constraints(kind).stream().filter(it -> !it.notEnforced()).toList();
  }

  public <T extends Constraint> List<T> constraints(Class<T> kind) {
    return constraints.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  /** Whether a foreign key can refer to these columns, since no two rows are ever equal in them. */
  public boolean identifiesRowsBy(List<Integer> ids) {
    Set<Integer> wanted = Set.copyOf(ids);
    return wanted.equals(Set.copyOf(keyIds))
        || constraints(Constraint.Unique.class).stream()
            .filter(it -> it.where() == null && it.timing() == Constraint.Timing.NOT_DEFERRABLE)
            .anyMatch(it -> wanted.equals(Set.copyOf(it.columns())));
  }

  /** The leading columns of the key that decide a row's shard. */
  public List<Column> shardColumns() {
    return shardBy == 0 ? keyColumns() : keyColumns().subList(0, shardBy);
  }

  public Sharding sharding() {
    return shardBy == 0 ? Sharding.byWholeKey(shards) : keyCodec().shardingBy(shardBy, shards);
  }

  public Optional<Column> column(String name) {
    return columns.stream().filter(column -> column.name().equals(name)).findFirst();
  }

  public Column column(int id) {
    for (Column column : columns) {
      if (column.id() == id) {
        return column;
      }
    }
    throw new NoSuchElementException("no column has the id " + id);
  }

  public boolean isKey(Column column) {
    return keyIds.contains(column.id());
  }

  public List<Column> keyColumns() {
    Column[] key = new Column[keyIds.size()];
    Arrays.setAll(key, i -> column(keyIds.get(i)));
    return List.of(key);
  }

  /** The ids of the columns outside the key, ascending: those that batches carry as values. */
  public int[] valueIds() {
    return columns.stream()
        .filter(column -> !isKey(column))
        .mapToInt(Column::id)
        .sorted()
        .toArray();
  }

  public KeyCodec keyCodec() {
    return new KeyCodec(keyColumns().stream().map(Column::type).toList());
  }
}
