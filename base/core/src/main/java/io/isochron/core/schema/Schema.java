package io.isochron.core.schema;

import io.isochron.core.batch.Sharding;
import io.isochron.core.bytes.Since;
import java.util.List;
import java.util.Optional;

/**
 * A table's columns at one delta.
 *
 * @param columns in the order that users see
 * @param keyIds the ids of the primary key's columns, in the key's order
 * @param shardBy how many leading columns of the key decide a row's shard, or 0 if all do
 */
public record Schema(List<Column> columns, List<Integer> keyIds, @Since(2) int shardBy) {
  public static final int MAX_COLUMNS = 1600;

  /** The most that one row's values may take. */
  public static final int MAX_ROW_BYTES = 8 << 20;

  /** Of a table that is sharded by its whole key. */
  public Schema(List<Column> columns, List<Integer> keyIds) {
    this(columns, keyIds, 0);
  }

  /** The same key, among other columns. */
  public Schema withColumns(List<Column> changed) {
    return new Schema(changed, keyIds, shardBy);
  }

  /** The leading columns of the key that decide a row's shard. */
  public List<Column> shardColumns() {
    return shardBy == 0 ? keyColumns() : keyColumns().subList(0, shardBy);
  }

  public Sharding sharding() {
    return shardBy == 0 ? Sharding.BY_WHOLE_KEY : keyCodec().shardingBy(shardBy);
  }

  public Optional<Column> column(String name) {
    return columns.stream().filter(column -> column.name().equals(name)).findFirst();
  }

  public Column column(int id) {
    return columns.stream().filter(column -> column.id() == id).findFirst().orElseThrow();
  }

  public boolean isKey(Column column) {
    return keyIds.contains(column.id());
  }

  public List<Column> keyColumns() {
    return keyIds.stream().map(this::column).toList();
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
