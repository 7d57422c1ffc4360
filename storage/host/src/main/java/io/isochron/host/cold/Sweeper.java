package io.isochron.host.cold;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.cold.ColdName;
import io.isochron.cold.store.ColdStore;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Deletes the cold files that no table lists or ever will: those truncated, rewritten or purged,
 * and those of moves that failed. That follows from any catalog state, however old, and from no
 * clock. Every engine node runs one, and the first that is up acts; two at once do no harm.
 */
public final class Sweeper {
  private static final Duration TICK = Duration.ofSeconds(2);

  /**
   * How often to look when the catalog gives no reason to. A move that adds no file for this long
   * is taken for dead; if it is not, it starts again.
   */
  private static final Duration ROUND = Duration.ofMinutes(15);

  /** What changes when a table lets go of files. */
  private record Mark(int table, long epoch, int ranges) {}

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final ColdStore store;
  private final StoreOwnership ownership;
  private List<Mark> swept = List.of();
  private int createdWhenSwept;
  private Deadline nextRound;

  /** The files of each unfinished move, as of the last round. */
  private Map<ColdName, Integer> unfinished = Map.of();

  private Sweeper(Catalog catalog, Scheduler scheduler, ColdStore store, StoreOwnership ownership) {
    this.catalog = catalog;
    this.scheduler = scheduler.forRequests();
    this.store = store;
    this.ownership = ownership;
    nextRound = scheduler.deadline(Duration.ZERO);
  }

  public static void start(
      Catalog catalog, Scheduler scheduler, ColdStore store, StoreOwnership ownership) {
    Sweeper sweeper = new Sweeper(catalog, scheduler, store, ownership);
    RetryingTask.repeat(scheduler, "sweeping the cold store", TICK, sweeper::sweepIfDue);
  }

  /** Whether this is the first engine node that is up. */
  static boolean actsHere(Catalog catalog) {
    return catalog.state().nodes().values().stream()
        .filter(node -> node.isEngine() && node.up())
        .findFirst()
        .map(Node::name)
        .equals(Optional.of(catalog.boot().node()));
  }

  private void sweepIfDue() {
    if (!actsHere(catalog)) {
      return;
    }
    CatalogState state = catalog.state();
    List<Mark> marks =
        state.tables().values().stream()
            .map(
                table ->
                    new Mark(table.id(), table.history().epoch(), table.history().cold().size()))
            .toList();
    // A table may have come, been archived and been purged since the last look.
    int created = state.tableIds().values().stream().mapToInt(List::size).sum();
    if (!marks.equals(swept) || created != createdWhenSwept || nextRound.hasPassed()) {
      Map<ColdName, Integer> moving = scheduler.call(Scheduler.Pool.COLD, () -> sweep(state));
      swept = marks;
      createdWhenSwept = created;
      if (nextRound.hasPassed()) {
        giveUpOnStalled(moving);
      }
    }
  }

  /** Returns how many files each move has that may yet be recorded. */
  private Map<ColdName, Integer> sweep(CatalogState state) {
    Set<String> listed =
        state.tables().values().stream()
            .flatMap(table -> table.history().files())
            .map(ColdFile::name)
            .collect(Collectors.toSet());
    Set<Integer> everCreated =
        state.tableIds().values().stream().flatMap(List::stream).collect(Collectors.toSet());
    Map<ColdName, Integer> moving = new LinkedHashMap<>();
    List<String> unwanted = new ArrayList<>();
    for (String file : store.list(ColdName.prefix(state.clusterId()))) {
      ColdName name = ColdName.parse(state.clusterId(), file).orElse(null);
      if (name == null || listed.contains(file) || !everCreated.contains(name.table())) {
        continue;
      }
      Table table = state.tables().get(name.table());
      if (table == null || name.epoch() < table.history().epoch()) {
        unwanted.add(file);
      } else {
        moving.merge(name, 1, Integer::sum);
      }
    }
    if (!unwanted.isEmpty()) {
      ownership.renew();
      unwanted.forEach(store::delete);
    }
    return moving;
  }

  private void giveUpOnStalled(Map<ColdName, Integer> moving) {
    moving.forEach(
        (move, files) -> {
          if (files.equals(unfinished.get(move))) {
            catalog.submit(
                new Command.EndEpoch(move.table(), move.epoch()), scheduler.deadline(TICK));
          }
        });
    unfinished = moving;
    nextRound = scheduler.deadline(ROUND);
  }
}
