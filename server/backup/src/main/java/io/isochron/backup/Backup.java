package io.isochron.backup;

import static java.util.Objects.requireNonNull;

import io.isochron.backup.BackupMethods.Encoded;
import io.isochron.backup.BackupMethods.Parquet;
import io.isochron.backup.BackupMethods.Span;
import io.isochron.backup.BackupMethods.Wanted;
import io.isochron.backup.Receipts.Receipt;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdListing;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.EventRecord;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import io.isochron.catalog.state.TaggedDeltas;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.client.Operator;
import io.isochron.cold.Listings;
import io.isochron.config.ConfigFile;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Codec;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.Route;
import io.isochron.nodeapi.StoredListings;
import io.isochron.rpc.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a running cluster as of one state of its catalog. Reads at that state's delta give the
 * same versions whatever is written or archived later. Only a rising floor takes any away, so each
 * table's floor in the backup is the highest that its reads met. Cold snapshots are left out, since
 * a restored cluster makes them again. So are the rows of temporary tables, which only their
 * sessions can read. No backup is sealed, or returned, before it has been read back.
 */
public final class Backup {
  private static final Logger LOG = LoggerFactory.getLogger(Backup.class);
  private static final int DELTAS_A_FILE = 4 * CatalogMethods.MOST_DELTAS;
  private static final int EVENTS_A_FILE = 4 * CatalogMethods.MOST_EVENTS;
  private static final int TRIES_TO_PIN = 10;
  private static final int TRIES_BESIDE_ANOTHER_RUN = 10;

  private final RetryingCalls calls;
  private final BackupLocation place;
  private final CatalogState state;
  private final long serial;
  private final Map<Integer, Long> floors = new ConcurrentHashMap<>();
  private final Map<Span, List<ColdFile>> files = new ConcurrentHashMap<>();

  /** For each range that has listings, by its first shard's span, the backup's own. */
  private final Map<Span, List<ColdListing>> listings = new ConcurrentHashMap<>();

  private final Map<Long, Contents.Blob> deltas = new ConcurrentSkipListMap<>();
  private final Map<Long, Contents.Blob> events = new ConcurrentSkipListMap<>();

  /** The catalog's state when this run began, which says where the nodes and the copies are. */
  private final CatalogState now;

  /** Ends the names of this run's files, so that it overwrites none of another run's. */
  private final String suffix;

  private final Receipts receipts;

  private Backup(
      RetryingCalls calls,
      BackupLocation place,
      CatalogState state,
      long serial,
      CatalogState now,
      String suffix) {
    this.calls = calls.about(now);
    this.place = place;
    this.state = state;
    this.serial = serial;
    this.now = now;
    this.suffix = suffix;
    receipts = new Receipts(place, calls.operator().scheduler());
  }

  public static Contents take(ConfigFile cluster, BackupLocation place) {
    return take(cluster, place, _ -> {});
  }

  /** Tells {@code listener} how it is going. */
  public static Contents take(ConfigFile cluster, BackupLocation place, Consumer<String> listener) {
    try (Operator operator = new Operator(cluster, listener)) {
      return take(operator, place);
    }
  }

  public static Contents take(Operator operator, BackupLocation place) {
    return take(operator, place, (_, _) -> {});
  }

  /** For a backup that nobody resumes. Its tag goes at once if the process is told to end. */
  public static Contents takeOnce(Operator operator, BackupLocation place) {
    try (PinCloser closer = new PinCloser()) {
      return take(
          operator, place, state -> closer.watch(() -> Pin.first(operator, state)), (_, _) -> {});
    }
  }

  private static Contents take(
      Operator operator, BackupLocation place, ObjLongConsumer<CatalogState> onBegun) {
    return take(operator, place, state -> Pin.first(operator, state), onBegun);
  }

