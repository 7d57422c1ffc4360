package io.isochron.sql;

import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Sharding;
import io.isochron.core.batch.Shards;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Scan;
import io.isochron.engine.fragment.PageCursor;
import io.isochron.executor.ShardFragments;
import io.isochron.executor.context.OpenTable;
import io.isochron.executor.rows.Rows;
import io.isochron.sql.lex.UserTypes;
import io.isochron.sql.statement.ColumnDefinition;
import io.isochron.sql.statement.DefaultDefinition;
import io.isochron.sql.statement.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Every version of a table's rows, served as a cluster would serve them. */
final class MemoryTable {
  private static final class Version {
    final Batch row;
    final long from;
    long to = ColumnIds.CURRENT;

    Version(Batch row, long from) {
      this.row = row;
      this.from = from;
    }
  }

  final Tables.Stored stored;
  int scans;
  private final List<TreeMap<byte[], List<Version>>> shards =
      Stream.generate(() -> new TreeMap<byte[], List<Version>>(Arrays::compareUnsigned))
          .limit(Shards.DEFAULT)
          .toList();

  MemoryTable(int id, Statement.CreateTable create) {
    List<Column> columns = new ArrayList<>();
    for (ColumnDefinition it : create.columns()) {
      int columnId = ColumnIds.of(columns.size(), UserTypes.NONE.resolve(it.type()).holdsBytes());
      String constant =
          it.byDefault() instanceof DefaultDefinition.Expression given
              ? given.source().tokens().value()
              : null;
      columns.add(new Column(columnId, it.name(), it.type(), it.notNull(), constant));
    }
    Schema unkeyed = new Schema(columns, List.of());
    List<Integer> key =
        requireNonNull(create.key()).columns().stream()
            .map(name -> unkeyed.column(name).orElseThrow().id())
            .toList();
    stored = new Tables.Stored(id, create.table().name(), new Schema(columns, key));
  }

  /** Replaces or deletes one row. Omitted columns take their defaults. */
  void write(List<Column> columns, Rows row, boolean delete, long delta) {
    Schema schema = stored.schema();
    Function<Column, Vector> value =
        column ->
            columns.contains(column)
                ? row.column(columns.indexOf(column))
                : MemoryDatabase.parse(column.type(), column.defaultValue());
    BytesVector key =
        schema.keyCodec().encode(schema.keyColumns().stream().map(value).toArray(Vector[]::new));
    List<Version> versions =
        shards.get(Sharding.DEFAULT.of(key, 0)).computeIfAbsent(key.get(0), _ -> new ArrayList<>());
    versions.forEach(version -> version.to = Math.min(version.to, delta));
    if (!delete) {
      int[] ids = schema.valueIds();
      Vector[] values =
          IntStream.of(ids).mapToObj(schema::column).map(value).toArray(Vector[]::new);
      versions.add(new Version(new Batch(1, ids, values).with(ColumnIds.KEY, key), delta));
    }
  }

  OpenTable open(long first, long last) {
    return new OpenTable() {
      @Override
      public long first() {
        return first;
      }

      @Override
      public long last() {
        return last;
      }

      @Override
      public List<StoredRow> lookup(BytesVector keys) {
        return IntStream.range(0, keys.size()).mapToObj(i -> find(keys.get(i), last)).toList();
      }

      @Override
      public PageCursor scan(int shard, Scan scan, byte[] program) {
        scans++;
        return new ShardFragments()
            .run(program, rows(shard, scan), MemoryBudget.unlimited().hold("a test"), () -> {});
      }
    };
  }

  StoredRow find(byte[] key, long delta) {
    return shards.get(Sharding.DEFAULT.of(key)).getOrDefault(key, List.of()).stream()
        .filter(it -> it.from <= delta && delta < it.to)
        .map(it -> StoredRow.of(it.from, it.row, 0))
        .findAny()
        .orElse(StoredRow.ABSENT);
  }

  private BatchCursor rows(int shard, Scan scan) {
    List<Batch> rows =
        shards.get(shard).values().stream()
            .flatMap(List::stream)
            .filter(it -> scan.keys().contains(it.row.keys(), 0) && scan.wants(it.from, it.to))
            .map(
                it ->
                    it.row
                        .with(ColumnIds.SYS_FROM, LongVector.filled(it.from, 1))
                        .with(ColumnIds.SYS_TO, LongVector.filled(scan.clip(it.to), 1))
                        .project(scan.columns()))
            .toList();
    return BatchCursor.of(rows.isEmpty() ? rows : List.of(Batch.concat(rows)));
  }
}
