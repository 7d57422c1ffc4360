package io.isochron.coordinator.history;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.Age;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaGaps;
import io.isochron.catalog.state.NamedConsumer;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import io.isochron.catalog.state.TaggedDeltas;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Backoff;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.nodeapi.Peers;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out each table's {@code retain_history} and {@code hot_history}, and tidies cold files.
 */
public final class Policies {
  private static final Logger LOG = LoggerFactory.getLogger(Policies.class);
  private static final Duration TICK = Duration.ofSeconds(2);
  private static final Duration MAX_WAIT = Duration.ofSeconds(10);

  /** A move waits until it would take one part in this many of what stays hot. */
  private static final int LEAST_SHARE = 4;

  /** The same for a move that is to free the versions between tags. */
  private static final int LEAST_SHARE_FOR_TAGS = 64;

  /** How long one table's cold files are compacted before the next table has its turn. */
  private static final Duration TURN = Duration.ofSeconds(10);

  /** At this, a policy works on a piece for each engine node. */
  private static final int MOST_HASTE = 3;

  /** A rewrite that meets a damaged file would meet it again, after all the same work. */
  private static final Duration AFTER_DAMAGE = Duration.ofDays(1);

  private final Scheduler scheduler;
  private final Catalog catalog;
  private final ElapsedTime elapsed;
  private final Archiver archiver;
  private final ColdCompactor compactor;
  private final BooleanSupplier isLeader;

  /** For the tables whose deltas have come nearly as fast as they moved, how much to hurry. */
  private final Map<Integer, Integer> haste = new HashMap<>();

  /** The tables whose last rewrite met a damaged file, which the scrub may take days to mark. */
  private final Map<Integer, Deadline> unrewritable = new HashMap<>();

  private record Rest(Backoff backoff, Deadline until) {}

  private Policies(Peers peers, InstantSource clock, BooleanSupplier isLeader) {
    scheduler = peers.scheduler();
    catalog = peers.catalog();
    elapsed = new ElapsedTime(clock, scheduler);
    archiver = new Archiver(peers);
    compactor = new ColdCompactor(archiver, PeriodSize.USUAL);
    this.isLeader = isLeader;
  }

  /**
   * Acts whenever this member leads. Truncating does not wait for the cold store, or for a move.
   */
  public static void start(Peers peers, InstantSource clock, BooleanSupplier isLeader) {
    Policies policies = new Policies(peers, clock, isLeader);
    RetryingTask.repeat(peers.scheduler(), "watching the time", TICK, policies.elapsed::observe);
    policies.forEachTable("truncating history", policies::truncate);
    Lingering.start(peers, isLeader, policies::neededByStandbys);
    policies.forEachTable("archiving history", policies.restingAfterFailures(policies::archive));
    policies.forEachTable(
        "compacting cold history", policies.restingAfterFailures(policies::compact));
  }

  private void forEachTable(String what, Consumer<Table> action) {
    RetryingTask.repeat(scheduler, what, TICK, () -> visitTables(action));
  }

