package io.isochron.coordinator.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.KeyedRow;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Codec;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.core.schema.Backfill;
import io.isochron.engine.CopyId;
import io.isochron.engine.MappedCopy;
import io.isochron.engine.Scan;
import io.isochron.nodeapi.Peers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Small reads that the gateway answers by itself where it can. The caller has checked rights and
 * history, as for {@link Reads}. A read that names an engine, or is of cold history, is not cached.
 * Thread-safe.
 */
public final class CachedReads {
  /** By then the engines have mostly applied a large change, and look keys up cheaply again. */
  private static final Duration BEFORE_REFRESH = Duration.ofSeconds(1);

  private static final int KEYS_A_REFRESH = 128;
  private static final ReadOptions WITHOUT_WAITING = new ReadOptions(null, Duration.ZERO);

  /** The rows of a range or an index value, or null if a scan has to find them. */
  private record Few(@Nullable List<KeyedRow> rows) {}

  private static final RowCache.Kind<StoredRow> BY_KEY =
      new RowCache.Kind<>(0, Codec.of(StoredRow.class), _ -> true);
  private static final RowCache.Kind<Few> BY_RANGE =
      new RowCache.Kind<>(1, Codec.of(Few.class), few -> few.rows != null);
  private static final Codec<Scan> SCAN = Codec.of(Scan.class);

  private final Reads reads;
  private final Peers peers;
  private final Catalog catalog;
  private final Scheduler scheduler;
  private final ChangedKeys changes = new ChangedKeys();
  private final LocalCopies local;
  private final RowCache cache;
  private final AtomicBoolean refreshDue = new AtomicBoolean();
  private volatile int newestTable;

  /** Keeps at most so many bytes. */
  CachedReads(Reads reads, Peers peers, long bytes) {
    this.reads = reads;
    this.peers = peers;
    catalog = peers.catalog();
    scheduler = peers.scheduler();
    local = new LocalCopies(peers);
    cache = new RowCache(bytes, changes, peers, this::refreshSoon);
  }

  /** As {@link Reads#lookup(Table, long, byte[], ReadOptions)}. */
  public CompletableFuture<StoredRow> lookup(
      Table table, long delta, byte[] key, ReadOptions options) {
    if (bypasses(table, delta, options)) {
      return reads.lookup(table, delta, key, options);
    }
    noteTable(table);
    int shard = table.sharding().of(key);
    StoredRow stored = local.find(table, shard, delta, key, changes);
    if (stored != null) {
      StoredRow row = Backfill.fill(stored, table.backfillsAt(delta));
      if (row.values().length <= ReplyRoom.LIGHT.mostBytes()) {
        return completedFuture(row);
      }
    }
    return cache.get(
        BY_KEY,
        table,
        delta,
        key,
        List.of(shard),
        ChangedKeys.slotOf(table, key),
        () -> {
          CompletableFuture<StoredRow> row = reads.lookup(table, delta, key, options);
          local.missed(table, shard, delta);
          return row;
        });
  }

  /**
   * By their places, the rows of those keys that a copy on this machine has in shared memory. They
   * take no more room than a light reply.
   */
  public Map<Integer, StoredRow> inPlace(
      Table table, long delta, BytesVector keys, ReadOptions options) {
    if (bypasses(table, delta, options)) {
      return Map.of();
    }
    noteTable(table);
    Map<Integer, StoredRow> rows = HashMap.newHashMap(keys.size());
    List<Backfill> backfills = table.backfillsAt(delta);
    long room = ReplyRoom.LIGHT.mostBytes();
    for (int at = 0; at < keys.size() && room > 0; at++) {
      int shard = table.sharding().of(keys, at);
      StoredRow stored = local.find(table, shard, delta, keys.get(at), changes);
      if (stored == null) {
        local.missed(table, shard, delta);
        continue;
      }
      StoredRow row = Backfill.fill(stored, backfills);
      room -= row.values().length;
      if (room > 0) {
        rows.put(at, row);
      }
    }
    return rows;
  }

