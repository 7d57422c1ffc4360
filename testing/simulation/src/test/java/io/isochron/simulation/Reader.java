package io.isochron.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaGaps;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.read.CachedReads;
import io.isochron.coordinator.read.ReadOptions;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.KeyedRow;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MemoryBudget;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.nodeapi.Route;
import io.isochron.nodeapi.VersionScan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A client that reads by key and by shard, at new and old deltas, and writes down what it gets. */
final class Reader {
  private static final int HOT_KEYS = 4;

  private final Sessions sessions;
  private final Ledger ledger;
  private final SplittableRandom random;
  private int cachedReads;

  Reader(Sessions sessions, Ledger ledger, SplittableRandom random) {
    this.sessions = sessions;
    this.ledger = ledger;
    this.random = random;
  }

  Done readSomething(SimNode.Gateway gateway) {
    CatalogState state = sessions.latestForReads(gateway);
    Table table = sessions.any(List.copyOf(state.tables().values()));
    long delta =
        random.nextInt(3) > 0
            ? state.lastDelta()
            : anyDelta(state, Math.max(table.createdAt(), table.floor()), state.lastDelta());
    String engine = random.nextBoolean() ? null : sessions.any(table.engines());
    for (int read = 0; engine == null && read < 3; read++) {
      lookUpCached(gateway, table, delta, delta);
    }
    if (random.nextInt(6) == 0) {
      lookUpRange(gateway, table, delta, engine);
    } else if (!table.indexes().isEmpty() && random.nextInt(3) == 0) {
      lookUpByIndex(gateway, table, delta);
    } else if (random.nextInt(4) > 0) {
      lookUp(
          gateway,
          table,
          delta,
          Stream.generate(() -> sessions.any(Rows.KEYS)).limit(random.nextInt(1, 12)).toList(),
          engine);
    } else {
      scan(
          gateway,
          table,
          random.nextInt(Rows.SHARDS),
          anyDelta(state, random.nextInt(8) == 0 ? 0 : table.floor(), delta),
          delta,
          node -> engine == null || node.role().equals(engine),
          Sessions.MAX_WAIT);
    }
    if (engine == null) {
      lookUpAheadOfTheFeed(gateway, table.id());
    }
    return Done.DONE;
  }

  private void lookUpAheadOfTheFeed(SimNode.Gateway gateway, int id) {
    Catalog.Latest latest = sessions.latestFor(gateway, id);
    Table table = latest.state().tables().get(id);
    if (table != null) {
      lookUpCached(gateway, table, latest.state().lastDelta(), latest.delta());
    }
  }

  /** One that can be read, from the first to the last. */
  long anyDelta(CatalogState state, long first, long last) {
    DeltaGaps gaps = state.gaps();
    long delta = gaps.numberOf(random.nextLong(gaps.countUpTo(first), gaps.countUpTo(last) + 1));
    return delta < first || gaps.hiding(delta).isPresent() ? last : delta;
  }

  List<Rows.Version> lookUp(
      SimNode.Gateway gateway, Table table, long delta, List<String> keys, String engine) {
    List<StoredRow> rows =
        excusing(
            gateway,
            table,
            delta,
            () ->
                Futures.join(
                    gateway
                        .reads()
                        .lookup(
                            table,
                            delta,
                            Rows.keys(keys),
                            new ReadOptions(engine, Sessions.MAX_WAIT),
                            MemoryBudget.unlimited().hold("a test"),
                            _ -> {})));
    List<Rows.Version> found =
        IntStream.range(0, keys.size())
            .boxed()
            .flatMap(i -> Rows.versions(keys.get(i), rows.get(i), table).stream())
            .toList();
    ledger.read("a lookup on engine " + engine, table.id(), delta, delta, keys, found);
    return found;
  }

  /** Half the keys are hot, and so often cached. The others get their shards read in place. */
  private void lookUpCached(SimNode.Gateway gateway, Table table, long delta, long named) {
    List<String> key =
        List.of(
            Rows.KEYS.get(
                ++cachedReads / 2 % (cachedReads % 2 == 0 ? HOT_KEYS : Rows.KEYS.size())));
    ReadOptions options = new ReadOptions(null, Sessions.MAX_WAIT);
    CachedReads cache = gateway.reads().cached();
    StoredRow row =
        excusing(
            gateway,
            table,
            delta,
            () -> Futures.join(cache.lookup(table, delta, Rows.keys(key).get(0), options)));
    List<Rows.Version> found = Rows.versions(key.getFirst(), row, table);
    ledger.read("a cached lookup", table.id(), named, named, key, found);
  }