  private static Contents take(
      Operator operator,
      BackupLocation place,
      Function<CatalogState, Pin> pinning,
      ObjLongConsumer<CatalogState> onBegun) {
    RetryingCalls calls = new RetryingCalls(operator);
    for (int tries = 1; ; tries++) {
      CatalogState state = latest(calls);
      Pin pin;
      try {
        pin = pinning.apply(state);
      } catch (IsochronException e) {
        if (tries == TRIES_TO_PIN) {
          throw e;
        }
        continue; // A truncation, a purge, an election or another backup came between.
      }
      try (pin) {
        place.claim();
        Backup backup = new Backup(calls, place, state, pin.serial(), state, "");
        backup.begin();
        onBegun.accept(state, pin.serial());
        return backup.run();
      }
    }
  }

  /** Finishes the backup that was begun in a place, as of its own delta. If none was, takes one. */
  public static Contents resume(ConfigFile cluster, BackupLocation place) {
    return resume(cluster, place, _ -> {});
  }

  public static Contents resume(
      ConfigFile cluster, BackupLocation place, Consumer<String> listener) {
    try (Operator operator = new Operator(cluster, listener)) {
      return resume(operator, place, (_, _) -> {});
    }
  }

  /**
   * Tells {@code onBegun} the backup's state and serial before anything is copied, while its delta
   * is pinned.
   */
  static Contents resume(
      Operator operator, BackupLocation place, ObjLongConsumer<CatalogState> onBegun) {
    boolean isSealed = place.isSealed();
    Receipts.Start start = isSealed ? null : place.start().orElse(null);
    if (!isSealed && start == null) {
      return take(operator, place, onBegun);
    }
    RetryingCalls calls = new RetryingCalls(operator);
    CatalogState now = latest(calls);
    if (start == null) {
      Contents finished = place.contents();
      requireSameCluster(finished.state(), now);
      readBack(operator, place, finished);
      place.tidy(finished);
      return finished;
    }
    CatalogState state = start.state();
    requireSameCluster(state, now);
    String suffix = randomSuffix(operator.scheduler());
    Backup backup = new Backup(calls, place, state, start.serial(), now, suffix);
    // A recovery, or a copy of the cluster, may have given the same number to another delta.
    if (!now.lineage().recoveries().equals(state.lineage().recoveries())
        || !now.recoveries().equals(state.recoveries())
        || now.lastDelta() < state.lastDelta()
        || !backup.lastDelta().equals(start.lastDelta())) {
      throw cannotResume(
          SqlState.HISTORY_GONE, "this cluster's history is no longer the one that it began with");
    }
    copied(state).forEach(backup::requireRetained);
    try (var _ = Pin.again(operator, state)) {
      onBegun.accept(state, start.serial());
      return backup.run();
    }
  }

  static String randomSuffix(Scheduler scheduler) {
    return "_%08x".formatted(scheduler.random().nextInt());
  }

  private void begin() {
    Receipts.Start start = new Receipts.Start(state, lastDelta(), serial);
    inTurn(
        run -> {
          place.claim();
          return place.tryToBegin(start, run);
        });
  }

  /** Repeats a step from which runs that meet withdraw, giving it a name for its notes. */
  private void inTurn(Predicate<String> step) {
    Scheduler scheduler = calls.operator().scheduler();
    for (int tries = 1; !step.test(randomSuffix(scheduler)); tries++) {
      if (tries == TRIES_BESIDE_ANOTHER_RUN) {
        throw SqlState.OBJECT_IN_USE.error(
            "another backup is being written to the same place; each needs a place of its own");
      }
      scheduler.sleep(Duration.ofMillis(scheduler.random().nextInt(200 * tries)));
    }
  }

  private static void requireSameCluster(CatalogState state, CatalogState now) {
    if (!now.clusterId().equals(state.clusterId())) {
      throw cannotResume(SqlState.BAD_CONFIGURATION, "it is of another cluster");
    }
  }

  private void requireRetained(Table then) {
    Table table = now.tables().get(then.id());
    if (table == null || table.floor() > state.lastDelta()) {
      throw cannotResume(
          SqlState.HISTORY_GONE,
          "\"%s\" has since been purged, or truncated past its delta".formatted(then.name()));
    }
  }

