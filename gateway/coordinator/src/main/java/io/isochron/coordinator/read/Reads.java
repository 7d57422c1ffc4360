package io.isochron.coordinator.read;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.Index;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.receipts.LiveCopies;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.KeyedRow;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MemoryBudget.Account;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.run.Scheduler;
import io.isochron.core.schema.Backfill;
import io.isochron.core.schema.IndexKey;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.nodeapi.FamilyVotes;
import io.isochron.nodeapi.HistoryHolds;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.Program;
import io.isochron.nodeapi.RangeCalls;
import io.isochron.nodeapi.ReadCalls;
import io.isochron.nodeapi.Route;
import io.isochron.nodeapi.ShardScan;
import io.isochron.rpc.Network;
import io.isochron.rpc.PerLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's reads. Thread-safe, and no read blocks.
 *
 * <p>The caller fixes the delta, and passes the table as it stands in any catalog state that has
 * that delta. A read fails with {@code UNAVAILABLE} if no copy serves it within its wait.
 */
public final class Reads {
  private static final Duration SLOW = Duration.ofMillis(8);
  private static final Duration SLOW_WHEN_COLD = Duration.ofMillis(500);

  /** The cache takes one part in this many of the heap. */
  private static final int CACHE_SHARE = 48;

  private final CachedReads cached;
  private final Peers peers;
  private final HistoryHolds holds;
  private final PerLoop<HedgeTimer> hedges;
  private final PerLoop<HedgeTimer> indexPings;
  private final HedgeTimer coldHedges;

  public Reads(Catalog catalog, Network network, Scheduler scheduler) {
    peers = new Peers(catalog, network, scheduler);
    holds = new HistoryHolds(network);
    hedges = new PerLoop<>(network, scheduler, loop -> new HedgeTimer(scheduler, loop, SLOW));
    indexPings =
        new PerLoop<>(
            network, scheduler, loop -> new HedgeTimer(scheduler, loop, RangeLookup.BEFORE_PING));
    coldHedges = new HedgeTimer(scheduler, scheduler::after, SLOW_WHEN_COLD);
    long cacheBytes = Runtime.getRuntime().maxMemory() / CACHE_SHARE;
    cached = new CachedReads(this, peers, cacheBytes);
  }

  public SummaryReads summaries() {
    return new SummaryReads(peers);
  }

  /** As evidence for receipts. The check throws once they are no longer wanted. */
  public LiveCopies copies(ReadOptions options, Account memory, Runnable check) {
    return new LiveCopies(peers, options.engine(), options.maxWait(), memory, check);
  }

  public FamilyVotes votes() {
    return new FamilyVotes(peers);
  }

  public CachedReads cached() {
    return cached;
  }

  /**
   * One key's row at a delta. Callbacks run on a network thread, mostly the caller's own. A row of
   * over 144 KB fails with {@code LIMIT_EXCEEDED}, and must be read against a client's memory.
   */
  public CompletableFuture<StoredRow> lookup(
      Table table, long delta, byte[] key, ReadOptions options) {
    return lookup(
            table, table.sharding().of(key), delta, List.of(key), ReplyRoom.LIGHT, options, _ -> {})
        .thenApply(Reads::onlyRow);
  }

  private static StoredRow onlyRow(ReadCalls.Rows reply) {
    if (reply.rows().isEmpty()) {
      throw SqlState.LIMIT_EXCEEDED.error("the row is too large for a point read");
    }
    return reply.rows().getFirst();
  }

  /**
   * Each key's row at a delta, in the keys' order. {@code served} is first told of the node behind
   * each answer that is taken. The rows count against the memory, which may refuse them.
   */
  public CompletableFuture<List<StoredRow>> lookup(
      Table table,
      long delta,
      BytesVector keys,
      ReadOptions options,
      Hold memory,
      Consumer<Node> served) {
    return KeyListLookup.start(
        keys,
        table.sharding(),
        memory,
        (shard, wanted, room) -> lookup(table, shard, delta, wanted, room, options, served));
  }

