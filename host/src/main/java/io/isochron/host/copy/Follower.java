package io.isochron.host.copy;

import static io.isochron.core.error.Invariants.invariant;
import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.run.Chore;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.Signal;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.host.stage.ShardStage;
import io.isochron.protocol.HealthCalls;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One copy's apply loop. Each turn compares what the copy holds with what the catalog says, and
 * takes one step toward it, so no lost message or crash can leave it stuck.
 */
final class Follower {
  private static final Logger LOG = LoggerFactory.getLogger(Follower.class);

  /** A copy that is this busy does not wait for its turn to checkpoint, and so to merge. */
  private static final int SMALL_CHANGES_A_CHECKPOINT = 256;

  final CopySlot slot;
  final Upkeep upkeep;
  private final CopyContext context;
  private final CopyId id;
  private final Signal advanced;
  private final Runnable onPurged;
  private final Chore applying;
  private final Chore securing;

  /** The last pending change whose stage is known to be on this node's disk. */
  private long secured;

  private long smallChanges;

  Follower(CopyContext context, CopyId id, Signal advanced, Runnable onPurged) {
    this.context = context;
    this.id = id;
    this.advanced = advanced;
    this.onPurged = onPurged;
    applying = new Chore(context.scheduler(), "copy " + id, this::follow);
    securing = new Chore(context.scheduler(), "staging for copy " + id, this::secureStages);
    slot = new CopySlot(id, applying::wake);
    upkeep = new Upkeep(context, id, slot);
  }

  void wake() {
    applying.wake();
    securing.wake();
  }

  /** As its slot reports, but counting what the redo log would bring back as durable too. */
  HealthCalls.CopyReport report() {
    HealthCalls.CopyReport own = slot.report();
    long durable = Math.min(own.applied(), context.redo().reachFrom(id, own.durable()));
    return new HealthCalls.CopyReport(own.condition(), own.applied(), durable);
  }

  private void follow() {
    boolean moved = true;
    while (moved) {
      Table table = context.tableIfPlacedHere(id);
      moved = table == null ? drop() : step(table, table.shards().get(id.shard()));
      advanced.raise();
    }
  }

  /** Returns false if there was nothing to do. */
  private boolean step(Table table, Shard shard) {
    HealthCalls.CopyReport now = slot.report();
    switch (now.condition()) {
      case OPENING -> open(shard);
      case FENCED, REBUILDING ->
          upkeep.excluding(
              () ->
                  slot.serve(
                      context
                          .rebuilds()
                          .rebuild(id, now.condition(), () -> context.tableIfPlacedHere(id))));
      case SERVING -> {
        Change logged =
            now.applied() < shard.released() ? context.redo().after(id, now.applied()) : null;
        if (logged != null) {
          applyCarried(table, logged);
        } else if (now.applied() < shard.released()) {
          LOG.info(
              "copy {} is at delta {}, and the stages up to {} are gone",
              id,
              now.applied(),
              shard.released());
          slot.withdraw(HealthCalls.Condition.REBUILDING);
        } else if (now.applied() < shard.lastChange()) {
          apply(table, now.applied(), shard.between(now.applied(), Long.MAX_VALUE).getFirst());
        } else {
          return false;
        }
      }
    }
    return true;
  }

  private void open(Shard shard) {
    if (context.rebuilds().wasFenced(id)) {
      slot.withdraw(HealthCalls.Condition.FENCED);
      return;
    }
    upkeep.excluding(
        () -> {
          try {
            Copy copy =
                context.scheduler().call(Scheduler.Pool.WRITE, () -> context.engine().open(id));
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
    upkeep.soon();
  }

  private void apply(Table table, long applied, Change change) {
    invariant(change.previous() == applied, "a copy applies each change of its shard, in order");
    context.throttle().pass(change.manifest().rows());
    if (change.rows() == null) {
      ShardStage stage = context.fetcher().complete(id, change);
      apply(table, change, () -> context.merge().open(stage, change.manifest()));
      stage.uncache();
      context.rush().applied(change.manifest().bytes());
      upkeep.soon();
    } else {
      applyCarried(table, change);
      if (!context.redo().offer(id, change) || ++smallChanges % SMALL_CHANGES_A_CHECKPOINT == 0) {
        upkeep.soon();
      }
    }
  }

  private void applyCarried(Table table, Change change) {
    PackedBatch rows = PackedBatch.wrap(new ByteSource(requireNonNull(change.rows())));
    apply(table, change, () -> BatchCursor.of(List.of(rows.unpack())));
  }

  private void apply(Table table, Change change, Supplier<BatchCursor> rows) {
    context
        .scheduler()
        .run(
            Scheduler.Pool.WRITE,
            () -> {
              try (CopyHandle handle = slot.acquire();
                  BatchCursor changes = rows.get()) {
                try {
                  handle.copy().apply(change.delta(), table.schemaAt(change.delta()), changes);
                } catch (IsochronException e) {
                  IsochronException failure = handle.screen(e);
                  slot.withdraw(handle, HealthCalls.Condition.OPENING);
                  throw failure;
                }
              }
            });
  }

  /**
   * Gets every pending stage onto this disk, however far behind the engine is. That replaces a lost
   * sealer, and lets lookups see through to the latest delta.
   */
  private void secureStages() {
    Table table = context.tableIfPlacedHere(id);
    if (table != null) {
      long from = Math.max(secured, slot.report().durable());
      for (Change change : table.shards().get(id.shard()).between(from, Long.MAX_VALUE)) {
        if (change.rows() == null) {
          context.fetcher().secure(id, change);
        }
        secured = change.delta();
      }
    }
  }

  private boolean drop() {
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
