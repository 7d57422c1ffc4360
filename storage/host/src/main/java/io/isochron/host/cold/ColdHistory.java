package io.isochron.host.cold;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import io.isochron.cold.ColdReader;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyMerge;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.engine.ValidityBounds;
import io.isochron.host.copy.CopyHandle;
import io.isochron.nodeapi.Program;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a copy as if it had never dropped any history. Thread-safe.
 *
 * <p>The cut is the copy's own floor, which it has applied and which is never past the catalog's
 * horizon or floor. Versions with {@code sys_to} up to there come from cold files, and the rest
 * from the engine. A read at or after the cut does not touch the cold store. If a read's period was
 * closed before the cut, the snapshot that closed it stands in for all later ranges and for the
 * engine.
 */
public final class ColdHistory {
  private static final Duration CATALOG_PATIENCE = Duration.ofSeconds(1);
  private static final int READ_AHEAD_BYTES = 1 << 20;

  private final Catalog catalog;
  private final ColdReader reader;

  public ColdHistory(Catalog catalog, ColdReader reader) {
    this.catalog = catalog;
    this.reader = reader;
  }

  /**
   * For each of the first keys, as many as fit, its version valid at a delta, or {@link
   * StoredRow#ABSENT}.
   */
  public List<StoredRow> lookUp(CopyHandle handle, CopyId id, long delta, List<byte[]> keys) {
    long cut = handle.copy().historyFloor();
    if (delta >= cut) {
      return lookUpHot(handle, delta, vector(keys));
    }
    TableHistory history = history(id, delta, cut);
    requireStored(catalog.state(), id, delta);
    ColdRange snapshot = snapshotFor(history, delta, cut);
    List<byte[]> sorted = keys.stream().sorted(Arrays::compareUnsigned).toList();
    BytesVector wanted = vector(sorted);
    StoredRow[] rows = new StoredRow[keys.size()];
    Arrays.fill(rows, StoredRow.ABSENT);
    List<byte[]> firstHalf = keys.subList(0, keys.size() / 2);
    List<ColdRange> ranges;
    if (snapshot == null) {
      ranges = history.rangesWithin(delta, cut);
      List<StoredRow> hot = lookUpHot(handle, cut, wanted);
      if (hot.size() < keys.size()) {
        return lookUp(handle, id, delta, firstHalf);
      }
      Arrays.setAll(rows, at -> hot.get(at).sysFrom() <= delta ? hot.get(at) : StoredRow.ABSENT);
    } else {
      ranges = new ArrayList<>(history.rangesWithin(delta, snapshot.through()));
      // A busy key is in the first range, and a quiet one in the snapshot.
      ranges.add(Math.min(1, ranges.size()), snapshot);
    }
    for (ColdRange range : ranges) {
      if (Stream.of(rows).allMatch(StoredRow::exists)) {
        break;
      }
      boolean fit;
      try {
        fit = reader.lookUp(range.filesOf(id.shard(), delta, reader::filesIn), delta, wanted, rows);
      } catch (IsochronException e) {
        throw explain(e, id, delta, range);
      }
      if (!fit) {
        return lookUp(handle, id, delta, firstHalf);
      }
    }
    return keys.stream().map(key -> rows[wanted.lowerBound(key)]).toList();
  }

