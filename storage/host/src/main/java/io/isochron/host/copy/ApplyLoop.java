package io.isochron.host.copy;

import static io.isochron.core.error.Invariants.invariant;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Milestones;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.Signal;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.host.follow.Deletions;
import io.isochron.host.stage.ShardStage;
import io.isochron.host.stage.StageKeeper;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.HistoryHolds;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One copy's apply loop. Each turn compares what the copy holds with what the catalog says, and
 * takes one step toward it, so no lost message or crash can leave it stuck.
 */
final class ApplyLoop {
  private static final Logger LOG = LoggerFactory.getLogger(ApplyLoop.class);

  /** Between two readings of a fenced copy's files: this long, and so many times the last. */
  private static final Duration LOOK_PAUSE = Duration.ofSeconds(30);

  private static final int LOOK_DUTY = 20;

  /** With every catalog member up, an entry is settled well within this. */
  private static final Duration SETTLING = Duration.ofSeconds(1);

  final CopySlot slot;
  final Upkeep upkeep;
  private final HostServices context;
  private final CopyId id;
  private final Signal advanced;
  private final Runnable onPurged;
  private final RetryingTask applying;
  private final StageKeeper keeper;
  private final SmallChanges small;
  private final MissingHistory missing;
  private final Completion completion;
  private Deadline nextLook;
  private boolean hasNotedDispute;

  /** Whether the copy that is to be rebuilt has applied nothing. */
  private boolean isEmpty;

  private HistoryHolds.@Nullable Held held;

  /** From the change that the copy was last rebuilt as of, to the delta before the shard's next. */
  private record Lull(long lastChange, long through) {}

  private Lull lull = new Lull(0, 0);

  /** The index at which the copy was first found not to be placed here, or 0 while it is. */
  private long unplacedAt;

  private final Runnable wakeLoop = this::wake;

  ApplyLoop(HostServices context, CopyId id, Signal advanced, Runnable onPurged) {
    this.context = context;
    this.id = id;
    this.advanced = advanced;
    this.onPurged = onPurged;
    applying = new RetryingTask(context.scheduler(), "copy " + id, this::follow);
    keeper =
        new StageKeeper(
            context.scheduler(), context.fetcher(), id, this::pendingAfter, this::needsStage);
    slot = new CopySlot(id, applying::wake);
    nextLook = context.scheduler().deadline(Duration.ZERO);
    upkeep = new Upkeep(context, id, slot);
    missing = new MissingHistory(context, id, slot, upkeep, applying::wake);
    completion = new Completion(context, id, slot, upkeep, applying::wake);
    small = new SmallChanges(context, id, slot, upkeep);
  }

  void wake() {
    applying.wake();
    keeper.wake();
  }

  /** As its slot reports, but counting what the redo log would bring back as durable too. */
  HealthCalls.CopyReport report() {
    // The mark comes before such a copy serves, and may go just before it stops.
    boolean wasProvisional = context.rebuilds().isProvisional(id);
    HealthCalls.CopyReport own = slot.report();
    boolean isLatestOnly =
        own.condition() == HealthCalls.Condition.SERVING
            && (wasProvisional || context.rebuilds().isProvisional(id));
    long durable = Math.min(own.applied(), context.redo().reachFrom(id, own.durable()));
    return new HealthCalls.CopyReport(
        isLatestOnly ? HealthCalls.Condition.LATEST_ONLY : own.condition(), own.applied(), durable);
  }

  /** The error that keeps this copy from moving, if any. */
  Optional<String> holdUp() {
    return applying.failure().map(why -> "copy %s is stuck: %s".formatted(id, why));
  }

  private void follow() {
    try {
      boolean moved = true;
      while (moved) {
        Table table = context.tableIfPlacedHere(id);
        moved = table == null ? drop() : step(table, table.shards().get(id.shard()));
        advanced.raise();
      }
    } finally {
      replaceHold(null);
    }
  }

  /**
   * A copy that needs a peer keeps the history that follows until it is level, or fails. Else a
   * rebuild that outlasts the stages and a retention policy would have to begin again, for ever.
   */
  private void holdHistoryFrom(long delta) {
    replaceHold(context.sources().hold(id, delta));
  }

  private void replaceHold(HistoryHolds.@Nullable Held next) {
    if (held != null) {
      held.close();
    }
    held = next;
  }

