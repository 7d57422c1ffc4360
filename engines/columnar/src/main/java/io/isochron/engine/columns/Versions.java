package io.isochron.engine.columns;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.packed.RowSelection;
import io.isochron.engine.Scan;
import io.isochron.engine.ValidityBounds;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Picks out versions by their lives. One whose SYS_FROM is NULL is valid at no delta. */
public final class Versions {
  private static final long[] NO_BITS = new long[0];

  private static final Batch NO_ROWS = new Batch(0, new int[0], new Vector[0]);

  private Versions() {}

  /** Whether a chunk may hold anything for a scan, judged without reading its columns. */
  public static boolean mayMatter(ColumnChunk chunk, Scan scan) {
    ValidityBounds lives = ValidityBounds.of(scan);
    return chunk.summary().mayBeValid(scan.first(), scan.last())
        && chunk.summary().sysFrom().meets(new MinMax(lives.firstFrom(), lives.lastFrom()))
        && chunk.mayPass(scan.bounds());
  }

  /**
   * What a scan asks for of a chunk.
   *
   * @param sysTo each row's, or null if all are {@code CURRENT}
   */
  public static Batch read(ColumnChunk chunk, Scan scan, long @Nullable [] sysTo) {
    return read(chunk, scan, NO_BITS, sysTo, chunk.summary().sysFrom().min());
  }

  /**
   * The same, where a bitmap marks every row that ended before the scan or never began, and no
   * other row has ended.
   */
  public static Batch readExcept(ColumnChunk chunk, Scan scan, long[] gone) {
    return readExcept(chunk, scan, gone, null);
  }

  /** The same, where other rows may have ended as {@code sysTo} says. */
  public static Batch readExcept(
      ColumnChunk chunk, Scan scan, long[] gone, long @Nullable [] sysTo) {
    return read(chunk, scan, gone, sysTo, Math.max(1, chunk.summary().sysFrom().min()));
  }

  private static Batch read(
      ColumnChunk chunk, Scan scan, long[] gone, long @Nullable [] sysTo, long earliest) {
    ValidityBounds lives = ValidityBounds.of(scan);
    MinMax begins = chunk.summary().sysFrom();
    if (sysTo == null
        && (lives.endedOnly() || scan.changedOnly() && begins.max() <= scan.first())) {
      return NO_ROWS;
    }
    byte[] end = scan.keys().to();
    int from = chunk.lowerBound(scan.keys().from());
    int to = end == null ? chunk.rows() : chunk.lowerBound(end);
    RowSelection rows = chunk.choose(rowsExcept(gone, from, to));
    // Most chunks began wholly before the scan, and then it does not matter when.
    boolean begun =
        earliest >= lives.firstFrom() && begins.max() <= Math.min(scan.first(), lives.lastFrom());
    if (!begun || sysTo != null) {
      long[] sysFrom = begun ? null : chunk.longs(ColumnIds.SYS_FROM);
      rows =
          new RowSelection(
              rows.rows(), keepWanted(scan, lives, sysFrom, sysTo, rows.rows(), rows.count()));
    }
    int count = rows.count();
    if (count == 0) {
      return NO_ROWS;
    }
    Batch batch =
        count == chunk.rows() ? chunk.read(scan.columns()) : chunk.select(scan.columns(), rows);
    return withEnds(batch, scan, rows, sysTo);
  }

  /** Which of a chunk's rows {@code from} up to {@code to} a scan asks for. */
  public static RowSelection wanted(
      ColumnChunk chunk, Scan scan, int from, int to, long[] sysFrom, long @Nullable [] sysTo) {
    byte[] end = scan.keys().to();
    int[] rows =
        IntStream.range(
                Math.max(from, chunk.lowerBound(scan.keys().from())),
                end == null ? to : Math.min(to, chunk.lowerBound(end)))
            .toArray();
    return new RowSelection(
        rows, keepWanted(scan, ValidityBounds.of(scan), sysFrom, sysTo, rows, rows.length));
  }

  /** A batch of these rows of a chunk, with their SYS_TO if the scan returns it. */
  public static Batch withEnds(Batch batch, Scan scan, RowSelection rows, long @Nullable [] sysTo) {
    if (!scan.returns(ColumnIds.SYS_TO)) {
      return batch;
    }
    int count = rows.count();
    LongVector ends = LongVector.filled(ColumnIds.CURRENT, count);
    for (int i = 0; sysTo != null && i < count; i++) {
      ends.values()[i] = scan.clip(sysTo[rows.rows()[i]]);
    }
    return batch.with(ColumnIds.SYS_TO, ends);
  }

  /** A bit for each row of a range that is not gone. */
  private static long[] rowsExcept(long[] gone, int from, int to) {
    if (from >= to) {
      return NO_BITS;
    }
    long[] bits = Arrays.copyOf(gone, Math.ceilDiv(to, Long.SIZE));
    for (int word = 0; word < bits.length; word++) {
      bits[word] = word < from / Long.SIZE ? 0 : ~bits[word];
    }
    bits[from / Long.SIZE] &= -1L << from;
    bits[bits.length - 1] &= -1L >>> -to;
    return bits;
  }

  /** {@link Scan#wants} in sign bits, since ended rows lie among the others at random. */
  private static int keepWanted(
      Scan scan,
      ValidityBounds lives,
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
  static Picked current(Batch versions) {
    LongVector sysTo = versions.longs(ColumnIds.SYS_TO);
    return Picked.within(
        versions.without(ColumnIds.SYS_TO), sysTo, ColumnIds.CURRENT, ColumnIds.CURRENT);
  }

  /** The versions that ended after the floor, without any column that a layout added. */
  static Picked ended(Batch versions, long floor) {
    LongVector sysFrom = versions.longs(ColumnIds.SYS_FROM);
    LongVector sysTo = versions.longs(ColumnIds.SYS_TO);
    return Picked.within(
            versions.without(Layout.OWN_DELTA), sysTo, floor + 1, ColumnIds.CURRENT - 1)
        .withValueIn(sysFrom);
  }
}