  /**
   * The versions that a scan asks for. The caller closes the cursor.
   *
   * @param hotMemory is told how many more bytes the engine's cursors hold, or fewer, and may
   *     refuse
   * @param memory is told the same of the open cold files
   */
  public BatchCursor scan(
      CopyHandle handle,
      CopyId id,
      Scan scan,
      Program.Needs needs,
      LongConsumer hotMemory,
      LongConsumer memory) {
    long cut = handle.copy().historyFloor();
    if (scan.first() >= cut) {
      return scanHot(handle, scan, hotMemory);
    }
    TableHistory history = history(id, scan.first(), endedBy(cut, scan));
    require(needs, id, scan);
    ColdRange snapshot =
        ValidityBounds.of(scan).endedOnly() ? null : snapshotFor(history, scan.last(), cut);
    long endedBy = snapshot == null ? endedBy(cut, scan) : snapshot.through();
    List<ColdRange> ranges = new ArrayList<>(history.rangesWithin(scan.first(), endedBy));
    if (snapshot != null) {
      ranges.add(snapshot);
    }
    int[] columns = ColumnIds.union(scan.columns(), ColumnIds.SYS_FROM, ColumnIds.SYS_TO);
    if (scan.ordered() || !scan.keys().isAll()) {
      columns = ColumnIds.union(columns, ColumnIds.KEY);
    }
    Scan cold = scan.withColumns(columns);
    // The files that a move reads are about to be deleted, so their indexes would only take room.
    ColdReader source = needs == Program.Needs.WHAT_IS_LEFT ? reader.uncached() : reader;
    List<Supplier<BatchCursor>> parts = new ArrayList<>();
    for (Scan hot : snapshot == null ? hotScans(cold, cut) : List.<Scan>of()) {
      ValidityBounds lives = ValidityBounds.of(hot);
      parts.add(() -> scanHot(handle, hot, hotMemory).map(batch -> pick(batch, scan, lives)));
    }
    for (ColdRange range : ranges) {
      ValidityBounds lives =
          new ValidityBounds(1, scan.last(), range.isSnapshot() ? ColumnIds.CURRENT : endedBy);
      int ahead = READ_AHEAD_BYTES / (scan.ordered() ? ranges.size() : 1);
      Supplier<BatchCursor> files =
          () ->
              source.scan(
                  range.filesOf(id.shard(), scan.last(), source::filesIn),
                  cold,
                  ahead,
                  batch -> pick(batch, scan, lives),
                  memory);
      parts.add(
          () ->
              translating(
                  BatchCursor.chain(List.of(files)), e -> explain(e, id, scan.first(), range)));
    }
    BatchCursor all = scan.ordered() ? merged(parts) : BatchCursor.chain(parts);
    return all.map(batch -> clip(batch, scan).project(scan.columns()));
  }

  /** Opens every part, or leaves none open. */
  static BatchCursor merged(List<Supplier<BatchCursor>> parts) {
    List<BatchCursor> opened = new ArrayList<>();
    try {
      parts.forEach(part -> opened.add(part.get()));
      return KeyMerge.versions(opened);
    } catch (RuntimeException e) {
      opened.forEach(BatchCursor::close);
      throw e;
    }
  }

  /** Scans from the cut on, which between them have each wanted version that outlives it once. */
  private static List<Scan> hotScans(Scan scan, long cut) {
    long last = Math.max(cut, scan.last());
    List<Scan> scans = new ArrayList<>();
    if (!scan.changedOnly()) {
      scans.add(begunWithin(scan.over(cut, last, false), 1, scan.last()));
    } else {
      if (!ValidityBounds.of(scan).endedOnly()) {
        long begunBy = Math.min(cut, scan.last());
        scans.add(begunWithin(scan.over(last, last, false), scan.first() + 1, begunBy));
      }
      if (last > cut) {
        scans.add(scan.over(cut, last, true));
      }
    }
    return scans;
  }

  private static Scan begunWithin(Scan scan, long first, long last) {
    List<Scan.Bound> bounds = new ArrayList<>(scan.bounds());
    bounds.add(new Scan.LongBound(ColumnIds.SYS_FROM, first, last));
    return scan.withBounds(bounds);
  }

  private static List<StoredRow> lookUpHot(CopyHandle handle, long delta, BytesVector keys) {
    try {
      List<StoredRow> rows = handle.copy().lookup(delta, keys);
      handle.requireHistory(delta);
      return rows;
    } catch (IsochronException e) {
      throw handle.screen(e);
    }
  }

  /** A scan of the engine alone, which is refused if that has dropped any of the versions. */
  public static BatchCursor scanHot(CopyHandle handle, Scan scan) {
    return scanHot(handle, scan, _ -> {});
  }

  /** The same, telling how many more bytes its cursor holds. */
  public static BatchCursor scanHot(CopyHandle handle, Scan scan, LongConsumer memory) {
    BatchCursor rows = () -> null;
    try {
      handle.requireHistory(scan.first());
      rows = handle.copy().scan(scan, memory);
      handle.requireHistory(scan.first());
      return translating(rows, handle::screen);
    } catch (IsochronException e) {
      rows.close();
      throw handle.screen(e);
    }
  }

