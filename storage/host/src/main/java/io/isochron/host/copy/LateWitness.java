package io.isochron.host.copy;

import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.RetryingTask;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one copy from dropping history that was archived while the copy that should have checked it
 * was away, until this one has compared the files with its own versions. Thread-safe.
 */
final class LateWitness {
  private static final Logger LOG = LoggerFactory.getLogger(LateWitness.class);
  private static final Duration RETRY = Duration.ofSeconds(10);
  private static final Duration RETRY_OF_DIFFERENCE = Duration.ofHours(1);

  private final HostServices context;
  private final CopyId id;
  private final CopySlot slot;
  private final Runnable onConfirmed;
  private final RetryingTask comparing;
  private volatile long confirmedThrough;

  LateWitness(HostServices context, CopyId id, CopySlot slot, Runnable onConfirmed) {
    this.context = context;
    this.id = id;
    this.slot = slot;
    this.onConfirmed = onConfirmed;
    comparing =
        new RetryingTask(
            context.scheduler(), "comparing cold files with copy " + id, this::compareNext);
  }

  /** Whether versions that ended between two deltas are in cold files on one engine's word. */
  static boolean hasUnwitnessed(Table table, long after, long through) {
    return table.history().cold().stream()
        .filter(ColdRange::unwitnessed)
        .anyMatch(it -> Math.max(after, settled(table, it)) < Math.min(through, it.through()));
  }

  /** How much history the copy may drop for now. Starts any comparison that would allow more. */
  long droppable(Table table, Copy copy) {
    long wanted = table.droppable(id.shard());
    ColdRange due = due(table, copy);
    if (due == null) {
      return wanted;
    }
    comparing.wake();
    return Math.min(wanted, settled(table, due));
  }

  private @Nullable ColdRange due(Table table, Copy copy) {
    long known = Math.max(confirmedThrough, copy.historyFloor());
    return table.history().cold().stream()
        .filter(range -> range.unwitnessed() && range.through() > known)
        .filter(range -> Math.max(known, settled(table, range)) < table.droppable(id.shard()))
        .findFirst()
        .orElse(null);
  }

  private static long settled(Table table, ColdRange range) {
    return Math.max(range.after(), table.history().oldestStored());
  }

  private void compareNext() {
    try {
      if (context.rounds().compareInTurn(this::compare)) {
        onConfirmed.run();
      }
    } catch (IsochronException e) {
      LOG.warn("copy {} keeps its archived history for now: {}", id, e.getMessage());
      context.scheduler().sleep(e.state() == SqlState.DAMAGED ? RETRY_OF_DIFFERENCE : RETRY);
      comparing.wake();
    }
  }

  /** A copy that has yet to apply the range is asked again after its next checkpoint. */
  private boolean compare() {
    Table table = context.tableIfPlacedHere(id);
    try (CopyHandle handle = slot.tryAcquire()) {
      if (table == null || handle == null) {
        return false;
      }
      ColdRange range = due(table, handle.copy());
      if (range == null
          || handle.copy().applied() < table.shards().get(id.shard()).neededFor(range.through())) {
        return false;
      }
      long first = Math.max(settled(table, range), handle.copy().historyFloor());
      Scan scan = Scan.ended(first, range.through(), table.everyValueId());
      try (BatchCursor versions = handle.copy().scan(scan)) {
        context.coldCheck().confirm(id, scan, range, versions);
      }
      confirmedThrough = range.through();
      return true;
    }
  }
}
