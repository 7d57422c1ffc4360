package io.isochron.gateway.change;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyMerge;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.KeyedRow;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.RowCodec;
import io.isochron.core.batch.Sharding;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.bytes.ByteSource;
import io.isochron.engine.Scan;
import io.isochron.engine.fragment.PageCursor;
import io.isochron.executor.context.FewRows;
import io.isochron.executor.context.OpenTable;
import io.isochron.gateway.read.TableAccess;
import io.isochron.gateway.session.Overlay;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.stream.IntStream;

/** A table as a change sees it: the committed rows, under the write's own earlier changes. */
record OverlaidTable(TableAccess committed, NavigableMap<byte[], StoredRow> staged)
    implements OpenTable {

  /** Refuses if the write has changes to the table that are not at hand. */
  static OverlaidTable of(TableAccess committed, Overlay overlay) {
    return new OverlaidTable(committed, overlay.of(committed.table()));
  }

  @Override
  public long first() {
    return committed.first();
  }

  @Override
  public long last() {
    return committed.last();
  }

  @Override
  public List<StoredRow> lookup(BytesVector keys) {
    List<StoredRow> rows = committed.lookup(keys);
    return staged.isEmpty()
        ? rows
        : IntStream.range(0, keys.size())
            .mapToObj(row -> staged.getOrDefault(keys.get(row), rows.get(row)))
            .toList();
  }

  @Override
  public Optional<List<KeyedRow>> fewRows(FewRows wanted) {
    return staged.isEmpty() ? committed.fewRows(wanted) : Optional.empty();
  }

  /** A shard with staged changes comes here as plain rows, and the program runs on the merge. */
  @Override
  public PageCursor scan(int shard, Scan scan, byte[] program) {
    int[] ids = ColumnIds.union(scan.columns(), ColumnIds.KEY);
    Batch changes = changes(shard, scan.keys(), ColumnIds.union(ids, ColumnIds.OP));
    if (changes.rows() == 0) {
      return committed.scan(shard, scan, program);
    }
    BatchCursor rows =
        committed
            .rows(shard, new Scan(first(), last(), false, ids, scan.keys(), scan.bounds(), true))
            .map(
                batch ->
                    batch.with(ColumnIds.OP, LongVector.filled(ColumnIds.UPSERT, batch.rows())));
    BatchCursor merged = KeyMerge.lastOfEachKey(List.of(rows, BatchCursor.of(List.of(changes))));
    return committed.run(program, merged.map(batch -> upserts(batch).project(scan.columns())));
  }

  private Batch changes(int shard, KeyRange range, int[] ids) {
    Batch batch = new Batch(0, ids, Batch.newVectors(ids, 0));
    byte[] to = range.to();
    Sharding sharding = committed.table().sharding();
    staged.tailMap(range.from()).entrySet().stream()
        .takeWhile(change -> to == null || Arrays.compareUnsigned(change.getKey(), to) < 0)
        .filter(change -> sharding.of(change.getKey()) == shard)
        .forEach(
            change -> {
              StoredRow row = change.getValue();
              batch.keys().append(change.getKey());
              batch.longs(ColumnIds.OP).append(row.exists() ? ColumnIds.UPSERT : ColumnIds.DELETE);
              RowCodec.decode(new ByteSource(row.values()), ids, batch.vectors());
            });
    return new Batch(batch.keys().size(), ids, batch.vectors());
  }

  private static Batch upserts(Batch batch) {
    LongVector ops = batch.longs(ColumnIds.OP);
    int[] kept =
        IntStream.range(0, batch.rows()).filter(row -> ops.get(row) == ColumnIds.UPSERT).toArray();
    return batch.select(kept, 0, kept.length);
  }
}
