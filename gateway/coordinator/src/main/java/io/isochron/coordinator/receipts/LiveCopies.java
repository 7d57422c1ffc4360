package io.isochron.coordinator.receipts;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Octets;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.KeyMerge;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MemoryBudget.Account;
import io.isochron.core.schema.Backfill;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.nodeapi.Families;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.Program;
import io.isochron.nodeapi.Route;
import io.isochron.nodeapi.ShardScan;
import io.isochron.nodeapi.VersionScan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A running cluster's copies, as evidence. */
public final class LiveCopies {
  private static final int SHARDS_AT_ONCE = 8;

  /** Even a healthy catalog takes a moment. */
  private static final Duration LEAST_WAIT = Duration.ofSeconds(2);

  private final Peers peers;
  private final Runnable check;
  private final @Nullable String only;
  private final Duration maxWait;
  private final Account memory;

  /** By name, the nodes whose copies were to be read, and were not. */
  private final Set<String> missed = new ConcurrentSkipListSet<>();

  /** If an engine is named, only its copies are read. */
  public LiveCopies(
      Peers peers, @Nullable String only, Duration maxWait, Account memory, Runnable check) {
    this.check = check;
    this.peers = peers;
    this.only = only;
    this.maxWait = maxWait;
    this.memory = memory;
  }

  /** Any one copy of each shard. */
  public Evidence any() {
    return new Copies("the engines", (_, _) -> this::isAllowed, false);
  }

  /** The same, where no copy of another family contradicts it. A seal cannot be taken back. */
  public Evidence witnessed() {
    return new Copies("the engines", (_, _) -> this::isAllowed, true);
  }

  /** So many that each copy of each shard is in one. */
  public List<Evidence> each(Table table) {
    List<Evidence> all = new ArrayList<>();
    for (String engine : table.engines()) {
      int most =
          IntStream.range(0, table.shardCount())
              .map(shard -> holders(table, shard, engine).size())
              .max()
              .orElse(0);
      for (int copy = 0; copy < most; copy++) {
        int nth = copy;
        all.add(
            new Copies(
                "engine %s or the cold files that it reads".formatted(engine),
                (generation, shard) ->
                    nthOr(
                        holders(generation, shard, engine),
                        nth,
                        new CopyId(generation.id(), shard)),
                false));
      }
    }
    if (all.isEmpty()) {
      throw SqlState.UNAVAILABLE.error(
          "table \"%s\" is not in engine %s; RESET engine".formatted(table.name(), only));
    }
    return all;
  }

  /** The nodes that were down when their copies were to be read, so that others stood in. */
  public Set<String> missed() {
    return missed;
  }

  private boolean isAllowed(Node node) {
    return only == null || node.role().equals(only);
  }

  private List<Node> holders(Table table, int shard, String engine) {
    return Peers.holders(peers.catalog().state(), new CopyId(table.id(), shard)).stream()
        .filter(node -> node.role().equals(engine) && isAllowed(node))
        .toList();
  }

  /** Picks one holder, or any other once that is down or has lost the shard. */
  private Predicate<Node> nthOr(List<Node> holders, int nth, CopyId copy) {
    if (holders.isEmpty()) {
      return this::isAllowed;
    }
    String wanted = holders.get(nth % holders.size()).name();
    return node -> {
      Node now =
          Peers.holders(peers.catalog().state(), copy).stream()
              .filter(it -> it.name().equals(wanted))
              .findAny()
              .orElse(null);
      if (now != null && !now.up()) {
        missed.add(wanted);
      }
      return now != null && now.up() ? node.name().equals(wanted) : isAllowed(node);
    };
  }

  private final class Copies implements Evidence {
    private final String name;
    private final BiFunction<Table, Integer, Predicate<Node>> eligible;
    private final boolean isSealing;

    Copies(String name, BiFunction<Table, Integer, Predicate<Node>> eligible, boolean isSealing) {
      this.name = name;
      this.eligible = eligible;
      this.isSealing = isSealing;
    }

    @Override
    public String name() {
      return name;
    }

