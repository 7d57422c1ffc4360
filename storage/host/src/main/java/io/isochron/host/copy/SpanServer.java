package io.isochron.host.copy;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.stream.StreamMethods;
import io.isochron.catalog.stream.StreamMethods.Span;
import io.isochron.catalog.stream.StreamMethods.SpanRows;
import io.isochron.catalog.stream.StreamRecord;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.disk.Disk;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.Turns;
import io.isochron.core.schema.Schema;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.Route;
import io.isochron.nodeapi.VersionScan;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An engine node's part in the stream of deltas: the changes whose stages are gone, worked out from
 * the versions that they made. It keeps nothing between requests.
 */
public final class SpanServer {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** An answer ends with the first key after this much of versions. */
  private static final long PAGE_BYTES = 16 << 20;

  /** A request holds its versions about four times over. */
  private static final long HEAP_A_TURN = 512 << 20;

  private final Peers peers;
  private final Disk scratch;
  private final List<String> preference;
  private final Turns turns;

  private SpanServer(Peers peers, Disk scratch, String role, long heapBytes) {
    this.peers = peers;
    this.scratch = scratch;
    preference = Stream.concat(Stream.of(role), Route.FOR_SCANS.stream()).distinct().toList();
    turns = new Turns(Math.max(1, heapBytes / HEAP_A_TURN));
  }

  public static void serve(
      Network network, Catalog catalog, Scheduler threads, Disk disk, String role, long heapBytes) {
    Scheduler scheduler = threads.forRequests();
    SpanServer server =
        new SpanServer(new Peers(catalog, network, scheduler), disk, role, heapBytes);
    network.serve(StreamMethods.ROWS, span -> scheduler.spawn(() -> server.inTurn(span)));
  }

  private SpanRows inTurn(Span span) {
    CompletableFuture<Done> turn = turns.take();
    try {
      if (!peers.scheduler().awaitDone(turn, PATIENCE)) {
        throw SqlState.UNAVAILABLE.error("it has no memory to read more changes now");
      }
      return read(span);
    } finally {
      turns.abandon(turn);
    }
  }

  private SpanRows read(Span span) {
    CatalogState known = peers.catalog().state();
    CatalogState state =
        known.lastDelta() >= span.through() ? known : Futures.join(peers.catalog().fresh(PATIENCE));
    Table table = state.tables().get(span.table());
    if (table == null) {
      throw SqlState.UNDEFINED_TABLE.error("a table was purged while its changes were being read");
    }
    // Every version of a new table is a change, and its floor may stand at its first delta.
    boolean isNew = span.after() < table.createdAt();
    long first = isNew ? table.createdAt() : span.after();
    if (first < table.history().kept()) {
      table.requireEveryDeltaFrom(first);
    }
    Schema schema = table.schemaAt(span.through());
    Scan scan =
        Scan.history(first, span.through(), table.withColumnsUpTo(span.through()).everyValueId())
            .over(first, span.through(), !isNew)
            .within(new KeyRange(span.key(), null));
    long needed = table.shards().get(span.shard()).neededFor(span.through());
    Route route =
        new Route(new CopyId(span.table(), span.shard()), needed, _ -> true, preference, PATIENCE);
    List<Batch> versions = new ArrayList<>();
    byte[] next;
    try (BatchCursor all = VersionScan.open(peers, route, scan)) {
      next = readWholeKeys(all, versions);
    } catch (IsochronException e) {
      // Truncated history is kept only for the stream's readers, who can start again without it.
      if (e.state() == SqlState.DAMAGED) {
        table.requireEveryDeltaFrom(first);
      }
      throw e;
    }
    return new SpanRows(
        versions.isEmpty()
            ? List.of()
            : peers.scheduler().call(Scheduler.Pool.QUERY, () -> changes(span, schema, versions)),
        next == null
            ? null
            : new Span(span.table(), span.shard(), span.after(), span.through(), next));
  }

  /** Reads a page, and returns the key that follows it, if any. */
  private static byte @Nullable [] readWholeKeys(BatchCursor all, List<Batch> page) {
    long bytes = 0;
    for (Batch batch = all.next(); batch != null; batch = all.next()) {
      if (bytes >= PAGE_BYTES) {
        byte[] last = page.getLast().keys().get(page.getLast().rows() - 1);
        int same = batch.keys().lowerBound(Arrays.copyOf(last, last.length + 1));
        if (same < batch.rows()) {
          if (same > 0) {
            page.add(batch.slice(0, same));
          }
          return batch.keys().get(same);
        } else if (bytes >= 2 * PAGE_BYTES + 2L * Schema.MAX_ROW_BYTES) {
          throw SqlState.LIMIT_EXCEEDED.error("these deltas made too many versions of one row");
        }
      }
      page.add(batch);
      bytes += batch.byteSize();
    }
    return null;
  }

  private List<StreamRecord.Rows> changes(Span span, Schema schema, List<Batch> versions) {
    List<StreamRecord.Rows> rows = new ArrayList<>();
    // A page is sorted as one run, which needs no file.
    try (MissedChanges changes = new MissedChanges(span.after(), scratch, "span")) {
      changes.read(BatchCursor.of(versions), Long.MAX_VALUE);
      for (long delta; (delta = changes.nextDelta()) != MissedChanges.NONE; ) {
        List<Batch> parts = new ArrayList<>();
        changes.take(schema).forEach(parts::add);
        Batch batch = Batch.concat(parts);
        rows.add(
            new StreamRecord.Rows(
                delta,
                span.table(),
                span.shard(),
                batch.rows(),
                (int) batch.byteSize(),
                PackedBatch.pack(batch)));
      }
    }
    return rows;
  }
}
