package io.isochron.testkit.engine;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Copy;
import io.isochron.engine.Scan;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/** Rows with a numbered key and one filler column, for tests of what an engine's work costs. */
public final class NumberedRows {
  public static final int FILLER = ColumnIds.of(1, true);
  public static final Schema SCHEMA =
      new Schema(
          List.of(
              new Column(ColumnIds.FIRST_VALUE, "id", DataType.BIGINT, true, null),
              new Column(FILLER, "filler", DataType.BYTEA, false, null)),
          List.of(ColumnIds.FIRST_VALUE));

  private NumberedRows() {}

  /** The keys of these numbers. */
  public static BytesVector keys(long... numbers) {
    return SCHEMA.keyCodec().encode(new LongVector(numbers, numbers.length));
  }

  /**
   * Upserts of about 100 bytes, which no engine can compress, for these ascending numbers, made
   * only as they are read.
   */
  public static BatchCursor upserts(LongStream numbers) {
    return changes(numbers, ColumnIds.UPSERT);
  }

  public static BatchCursor deletes(LongStream numbers) {
    return changes(numbers, ColumnIds.DELETE).map(batch -> batch.without(FILLER));
  }

  private static BatchCursor changes(LongStream numbers, long op) {
    Iterator<List<Long>> rest =
        numbers.boxed().gather(Gatherers.windowFixed(Batch.ROWS)).iterator();
    return () -> {
      if (!rest.hasNext()) {
        return null;
      }
      BytesVector keys = keys(rest.next().stream().mapToLong(number -> number).toArray());
      SplittableRandom noise = new SplittableRandom(keys.hash(0));
      byte[] value = new byte[90];
      BytesVector filler = new BytesVector(keys.size());
      for (int row = 0; row < keys.size(); row++) {
        noise.nextBytes(value);
        filler.append(value);
      }
      return new Batch(
          keys.size(),
          new int[] {ColumnIds.KEY, ColumnIds.OP, FILLER},
          new Vector[] {keys, LongVector.filled(op, keys.size()), filler});
    };
  }

  /** Applies the copy's next delta. */
  public static void apply(Copy copy, BatchCursor changes) {
    copy.apply(copy.applied() + 1, SCHEMA, changes);
  }

  /** The delta that wrote each of these keys' rows, or 0. */
  public static List<Long> writers(Copy copy, long delta, long... numbers) {
    return copy.lookup(delta, keys(numbers)).stream().map(StoredRow::sysFrom).toList();
  }

  public static long count(Copy copy, Scan scan) {
    AtomicLong rows = new AtomicLong();
    try (BatchCursor cursor = copy.scan(scan)) {
      cursor.forEach(batch -> rows.addAndGet(batch.rows()));
    }
    return rows.get();
  }

  /** Does all the upkeep that is due. */
  public static void settle(Copy copy) {
    boolean more;
    do {
      more = copy.maintain();
    } while (more);
  }
}
