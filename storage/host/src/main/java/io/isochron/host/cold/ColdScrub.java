package io.isochron.host.cold;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdListing;
import io.isochron.catalog.state.Table;
import io.isochron.cold.ColdName;
import io.isochron.cold.ColdReader;
import io.isochron.cold.store.ColdStore;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads every cold file back in turn, so that a damaged one is found while a backup still has it,
 * and marks those in the catalog. Each engine node reads its {@link ColdDuty share}, and one also
 * looks for missing files.
 */
public final class ColdScrub {
  private static final Logger LOG = LoggerFactory.getLogger(ColdScrub.class);
  private static final Duration TICK = Duration.ofMillis(200);
  private static final Duration CATALOG_PATIENCE = Duration.ofSeconds(5);

  /** How often it lists the store, and the least time from one round's start to the next's. */
  private static final Duration LOOK = Duration.ofMinutes(1);

  /** How many marked files a look reads again, to see whether they have been put back. */
  private static final int RETRIES = 4;

  /** More missing files than can be marked between two looks. */
  private static final int MOST_SUSPECTS = 1000;

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final ColdStore store;
  private final ColdDuty duty;
  private final int namesAtOnce;
  private final ColdReader reader;
  private final Mender mender;
  private final Deque<KnownFile> suspects = new ArrayDeque<>();
  private ScrubRound round = new ScrubRound(List.of(), 1, Instant.EPOCH);
  private ColdDuty.@Nullable Share shareOfRound;
  private Deadline nextLook;
  private Deadline nextSurvey;

  private ColdScrub(
      Catalog catalog,
      Scheduler scheduler,
      ColdStore store,
      StoreOwnership ownership,
      ColdDuty duty,
      int namesAtOnce) {
    this.namesAtOnce = namesAtOnce;
    this.catalog = catalog;
    this.scheduler = scheduler.forRequests();
    this.store = store;
    this.duty = duty;
    reader = new ColdReader(store);
    mender = new Mender(scheduler, store, ownership);
    nextLook = scheduler.deadline(LOOK);
    nextSurvey = nextLook;
  }

  public static void start(
      Catalog catalog,
      Scheduler scheduler,
      ColdStore store,
      StoreOwnership ownership,
      ColdDuty duty,
      int namesAtOnce) {
    RetryingTask.repeat(
        scheduler,
        "scrubbing the cold store",
        TICK,
        new ColdScrub(catalog, scheduler, store, ownership, duty, namesAtOnce)::run);
  }

  /** Reads files until it is time for the next look. */
  private void run() {
    if (nextLook.hasPassed()) {
      look();
      nextLook = scheduler.deadline(LOOK);
    }
    while (!nextLook.hasPassed() && !(suspects.isEmpty() && round.isOver())) {
      boolean isOfRound = suspects.isEmpty();
      KnownFile next = isOfRound ? round.next() : suspects.remove();
      Deadline turn = scheduler.deadline(round.timeFor(next.file()));
      if (check(next) && isOfRound && next instanceof KnownFile.Listing listing) {
        round.unfold(filesIn(listing));
      }
      scheduler.sleep(turn.remaining());
    }
    scheduler.sleep(nextLook.remaining());
  }

  /** A round may take days, so a file that has gone or may have come back does not wait for it. */
  private void look() {
    CatalogState state = catalog.state();
    ColdDuty.Share share = duty.share();
    List<KnownFile> files = state.tables().values().stream().flatMap(KnownFile::of).toList();
    if (share.leads() && nextSurvey.hasPassed() && !files.isEmpty()) {
      List<KnownFile> found = duty.attempt("scrub", () -> suspects(state));
      suspects.clear();
      suspects.addAll(found);
    }
    if (round.isOver() || !share.equals(shareOfRound)) {
      List<KnownFile> own =
          files.stream().filter(it -> share.has(ColdListing.hash(it.file().name()))).toList();
      round = new ScrubRound(own, share.ringSize(), scheduler.now());
      shareOfRound = share;
    }
    if (round.isOver()) {
      duty.isIdle("scrub");
    }
  }

  /**
   * The files that are missing and unmarked or have just been mended, and then a few that are
   * marked and there.
   */
  private List<KnownFile> suspects(CatalogState state) {
    List<KnownFile> urgent = new ArrayList<>();
    List<KnownFile> back = new ArrayList<>();
    Runnable signOfLife = () -> duty.isGettingOn("scrub");
    StoreSurvey survey = StoreSurvey.ofAll(store, state, namesAtOnce, signOfLife);
    nextSurvey = scheduler.deadline(survey.rest());
    survey.visit(
        true,
        scheduler.random(),
        group -> {
          for (KnownFile known : group.known()) {
            boolean isStored = group.stored().contains(known.file().name());
            if (!isStored && !known.file().damaged()) {
              urgent.add(known);
            } else if (isStored && known.file().damaged() && back.size() < MOST_SUSPECTS) {
              back.add(known);
            }
          }
          for (KnownFile.Listing it : group.unread()) {
            Table table = requireNonNull(state.tables().get(it.table()));
            if (it.file().damaged() && mender.mend(table, it.listing(), group, signOfLife)) {
              urgent.add(it);
            }
          }
          return urgent.size() < MOST_SUSPECTS;
        });
    Collections.shuffle(back, scheduler.random());
    return Stream.concat(urgent.stream(), back.stream().limit(RETRIES)).toList();
  }

  /** Returns whether the file is whole. */
  private boolean check(KnownFile known) {
    String fault = duty.attempt("scrub", () -> fault(known.file())).orElse(null);
    boolean damaged = fault != null;
    if (!damaged && !known.file().damaged()) {
      return true;
    }
    KnownFile now = find(known).filter(it -> it.file().damaged() != damaged).orElse(null);
    if (now != null) {
      catalog.submit(now.mark(damaged), scheduler.deadline(CATALOG_PATIENCE));
      if (!damaged) {
        LOG.info("the cold file {} is whole again", known.file().name());
      } else if (find(known).isPresent()) {
        LOG.error("{}; put back a good copy of it", fault);
      }
    }
    return !damaged;
  }

  private Optional<String> fault(ColdFile file) {
    try {
      reader.verify(file);
      return Optional.empty();
    } catch (IsochronException e) {
      if (e.state() != SqlState.DAMAGED) {
        throw e;
      }
      return Optional.of(e.getMessage());
    }
  }

  /** A file's record as it is now. None if it has since been truncated, rewritten or purged. */
  private Optional<KnownFile> find(KnownFile known) {
    CatalogState state = catalog.state();
    Table table = state.tables().get(known.table());
    if (table == null) {
      return Optional.empty();
    }
    ColdFile file = known.file();
    Predicate<KnownFile> isIt = it -> it.file().name().equals(file.name());
    long epoch = ColdName.parse(state.clusterId(), file.name()).map(ColdName::epoch).orElse(-1L);
    return KnownFile.of(table)
        .filter(isIt)
        .findFirst()
        .or(
            () ->
                table
                    .history()
                    .listings()
                    .filter(it -> it.epoch() == epoch && it.mayHold(file.shard(), file.firstFrom()))
                    .flatMap(it -> filesIn(new KnownFile.Listing(table.id(), it)).stream())
                    .filter(isIt)
                    .findFirst());
  }

  /** None if it is damaged, which its own check reports. */
  private List<KnownFile> filesIn(KnownFile.Listing listing) {
    return duty.attempt(
        "scrub", () -> fault(listing.file()).isPresent() ? List.of() : listing.files(reader));
  }
}
