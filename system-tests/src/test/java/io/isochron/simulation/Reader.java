package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.read.ReadOptions;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.protocol.Route;
import io.isochron.protocol.VersionScan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A client that reads by key and by shard, at new and old deltas, and writes down what it gets. */
final class Reader {
  private final Sessions sessions;
  private final Ledger ledger;
  private final SplittableRandom random;

  Reader(Sessions sessions, Ledger ledger, SplittableRandom random) {
    this.sessions = sessions;
    this.ledger = ledger;
    this.random = random;
  }

  Done readSomething(SimNode.Gateway gateway) {
    CatalogState state = sessions.latest(gateway);
    Table table = sessions.any(List.copyOf(state.tables().values()));
    long delta =
        random.nextInt(3) > 0
            ? state.lastDelta()
            : random.nextLong(Math.max(table.createdAt(), table.floor()), state.lastDelta() + 1);
    String engine = random.nextBoolean() ? null : sessions.any(table.engines());
    if (random.nextInt(4) > 0) {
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
          random.nextLong(random.nextInt(8) == 0 ? 0 : table.floor(), delta + 1),
          delta,
          node -> engine == null || node.role().equals(engine),
          Sessions.MAX_WAIT);
    }
    return Done.DONE;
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
                            _ -> {})));
    List<Rows.Version> found =
        IntStream.range(0, keys.size())
            .boxed()
            .flatMap(i -> Rows.versions(keys.get(i), rows.get(i), table).stream())
            .toList();
    ledger.read("a lookup on engine " + engine, table.id(), delta, delta, keys, found);
    return found;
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