  /** A history that has each version which ended after first, by the cut, if any is stored. */
  private TableHistory history(CopyId id, long first, long cut) {
    Table table = retained(catalog.state(), id, first);
    if (table.history().keptHot() < cut) {
      throw SqlState.UNAVAILABLE.error("it has not heard where the history of its copy went");
    }
    return table.history();
  }

  /** Null if the engine is nearer. A damaged snapshot is passed over, for the next. */
  private static @Nullable ColdRange snapshotFor(TableHistory history, long delta, long cut) {
    Optional<ColdRange> next = history.snapshotClosing(delta);
    while (next.isPresent() && next.get().damagedFiles() > 0) {
      next = history.snapshotClosing(next.get().through() + 1);
    }
    return next.filter(it -> it.through() < cut).orElse(null);
  }

  /** What is stored now was stored in every earlier state, such as the one that a read goes by. */
  private void require(Program.Needs needs, CopyId id, Scan scan) {
    if (needs == Program.Needs.WHAT_IS_LEFT) {
      return;
    }
    CatalogState state = catalog.state();
    Table table = retained(state, id, scan.first());
    if (scan.first() == scan.last() || needs == Program.Needs.ENDS && scan.changedOnly()) {
      requireStored(state, id, scan.first());
      requireStored(state, id, scan.last());
    } else if (scan.first() < table.history().kept()) {
      table.requireEveryDeltaFrom(scan.first());
    }
  }

  private static void requireStored(CatalogState state, CopyId id, long delta) {
    Table table = retained(state, id, delta);
    if (!table.history().isStored(delta)) {
      table.requireRetained(delta);
    }
  }

  private static long endedBy(long cut, Scan scan) {
    return Math.min(cut, ValidityBounds.of(scan).lastTo());
  }

  /** A file that is gone may have been truncated, purged or rewritten since the read began. */
  private IsochronException explain(
      IsochronException error, CopyId id, long first, ColdRange range) {
    if (error.state() != SqlState.DAMAGED) {
      return error;
    }
    Table table = retained(Futures.join(catalog.fresh(CATALOG_PATIENCE)), id, first);
    return table.history().stored().anyMatch(now -> now.nameSum() == range.nameSum())
        ? error
        : SqlState.UNAVAILABLE.error("its cold files have just been rewritten", error);
  }

  private static Table retained(CatalogState state, CopyId id, long delta) {
    Table table = state.tables().get(id.table());
    if (table == null) {
      throw SqlState.UNDEFINED_TABLE.error("the table was purged while it was being read");
    }
    if (delta < table.history().oldestStored()) {
      table.requireRetained(delta);
    }
    return table;
  }

  /** The versions that a scan wants, of those that are one source's to give. */
  private static Batch pick(Batch batch, Scan scan, ValidityBounds lives) {
    LongVector from = batch.longs(ColumnIds.SYS_FROM);
    LongVector to = batch.longs(ColumnIds.SYS_TO);
    BytesVector keys = scan.keys().isAll() ? null : batch.keys();
    return batch.filter(
        row ->
            lives.admits(from.get(row), to.get(row))
                && scan.wants(from.get(row), to.get(row))
                && (keys == null || scan.keys().contains(keys, row)));
  }

  private static Batch clip(Batch batch, Scan scan) {
    if (!scan.returns(ColumnIds.SYS_TO)) {
      return batch;
    }
    LongVector stored = batch.longs(ColumnIds.SYS_TO);
    long[] clipped = new long[batch.rows()];
    Arrays.setAll(clipped, row -> scan.clip(stored.get(row)));
    return batch.with(ColumnIds.SYS_TO, new LongVector(clipped, clipped.length));
  }

  private static BatchCursor translating(
      BatchCursor rows, UnaryOperator<IsochronException> translation) {
    BatchCursor translated =
        () -> {
          try {
            return rows.next();
          } catch (IsochronException e) {
            throw translation.apply(e);
          }
        };
    return translated.onClose(rows::close);
  }

  private static BytesVector vector(List<byte[]> keys) {
    BytesVector vector = new BytesVector(keys.size());
    keys.forEach(vector::append);
    return vector;
  }
}