  /**
   * The same with one message to each node. That takes far less work, but a slow node is noticed
   * later. It may throw.
   */
  public CompletableFuture<List<StoredRow>> lookupBundled(
      Table table,
      long delta,
      BytesVector keys,
      ReadOptions options,
      Hold memory,
      Consumer<Node> served) {
    if (keys.size() < 2 || delta < table.horizon() || Format.written() < 5) {
      return lookup(table, delta, keys, options, memory, served);
    }
    Route anyShard = route(table, 0, delta, Route.FOR_KEYS, options);
    BundledLookups bundles =
        new BundledLookups(
            peers,
            hedges.get(),
            table,
            delta,
            (shard, wanted, room) -> lookup(table, shard, delta, wanted, room, options, served),
            served);
    CompletableFuture<List<StoredRow>> rows =
        KeyListLookup.start(keys, table.sharding(), memory, bundles);
    bundles.send(shards -> anyShard.candidatesOf(shards, peers));
    return rows;
  }

  /**
   * The rows of an ordered scan at one delta, by shard and then by key, if they are few and some
   * copy of each shard has them at once. Otherwise nothing, and a scan must find them.
   */
  public CompletableFuture<Optional<List<KeyedRow>>> fewRows(
      Table table, Scan scan, List<Integer> shards, ReadOptions options, Consumer<Node> served) {
    return fewRows(table, scan, null, shards, options, served);
  }

  /**
   * The same for rows with given values, through each index that suits in turn; and perhaps with
   * other rows.
   *
   * @param values for some columns' ids, a vector. Each row is one set of values that is wanted,
   *     and before version 5 there can be only one
   */
  public CompletableFuture<Optional<List<KeyedRow>>> rowsByIndex(
      Table table,
      Scan scan,
      Map<Integer, Vector> values,
      List<Integer> shards,
      ReadOptions options,
      Consumer<Node> served) {
    ReadOptions atIndexes = new ReadOptions(Index.ENGINE, options.maxWait());
    CompletableFuture<Optional<List<KeyedRow>>> found =
        CompletableFuture.completedFuture(Optional.empty());
    for (IndexKey key : indexesFor(table, values.keySet(), options)) {
      if (table.backfillsAt(scan.last()).stream().noneMatch(it -> isSought(it, key, values))) {
        RangeCalls.ByIndex index =
            RangeCalls.ByIndex.of(
                key, IndexKey.hashes(key.columns().stream().map(values::get).toList()));
        found =
            found.thenCompose(
                rows ->
                    rows.isPresent()
                        ? CompletableFuture.completedFuture(rows)
                        : fewRows(table, scan, index, shards, atIndexes, served));
      }
    }
    return found;
  }

  /** The indexes that a read may use if it fixes these columns, best first. */
  public static List<IndexKey> indexesFor(Table table, Set<Integer> fixed, ReadOptions options) {
    return !table.indexes().isEmpty()
            && table.copies().contains(Index.ENGINE)
            && (options.engine() == null || options.engine().equals(Index.ENGINE))
        ? table.indexKeys().stream().filter(key -> fixed.containsAll(key.columns())).toList()
        : List.of();
  }

  /** Rows that are older than a column do not store its default, so no index lists them. */
  private static boolean isSought(Backfill backfill, IndexKey key, Map<Integer, Vector> values) {
    if (!key.columns().contains(backfill.column())) {
      return false;
    }
    Vector sought = requireNonNull(values.get(backfill.column()));
    return IntStream.range(0, sought.size())
        .mapToObj(row -> Backfill.valueOf(sought.select(new int[] {row}, 1)))
        .anyMatch(value -> Arrays.equals(backfill.value(), value));
  }

