package io.isochron.catalog.stream;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.machine.Redefinition;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.Edits;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.stream.StreamMethods.Planned;
import io.isochron.catalog.stream.StreamMethods.ShardSource;
import io.isochron.catalog.stream.StreamMethods.Span;
import io.isochron.core.bytes.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Groups some commits into the batches of one page, and says where a state has their rows. */
public final class Batches {
  private static final long ROWS_A_BATCH = 100_000;
  private static final long BYTES_A_PAGE = 8 << 20;

  /** Roughly what a page spends on a shard or on a change, beyond rows. */
  private static final int ITEM_BYTES = 64;

  private final CatalogState state;

  /** For each name, the tables that have ever had it. */
  private final Map<String, List<Table>> named = new HashMap<>();

  private long bytes;

  public Batches(CatalogState state) {
    this.state = state;
  }

  /** As many of the commits as fit a page. */
  public List<Planned> plan(StreamPosition from, List<Commit> commits) {
    if (!commits.isEmpty()) {
      state.tables().values().forEach(this::index);
    }
    List<Planned> batches = new ArrayList<>();
    StreamPosition at = from;
    for (int first = 0, end; first < commits.size() && bytes < BYTES_A_PAGE; first = end) {
      end = endOfBatch(commits, first);
      batches.add(planOne(at, List.copyOf(commits.subList(first, end))));
      at = batches.getLast().begin().to();
    }
    return batches;
  }

  private void index(Table table) {
    table.names().forEach(name -> named.computeIfAbsent(name, _ -> new ArrayList<>()).add(table));
  }

  private static int endOfBatch(List<Commit> commits, int first) {
    int end = first;
    for (long rows = 0; end < commits.size() && commits.get(end).isPlain(); end++) {
      rows += requireNonNull(commits.get(end).delta()).rowCount();
      if (rows > ROWS_A_BATCH) {
        break;
      }
    }
    return Math.max(end, first + 1);
  }

  private Planned planOne(StreamPosition from, List<Commit> commits) {
    Map<Integer, LongSummaryStatistics> changes = new TreeMap<>();
    boolean lacksRows = commits.stream().anyMatch(this::fillsPurgedTable);
    for (DeltaRecord delta :
        commits.stream().flatMap(it -> Stream.ofNullable(it.delta())).toList()) {
      // Only its session can read a temporary table, so no copy needs its rows.
      for (String name :
          delta.tables().stream().filter(it -> !Namespace.isTemporary(it)).toList()) {
        List<Table> tables = changedAs(name, delta.delta());
        lacksRows |= tables.isEmpty() && delta.rowCount() > 0;
        for (Table table : tables) {
          changes
              .computeIfAbsent(table.id(), _ -> new LongSummaryStatistics())
              .accept(delta.delta());
        }
      }
    }
    List<ShardSource> shards = new ArrayList<>();
    changes.forEach((id, deltas) -> addSources(id, deltas.getMin() - 1, deltas.getMax(), shards));
    List<Integer> purged =
        !lacksRows
            ? List.of()
            : state.tableIds().values().stream()
                .flatMap(List::stream)
                .filter(id -> !state.tables().containsKey(id))
                .toList();
    return new Planned(
        new StreamRecord.Begin(from, commits, List.copyOf(changes.keySet()), purged), shards);
  }

  /** A name alone does not show that, if the commit takes it from another table, which remains. */
  private boolean fillsPurgedTable(Commit commit) {
    DeltaRecord delta = commit.delta();
    return delta != null
        && delta.rowCount() > 0
        && commit.definitions().length > 0
        && Redefinition.ofCompressed(commit.definitions()).edits().tables().entrySet().stream()
            .filter(
                it ->
                    it.getValue().fate() == Edits.Fate.KEPT
                        && !state.tables().containsKey(it.getKey()))
            .map(it -> it.getValue().name())
            .anyMatch(name -> !Namespace.isTemporary(name) && delta.tables().contains(name));
  }

  /** A delta that rebuilds a table changes both the one that it drops and the one that it makes. */
  private List<Table> changedAs(String name, long delta) {
    return named.getOrDefault(name, List.of()).stream()
        .filter(
            it -> (it.existsAt(delta) || it.droppedAt() == delta) && it.nameAt(delta).equals(name))
        .toList();
  }

  private void addSources(int table, long after, long through, List<ShardSource> sources) {
    List<Shard> shards = requireNonNull(state.tables().get(table)).shards();
    for (int number = 0; number < shards.size(); number++) {
      Shard shard = shards.get(number);
      List<Change> pending = shard.released() > after ? null : shard.between(after, through);
      if (pending == null || !pending.isEmpty()) {
        bytes += ITEM_BYTES + (pending == null ? 0 : weight(pending));
        sources.add(
            new ShardSource(
                new Span(table, number, after, through, Bytes.EMPTY),
                shard.holders(),
                bytes > 2 * BYTES_A_PAGE ? null : pending));
      }
    }
  }

  private static long weight(List<Change> changes) {
    return changes.stream()
        .mapToLong(it -> ITEM_BYTES + (it.rows() == null ? 0 : it.manifest().bytes()))
        .sum();
  }
}
