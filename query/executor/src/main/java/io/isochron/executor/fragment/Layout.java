package io.isochron.executor.fragment;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Sharding;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.KeyCodec;
import io.isochron.executor.plan.ScanColumn;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * How the batches of an engine become the columns of a scan.
 *
 * @param keyColumns those of the table's key, in its order
 */
public record Layout(List<ScanColumn> columns, List<ScanColumn.Stored> keyColumns) {

  /** The ids to ask an engine for, ascending. */
  public int[] ids() {
    return columns.stream()
        .flatMapToInt(
            column ->
                switch (column) {
                  case ScanColumn.Stored stored ->
                      IntStream.of(keyColumns.contains(stored) ? ColumnIds.KEY : stored.id());
                  case ScanColumn.Old old -> IntStream.of(old.id());
                  case ScanColumn.Hidden.KEY -> IntStream.of(ColumnIds.KEY);
                  case ScanColumn.Hidden.SYS_FROM, ScanColumn.Hidden.SYS_REPLACED ->
                      IntStream.of(ColumnIds.SYS_FROM);
                  case ScanColumn.Hidden.SYS_TO -> IntStream.of(ColumnIds.SYS_TO);
                  case ScanColumn.Hidden.SYS_SHARD, ScanColumn.Hidden.SYS_OP -> IntStream.empty();
                })
        .sorted()
        .distinct()
        .toArray();
  }

  /** The ids of the columns whose old values are read, ascending. */
  int[] oldIds() {
    return columns.stream()
        .filter(it -> it instanceof ScanColumn.Old || it == ScanColumn.Hidden.SYS_REPLACED)
        .mapToInt(it -> it instanceof ScanColumn.Old old ? old.id() : ColumnIds.SYS_FROM)
        .sorted()
        .distinct()
        .toArray();
  }

  public KeyCodec keyCodec() {
    return new KeyCodec(keyColumns.stream().map(ScanColumn::type).toList());
  }

  /** Reads batches of one shard. The result is thread-safe. */
  public Function<Batch, Rows> reader(int shard) {
    return reader(_ -> _ -> shard);
  }

  /** Reads batches of any shards, which must come with their keys. The result is thread-safe. */
  public Function<Batch, Rows> reader(Sharding sharding) {
    return reader(batch -> row -> sharding.of(batch.keys(), row));
  }

  private Function<Batch, Rows> reader(Function<Batch, IntToLongFunction> shards) {
    KeyCodec keyCodec = keyCodec();
    int[] placesInKey = columns.stream().mapToInt(keyColumns::indexOf).toArray();
    return batch -> {
      Vector[] vectors = new Vector[placesInKey.length];
      Vector[] key = null;
      for (int i = 0; i < vectors.length; i++) {
        if (placesInKey[i] >= 0) {
          key = key == null ? keyCodec.decode(batch.keys()) : key;
          vectors[i] = key[placesInKey[i]];
        } else {
          vectors[i] = read(columns.get(i), batch, shards.apply(batch));
        }
      }
      return new Rows(batch.rows(), vectors);
    };
  }

  private static Vector read(ScanColumn column, Batch batch, IntToLongFunction shardOfRow) {
    return switch (column) {
      case ScanColumn.Stored stored -> batch.column(stored.id());
      case ScanColumn.Old old -> batch.column(NetChanges.oldId(old.id()));
      case ScanColumn.Hidden.SYS_REPLACED -> batch.column(NetChanges.oldId(ColumnIds.SYS_FROM));
      case ScanColumn.Hidden.KEY -> batch.keys();
      case ScanColumn.Hidden.SYS_FROM -> batch.column(ColumnIds.SYS_FROM);
      case ScanColumn.Hidden.SYS_OP -> batch.column(ColumnIds.OP);
      case ScanColumn.Hidden.SYS_TO -> {
        LongVector ends = batch.longs(ColumnIds.SYS_TO);
        Selection ended =
            new Selection(batch.rows()).keep(row -> ends.get(row) != ColumnIds.CURRENT);
        yield ended.spread(ended.of(ends));
      }
      case ScanColumn.Hidden.SYS_SHARD -> {
        long[] shards = new long[batch.rows()];
        Arrays.setAll(shards, shardOfRow);
        yield new LongVector(shards, shards.length);
      }
    };
  }
}