  /** One table's failure is thrown only once the others have had their turn. */
  private void visitTables(Consumer<Table> action) {
    IsochronException failure = null;
    for (int id : catalog.state().tables().keySet()) {
      Table table = catalog.state().tables().get(id);
      if (table != null && isLeader.getAsBoolean()) {
        try {
          action.accept(table);
        } catch (IsochronException e) {
          failure = e;
        }
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  private void truncate(Table table) {
    // A standby takes its floors from its primary.
    long floor = catalog.state().site().takesWrites() ? targetFloor(table) : 0;
    List<String> overdue = new ArrayList<>();
    CatalogState state = catalog.state();
    for (NamedConsumer consumer : state.consumers().values()) {
      if (floor > table.floor()
          && consumer.needsBefore(state, table, floor)
          && consumer.passedBy(state).isEmpty()) {
        if (isOverdue(consumer)) {
          overdue.add(consumer.name());
        } else {
          floor = consumer.oldestNeeded();
        }
      }
    }
    if (floor > table.floor()) {
      archiver.submit(
          new Command.RaiseFloor(table.id(), floor, table.history().retainFor(), overdue));
    }
    // A tag may also go with a write that rolls back.
    if (TaggedDeltas.belowFloor(catalog.state(), table).size() < table.history().tagged().size()) {
      archiver.submit(new Command.LetGo(table.id(), 0));
    }
  }

  private boolean isOverdue(NamedConsumer consumer) {
    return deltaAgo(consumer.maxLag()) > consumer.oldestNeeded() && !isNew(consumer);
  }

  /** The oldest delta of a table that has to stay stored for a standby. */
  private long neededByStandbys(int id) {
    CatalogState state = catalog.state();
    Table table = state.tables().get(id);
    return state.consumers().values().stream()
        .filter(it -> table != null && state.site().upstream() == null && it.keepsStored(table))
        .filter(it -> !isOverdue(it))
        .mapToLong(NamedConsumer::oldestNeeded)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** A consumer that begins far back has as long as its bound to catch up. */
  private boolean isNew(NamedConsumer consumer) {
    return consumer.maxLag().unit() != null
        && consumer.createdAt().isAfter(elapsed.ago(consumer.maxLag()));
  }

  /** How far a table's floor should rise, but for its consumers. */
  private long targetFloor(Table table) {
    long floor = Math.min(deltaAgo(table.history().retainFor()), table.lastDelta());
    return floor <= table.floor()
        ? floor
        : Math.min(floor, TaggedDeltas.highestFloor(catalog.state(), table));
  }

  /** So that a table whose moves fail holds up neither the others nor the cluster. */
  private Consumer<Table> restingAfterFailures(Consumer<Table> move) {
    Map<Integer, Rest> resting = new HashMap<>();
    return table -> moveUnlessResting(table, move, resting);
  }

  private void moveUnlessResting(Table table, Consumer<Table> move, Map<Integer, Rest> resting) {
    Rest rest = resting.get(table.id());
    if (rest != null && !rest.until.hasPassed()) {
      return;
    }
    try {
      move.accept(table);
      resting.remove(table.id());
    } catch (IsochronException e) {
      Backoff backoff = rest != null ? rest.backoff : new Backoff(TICK, Duration.ofMinutes(10));
      Duration pause = backoff.next();
      resting.put(table.id(), new Rest(backoff, scheduler.deadline(pause)));
      LOG.warn(
          "the history of table {} did not move, and is tried again in {} s: {}",
          table.id(),
          pause.toSeconds(),
          e.getMessage());
    }
  }

  private void compact(Table table) {
    Deadline turn = scheduler.deadline(TURN);
    for (boolean more = true; more && !turn.hasPassed(); ) {
      more = rewrite(archiver.table(table.id()));
    }
  }

  /** An engine drops only all versions up to a delta, so those that old tags see must go cold. */
  private void archive(Table table) {
    TableHistory history = table.history();
    archive(table, Math.min(deltaAgo(history.hotFor()), table.lastDelta()), LEAST_SHARE);
    if (history.keptHot() < history.kept()) {
      archive(archiver.table(table.id()), history.kept(), LEAST_SHARE_FOR_TAGS);
    }
  }

  private void archive(Table table, long horizon, int leastShare) {
    DeltaGaps gaps = catalog.state().gaps();
    long hot = gaps.countUpTo(table.lastDelta()) - gaps.countUpTo(horizon);
    long overdue =
        gaps.countUpTo(horizon)
            - gaps.countUpTo(Math.max(table.history().oldestHot(), table.createdAt()));
    if (overdue > 0 && overdue >= hot / leastShare) {
      Deadline brief = scheduler.deadline(TICK);
      int level = haste.getOrDefault(table.id(), 0);
      long latest = catalog.state().lastDelta();
      archiver.archive(table.id(), horizon, pace().hastened(level));
      long come = brief.hasPassed() ? catalog.state().lastDelta() - latest : 0;
      int next =
          Math.clamp(level + (2 * come > overdue ? 1 : 5 * come < overdue ? -1 : 0), 0, MOST_HASTE);
      haste.compute(table.id(), (_, _) -> next == 0 ? null : next);
    }
  }

  /** Returns whether a rewrite was due, and did not fail. */
  private boolean rewrite(Table table) {
    unrewritable.values().removeIf(Deadline::hasPassed);
    if (unrewritable.containsKey(table.id()) || !isLeader.getAsBoolean()) {
      return false;
    }
    try {
      return compactor.step(table, pace());
    } catch (IsochronException e) {
      if (e.state() != SqlState.DAMAGED) {
        throw e;
      }
      unrewritable.put(table.id(), scheduler.deadline(AFTER_DAMAGE));
      LOG.warn(
          "the cold files of table {} are not rewritten for a day: {}", table.id(), e.getMessage());
      return false;
    }
  }

  private Pace pace() {
    return Pace.gentle(catalog.state(), MAX_WAIT, () -> !isLeader.getAsBoolean());
  }

  /** The delta that was the latest so long ago, or 0. */
  private long deltaAgo(@Nullable Age age) {
    if (age == null) {
      return 0;
    }
    CatalogState state = catalog.state();
    if (age.unit() == null) {
      return state.gaps().before(state.lastDelta(), age.amount());
    }
    Instant then = elapsed.ago(age);
    if (!then.isAfter(Instant.EPOCH)) {
      return 0;
    }
    return then.isBefore(state.stampedAt())
        ? catalog.deltaAt(then, scheduler.deadline(MAX_WAIT))
        : state.lastDelta();
  }
}