  /** Returns false if there was nothing to do. */
  private boolean step(Table table, Shard shard) {
    unplacedAt = 0;
    HealthCalls.CopyReport now = slot.report();
    switch (now.condition()) {
      case OPENING -> open(table, shard);
      case FENCED, REBUILDING -> {
        noteDispute();
        holdHistoryFrom(shard.released());
        upkeep.excluding(() -> rebuild(now.condition()));
      }
      case SERVING, LATEST_ONLY -> {
        if (held != null || now.applied() < shard.released()) {
          holdHistoryFrom(now.applied());
        }
        completion.beginIfDue();
        long unstaged =
            Math.max(shard.released(), shard.neededFor(context.catalog().state().lastRecovery()));
        if (now.applied() < unstaged && small.redo(table, now.applied())) {
          return true;
        } else if (now.applied() < shard.released()) {
          catchUp(now.applied());
        } else if (now.applied() < shard.lastChange()) {
          advance(table, now.applied(), shard.between(now.applied(), Long.MAX_VALUE));
        } else {
          return !context.rebuilds().isProvisional(id) && missing.fetch();
        }
      }
    }
    return true;
  }

  /** Gateways may have cached a disputed copy's answers until the moment that it was fenced. */
  private void noteDispute() {
    if (!hasNotedDispute && context.rebuilds().isDisputed(id)) {
      context.catalog().submit(new Command.NoteFence(), context.scheduler().deadline(SETTLING));
      hasNotedDispute = true;
    }
  }

  private void rebuild(HealthCalls.Condition reason) {
    try {
      slot.serve(context.rebuilds().rebuild(id, reason, isEmpty, this::tableToRebuild));
      hasNotedDispute = false;
      isEmpty = false;
      upkeep.soon();
    } catch (IsochronException e) {
      if (e.state() != SqlState.UNAVAILABLE || !isWholeAfterAll()) {
        throw e;
      }
      slot.withdraw(HealthCalls.Condition.OPENING);
    }
  }

  private @Nullable Table tableToRebuild() {
    long known = context.catalog().state().lastDelta();
    Table table = context.tableToApply(id);
    if (table != null) {
      Shard shard = table.shards().get(id.shard());
      long through = shard.pending().isEmpty() ? known : shard.pending().getFirst().delta() - 1;
      lull = new Lull(shard.released(), Math.max(shard.released(), through));
    }
    return table;
  }

  /** With no peer to rebuild from, these files may be all that is left of the shard. */
  private boolean isWholeAfterAll() {
    if (!nextLook.hasPassed()) {
      return false;
    }
    Scheduler scheduler = context.scheduler();
    long began = scheduler.nanoTime();
    try {
      return context.rebuilds().unfenceIfWhole(id);
    } finally {
      nextLook =
          scheduler.deadline(LOOK_PAUSE.plusNanos(LOOK_DUTY * (scheduler.nanoTime() - began)));
    }
  }

  /** The stages that follow the applied delta are gone. */
  private void catchUp(long applied) {
    // The history of a lull may have expired, and the copy needs none of it.
    long level = applied > 0 && applied == lull.lastChange ? lull.through : applied;
    if (!new CatchUp(context, id, slot, upkeep).from(level)) {
      LOG.info("copy {} is at delta {}, and has to be rebuilt", id, applied);
      isEmpty = applied == 0;
      slot.withdraw(HealthCalls.Condition.REBUILDING);
    }
  }

  private void open(Table table, Shard shard) {
    if (context.rebuilds().wasFenced(id)) {
      slot.withdraw(HealthCalls.Condition.FENCED);
      return;
    }
    upkeep.excluding(
        () -> {
          try {
            // A new copy opens in no time, and must not wait behind other tables' applies.
            Scheduler.Pool pool =
                shard.released() == 0 ? Scheduler.Pool.SYNC : Scheduler.Pool.WRITE;
            Copy copy = context.scheduler().call(pool, () -> openWithIndexes(table));
            long held = copy.applied();
            invariant(
                held <= shard.released() || shard.neededFor(held) == held,
                "copy %s holds delta %d, which the catalog does not know; empty this node's data folder"
                    .formatted(id, held));
            slot.serve(copy);
          } catch (IsochronException e) {
            if (e.state() != SqlState.DAMAGED) {
              throw e;
            }
            LOG.error("copy {} is fenced: {}", id, e.getMessage());
            slot.withdraw(HealthCalls.Condition.FENCED);
          }
        });
    // The upkeep for an index that came meanwhile has found no copy to build it in.
    Table latest = context.tableIfPlacedHere(id);
    if (latest != null && !latest.indexes().equals(table.indexes())) {
      upkeep.now();
    }
    if (shard.lastChange() > 0) {
      upkeep.soon();
    }
  }

  /** An index that missed an apply would have to catch up by a scan. */
  private Copy openWithIndexes(Table table) {
    Copy copy = context.engine().open(id);
    try {
      if (!table.indexes().isEmpty()) {
        copy.keepIndexes(table.schema(), table.indexKeys());
      }
      return copy;
    } catch (IsochronException e) {
      copy.close();
      throw e;
    }
  }