  private void lookUpRange(SimNode.Gateway gateway, Table table, long delta, String engine) {
    byte[] prefix = ("k" + random.nextInt(1, 10)).getBytes(UTF_8);
    KeyRange range = KeyRange.startingWith(prefix);
    Scan scan = Scan.history(delta, delta, table.everyValueId()).within(range);
    List<Integer> shards = IntStream.range(0, Rows.SHARDS).boxed().toList();
    ReadOptions options = new ReadOptions(engine, Sessions.MAX_WAIT);
    List<String> keys =
        Rows.KEYS.stream()
            .filter(key -> range.contains(Rows.keys(List.of(key)), 0))
            .sorted()
            .toList();
    excusing(
            gateway,
            table,
            delta,
            () -> Futures.join(gateway.reads().fewRows(table, scan, shards, options, _ -> {})))
        .map(rows -> versions(rows, table))
        .ifPresent(
            found ->
                ledger.read("a range on engine " + engine, table.id(), delta, delta, keys, found));
  }

  /** Finds a row by its key and then by its number. Every row that comes with it is checked too. */
  private void lookUpByIndex(SimNode.Gateway gateway, Table table, long delta) {
    for (Rows.Version row : lookUp(gateway, table, delta, List.of(sessions.any(Rows.KEYS)), null)) {
      Scan scan = Scan.history(delta, delta, table.everyValueId());
      Map<Integer, Vector> values = Map.of(Rows.NUMBER, LongVector.filled(row.number(), 1));
      List<Integer> shards = IntStream.range(0, Rows.SHARDS).boxed().toList();
      ReadOptions options = new ReadOptions(null, Sessions.MAX_WAIT);
      excusing(
              gateway,
              table,
              delta,
              () ->
                  Futures.join(
                      gateway.reads().rowsByIndex(table, scan, values, shards, options, _ -> {})))
          .map(rows -> versions(rows, table))
          .ifPresent(
              found -> {
                assertThat(found).as("the rows that an index finds").contains(row);
                List<String> keys = found.stream().map(Rows.Version::key).toList();
                ledger.read("a lookup by index", table.id(), delta, delta, keys, found);
              });
    }
  }

  private static List<Rows.Version> versions(List<KeyedRow> rows, Table table) {
    return rows.stream()
        .flatMap(
            it ->
                Rows.versions(new String(it.key(), 0, it.key().length - 2, UTF_8), it.row(), table)
                    .stream())
        .sorted(Comparator.comparing(Rows.Version::key))
        .toList();
  }

  /** Only a truncated delta may be refused as gone, and only a cold one may need the cold store. */
  private <T> T excusing(SimNode.Gateway gateway, Table table, long delta, Supplier<T> read) {
    try {
      return read.get();
    } catch (IsochronException e) {
      if (e.state() != SqlState.HISTORY_GONE && e.state() != SqlState.IO_ERROR) {
        throw e;
      }
      Table now = sessions.latest(gateway).tables().get(table.id());
      assertThat(delta)
          .as(e.getMessage())
          .isLessThan(e.state() == SqlState.HISTORY_GONE ? now.floor() : now.horizon());
      throw SqlState.UNAVAILABLE.error(e.getMessage(), e);
    }
  }

  void scan(
      SimNode.Gateway gateway,
      Table table,
      int shard,
      long first,
      long last,
      Predicate<Node> eligible,
      Duration maxWait) {
    Route route =
        new Route(
            new CopyId(table.id(), shard),
            table.shards().get(shard).neededFor(last),
            eligible,
            Route.FOR_SCANS,
            maxWait);
    List<Rows.Version> found = new ArrayList<>();
    try (BatchCursor versions =
        VersionScan.open(gateway.peers(), route, Scan.history(first, last, table.everyValueId()))) {
      excusing(
          gateway,
          table,
          first,
          Futures.asSupplier(
              () -> versions.forEach(batch -> found.addAll(Rows.versions(batch, table)))));
    }
    List<String> keys =
        Rows.KEYS.stream().filter(key -> Rows.shard(key) == shard).sorted().toList();
    ledger.read("a scan of shard " + shard, table.id(), first, last, keys, found);
  }
}
