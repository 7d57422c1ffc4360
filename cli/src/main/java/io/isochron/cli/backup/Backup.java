package io.isochron.cli.backup;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.cli.backup.BackupMethods.Encoded;
import io.isochron.cli.backup.BackupMethods.Parquet;
import io.isochron.cli.backup.BackupMethods.Span;
import io.isochron.cli.backup.BackupMethods.Wanted;
import io.isochron.cli.cluster.Operator;
import io.isochron.cli.config.ConfigFile;
import io.isochron.core.batch.Shards;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Codec;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.engine.CopyId;
import io.isochron.protocol.Peers;
import io.isochron.protocol.Route;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a running cluster as of one state of its catalog. Reads at that state's delta give the
 * same versions whatever is written or archived later. Only a rising floor takes any away, so each
 * table's floor in the backup is the highest that its reads met.
 */
public final class Backup {
  private static final Logger LOG = LoggerFactory.getLogger(Backup.class);
  private static final int DELTAS_A_FILE = 4 * CatalogMethods.MOST_DELTAS;
  private static final int TRIES_TO_PIN = 10;

  private final Errands errands;
  private final Place place;
  private final CatalogState state;
  private final Map<Integer, Long> floors = new ConcurrentHashMap<>();
  private final Map<Span, List<ColdFile>> files = new ConcurrentHashMap<>();
  private final Map<Long, Contents.Blob> deltas = new ConcurrentSkipListMap<>();

  private Backup(Errands errands, Place place, CatalogState state) {
    this.errands = errands;
    this.place = place;
    this.state = state;
  }

  public static Contents take(ConfigFile cluster, Place place) {
    try (Operator operator = new Operator(cluster)) {
      Errands errands = new Errands(operator);
      for (int tries = 1; ; tries++) {
        CatalogState state = latest(errands);
        Pin pin;
        try {
          pin = new Pin(operator, state);
        } catch (IsochronException e) {
          if (tries == TRIES_TO_PIN) {
            throw e;
          }
          continue; // A truncation, a purge or an election came between.
        }
        try (pin) {
          place.claim();
          return new Backup(errands, place, state).run();
        }
      }
    }
  }

  private static CatalogState latest(Errands errands) {
    return errands.persist(
        members(errands.operator().members()),
        member ->
            Codec.of(CatalogState.class)
                .read(
                    errands
                        .call(member, BackupMethods.STATE, Done.DONE)
                        .withTheRest(
                            wanted -> errands.call(member, BackupMethods.MORE_STATE, wanted))));
  }

  private static List<Node> members(Map<String, Node> nodes) {
    return nodes.values().stream().filter(node -> node.role().equals(Node.CATALOG)).toList();
  }

  private Contents run() {
    List<Runnable> tasks = new ArrayList<>();
    for (long after = 0; after < state.lastDelta(); after += DELTAS_A_FILE) {
      long from = after;
      tasks.add(() -> copyDeltas(from));
    }
    for (Table table : state.tables().values()) {
      floors.put(table.id(), table.floor());
      for (int number = 0; number < Shards.COUNT; number++) {
        CopyId shard = new CopyId(table.id(), number);
        if (table.shards().get(number).lastChange() > 0) {
          tasks.add(() -> encode(hot(table, shard)));
        }
        table.history().cold().forEach(range -> tasks.add(() -> copyCold(shard, range)));
      }
    }
    errands.runAll(tasks);
    Map<Integer, Contents.Versions> tables = new TreeMap<>();
    state.tables().forEach((id, table) -> tables.put(id, versions(table)));
    Contents contents = new Contents(state, List.copyOf(deltas.values()), tables);
    place.seal(contents);
    return contents;
  }

  private void copyDeltas(long after) {
    int count = (int) Math.min(DELTAS_A_FILE, state.lastDelta() - after);
    List<DeltaRecord> got = new ArrayList<>();
    while (got.size() < count) {
      List<DeltaRecord> more =
          errands.ask(members(state.nodes()), BackupMethods.DELTAS, after + got.size()).deltas();
      if (more.isEmpty()) {
        throw SqlState.ROLLED_BACK.error("the catalog lost deltas during the backup; run it again");
      }
      got.addAll(more);
    }
    deltas.put(after, place.putDeltas("deltas-" + (after + 1), got.subList(0, count)));
  }

  private Span hot(Table table, CopyId shard) {
    return new Span(shard, table.history().oldestHot(), state.lastDelta(), false);
  }

  private static Span cold(CopyId shard, ColdRange range) {
    return new Span(shard, range.after(), range.through(), true);
  }

  private void copyCold(CopyId shard, ColdRange range) {
    Span span = cold(shard, range);
    List<ColdFile> saved = new ArrayList<>();
    try {
      for (ColdFile file : range.files()) {
        if (file.shard() == shard.shard()) {
          saved.add(
              save(
                  span, saved.size(), errands.ask(helpers(shard), BackupMethods.FETCH_COLD, file)));
        }
      }
      files.put(span, saved);
    } catch (IsochronException e) {
      if (e.state() != SqlState.DAMAGED) {
        throw e;
      }
      // If the file is damaged, and was not rewritten or truncated, this fails too.
      LOG.debug("Reading {} afresh: {}", span, e.getMessage());
      encode(span);
    }
  }

  private void encode(Span span) {
    List<ColdFile> saved = new ArrayList<>();
    for (Wanted wanted = new Wanted(span, Bytes.EMPTY, 0); wanted != null; ) {
      Encoded next = errands.ask(helpers(span.shard()), BackupMethods.ENCODE, wanted);
      floors.merge(span.shard().table(), next.floor(), Math::max);
      if (next.file() != null) {
        saved.add(save(span, saved.size(), next.file()));
      }
      wanted = next.rest();
    }
    files.put(span, saved);
  }

  private ColdFile save(Span span, int number, Parquet parquet) {
    String part = span.endedOnly() ? "cold" + span.through() : "hot";
    String name =
        "t%d_%s_s%d_%d.parquet".formatted(span.shard().table(), part, span.shard().shard(), number);
    place.put(name, parquet.bytes());
    return parquet.file().copiedTo(name);
  }

  /** The engine nodes: first the shard's holders in turn, sparing the one that answers lookups. */
  private List<Node> helpers(CopyId shard) {
    List<Node> nodes = Peers.holders(state, shard);
    Collections.rotate(nodes, shard.shard());
    nodes.sort(
        Comparator.comparing(node -> !node.up() || node.role().equals(Route.FOR_KEYS.getFirst())));
    nodes.addAll(Peers.standIns(state, shard));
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
      if (range.through() > floor && !saved.isEmpty()) {
        cold.add(new ColdRange(range.after(), range.through(), saved));
      }
    }
    return new Contents.Versions(
        old.withFiles(floor, cold), byShard(table, shard -> hot(table, shard)));
  }

  private List<List<ColdFile>> byShard(Table table, Function<CopyId, Span> span) {
    return IntStream.range(0, Shards.COUNT)
        .mapToObj(shard -> files.getOrDefault(span.apply(new CopyId(table.id(), shard)), List.of()))
        .toList();
  }
}