  /**
   * What {@code fetch} gives, which asks {@link Reads#rowsByIndex} or {@link Reads#fewRows} for
   * this scan and these values.
   */
  public CompletableFuture<Optional<List<KeyedRow>>> fewRows(
      Table table,
      Scan scan,
      Map<Integer, Vector> values,
      List<Integer> shards,
      ReadOptions options,
      Supplier<CompletableFuture<Optional<List<KeyedRow>>>> fetch) {
    if (bypasses(table, scan.last(), options)) {
      return fetch.get();
    }
    noteTable(table);
    MappedCopy.Prefix prefix =
        table.schema().keyIds().size() == 1
            ? null
            : MappedCopy.Prefix.of(scan.keys(), ChangedKeys.firstWidth(table));
    // In place is quicker than the cache, unless it has many shards to try or rows to pass over.
    boolean isQuick =
        shards.size() == 1 && prefix != null && prefix.length() == scan.keys().from().length;
    Optional<List<KeyedRow>> atOnce =
        isQuick ? inPlace(table, scan, shards, prefix) : Optional.empty();
    if (atOnce.isPresent()) {
      return completedFuture(atOnce);
    }
    return cache
        .get(
            BY_RANGE,
            table,
            scan.last(),
            describe(scan, values, shards),
            shards,
            prefix == null ? ChangedKeys.ANY_KEY : ChangedKeys.slotOf(table, prefix),
            () -> {
              Optional<List<KeyedRow>> here =
                  isQuick ? Optional.empty() : inPlace(table, scan, shards, prefix);
              return (here.isPresent() ? completedFuture(here) : fetch.get())
                  .thenApply(rows -> new Few(rows.orElse(null)));
            })
        .thenApply(few -> Optional.ofNullable(few.rows));
  }

  private Optional<List<KeyedRow>> inPlace(
      Table table, Scan scan, List<Integer> shards, MappedCopy.@Nullable Prefix prefix) {
    List<KeyedRow> rows =
        prefix == null ? null : local.find(table, shards, scan.last(), prefix, changes);
    List<Backfill> backfills = table.backfillsAt(scan.last());
    return rows == null || backfills.isEmpty()
        ? Optional.ofNullable(rows)
        : Reads.fill(rows, backfills, scan);
  }

  /** Whenever a newer table is read, what is kept for the shards of purged ones goes. */
  private void noteTable(Table table) {
    if (table.id() > newestTable) {
      newestTable = table.id();
      local.keepOnly(catalog.state().tables().keySet());
      changes.keepOnly(catalog.state().tables().keySet());
    }
  }

  private static boolean bypasses(Table table, long delta, ReadOptions options) {
    return options.engine() != null || delta < table.horizon();
  }

  private static byte[] describe(Scan scan, Map<Integer, Vector> values, List<Integer> shards) {
    ByteSink out = new ByteSink(128);
    SCAN.write(scan.over(0, 0, false), out);
    BitSet asked = new BitSet();
    shards.forEach(asked::set);
    byte[] shardBits = asked.toByteArray();
    out.writeUnsigned(shardBits.length);
    out.write(shardBits);
    values.forEach(
        (column, value) -> {
          byte[] bytes = Backfill.valueOf(value);
          out.writeUnsigned(column);
          out.writeUnsigned(bytes.length);
          out.write(bytes);
        });
    return out.toArray();
  }

  private void refreshSoon(RowCache.Kind<?> outdated) {
    if (outdated.equals(BY_KEY) && !refreshDue.get() && refreshDue.compareAndSet(false, true)) {
      scheduler.after(
          BEFORE_REFRESH,
          () ->
              Futures.always(
                  scheduler.spawn(Futures.asSupplier(this::refresh)), () -> refreshDue.set(false)));
    }
  }

  /**
   * The keys of a staged change are not known here, so the rows that it outdated are read again,
   * many at once. Only those that have saved a lookup are, so this never costs more than it saved.
   */
  private void refresh() {
    CatalogState state = catalog.state();
    outdated(state)
        .forEach(
            (shard, keys) -> {
              Table table = requireNonNull(state.tables().get(shard.table()));
              for (int from = 0; from < keys.size(); from += KEYS_A_REFRESH) {
                int to = Math.min(keys.size(), from + KEYS_A_REFRESH);
                refresh(table, shard.shard(), state.lastDelta(), keys.subList(from, to));
              }
            });
  }

  private void refresh(Table table, int shard, long delta, List<byte[]> keys) {
    RowCache.Ticket ticket = RowCache.Ticket.now(peers, table.id(), List.of(shard));
    List<StoredRow> rows =
        Futures.join(
                reads.lookup(table, shard, delta, keys, ReplyRoom.LIGHT, WITHOUT_WAITING, _ -> {}))
            .rows();
    for (int i = 0; i < rows.size(); i++) {
      cache.put(BY_KEY, keys.get(i), table, delta, List.of(shard), ticket, rows.get(i));
    }
  }

  private Map<CopyId, List<byte[]>> outdated(CatalogState state) {
    Map<CopyId, List<byte[]>> keys = new TreeMap<>();
    cache.forEachUsed(
        BY_KEY,
        (key, through) -> {
          Table table = state.tables().get(key.table());
          if (table == null) {
            return;
          }
          int shard = table.sharding().of(key.bytes());
          int slot = ChangedKeys.slotOf(table, key.bytes());
          if (!changes.areUnchanged(table, shard, slot, through, state.lastDelta())) {
            keys.computeIfAbsent(new CopyId(table.id(), shard), _ -> new ArrayList<>())
                .add(key.bytes());
          }
        });
    return keys;
  }
}
