package io.isochron.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.Table;
import io.isochron.coordinator.write.Fills;
import io.isochron.coordinator.write.WholeRows;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.RowCodec;
import io.isochron.core.batch.Sharding;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The simulation's rows in plain form. Tables begin with one layout, and may gain extra columns.
 */
final class Rows {
  private static final int KEY_COLUMN = ColumnIds.of(0, true);
  static final int NUMBER = ColumnIds.of(1, false);
  private static final int NOTE = ColumnIds.of(2, true);

  static final Schema SCHEMA =
      new Schema(
          List.of(
              new Column(KEY_COLUMN, "key", DataType.BYTEA, true, null),
              new Column(NUMBER, "number", DataType.BIGINT, true, null),
              new Column(NOTE, "note", DataType.TEXT, false, null)),
          List.of(KEY_COLUMN));

  /** Keys fall in only these few shards, so that every copy that matters is busy. */
  static final int SHARDS = 5;

  static final List<String> KEYS =
      IntStream.iterate(0, n -> n + 1)
          .mapToObj(n -> "k" + n)
          .filter(key -> shard(key) < SHARDS)
          .limit(60)
          .toList();

  /** Every write to a table reads this row and stores it plus one. */
  static final String COUNTER = KEYS.getFirst();

  /**
   * In an edit, stands for the number that the row has already, or {@link #DEFAULT} in a new one.
   */
  static final Long KEEP = -1L;

  static final long DEFAULT = 7;

  static WholeRows rules(Table table) {
    return new WholeRows() {
      @Override
      public Batch defaults() {
        return batch(List.of(new Edit("", DEFAULT)), table.schema())
            .project(table.schema().valueIds());
      }

      @Override
      public void check(Batch changes) {
        assertThat(
                changes.longs(NUMBER).mayHaveNulls()
                    && IntStream.range(0, changes.rows()).anyMatch(changes.longs(NUMBER)::isNull))
            .isFalse();
      }
    };
  }

  /** An edit that keeps its number, with that of the committed row. */
  static Edit filled(Edit edit, Fills fills, Table table, long delta) {
    if (!KEEP.equals(edit.number)) {
      return edit;
    }
    Batch key = batch(List.of(edit), table.schema()).project(ColumnIds.KEY);
    Batch row = fills.read(table, shard(edit.key), delta, key, new int[] {NUMBER});
    if (row == null) {
      throw SqlState.UNAVAILABLE.error("no copy has applied delta " + delta);
    }
    return new Edit(
        edit.key, row.longs(ColumnIds.SYS_FROM).get(0) == 0 ? DEFAULT : row.longs(NUMBER).get(0));
  }

  /** An upsert, or a delete if {@code number} is null. */
  record Edit(String key, Long number) {}

  record Version(String key, long number, long from, long to) {}

  private Rows() {}

  static int shard(String key) {
    return Sharding.DEFAULT.of(keys(List.of(key)).get(0));
  }

  static BytesVector keys(List<String> keys) {
    BytesVector vector = new BytesVector(keys.size());
    keys.forEach(key -> vector.append(key.getBytes(UTF_8)));
    return SCHEMA.keyCodec().encode(vector);
  }

  static Batch batch(List<Edit> edits, Schema schema) {
    LongVector ops = new LongVector(0);
    LongVector numbers = new LongVector(0);
    BytesVector notes = new BytesVector(0);
    for (Edit edit : edits) {
      ops.append(edit.number == null ? ColumnIds.DELETE : ColumnIds.UPSERT);
      if (edit.number == null) {
        numbers.appendNull();
      } else {
        numbers.append(edit.number);
      }
      if (note(edit.number) == null) {
        notes.appendNull();
      } else {
        notes.append(note(edit.number).getBytes(UTF_8));
      }
    }
    Batch batch =
        new Batch(
            edits.size(),
            new int[] {ColumnIds.KEY, ColumnIds.OP, NUMBER, NOTE},
            new Vector[] {keys(edits.stream().map(Edit::key).toList()), ops, numbers, notes});
    for (int id : extras(schema.valueIds())) {
      Vector values = ColumnIds.newVector(id, 0);
      edits.forEach(edit -> appendExtra(values, id, edit.number));
      batch = batch.with(id, values);
    }
    return batch;
  }

  private static int[] extras(int[] ids) {
    return IntStream.of(ids).filter(id -> id > NOTE).toArray();
  }

  private static void appendExtra(Vector values, int id, Long number) {
    if (number == null) {
      values.appendNull();
    } else if (values instanceof BytesVector strings) {
      strings.append((id + ":" + number).getBytes(UTF_8));
    } else {
      ((LongVector) values).append(number + id);
    }
  }

  /** A version has values in just those extra columns that the table had when it was written. */
  private static void checkExtras(Batch batch, int row, Table table) {
    int[] all = extras(table.everyValueId());
    int[] had = table.schemaAt(batch.longs(ColumnIds.SYS_FROM).get(row)).valueIds();
    Batch wanted = new Batch(1, all, Batch.newVectors(all, 1));
    for (int id : all) {
      appendExtra(
          wanted.column(id),
          id,
          Arrays.binarySearch(had, id) < 0 ? null : batch.longs(NUMBER).get(row));
    }
    assertThat(StoredRow.of(0, batch.project(all), row).values())
        .as("the extra columns")
        .isEqualTo(StoredRow.of(0, wanted, 0).values());
  }

  /** The versions in a batch that has their keys and deltas. */
  static List<Version> versions(Batch batch, Table table) {
    List<Version> versions = new ArrayList<>();
    BytesVector keys = (BytesVector) SCHEMA.keyCodec().decode(batch.keys())[0];
    for (int row = 0; row < batch.rows(); row++) {
      long number = batch.longs(NUMBER).get(row);
      BytesVector notes = (BytesVector) batch.column(NOTE);
      assertThat(notes.isNull(row) ? null : new String(notes.get(row), UTF_8))
          .isEqualTo(note(number));
      checkExtras(batch, row, table);
      versions.add(
          new Version(
              new String(keys.get(row), UTF_8),
              number,
              batch.longs(ColumnIds.SYS_FROM).get(row),
              batch.longs(ColumnIds.SYS_TO).get(row)));
    }
    return versions;
  }

  /** The version that a lookup found, if any. */
  static List<Version> versions(String key, StoredRow row, Table table) {
    if (!row.exists()) {
      return List.of();
    }
    int[] ids = table.everyValueId();
    Vector[] values = Batch.newVectors(ids, 1);
    RowCodec.decode(new ByteSource(row.values()), ids, values);
    return versions(
        new Batch(1, ids, values)
            .with(ColumnIds.KEY, keys(List.of(key)))
            .with(ColumnIds.SYS_FROM, LongVector.filled(row.sysFrom(), 1))
            .with(ColumnIds.SYS_TO, LongVector.filled(ColumnIds.CURRENT, 1)),
        table);
  }

  private static String note(Long number) {
    return number == null || number % 3 == 0 ? null : "note " + number;
  }
}