  /** A stage may have been lost on all its disks, while a peer's engine has its rows. */
  private void advance(Table table, long applied, List<Change> pending) {
    context.followed().extend();
    try {
      apply(table, applied, pending);
    } catch (IsochronException noStage) {
      HealthCalls.CopyReport now = slot.report();
      if (noStage.state() != SqlState.UNAVAILABLE
          || now.condition() != HealthCalls.Condition.SERVING
          || now.applied() != applied) {
        throw noStage;
      }
      try {
        new CatchUp(context, id, slot, upkeep).over(table, pending.getFirst());
      } catch (IsochronException e) {
        throw e.state().error(noStage.getMessage() + ", and " + e.getMessage(), e);
      }
    }
  }

  private void apply(Table table, long applied, List<Change> pending) {
    Change change = pending.getFirst();
    invariant(change.previous() == applied, "a copy applies each change of its shard, in order");
    if (change.isSmall()
        && context
            .rounds()
            .inTurn(
                context.sources().hasQueue(),
                waited -> waited ? applySmallAfter(applied) : small.applyFirstOf(table, pending))) {
      return;
    }
    CompletableFuture<Done> noted =
        context
            .scheduler()
            .spawn(Futures.asSupplier(() -> context.followed().confirm(change.delta())));
    context.throttle().pass(change.manifest().rows());
    ShardStage stage = context.fetcher().complete(id, change);
    upkeep.owe(change.manifest().bytes());
    Runnable apply = () -> applyStage(table, change, stage, noted);
    context
        .pacer()
        .writes()
        .whileApplying(
            change.manifest().bytes(),
            () -> context.merge().whenThereIsRoom(change.manifest(), apply));
    Milestones.note(Milestones.Step.APPLIED, context.scheduler());
    stage.uncache();
    upkeep.soon();
  }

  /** As {@link SmallChanges#applyFirstOf}, with what is pending now. True if that is all gone. */
  private boolean applySmallAfter(long applied) {
    Table table = context.tableToApply(id);
    if (table == null) {
      return true;
    }
    Shard shard = table.shards().get(id.shard());
    return applied < shard.released()
        || small.applyFirstOf(table, shard.between(applied, Long.MAX_VALUE));
  }

  /** The engine works while the disk notes the delta, but cannot finish before it has. */
  private void applyStage(
      Table table, Change change, ShardStage stage, CompletableFuture<Done> noted) {
    context
        .scheduler()
        .run(
            Scheduler.Pool.WRITE,
            () -> {
              try (BatchCursor rows =
                  context
                      .merge()
                      .open(stage, change.manifest(), table.columnsMadeBy(change.delta()))
                      .beforeEnd(() -> Futures.join(noted))) {
                slot.change(
                    copy -> copy.apply(change.delta(), table.schemaAt(change.delta()), rows));
              }
            });
  }

  private List<Change> pendingAfter(long delta) {
    Table table = context.tableIfPlacedHere(id);
    return table == null
        ? List.of()
        : table.shards().get(id.shard()).between(delta, Long.MAX_VALUE);
  }

  /** The redo log has a small change once it is applied, and its stage may be gone by then. */
  private boolean needsStage(Change change) {
    Table table = context.tableIfPlacedHere(id);
    HealthCalls.CopyReport now = slot.report();
    return table != null
        && change.rows() == null
        && change.delta() > table.shards().get(id.shard()).released()
        && change.delta() > (change.isSmall() ? now.applied() : now.durable());
  }

  private boolean drop() {
    Deletions deletions = context.deletions();
    CatalogState state = context.catalog().state();
    if (state.tables().containsKey(id.table()) || state.isPurged(id.table())) {
      unplacedAt = unplacedAt == 0 ? state.index() : unplacedAt;
      boolean isSettled =
          deletions.awaitSettled(unplacedAt, context.scheduler().deadline(SETTLING));
      if (context.tableIfPlacedHere(id) != null) {
        return true;
      }
      if (!isSettled) {
        upkeep.checkpoint(); // The redo log will not keep its last changes for as long.
        slot.withdraw(HealthCalls.Condition.OPENING);
        deletions.whenSettled(unplacedAt, wakeLoop);
        return false;
      }
      deletions.noteDeletion(unplacedAt);
    }
    slot.withdraw(HealthCalls.Condition.OPENING);
    upkeep.excluding(
        () ->
            context.scheduler().run(Scheduler.Pool.BACKGROUND, () -> context.rebuilds().drop(id)));
    if (!context.catalog().state().tables().containsKey(id.table())) {
      onPurged.run();
    }
    return false;
  }
}
