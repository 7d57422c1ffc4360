package io.isochron.host.copy;

import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.nodeapi.HealthCalls;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds a copy that lacks versions which the catalog expects in the engines. It may if its node
 * did not wait for the member that the catalog was recovered from. The copy is right as far as it
 * goes, so it serves until a peer has them. For the copy's apply loop alone.
 */
final class MissingHistory {
  private static final Logger LOG = LoggerFactory.getLogger(MissingHistory.class);

  /** Between two tries: this long, and so many times as long as the last kept it from serving. */
  private static final Duration PAUSE = Duration.ofSeconds(10);

  private static final int DUTY = 20;

  private final HostServices context;
  private final Scheduler scheduler;
  private final CopyId id;
  private final CopySlot slot;
  private final Upkeep upkeep;
  private final Runnable wakeLoop;
  private Deadline nextTry;

  MissingHistory(HostServices context, CopyId id, CopySlot slot, Upkeep upkeep, Runnable wakeLoop) {
    this.context = context;
    this.id = id;
    this.slot = slot;
    this.upkeep = upkeep;
    this.wakeLoop = wakeLoop;
    scheduler = context.scheduler();
    nextTry = scheduler.deadline(Duration.ZERO);
  }

  /** Blocks. Returns false if it has left the copy as it was. */
  boolean fetch() {
    if (!nextTry.hasPassed() || !withdrawIfCurable()) {
      return false;
    }
    long began = scheduler.nanoTime();
    try {
      upkeep.excluding(
          () ->
              slot.serve(
                  context
                      .rebuilds()
                      .rebuild(
                          id,
                          HealthCalls.Condition.REBUILDING,
                          false,
                          () -> context.tableToApply(id))));
      upkeep.soon();
    } catch (IsochronException e) {
      LOG.warn("copy {} goes on without its older versions for now: {}", id, e.getMessage());
      slot.withdraw(HealthCalls.Condition.OPENING);
      tryAgainAfter(PAUSE.plusNanos(DUTY * (scheduler.nanoTime() - began)));
    }
    return true;
  }

  private boolean withdrawIfCurable() {
    try (CopyHandle handle = slot.tryAcquire()) {
      if (handle == null) {
        return false;
      }
      long floor = handle.copy().historyFloor(); // First, since it follows the table's.
      Table table = context.tableIfPlacedHere(id);
      if (table == null || floor <= table.history().keptHot()) {
        return false;
      }
      if (!canBeRebuilt(table)) {
        tryAgainAfter(PAUSE);
        return false;
      }
      return slot.withdraw(handle, HealthCalls.Condition.REBUILDING);
    }
  }

  /** A rebuild ends at the last release, and a change from before a recovery may have no stage. */
  private boolean canBeRebuilt(Table table) {
    Shard shard = table.shards().get(id.shard());
    if (shard.released() < shard.neededFor(context.catalog().state().lastRecovery())) {
      return false;
    }
    Scan all = Scan.history(table.droppable(id.shard()), shard.released(), table.everyValueId());
    try {
      context.sources().scan(id, all, Sources.USUAL, Duration.ZERO, (_, _) -> Done.DONE);
      return true;
    } catch (IsochronException e) {
      LOG.debug("no peer has the older versions of copy {}: {}", id, e.getMessage());
      return false;
    }
  }

  private void tryAgainAfter(Duration pause) {
    nextTry = scheduler.deadline(pause);
    scheduler.after(pause, wakeLoop);
  }
}
