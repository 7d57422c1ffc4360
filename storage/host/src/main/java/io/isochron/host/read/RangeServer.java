package io.isochron.host.read;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyedRow;
import io.isochron.core.batch.Shards;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.host.cold.ColdHistory;
import io.isochron.host.copy.Copies;
import io.isochron.host.copy.CopyHandle;
import io.isochron.nodeapi.RangeCalls;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Answers {@link RangeCalls}, through the committed stages where a copy has yet to apply them. */
final class RangeServer {
  private static final Duration DISK_PATIENCE = Duration.ofSeconds(1);

  /** A read whose cursor needs more is left to a scan, which waits for its memory. */
  private static final long MOST_CURSOR_BYTES = 12 << 20;

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final Copies copies;
  private final ShardViews views;

  RangeServer(Catalog catalog, Scheduler scheduler, Copies copies, ShardViews views) {
    this.catalog = catalog;
    this.scheduler = scheduler;
    this.copies = copies;
    this.views = views;
  }

  void serve(Network network) {
    network.serve(
        RangeCalls.LOOKUP,
        request -> {
          long needed = 0;
          for (long change : request.needed()) {
            needed = Math.max(needed, change);
          }
          return views.onceHeardOf(
              needed,
              () ->
                  request.index() == null
                      ? computeThroughStages(request)
                      : computePatiently(request));
        });
    network.serve(RangeCalls.UNBUILT, request -> scheduler.spawn(() -> unbuilt(request)));
  }

  private CompletableFuture<RangeCalls.Found> compute(RangeCalls.Lookup request) {
    return views.unlessAbandoned(
        Scheduler.Pool.LOOKUP, RangeCalls.TIMEOUT, () -> answer(request, false));
  }

  /** A scan would have to wait for the apply, so stages that are not in memory are read back. */
  private CompletableFuture<RangeCalls.Found> computeThroughStages(RangeCalls.Lookup request) {
    return compute(request)
        .thenCompose(
            found ->
                found.refused().isEmpty()
                    ? CompletableFuture.completedFuture(found)
                    : views.fromDisk(DISK_PATIENCE, () -> answer(request, true)));
  }

  /** Only here is there an index, so waiting for an apply beats sending the reader to scan. */
  private CompletableFuture<RangeCalls.Found> computePatiently(RangeCalls.Lookup request) {
    return compute(request)
        .thenCompose(
            found ->
                found.refused().isEmpty()
                    ? CompletableFuture.completedFuture(found)
                    : scheduler.spawn(
                        () -> {
                          Deadline deadline = scheduler.deadline(RangeCalls.APPLY_PATIENCE);
                          for (int i = 0; i < request.shards().length; i++) {
                            CopyId id = new CopyId(request.table(), request.shards()[i]);
                            copies.awaitApplied(id, request.needed()[i], deadline);
                          }
                          return Futures.join(compute(request));
                        }));
  }

  private int unbuilt(RangeCalls.IndexesOf request) {
    CatalogState state = catalog.state();
    if (state.index() < request.entry()) {
      catalog.hurry();
      return Shards.MOST;
    }
    Table table = state.tables().get(request.table());
    return table == null ? 0 : copies.lackingIndexes(table);
  }

  private RangeCalls.Found answer(RangeCalls.Lookup request, boolean mayReadStages) {
    List<RangeCalls.ShardRows> found = new ArrayList<>();
    List<Integer> refused = new ArrayList<>();
    Room room = new Room();
    int[] hashes = request.index() == null ? new int[0] : request.index().hashes();
    Table table = catalog.state().tables().get(request.table());
    if (table == null) {
      throw SqlState.UNAVAILABLE.error("it does not know the table");
    }
    for (int i = 0; i < request.shards().length; i++) {
      CopyId id = new CopyId(table.id(), request.shards()[i]);
      try (CopyHandle handle = copies.acquire(id)) {
        long delta = request.scan().last();
        long needed = request.needed()[i];
        ShardView view =
            mayReadStages
                ? views.of(handle, id, delta, needed)
                : views.inMemory(handle, id, delta, needed);
        if (view == null) {
          refused.add(id.shard());
          continue;
        }
        handle.hasReadThrough(view.layers().size());
        List<KeyedRow> rows =
            request.index() == null
                ? read(view, handle, request.scan(), room)
                : IndexProbe.read(
                    handle,
                    view,
                    table.schema(),
                    request.scan(),
                    request.index().key(),
                    hashes,
                    room);
        if (rows == null) {
          return RangeCalls.Found.TOO_MANY;
        }
        if (!rows.isEmpty()) {
          found.add(new RangeCalls.ShardRows(id.shard(), rows));
        }
      } catch (IsochronException e) {
        if (e.state() != SqlState.UNAVAILABLE) {
          throw e;
        }
        refused.add(id.shard());
      }
    }
    return new RangeCalls.Found(found, refused, false);
  }

  /** What one reply may still hold. */
  static final class Room {
    int rows = RangeCalls.MOST_ROWS;
    long bytes = RangeCalls.MOST_BYTES;

    boolean take(int moreRows, long moreBytes) {
      rows -= moreRows;
      bytes -= moreBytes;
      return rows >= 0 && bytes >= 0;
    }
  }

  /** A shard's rows in key order, or null if there is no room for them. */
  private static @Nullable List<KeyedRow> read(
      ShardView view, CopyHandle handle, Scan scan, Room room) {
    Map<byte[], StoredRow> newest = new TreeMap<>(Arrays::compareUnsigned);
    if (!view.addStaged(scan.keys(), room, newest)) {
      return null;
    }
    long delta = view.engineDelta();
    AtomicLong held = new AtomicLong();
    LongConsumer memory =
        bytes -> {
          if (held.addAndGet(bytes) > MOST_CURSOR_BYTES && bytes > 0) {
            throw SqlState.OUT_OF_MEMORY.error("the rows are too long for a lookup");
          }
        };
    try (BatchCursor stored = ColdHistory.scanHot(handle, scan.over(delta, delta, false), memory)) {
      for (Batch batch = stored.next(); batch != null; batch = stored.next()) {
        if (!room.take(batch.rows(), batch.byteSize())) {
          return null;
        }
        for (int row = 0; row < batch.rows(); row++) {
          long sysFrom = batch.longs(ColumnIds.SYS_FROM).get(row);
          newest.putIfAbsent(batch.keys().get(row), StoredRow.of(sysFrom, batch, row));
        }
      }
    } catch (IsochronException e) {
      if (e.state() == SqlState.OUT_OF_MEMORY) {
        return null;
      }
      throw e;
    }
    List<KeyedRow> rows = new ArrayList<>(newest.size());
    newest.forEach(
        (key, row) -> {
          if (row.exists()) {
            rows.add(new KeyedRow(key, row));
          }
        });
    return rows;
  }
}
