package io.isochron.engine;

import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which versions to read: those valid at any delta from {@code first} to {@code last}.
 *
 * <p>A SYS_TO past {@code last} is given as {@code CURRENT}, so that later deltas never show.
 *
 * @param changedOnly leaves out the versions that are valid all the way from first to last
 * @param columns the ids to return, ascending; KEY, SYS_FROM and SYS_TO come only if named
 * @param bounds hints: the engine may leave out a row that fails one, or may return it
 * @param ordered by key and then by SYS_FROM; otherwise in any order
 */
public record Scan(
    long first,
    long last,
    boolean changedOnly,
    int[] columns,
    KeyRange keys,
    List<Bound> bounds,
    boolean ordered) {

  /** Passes a row whose value in a column is not NULL and lies in a range, ends included. */
  public sealed interface Bound {
    int column();
  }

  /** A bound on longs, compared as signed numbers. */
  public record LongBound(int column, long min, long max) implements Bound {}

  /** A bound on bytes, compared unsigned; a null {@code max} is no limit. */
  public record BytesBound(int column, byte[] min, byte @Nullable [] max) implements Bound {}

  /** The rows valid at one delta, in any order. */
  public static Scan at(long delta, int... columns) {
    return new Scan(delta, delta, false, columns, KeyRange.ALL, List.of(), false);
  }

  /** Every version valid from {@code first} to {@code last}, with its key and deltas, in order. */
  public static Scan history(long first, long last, int... valueIds) {
    int[] columns = ColumnIds.union(valueIds, ColumnIds.SYS_FROM, ColumnIds.KEY, ColumnIds.SYS_TO);
    return new Scan(first, last, false, columns, KeyRange.ALL, List.of(), true);
  }

  /** At least the versions that ended after {@code first} and by {@code last}, in any order. */
  public static Scan ended(long first, long last, int... valueIds) {
    List<Bound> hint = List.of(new LongBound(ColumnIds.SYS_TO, first + 1, last));
    return new Scan(
        first, last, true, history(first, last, valueIds).columns, KeyRange.ALL, hint, false);
  }

  public Scan within(KeyRange range) {
    return new Scan(first, last, changedOnly, columns, range, bounds, ordered);
  }

  /** This scan of other deltas. */
  public Scan over(long from, long to, boolean onlyChanged) {
    return new Scan(from, to, onlyChanged, columns, keys, bounds, ordered);
  }

  public Scan withColumns(int[] ids) {
    return new Scan(first, last, changedOnly, ids, keys, bounds, ordered);
  }

  public Scan withBounds(List<Bound> hints) {
    return new Scan(first, last, changedOnly, columns, keys, hints, ordered);
  }

  public Scan inOrder() {
    return new Scan(first, last, changedOnly, columns, keys, bounds, true);
  }

  /** Whether a version with this life is asked for. */
  public boolean wants(long sysFrom, long sysTo) {
    return sysFrom <= last && sysTo > first && (!changedOnly || sysFrom > first || sysTo <= last);
  }

  /** The SYS_TO to give for a stored one. */
  public long clip(long sysTo) {
    return sysTo > last ? ColumnIds.CURRENT : sysTo;
  }

  public boolean returns(int column) {
    return Arrays.binarySearch(columns, column) >= 0;
  }
}