  private static IsochronException cannotResume(SqlState kind, String reason) {
    return kind.error(
        "the backup cannot resume, since %s; take a new one, in an empty place".formatted(reason));
  }

  private List<DeltaRecord> lastDelta() {
    return state.lastDelta() == 0 ? List.of() : gatherDeltas(deltaCount() - 1, 1);
  }

  public static CatalogState latestState(Operator operator) {
    return latest(new RetryingCalls(operator));
  }

  /** Whether a cluster's history has such an event. */
  public static boolean hasEvent(Operator operator, Predicate<EventRecord> isWanted) {
    RetryingCalls calls = new RetryingCalls(operator);
    CatalogState state = latest(calls);
    for (long seen = 0; seen < state.audit().lastEvent(); ) {
      List<EventRecord> page =
          calls.ask(members(state.nodes()), BackupMethods.EVENTS, seen).events();
      if (page.stream().anyMatch(isWanted)) {
        return true;
      }
      seen += page.size();
    }
    return false;
  }

  static CatalogState latest(RetryingCalls calls) {
    return calls.persist(
        members(calls.operator().members()),
        member ->
            Codec.versioned(CatalogState.class)
                .read(
                    calls
                        .call(member, BackupMethods.STATE, Done.DONE)
                        .withTheRest(
                            wanted -> calls.call(member, BackupMethods.MORE_STATE, wanted))));
  }

  static List<Node> members(Map<String, Node> nodes) {
    return nodes.values().stream().filter(node -> node.role().equals(Node.CATALOG)).toList();
  }

  private Contents run() {
    List<Runnable> tasks = new ArrayList<>();
    for (long after = 0; after < deltaCount(); after += DELTAS_A_FILE) {
      long from = after;
      tasks.add(() -> copyDeltas(from));
    }
    for (long after = 0; after < state.audit().lastEvent(); after += EVENTS_A_FILE) {
      long from = after;
      tasks.add(() -> copyEvents(from));
    }
    state.tables().forEach((id, table) -> floors.put(id, table.floor()));
    for (Table table : copied(state)) {
      for (int number = 0; number < table.shardCount(); number++) {
        CopyId shard = new CopyId(table.id(), number);
        if (table.shards().get(number).lastChange() > 0) {
          tasks.add(() -> encode(hot(table, shard), 0));
        }
        table.history().cold().stream()
            .filter(range -> range.listings().isEmpty())
            .forEach(range -> tasks.add(() -> copyCold(shard, range)));
      }
      table.history().cold().stream()
          .filter(range -> !range.listings().isEmpty())
          .forEach(range -> tasks.add(() -> copyListed(table, range)));
    }
    calls.runAll(tasks);
    Map<Integer, Contents.Versions> tables = new TreeMap<>();
    state.tables().forEach((id, table) -> tables.put(id, versions(table)));
    Contents contents =
        new Contents(
            state, List.copyOf(deltas.values()), tables, List.copyOf(events.values()), serial);
    try {
      readBack(calls.operator(), place, contents);
    } catch (IsochronException e) {
      // A run that finishes first deletes the other's files.
      if (!place.isSealed()) {
        if (e.state() == SqlState.DAMAGED) {
          place.deletePages();
        }
        throw e;
      }
    }
    inTurn(run -> place.tryToSeal(contents, run));
    Contents sealed = place.contents();
    place.tidy(sealed);
    if (!sealed.state().clusterId().equals(state.clusterId())
        || sealed.state().index() != state.index()) {
      throw SqlState.OBJECT_IN_USE.error("another backup was finished in the same place first");
    }
    return sealed;
  }

  private static void readBack(Operator operator, BackupLocation place, Contents contents) {
    operator.progress().tell("reading the backup back");
    place.verify(contents);
  }

