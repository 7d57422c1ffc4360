package io.isochron.backup;

import io.isochron.backup.BackupMethods.Encoded;
import io.isochron.backup.BackupMethods.Parquet;
import io.isochron.backup.BackupMethods.Span;
import io.isochron.backup.BackupMethods.Wanted;
import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.Table;
import io.isochron.cold.ColdReader;
import io.isochron.cold.ColdWriter;
import io.isochron.cold.store.ColdStore;
import io.isochron.cold.store.FileSink;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.Turns;
import io.isochron.engine.Scan;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.Route;
import io.isochron.nodeapi.VersionScan;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * An engine node's part in a backup. It keeps nothing between requests, so any node can carry on
 * where another stopped, and under whatever floor and horizon the table has by then.
 */
public final class Encoder {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** Half as long as the command waits for an answer. */
  private static final Duration TURN_PATIENCE = Duration.ofMinutes(1);

  /**
   * A request holds a file several times over, as pages, laid out and in its reply, beside its
   * scan's batches. With long rows that comes to a quarter of this.
   */
  private static final long HEAP_A_TURN = 384 << 20;

  private final Peers peers;
  private final ColdStore cold;
  private final List<String> preference;
  private final Turns turns;

  private Encoder(Peers peers, ColdStore cold, String role, long heapBytes) {
    turns = new Turns(Math.max(1, heapBytes / HEAP_A_TURN));
    this.peers = peers;
    this.cold = cold;
    preference = Stream.concat(Stream.of(role), Route.FOR_RANGES.stream()).distinct().toList();
  }

  public static void serve(
      Network network,
      Catalog catalog,
      Scheduler threads,
      ColdStore cold,
      String role,
      long heapBytes) {
    Scheduler scheduler = threads.forRequests();
    Encoder encoder = new Encoder(new Peers(catalog, network, scheduler), cold, role, heapBytes);
    network.serve(BackupMethods.ENCODE, wanted -> encoder.inTurn(() -> encoder.encode(wanted)));
    network.serve(
        BackupMethods.FETCH_COLD,
        file ->
            encoder.inTurn(() -> scheduler.call(Scheduler.Pool.COLD, () -> encoder.fetch(file))));
  }

  private <T> CompletableFuture<T> inTurn(Supplier<T> work) {
    return peers
        .scheduler()
        .spawn(
            () -> {
              CompletableFuture<Done> turn = turns.take();
              try {
                if (!peers.scheduler().awaitDone(turn, TURN_PATIENCE)) {
                  throw SqlState.UNAVAILABLE.error("it has no memory for another file of a backup");
                }
                return work.get();
              } finally {
                turns.abandon(turn);
              }
            });
  }

  private Parquet fetch(ColdFile file) {
    return new Parquet(file, new ColdReader(cold).readWhole(file));
  }

  private Encoded encode(Wanted wanted) {
    Span span = wanted.span();
    Table table = Futures.join(peers.catalog().fresh(PATIENCE)).tables().get(span.shard().table());
    if (table == null || !span.endedOnly() && table.floor() > span.through()) {
      throw SqlState.ROLLED_BACK.error(
          "a table was purged or truncated past the backup's delta, because the backup's tag was dropped; run it again");
    }
    if (span.endedOnly() && table.history().oldestReadable() >= span.through()) {
      return new Encoded(null, table.floor(), null);
    }
    Table then = table.withColumnsUpTo(span.through());
    OneFile store = new OneFile();
    ColdWriter writer =
        new ColdWriter(
            store,
            then.everyColumn(),
            then.schema().valueIds(),
            span.shard().shard(),
            () -> "",
            Integer.MAX_VALUE);
    Wanted rest = null;
    try (BatchCursor versions = versions(then, wanted)) {
      for (Batch next; rest == null && (next = versions.next()) != null; ) {
        Batch batch = next;
        peers.scheduler().run(Scheduler.Pool.BACKGROUND, () -> writer.add(stored(batch, span)));
        if (writer.unstoredBytes() >= ColdWriter.FILE_BYTES) {
          int last = batch.rows() - 1;
          rest =
              new Wanted(span, batch.keys().get(last), batch.longs(ColumnIds.SYS_FROM).get(last));
        }
      }
    }
    List<ColdFile> files = peers.scheduler().call(Scheduler.Pool.BACKGROUND, writer::finish);
    return new Encoded(
        files.isEmpty() ? null : new Parquet(files.getFirst(), store.bytes),
        floorAfterReading(table),
        rest);
  }

  /** The versions between tags may have been given up while they were being read. */
  private long floorAfterReading(Table before) {
    Table now =
        Futures.join(peers.catalog().fresh(PATIENCE)).tables().getOrDefault(before.id(), before);
    return Math.max(before.floor(), now.history().kept());
  }

  private BatchCursor versions(Table table, Wanted wanted) {
    Span span = wanted.span();
    long first = Math.max(span.after(), table.history().oldestReadable());
    Scan scan =
        Scan.history(first, span.through(), table.everyValueId())
            .over(first, span.through(), span.endedOnly());
    long needed = table.shards().get(span.shard().shard()).neededFor(span.through());
    Route route = new Route(span.shard(), needed, _ -> true, preference, PATIENCE);
    return VersionScan.openAfter(peers, route, scan, wanted.key(), wanted.from());
  }

  /** Cold files index their deltas, so a current version ends just after the span instead. */
  private static Batch stored(Batch batch, Span span) {
    LongVector clipped = batch.longs(ColumnIds.SYS_TO);
    long[] to = new long[batch.rows()];
    Arrays.setAll(to, row -> Math.min(clipped.get(row), span.through() + 1));
    return batch
        .with(ColumnIds.SYS_TO, new LongVector(to, to.length))
        .filter(row -> !span.endedOnly() || to[row] <= span.through());
  }

  private static final class OneFile implements FileSink {
    byte[] bytes = Bytes.EMPTY;

    @Override
    public void put(String name, byte[] file, int length) {
      bytes = Arrays.copyOf(file, length);
    }
  }
}