    @Override
    public List<Long> snapshots(Table generation) {
      return generation.history().snapshots().stream().map(ColdRange::through).toList();
    }

    @Override
    public List<DeltaRecord> deltas(long after, int most) {
      Duration wait = Collections.max(List.of(maxWait, LEAST_WAIT));
      return peers.catalog().deltas(after, most, peers.scheduler().deadline(wait));
    }

    @Override
    public BatchCursor versions(Table generation, Scan scan) {
      List<Route> routes =
          IntStream.range(0, generation.shardCount())
              .filter(shard -> !isSealing || generation.shards().get(shard).lastChange() > 0)
              .mapToObj(shard -> route(generation, shard, scan, eligible.apply(generation, shard)))
              .toList();
      List<Backfill> backfills = generation.backfillsAt(scan.last());
      if (isSealing) {
        routes = agreed(generation, routes, scan, new Program.Sum(backfills));
      }
      Program program =
          isSealing
              ? Program.Versions.vouchedFor(backfills, Program.Needs.ENDS)
              : new Program.Versions(backfills, Program.Needs.ENDS);
      List<BatchCursor> shards = new ArrayList<>();
      try {
        for (Route route : routes) {
          BatchCursor stored = new VersionScan(new ShardScan(peers, route, scan, program, memory));
          shards.add(Evidence.ofShard(generation, route.copy().shard(), stored));
        }
      } catch (IsochronException e) {
        shards.forEach(BatchCursor::close);
        throw e;
      }
      return KeyMerge.versions(shards);
    }
  }

  private Route route(Table table, int shard, Scan scan, Predicate<Node> eligible) {
    long needed = table.shards().get(shard).neededFor(scan.last());
    return new Route(new CopyId(table.id(), shard), needed, eligible, Route.FOR_SCANS, maxWait);
  }

  /**
   * Compares a copy on each route with one of another family, if one is up. Returns routes to only
   * those copies, since any other may differ from them.
   */
  private List<Route> agreed(Table table, List<Route> routes, Scan ordered, Program sum) {
    Map<CopyId, Predicate<Node>> compared = new ConcurrentHashMap<>();
    Scan scan =
        new Scan(
            ordered.first(),
            ordered.last(),
            false,
            ordered.columns(),
            KeyRange.ALL,
            List.of(),
            false);
    Futures.inParallel(
        peers.scheduler(),
        routes,
        SHARDS_AT_ONCE,
        route -> {
          Answer first = ask(route, scan, sum);
          Set<String> names = new HashSet<>(Set.of(first.node.name()));
          compared.put(route.copy(), it -> names.contains(it.name()));
          Predicate<Node> isWitness =
              it -> it.up() && !Families.areKin(it.role(), first.node.role());
          if (Peers.holders(peers.catalog().state(), route.copy()).stream().anyMatch(isWitness)) {
            Predicate<Node> orAnyIfNone =
                it ->
                    isWitness.test(it)
                        || Peers.holders(peers.catalog().state(), route.copy()).stream()
                            .noneMatch(isWitness);
            Answer second = ask(route(table, route.copy().shard(), scan, orAnyIfNone), scan, sum);
            names.add(second.node.name());
            if (!first.sum.equals(second.sum)) {
              throw SqlState.DAMAGED.error(
                  "%s and %s disagree on shard %d of \"%s\", so nothing is sealed; run CHECK TABLE, and try again once the wrong copy is rebuilt"
                      .formatted(
                          first.node.name(),
                          second.node.name(),
                          route.copy().shard(),
                          table.name()));
            }
          }
        });
    return routes.stream()
        .map(it -> route(table, it.copy().shard(), scan, requireNonNull(compared.get(it.copy()))))
        .toList();
  }

  private record Answer(Node node, Octets sum) {}

  private Answer ask(Route route, Scan scan, Program sum) {
    try (ShardScan pages = new ShardScan(peers, route, scan, sum, memory)) {
      Octets found = new Octets(requireNonNull(pages.next()).bytes());
      check.run();
      return new Answer(requireNonNull(pages.server()), found);
    }
  }
}
