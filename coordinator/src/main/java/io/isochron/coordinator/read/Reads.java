package io.isochron.coordinator.read;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.ByShard;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.Shards;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.ClientMemory.Account;
import io.isochron.core.run.Done;
import io.isochron.core.run.Scheduler;
import io.isochron.core.schema.Backfill;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.protocol.Peers;
import io.isochron.protocol.Program;
import io.isochron.protocol.Route;
import io.isochron.protocol.ShardScan;
import io.isochron.rpc.Network;
import io.isochron.rpc.PerLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A gateway's reads. Thread-safe, and no call blocks.
 *
 * <p>The caller fixes the delta, and passes the table as it stands in any catalog state that has
 * that delta. A read fails with {@code UNAVAILABLE} if no copy serves it within its wait.
 */
public final class Reads {
  private static final Duration SLOW = Duration.ofMillis(8);
  private static final Duration SLOW_WHEN_COLD = Duration.ofMillis(500);

  private final Peers peers;
  private final PerLoop<HedgeTimer> hedges;
  private final HedgeTimer coldHedges;

  public Reads(Catalog catalog, Network network, Scheduler scheduler) {
    peers = new Peers(catalog, network, scheduler);
    hedges = new PerLoop<>(network, scheduler, loop -> new HedgeTimer(scheduler, loop, SLOW));
    coldHedges = new HedgeTimer(scheduler, scheduler::after, SLOW_WHEN_COLD);
  }

  /** One key's row at a delta. Callbacks run on a network thread, mostly the caller's own. */
  public CompletableFuture<StoredRow> lookup(
      Table table, long delta, byte[] key, ReadOptions options) {
    return lookup(table, Shards.of(key), delta, List.of(key), options, _ -> {})
        .thenApply(List::getFirst);
  }

  /**
   * Each key's row at a delta, in the keys' order. {@code served} is first told of the node behind
   * each answer that is taken.
   */
  public CompletableFuture<List<StoredRow>> lookup(
      Table table, long delta, BytesVector keys, ReadOptions options, Consumer<Node> served) {
    StoredRow[] rows = new StoredRow[keys.size()];
    List<CompletableFuture<Done>> parts = new ArrayList<>();
    ByShard byShard = ByShard.of(keys);
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      int from = byShard.start(shard);
      if (from < byShard.end(shard)) {
        List<byte[]> wanted =
            Arrays.stream(byShard.rows(), from, byShard.end(shard)).mapToObj(keys::get).toList();
        parts.add(
            lookup(table, shard, delta, wanted, options, served)
                .thenApply(
                    found -> {
                      for (int i = 0; i < found.size(); i++) {
                        rows[byShard.rows()[from + i]] = found.get(i);
                      }
                      return Done.DONE;
                    }));
      }
    }
    return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> List.of(rows));
  }

  /** Starts one shard's part of a scan, with the executor's program run beside the data. */
  public ShardScan scan(
      Table table, int shard, Scan scan, byte[] program, ReadOptions options, Account memory) {
    Route route = route(table, shard, scan.last(), preference(scan.keys()), options);
    return new ShardScan(
        peers, route, scan, new Program.Fragment(program, table.backfillsAt(scan.last())), memory);
  }

  /** Starts fetching one shard's rows as they are; see {@link Program.Versions}. */
  public ShardScan versions(
      Table table, int shard, Scan scan, ReadOptions options, Account memory) {
    Route route = route(table, shard, scan.last(), preference(scan.keys()), options);
    return new ShardScan(
        peers, route, scan, new Program.Versions(table.backfillsAt(scan.last())), memory);
  }

  /** The engine that a lookup asks first. */
  public static String engineForLookup(Table table, ReadOptions options) {
    return firstChoice(table, Route.FOR_KEYS, options);
  }

  /** The engine that a scan of these keys asks first. */
  public static String engineForScan(Table table, KeyRange keys, ReadOptions options) {
    return firstChoice(table, preference(keys), options);
  }

  private CompletableFuture<List<StoredRow>> lookup(
      Table table,
      int shard,
      long delta,
      List<byte[]> keys,
      ReadOptions options,
      Consumer<Node> served) {
    // A cold lookup is slow by nature, so it keeps away from the nodes that serve the latest.
    boolean cold = delta < table.horizon();
    Route route;
    try {
      route = route(table, shard, delta, cold ? Route.FOR_RANGES : Route.FOR_KEYS, options);
    } catch (IsochronException e) {
      return CompletableFuture.failedFuture(e);
    }
    CompletableFuture<List<StoredRow>> stored =
        ShardLookup.start(peers, cold ? coldHedges : hedges.get(), route, delta, keys, served);
    List<Backfill> backfills = table.backfillsAt(delta);
    return backfills.isEmpty()
        ? stored
        : stored.thenApply(
            rows -> rows.stream().map(row -> Backfill.fill(row, backfills)).toList());
  }

  private static Route route(
      Table table, int shard, long delta, List<String> preference, ReadOptions options) {
    String engine = options.engine();
    if (engine != null && !table.copies().contains(engine)) {
      throw SqlState.UNAVAILABLE.error(
          "engine %s does not hold table \"%s\"; it is in %s"
              .formatted(engine, table.name(), String.join(", ", table.engines())));
    }
    long needed = table.shards().get(shard).neededFor(delta);
    Predicate<Node> eligible = node -> engine == null || engine.equals(node.role());
    return new Route(
        new CopyId(table.id(), shard), needed, eligible, preference, options.maxWait());
  }

  private static List<String> preference(KeyRange keys) {
    return keys.from().length > 0 && keys.to() != null ? Route.FOR_RANGES : Route.FOR_SCANS;
  }

  private static String firstChoice(Table table, List<String> preference, ReadOptions options) {
    return options.engine() != null
        ? options.engine()
        : preference.stream()
            .filter(table.engines()::contains)
            .findFirst()
            .orElse(table.engines().getFirst());
  }
}