  /** The tables whose rows a backup of a state holds. */
  static List<Table> copied(CatalogState state) {
    return state.tables().values().stream()
        .filter(it -> !Namespace.isTemporary(it.name()))
        .toList();
  }

  private long deltaCount() {
    return state.gaps().countUpTo(state.lastDelta());
  }

  /** So many deltas, after the first {@code after} of them. */
  private List<DeltaRecord> gatherDeltas(long after, int count) {
    return gather(
        got -> state.gaps().numberOf(after + got),
        count,
        BackupMethods.DELTAS,
        CatalogMethods.Deltas::deltas);
  }

  private void copyDeltas(long after) {
    List<DeltaRecord> got =
        gatherDeltas(after, (int) Math.min(DELTAS_A_FILE, deltaCount() - after));
    deltas.put(after, place.putDeltas("deltas-" + (after + 1) + suffix, got));
  }

  private void copyEvents(long after) {
    int count = (int) Math.min(EVENTS_A_FILE, state.audit().lastEvent() - after);
    List<EventRecord> got =
        gather(taken -> after + taken, count, BackupMethods.EVENTS, CatalogMethods.Events::events);
    events.put(after, place.putEvents("events-" + (after + 1) + suffix, got));
  }

  /**
   * So many records of the catalog's history, from the pages that a method gives.
   *
   * @param after from how many records have come, the number that the next one follows
   */
  private <P, T> List<T> gather(
      IntToLongFunction after, int count, Method<Long, P> method, Function<P, List<T>> records) {
    List<T> got = new ArrayList<>();
    while (got.size() < count) {
      List<T> more =
          records.apply(calls.ask(members(now.nodes()), method, after.applyAsLong(got.size())));
      if (more.isEmpty()) {
        throw SqlState.ROLLED_BACK.error("the catalog lost deltas during the backup; run it again");
      }
      got.addAll(more);
    }
    return got.subList(0, count);
  }

  private Span hot(Table table, CopyId shard) {
    return new Span(shard, table.history().oldestHot(), state.lastDelta(), false);
  }

  private static Span cold(CopyId shard, ColdRange range) {
    return new Span(shard, range.after(), range.through(), true);
  }

  /** The records of such a range's files go to listings here too, and are not held. */
  private void copyListed(Table table, ColdRange range) {
    List<ColdFile> saved = new ArrayList<>();
    Map<String, List<ColdFile>> read = new HashMap<>();
    for (int number = 0; number < table.shardCount(); number++) {
      CopyId shard = new CopyId(table.id(), number);
      copyCold(shard, range, it -> read.computeIfAbsent(it.name(), _ -> filesIn(shard, it)));
      saved.addAll(requireNonNull(files.remove(cold(shard, range))));
    }
    List<ColdListing> written = new ArrayList<>();
    for (List<ColdFile> some : Listings.cut(saved)) {
      String name =
          "t%d_cold%d_%d%s.list".formatted(table.id(), range.through(), written.size(), suffix);
      Listings.Encoded encoded = Listings.encode(name, 0, 0, some);
      place.put(name, encoded.bytes());
      written.add(encoded.listing());
    }
    listings.put(cold(new CopyId(table.id(), 0), range), written);
  }

  private List<ColdFile> filesIn(CopyId shard, ColdListing listing) {
    return calls.ask(helpers(shard), StoredListings.READ, listing).files();
  }

  private void copyCold(CopyId shard, ColdRange range) {
    copyCold(shard, range, listing -> filesIn(shard, listing));
  }

  private void copyCold(
      CopyId shard, ColdRange range, Function<ColdListing, List<ColdFile>> reader) {
    Span span = cold(shard, range);
    List<ColdFile> saved = new ArrayList<>();
    try {
      for (ColdFile file : range.filesOf(shard.shard(), Long.MAX_VALUE, reader)) {
        Supplier<Receipt> copy =
            () -> {
              Parquet fetched = calls.ask(helpers(shard), BackupMethods.FETCH_COLD, file);
              return new Receipt(save(span, saved.size(), fetched), 0, null);
            };
        saved.add(requireNonNull(receipts.of(file, copy).file()));
      }
      files.put(span, saved);
    } catch (IsochronException e) {
      if (e.state() != SqlState.DAMAGED) {
        throw e;
      }
      // If the file is damaged, and was not rewritten or truncated, this fails too.
      LOG.debug("Reading {} afresh: {}", span, e.getMessage());
      encode(span, saved.size());
    }
  }

