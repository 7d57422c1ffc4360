package io.isochron.host.cold;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.Table;
import io.isochron.cold.ClusterStore;
import io.isochron.cold.ColdName;
import io.isochron.cold.store.ColdStore;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Backoff;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.host.follow.Deletions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the cold files that no table lists or ever will: those truncated, rewritten or purged,
 * and those of moves that failed. That follows from any catalog state, however old, and from no
 * clock, so it goes by one that {@link Deletions} allows. Every engine node runs one, which deletes
 * its {@link ColdDuty share} of the ranges that tables let go. One node also lists the whole store
 * for strays, after each change or as often as the store's size allows.
 */
public final class Sweeper {
  private static final Logger LOG = LoggerFactory.getLogger(Sweeper.class);
  private static final Duration TICK = Duration.ofSeconds(2);

  /**
   * How often to look when the catalog gives no reason to. A move that adds no file for this long
   * is taken for dead; if it is not, it starts again.
   */
  private static final Duration ROUND = Duration.ofMinutes(15);

  private static final int MOST_FAILURES = 8;

  /** What changes when a table lets go of files. */
  private record Mark(int table, long epoch, long compactionEpoch, int ranges) {}

  /**
   * What the store holds that no table lists.
   *
   * @param moving how many files each move has that may yet be recorded
   */
  private record Unlisted(List<String> unwanted, Map<ColdName, Integer> moving) {}

  private record Retry(Backoff pauses, Deadline due) {}

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final ColdStore store;
  private final StoreOwnership ownership;
  private final ColdDuty duty;
  private final Deletions deletions;

  /** A look ends once it has found this many files to delete, and the next follows at once. */
  private final int namesAtOnce;

  /** Null while a sweep is only partly done. */
  private @Nullable List<Mark> swept = List.of();

  private int createdWhenSwept;

  /** Until then the whole store is not listed again. */
  private Deadline resting;

  /** The ranges of this state that a later one lacks have yet to be deleted. */
  private CatalogState followed = CatalogState.UNFORMED;

  private Deadline nextRound;

  /** Null unless some files could not be deleted. */
  private @Nullable Retry retry;

  /** The files of each unfinished move, as of the last round. */
  private Map<ColdName, Integer> unfinished = Map.of();

  private Sweeper(
      Catalog catalog,
      Scheduler scheduler,
      ColdStore store,
      StoreOwnership ownership,
      ColdDuty duty,
      Deletions deletions,
      int namesAtOnce) {
    this.namesAtOnce = namesAtOnce;
    this.catalog = catalog;
    this.scheduler = scheduler.forRequests();
    this.store = store;
    this.ownership = ownership;
    this.duty = duty;
    this.deletions = deletions;
    nextRound = scheduler.deadline(Duration.ZERO);
    resting = nextRound;
  }

  public static void start(
      Catalog catalog,
      Scheduler scheduler,
      ColdStore store,
      StoreOwnership ownership,
      ColdDuty duty,
      Deletions deletions,
      int namesAtOnce) {
    Sweeper sweeper =
        new Sweeper(catalog, scheduler, store, ownership, duty, deletions, namesAtOnce);
    RetryingTask.repeat(scheduler, "sweeping the cold store", TICK, sweeper::sweepIfDue);
  }

  private void sweepIfDue() {
    ColdDuty.Share share = duty.share();
    if (!share.leads() && catalog.state().coldClaims() == null) {
      return;
    }
    CatalogState state = settledState();
    if (state.index() == 0) {
      return;
    }
    sweepReleased(state, share);
    if (!share.leads()) {
      // Files that this node could not delete are left to the one that leads.
      duty.isIdle("sweep");
      duty.isIdle("delete");
      nextRound = nextRound.hasPassed() ? scheduler.deadline(ROUND) : nextRound;
      swept = null;
    } else if (resting.hasPassed()) {
      sweepAll(state);
    }
  }

  private void sweepReleased(CatalogState state, ColdDuty.Share share) {
    Set<ColdName> groups = new LinkedHashSet<>();
    for (Table old : followed.tables().values()) {
      List<ColdRange> ranges = released(old, state.tables().get(old.id())).toList();
      if (!ranges.isEmpty()) {
        // Whichever node deletes them may be away when a recovery asks.
        deletions.noteDeletion(state.index());
      }
      ranges.stream()
          .flatMap(range -> groupsOf(state, old.id(), range))
          .filter(group -> share.has(group.table() + group.epoch()))
          .forEach(groups::add);
    }
    List<String> unwanted =
        groups.isEmpty()
            ? List.of()
            : duty.attempt("sweep", () -> look(state, survey(groups, state))).unwanted;
    if (!unwanted.isEmpty() && delete(unwanted) && unwanted.size() >= namesAtOnce) {
      return;
    }
    followed = state;
  }

  private StoreSurvey survey(Set<ColdName> groups, CatalogState state) {
    return StoreSurvey.of(groups, store, state, namesAtOnce, this::isGettingOn);
  }

  @SuppressWarnings("ReferenceEquality") // States share the parts that did not change.
  private static Stream<ColdRange> released(Table old, @Nullable Table now) {
    if (now == null) {
      return old.history().stored();
    }
    if (now.history() == old.history()) {
      return Stream.empty();
    }
    Set<Long> left = now.history().stored().map(ColdRange::nameSum).collect(Collectors.toSet());
    return old.history().stored().filter(range -> !left.contains(range.nameSum()));
  }

  private static Stream<ColdName> groupsOf(CatalogState state, int table, ColdRange range) {
    return Stream.concat(
        range.names().limit(1).flatMap(name -> ColdName.parse(state.clusterId(), name).stream()),
        range.listings().stream()
            .limit(1)
            .map(it -> new ColdName(state.clusterId(), table, it.epoch())));
  }

