package io.isochron.executor;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.ScanColumn;
import io.isochron.executor.plan.TableRef;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A table as a list of versions. */
final class History {
  /** One version: a batch of one row with its key and values, and its life. */
  static final class Version {
    final Batch row;
    final long from;
    long to = ColumnIds.CURRENT;

    Version(Batch row, long from) {
      this.row = row;
      this.from = from;
    }
  }

  final Schema schema;
  final TreeMap<byte[], List<Version>> versions = new TreeMap<>(Arrays::compareUnsigned);
  long last;

  /** The first {@code keys} columns are the key. */
  History(int keys, DataType... types) {
    List<Column> columns =
        IntStream.range(0, types.length)
            .mapToObj(
                i ->
                    new Column(
                        ColumnIds.of(i, types[i].holdsBytes()), "c" + i, types[i], false, null))
            .toList();
    schema = new Schema(columns, columns.stream().limit(keys).map(Column::id).toList());
  }

  /** Commits a delta. A row with nothing but its key is a delete. */
  History write(List<String> rows) {
    last++;
    int keys = schema.keyIds().size();
    for (String row : rows) {
      List<String> cells = Sql.cells(row);
      Vector[] values = new Vector[cells.size()];
      Arrays.setAll(
          values, i -> Sql.vector(schema.columns().get(i).type(), cells.subList(i, i + 1)));
      BytesVector key = schema.keyCodec().encode(Arrays.copyOf(values, keys));
      List<Version> known = versions.computeIfAbsent(key.get(0), _ -> new ArrayList<>());
      known.forEach(version -> version.to = Math.min(version.to, last));
      if (values.length > keys) {
        Batch batch =
            new Batch(1, schema.valueIds(), Arrays.copyOfRange(values, keys, values.length));
        known.add(new Version(batch.with(ColumnIds.KEY, key), last));
      }
    }
    return this;
  }

  History write(String... rows) {
    return write(List.of(rows));
  }

  TableRef ref(TableRef.Period period, long... arguments) {
    return new TableRef(
        1,
        "t",
        schema,
        period,
        LongStream.of(arguments)
            .<Expr>mapToObj(it -> Expr.Literal.of(DataType.BIGINT, it))
            .toList());
  }

  /** Every column, then the hidden ones given. */
  Plan scan(TableRef ref, ScanColumn... hidden) {
    return new Plan.TableScan(
        ref,
        Stream.concat(schema.columns().stream().map(ScanColumn::of), Stream.of(hidden)).toList());
  }

  Plan scan(ScanColumn... hidden) {
    return scan(ref(TableRef.Period.CURRENT), hidden);
  }
}
