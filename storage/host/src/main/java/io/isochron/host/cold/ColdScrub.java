package io.isochron.host.cold;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.ColdFile;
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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads every cold file back in turn, so that a damaged one is found while a backup still has it,
 * and marks those in the catalog. It acts on the node that sweeps.
 */
public final class ColdScrub {
  private static final Logger LOG = LoggerFactory.getLogger(ColdScrub.class);
  private static final Duration TICK = Duration.ofMillis(200);
  private static final Duration CATALOG_PATIENCE = Duration.ofSeconds(5);
  private static final long BYTES_A_SECOND = 2 << 20;

  /** How often it lists the store, and the least time from one round's start to the next's. */
  private static final Duration LOOK = Duration.ofMinutes(1);

  /** How many marked files a look reads again, to see whether they have been put back. */
  private static final int RETRIES = 4;

  private record Listed(int table, ColdFile file) {}

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final ColdStore store;
  private final ColdDuty duty;
  private final ColdReader reader;
  private final Deque<Listed> suspects = new ArrayDeque<>();
  private final Deque<Listed> round = new ArrayDeque<>();
  private Deadline nextLook;

  private ColdScrub(Catalog catalog, Scheduler scheduler, ColdStore store, ColdDuty duty) {
    this.catalog = catalog;
    this.scheduler = scheduler.forRequests();
    this.store = store;
    this.duty = duty;
    reader = new ColdReader(store);
    nextLook = scheduler.deadline(LOOK);
  }

  public static void start(Catalog catalog, Scheduler scheduler, ColdStore store, ColdDuty duty) {
    RetryingTask.repeat(
        scheduler,
        "scrubbing the cold store",
        TICK,
        new ColdScrub(catalog, scheduler, store, duty)::step);
  }

  private void step() {
    if (nextLook.hasPassed()) {
      if (duty.isOnDuty()) {
        look();
      } else {
        suspects.clear();
        round.clear();
      }
      nextLook = scheduler.deadline(LOOK);
    }
    Deque<Listed> due = suspects.isEmpty() ? round : suspects;
    if (due.isEmpty()) {
      scheduler.sleep(nextLook.remaining());
    } else {
      Listed next = due.remove();
      check(next);
      scheduler.sleep(Duration.ofSeconds(next.file.bytes()).dividedBy(BYTES_A_SECOND));
    }
  }

  /** A round may take days, so a file that has gone or may have come back does not wait for it. */
  private void look() {
    List<Listed> files = new ArrayList<>();
    for (Table table : catalog.state().tables().values()) {
      table.history().files().forEach(file -> files.add(new Listed(table.id(), file)));
    }
    // In a fixed order, a node that restarts often would never reach the last files.
    Collections.shuffle(files, scheduler.random());
    String prefix = ColdName.prefix(catalog.state().clusterId());
    Set<String> stored =
        new HashSet<>(
            files.isEmpty() ? List.of() : duty.attempt("scrub", () -> store.list(prefix)));
    suspects.clear();
    files.stream()
        .filter(it -> !it.file.damaged() && !stored.contains(it.file.name()))
        .forEach(suspects::add);
    files.stream()
        .filter(it -> it.file.damaged() && stored.contains(it.file.name()))
        .limit(RETRIES)
        .forEach(suspects::add);
    if (round.isEmpty()) {
      round.addAll(files);
    }
  }

  private void check(Listed listed) {
    String fault = duty.attempt("scrub", () -> fault(listed.file)).orElse(null);
    boolean damaged = fault != null;
    if (isMarked(listed, !damaged)) {
      catalog.submit(
          new Command.MarkColdFile(listed.table, listed.file.name(), damaged),
          scheduler.deadline(CATALOG_PATIENCE));
      if (!damaged) {
        LOG.info("the cold file {} is whole again", listed.file.name());
      } else if (isMarked(listed, true)) {
        LOG.error("{}; put back a good copy of it", fault);
      }
    }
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

  /** False either way for a file that has since been truncated, rewritten or purged. */
  private boolean isMarked(Listed listed, boolean damaged) {
    Table table = catalog.state().tables().get(listed.table);
    return table != null
        && table
            .history()
            .files()
            .anyMatch(file -> file.name().equals(listed.file.name()) && file.damaged() == damaged);
  }
}