  private void isGettingOn() {
    duty.isGettingOn("sweep");
  }

  private void sweepAll(CatalogState state) {
    List<Mark> marks = marks(state);
    int created = created(state);
    if (!marks.equals(swept)
        || created != createdWhenSwept
        || nextRound.hasPassed()
        || retry != null && retry.due.hasPassed()) {
      Unlisted unlisted = duty.attempt("sweep", () -> look(state, surveyAll(state)));
      if (!unlisted.unwanted.isEmpty()) {
        deletions.noteDeletion(state.index());
      }
      if ((!unlisted.unwanted.isEmpty() || retry != null) && delete(unlisted.unwanted)) {
        retry = null;
      }
      if (unlisted.unwanted.size() >= namesAtOnce && retry == null) {
        swept = null;
        resting = scheduler.deadline(Duration.ZERO);
        return;
      }
      swept = marks;
      createdWhenSwept = created;
      if (nextRound.hasPassed()) {
        giveUpOnStalled(unlisted.moving);
      }
    }
  }

  /** The latest, if it differs in what it lets go and is settled within a moment. */
  private CatalogState settledState() {
    CatalogState latest = catalog.state();
    CatalogState settled = deletions.settled();
    if (latest.coldClaims() != null && nextRound.hasPassed()
        || !marks(latest).equals(marks(settled))
        || created(latest) != created(settled)) {
      deletions.awaitSettled(latest.index(), scheduler.deadline(TICK));
    }
    return deletions.settled();
  }

  private static List<Mark> marks(CatalogState state) {
    return state.tables().values().stream()
        .map(
            table ->
                new Mark(
                    table.id(),
                    table.history().epoch(),
                    table.history().compactionEpoch(),
                    table.history().cold().size() + table.history().snapshots().size()))
        .toList();
  }

  /** A table may have come, been archived and been purged since the last look. */
  private static int created(CatalogState state) {
    return state.tableIds().values().stream().mapToInt(List::size).sum();
  }

  private StoreSurvey surveyAll(CatalogState state) {
    StoreSurvey survey = StoreSurvey.ofAll(store, state, namesAtOnce, this::isGettingOn);
    if (survey.foundNothing()
        && state.coldClaims() != null
        && !ClusterStore.isPresent(store, state.clusterId())) {
      ownership.renew(); // Which fails if this is only a mount point.
    }
    resting = scheduler.deadline(survey.rest());
    return survey;
  }

  private Unlisted look(CatalogState state, StoreSurvey survey) {
    Map<ColdName, List<String>> ahead = new LinkedHashMap<>();
    Map<ColdName, Integer> moving = new LinkedHashMap<>();
    List<String> unwanted = new ArrayList<>();

    survey.visit(
        false,
        scheduler.random(),
        group -> {
          ColdName name = group.name();
          List<String> files = unknown(group);
          Table table = state.tables().get(name.table());
          if (isAhead(name, state)) {
            ahead.put(name, files);
          } else if (table == null || name.epoch() < table.history().epochLike(name.epoch())) {
            unwanted.addAll(files);
          } else if (!files.isEmpty()) {
            moving.put(name, files.size());
          }
          return unwanted.size() < namesAtOnce;
        });
    if (!ahead.isEmpty() && !state.recoveries().isEmpty()) {
      // Files that are still ahead, after they were listed, follow from entries that were lost.
      CatalogState now = Futures.join(catalog.fresh(TICK));
      ahead
          .keySet()
          .removeIf(name -> !isAhead(name, now) || !now.recoveries().equals(state.recoveries()));
      ahead.values().forEach(unwanted::addAll);
    }
    if (!unwanted.isEmpty()) {
      ownership.renew();
    }
    return new Unlisted(unwanted, moving);
  }

  /** Whether a state has yet to create the table, or to reach the epoch. */
  private static boolean isAhead(ColdName name, CatalogState state) {
    Table table = state.tables().get(name.table());
    return table == null
        ? !state.isPurged(name.table())
        : name.epoch() > table.history().epochLike(name.epoch());
  }

  private static List<String> unknown(StoreSurvey.Group group) {
    if (group.unread().isEmpty()) {
      return group.unknown();
    }
    LOG.warn(
        "the cold files {}* are not swept while the listing {} is damaged or missing",
        group.name().prefix(),
        group.unread().getFirst().file().name());
    return List.of();
  }

  /**
   * Returns whether all are gone. Each try lists the store and claims it, so a file that stays is
   * tried ever less often.
   */
  private boolean delete(List<String> files) {
    try {
      duty.attempt("delete", Futures.asSupplier(() -> deleteAll(files)));
      return true;
    } catch (IsochronException e) {
      LOG.warn("some cold files could not be deleted: {}", e.getMessage());
      Backoff pauses = retry != null ? retry.pauses : new Backoff(TICK, ROUND);
      retry = new Retry(pauses, scheduler.deadline(pauses.next()));
      return false;
    }
  }

  /** A file that cannot be deleted does not keep the others, unless many in a row cannot. */
  private void deleteAll(List<String> files) {
    IsochronException failure = null;
    int inARow = 0;
    Collections.shuffle(files, scheduler.random());
    for (int i = 0; i < files.size() && inARow < MOST_FAILURES; i++) {
      try {
        store.destroy(files.get(i));
        inARow = 0;
      } catch (IsochronException e) {
        failure = e;
        inARow++;
      }
    }
    if (failure != null) {
      throw failure;
    }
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