  private CompletableFuture<Optional<List<KeyedRow>>> fewRows(
      Table table,
      Scan scan,
      RangeCalls.@Nullable ByIndex index,
      List<Integer> shards,
      ReadOptions options,
      Consumer<Node> served) {
    if (scan.last() < table.horizon()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    List<Backfill> backfills = table.backfillsAt(scan.last());
    // An engine would hold a bound against the NULL that it stores for a default.
    Scan stored = backfills.isEmpty() ? scan : scan.withBounds(List.of());
    CompletableFuture<Optional<List<KeyedRow>>> found;
    try {
      Route anyShard = route(table, 0, scan.last(), Route.FOR_RANGES, options);
      // A lookup by index may be waiting for an apply, which is no sign of a slow node.
      HedgeTimer timer = index == null ? hedges.get() : indexPings.get();
      found =
          new RangeLookup(peers, timer, table, stored, index, served)
              .start(shards, anyShard.candidatesOf(shards, peers));
    } catch (IsochronException e) {
      return CompletableFuture.failedFuture(e);
    }
    return backfills.isEmpty()
        ? found
        : found.thenApply(rows -> rows.flatMap(it -> fill(it, backfills, scan)));
  }

  /**
   * Whether each copy that is serving has built a table's indexes, as they were at a catalog entry.
   * A node that does not answer builds its own when it can.
   */
  public boolean areIndexesBuilt(Table table, long entry) {
    RangeCalls.IndexesOf request = new RangeCalls.IndexesOf(table.id(), entry);
    return peers.catalog().state().nodes().values().stream()
        .filter(node -> node.role().equals(Index.ENGINE) && node.up())
        .map(node -> peers.call(node, RangeCalls.UNBUILT, request, SLOW_WHEN_COLD.multipliedBy(4)))
        .toList()
        .stream()
        .allMatch(reply -> Futures.join(reply.exceptionally(_ -> 0)) == 0);
  }

  /** The rows with the defaults that a scan reads; or nothing, if that makes them too large. */
  static Optional<List<KeyedRow>> fill(List<KeyedRow> rows, List<Backfill> backfills, Scan scan) {
    List<Backfill> read = backfills.stream().filter(it -> scan.returns(it.column())).toList();
    List<KeyedRow> filled = new ArrayList<>(rows.size());
    long bytes = 0;
    for (KeyedRow row : rows) {
      filled.add(new KeyedRow(row.key(), Backfill.fill(row.row(), read)));
      bytes += filled.getLast().byteSize();
      if (bytes > RangeCalls.MOST_BYTES) {
        return Optional.empty();
      }
    }
    return Optional.of(filled);
  }

  /** As many of a reply's rows as still fit its room once they have their defaults. */
  static ReadCalls.Rows fill(ReadCalls.Rows reply, List<Backfill> backfills, ReplyRoom room) {
    List<StoredRow> filled = new ArrayList<>(reply.rows().size());
    long bytes = 0;
    for (StoredRow stored : reply.rows()) {
      StoredRow row = Backfill.fill(stored, backfills);
      bytes += row.values().length;
      if (!ReadCalls.Lookup.fits(filled.size(), bytes, room.mostBytes())) {
        return new ReadCalls.Rows(filled, row.values().length);
      }
      filled.add(row);
    }
    return new ReadCalls.Rows(filled, reply.nextBytes());
  }

  /** Keeps stored all that is readable of these tables, however a policy raises their floors. */
  public HistoryHolds.Held holdHistory(Stream<Table> tables) {
    return holds.hold(tables.collect(Collectors.toMap(Table::id, Table::floor, Math::min)));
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
        peers,
        route,
        scan,
        new Program.Versions(table.backfillsAt(scan.last()), Program.Needs.ENDS),
        memory);
  }

  /** The engine that a lookup asks first. */
  public static String engineForLookup(Table table, ReadOptions options) {
    return firstChoice(table, Route.FOR_KEYS, options);
  }

  /** The engine that a scan of these keys asks first. */
  public static String engineForScan(Table table, KeyRange keys, ReadOptions options) {
    return firstChoice(table, preference(keys), options);
  }

  CompletableFuture<ReadCalls.Rows> lookup(
      Table table,
      int shard,
      long delta,
      List<byte[]> keys,
      ReplyRoom room,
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
    CompletableFuture<ReadCalls.Rows> stored =
        ShardLookup.start(
            peers, cold ? coldHedges : hedges.get(), route, delta, keys, room, served);
    List<Backfill> backfills = table.backfillsAt(delta);
    return backfills.isEmpty() ? stored : stored.thenApply(reply -> fill(reply, backfills, room));
  }

  static Route route(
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
    return options.engine() != null ? options.engine() : Route.firstEngine(table, preference);
  }
}
