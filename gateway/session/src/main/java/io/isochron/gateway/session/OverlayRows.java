package io.isochron.gateway.session;

import io.isochron.coordinator.write.StagedRows;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.KeyedRow;
import io.isochron.core.batch.RowCodec;
import io.isochron.core.batch.Sharding;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.bytes.ByteSource;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The changes to one table that an {@link Overlay} has. */
final class OverlayRows implements StagedRows {
  private final NavigableMap<byte[], StoredRow> rows;
  private final Sharding sharding;
  private final Runnable release;
  private final AtomicBoolean closed = new AtomicBoolean();

  // A scan asks for the same range of each shard in turn.
  private @Nullable KeyRange splitRange;
  private Map<Integer, List<KeyedRow>> split = Map.of();

  OverlayRows(NavigableMap<byte[], StoredRow> rows, Sharding sharding, Runnable release) {
    this.rows = rows;
    this.sharding = sharding;
    this.release = release;
  }

  @Override
  public boolean isEmpty() {
    return rows.isEmpty();
  }

  @Override
  public boolean mayTouch(int shard, KeyRange range) {
    return !within(shard, range).isEmpty();
  }

  @Override
  public List<@Nullable StoredRow> find(BytesVector keys) {
    return IntStream.range(0, keys.size())
        .<@Nullable StoredRow>mapToObj(row -> rows.get(keys.get(row)))
        .toList();
  }

  @Override
  public Optional<List<KeyedRow>> atHand(KeyRange range) {
    return Optional.of(within(range));
  }

  private List<KeyedRow> within(KeyRange range) {
    byte[] to = range.to();
    return rows.tailMap(range.from()).entrySet().stream()
        .takeWhile(it -> to == null || Arrays.compareUnsigned(it.getKey(), to) < 0)
        .map(it -> new KeyedRow(it.getKey(), it.getValue()))
        .toList();
  }

  private synchronized List<KeyedRow> within(int shard, KeyRange range) {
    if (!range.equals(splitRange)) {
      split = within(range).stream().collect(Collectors.groupingBy(it -> sharding.of(it.key())));
      splitRange = range;
    }
    return split.getOrDefault(shard, List.of());
  }

  @Override
  public BatchCursor changes(int shard, KeyRange range, int[] valueIds) {
    List<KeyedRow> changes = within(shard, range);
    int[] ids = ColumnIds.union(valueIds, ColumnIds.KEY, ColumnIds.OP);
    Batch batch = new Batch(changes.size(), ids, Batch.newVectors(ids, changes.size()));
    for (KeyedRow change : changes) {
      batch.keys().append(change.key());
      batch.longs(ColumnIds.OP).append(change.row().exists() ? ColumnIds.UPSERT : ColumnIds.DELETE);
      RowCodec.decode(new ByteSource(change.row().values()), ids, batch.vectors());
    }
    return BatchCursor.of(changes.isEmpty() ? List.of() : List.of(batch));
  }

  @Override
  public void close() {
    if (!closed.getAndSet(true)) {
      release.run();
    }
  }
}