  private void encode(Span span, int firstNumber) {
    List<ColdFile> saved = new ArrayList<>();
    for (Wanted rest = new Wanted(span, Bytes.EMPTY, 0); rest != null; ) {
      Wanted wanted = rest;
      Receipt next = receipts.of(wanted, () -> saveNext(wanted, firstNumber + saved.size()));
      floors.merge(span.shard().table(), next.floor(), Math::max);
      if (next.file() != null) {
        saved.add(next.file());
      }
      rest = next.rest();
    }
    files.put(span, saved);
  }

  private Receipt saveNext(Wanted wanted, int number) {
    Encoded next = calls.ask(helpers(wanted.span().shard()), BackupMethods.ENCODE, wanted);
    ColdFile file = next.file() == null ? null : save(wanted.span(), number, next.file());
    return new Receipt(file, next.floor(), next.rest());
  }

  private ColdFile save(Span span, int number, Parquet parquet) {
    String part = span.endedOnly() ? "cold" + span.through() : "hot";
    String name =
        "t%d_%s_s%d_%d%s.parquet"
            .formatted(span.shard().table(), part, span.shard().shard(), number, suffix);
    place.put(name, parquet.bytes());
    return parquet.file().copiedTo(name);
  }

  /** The engine nodes: first the shard's holders in turn, sparing the one that answers lookups. */
  private List<Node> helpers(CopyId shard) {
    List<Node> nodes = Peers.holders(now, shard);
    Collections.rotate(nodes, shard.shard());
    nodes.sort(
        Comparator.comparing(node -> !node.up() || node.role().equals(Route.FOR_KEYS.getFirst())));
    nodes.addAll(Peers.standIns(now, shard));
    return nodes;
  }

  private Contents.Versions versions(Table table) {
    long floor = requireNonNull(floors.get(table.id()));
    if (floor > state.lastDelta()) {
      throw SqlState.ROLLED_BACK.error(
          "\"%s\" was truncated past the backup's delta, because the backup's tag was dropped; run it again"
              .formatted(table.name()));
    }
    TableHistory old = table.history();
    List<ColdRange> cold = new ArrayList<>();
    for (ColdRange range : old.cold()) {
      List<ColdFile> saved =
          byShard(table, shard -> cold(shard, range)).stream().flatMap(List::stream).toList();
      List<ColdListing> listed =
          listings.getOrDefault(cold(new CopyId(table.id(), 0), range), List.of());
      ColdRange copy =
          new ColdRange(range.after(), range.through(), saved, false, listed, range.thinning());
      if (copy.fileCount() > 0) {
        cold.add(copy);
      }
    }
    return new Contents.Versions(
        old.withFiles(floor, taggedBelow(floor, table), cold),
        byShard(table, shard -> hot(table, shard)));
  }

  /** The tagged deltas that the cluster still stores, and so has stored all through the backup. */
  private List<Long> taggedBelow(long floor, Table table) {
    List<Long> tagged =
        TaggedDeltas.of(state, table).filter(delta -> delta < floor).distinct().sorted().toList();
    Table latest = tagged.isEmpty() ? null : latest(calls).tables().get(table.id());
    return latest == null ? List.of() : tagged.stream().filter(latest.history()::isStored).toList();
  }

  private List<List<ColdFile>> byShard(Table table, Function<CopyId, Span> span) {
    return IntStream.range(0, table.shardCount())
        .mapToObj(shard -> files.getOrDefault(span.apply(new CopyId(table.id(), shard)), List.of()))
        .toList();
  }
}
