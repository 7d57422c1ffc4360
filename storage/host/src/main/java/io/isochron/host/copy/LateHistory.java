package io.isochron.host.copy;

import io.isochron.catalog.state.Table;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Deadline;
import io.isochron.engine.CopyId;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the history of a copy that was built without it. The copy serves meanwhile, but applies
 * nothing, and is then replaced by a whole one at the same delta. For its apply loop alone.
 */
final class LateHistory {
  private static final Logger LOG = LoggerFactory.getLogger(LateHistory.class);
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(5);

  /** Its own changes and other copies' rebuilds go first for this long. They may never end. */
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final HostServices context;
  private final CopyId id;
  private final CopySlot slot;
  private final Upkeep upkeep;
  private final Runnable wakeLoop;
  private final AtomicBoolean isResting = new AtomicBoolean();
  private @Nullable Deadline overdue;

  LateHistory(HostServices context, CopyId id, CopySlot slot, Upkeep upkeep, Runnable wakeLoop) {
    this.context = context;
    this.id = id;
    this.slot = slot;
    this.upkeep = upkeep;
    this.wakeLoop = wakeLoop;
  }

  /** Blocks. Returns false if it has left the copy as it was. */
  boolean fetch(boolean isLevel) {
    if (isResting.get()) {
      return false;
    }
    if (overdue == null) {
      overdue = context.scheduler().deadline(PATIENCE);
    }
    if (!isLevel && !overdue.hasPassed()) {
      return false;
    }
    boolean ran =
        context.sources().inSpareTurn(overdue.hasPassed(), () -> upkeep.excluding(this::replace));
    if (!ran) {
      rest(BETWEEN_LOOKS);
    }
    return ran;
  }

  private void replace() {
    Table table = context.tableToApply(id);
    try (CopyHandle partial = slot.tryAcquire()) {
      if (table == null || partial == null) {
        return;
      }
      slot.replace(partial, context.rebuilds().withHistory(id, table, partial.copy().applied()));
      overdue = null;
      upkeep.soon();
    } catch (IsochronException e) {
      LOG.warn("copy {} goes on without its history for now: {}", id, e.getMessage());
      slot.reopen();
      rest(AFTER_FAILURE);
    }
  }

  private void rest(Duration pause) {
    isResting.set(true);
    context
        .scheduler()
        .after(
            pause,
            () -> {
              isResting.set(false);
              wakeLoop.run();
            });
  }
}
