package io.isochron.engine.columns;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.engine.Lives;
import io.isochron.engine.Scan;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Picks out versions by their lives. One whose SYS_FROM is NULL is valid at no delta. */
public final class Versions {
  private static final long[] NO_BITS = new long[0];

  private static final Batch NO_ROWS = new Batch(0, new int[0], new Vector[0]);

  private Versions() {}

  /** Whether a chunk may hold anything for a scan, judged without reading its columns. */
  public static boolean mayMatter(Chunk chunk, Scan scan) {
    Lives lives = Lives.of(scan);
    return chunk.summary().mayBeValid(scan.first(), scan.last())
        && chunk.summary().sysFrom().meets(new Span(lives.firstFrom(), lives.lastFrom()))
        && chunk.mayPass(scan.bounds());
  }

  /**
   * What a scan asks for of a chunk.
   *
   * @param sysTo each row's, or null if all are {@code CURRENT}
   */
  public static Batch read(Chunk chunk, Scan scan, long @Nullable [] sysTo) {
    return read(chunk, scan, NO_BITS, sysTo);
  }

  /** The same, where a bitmap marks rows that ended before the scan, and no other row has ended. */
  public static Batch readExcept(Chunk chunk, Scan scan, long[] gone) {
    return read(chunk, scan, gone, null);
  }

  private static Batch read(Chunk chunk, Scan scan, long[] gone, long @Nullable [] sysTo) {
    Lives lives = Lives.of(scan);
    Span begins = chunk.summary().sysFrom();
    if (sysTo == null
        && (lives.endedOnly() || scan.changedOnly() && begins.max() <= scan.first())) {
      return NO_ROWS;
    }
    byte[] end = scan.keys().to();
    int from = chunk.lowerBound(scan.keys().from());
    int to = end == null ? chunk.rows() : chunk.lowerBound(end);
    int[] rows = new int[Math.max(0, to - from)];
    int count = rowsExcept(gone, from, to, rows);
    // Most chunks began wholly before the scan, and then it does not matter when.
    boolean begun =
        begins.min() >= lives.firstFrom()
            && begins.max() <= Math.min(scan.first(), lives.lastFrom());
    if (!begun || sysTo != null) {
      count =
          keepWanted(
              scan, lives, begun ? null : chunk.longs(ColumnIds.SYS_FROM), sysTo, rows, count);
    }
    if (count == 0) {
      return NO_ROWS;
    }
    Batch batch =
        count == chunk.rows()
            ? chunk.read(scan.columns())
            : chunk.select(scan.columns(), rows, count);
    if (!scan.returns(ColumnIds.SYS_TO)) {
      return batch;
    }
    LongVector ends = LongVector.filled(ColumnIds.CURRENT, count);
    for (int i = 0; sysTo != null && i < count; i++) {
      ends.values()[i] = scan.clip(sysTo[rows[i]]);
    }
    return batch.with(ColumnIds.SYS_TO, ends);
  }

  private static int rowsExcept(long[] gone, int from, int to, int[] rows) {
    int count = 0;
    int marked = Math.min(to, gone.length * Long.SIZE);
    for (int row = from; row < marked; row++) {
      rows[count] = row;
      count += (int) (~gone[row >>> 6] >>> row) & 1;
    }
    for (int row = Math.max(from, marked); row < to; row++) {
      rows[count++] = row;
    }
    return count;
  }

  /** {@link Scan#wants} in sign bits, since ended rows lie among the others at random. */
  private static int keepWanted(
      Scan scan,
      Lives lives,
      long @Nullable [] sysFrom,
      long @Nullable [] sysTo,
      int[] rows,
      int size) {
    long first = scan.first();
    long last = scan.last();
    long firstFrom = lives.firstFrom();
    long lastFrom = lives.lastFrom();
    long lastTo = lives.lastTo();
    long unchangedRefused = scan.changedOnly() ? -1 : 0;
    int count = 0;
    for (int i = 0; i < size; i++) {
      int row = rows[i];
      long begins = sysFrom == null ? firstFrom : sysFrom[row];
      long ends = sysTo == null ? ColumnIds.CURRENT : sysTo[row];
      long invalid = begins - firstFrom | lastFrom - begins | ends - first - 1 | lastTo - ends;
      long unchanged = begins - first - 1 & last - ends;
      rows[count] = row;
      count += (int) (~(invalid | unchanged & unchangedRefused) >>> 63);
    }
    return count;
  }

  /** The versions that have not ended, without SYS_TO. */
  static Batch current(Batch versions) {
    LongVector sysTo = versions.longs(ColumnIds.SYS_TO);
    return where(versions.without(ColumnIds.SYS_TO), row -> sysTo.get(row) == ColumnIds.CURRENT);
  }

  /** The versions that ended after the floor, without any column that a layout added. */
  static Batch ended(Batch versions, long floor) {
    LongVector sysFrom = versions.longs(ColumnIds.SYS_FROM);
    LongVector sysTo = versions.longs(ColumnIds.SYS_TO);
    return where(
        versions.without(Layout.OWN_DELTA),
        row ->
            sysTo.get(row) != ColumnIds.CURRENT && sysTo.get(row) > floor && !sysFrom.isNull(row));
  }

  /** The rows that pass a test. */
  public static Batch where(Batch batch, IntPredicate test) {
    int[] rows = new int[batch.rows()];
    int count = 0;
    for (int row = 0; row < rows.length; row++) {
      rows[count] = row;
      count += test.test(row) ? 1 : 0;
    }
    return count == batch.rows() ? batch : batch.select(rows, 0, count);
  }
}
