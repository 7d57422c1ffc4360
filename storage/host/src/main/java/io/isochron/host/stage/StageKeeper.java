package io.isochron.host.stage;

import io.isochron.catalog.state.Change;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/**
 * Gets each pending stage of one copy here, however far behind its engine is, so that lookups see
 * through to the latest delta; and onto this disk, which replaces a lost sealer.
 *
 * <p>A large stage is left to its sealers' disks for as long as those seem sound. Usually the
 * copy's own checkpoint comes first, and it is never written here.
 */
public final class StageKeeper {
  private static final Duration RECHECK = Duration.ofSeconds(1);

  private final Scheduler scheduler;
  private final StageFetcher fetcher;
  private final CopyId id;
  private final LongFunction<List<Change>> pendingAfter;
  private final RetryingTask task;
  private final AtomicBoolean recheckDue = new AtomicBoolean();

  /** The last change that has been seen to. */
  private long seen;

  private final List<Change> leftToSealers = new ArrayList<>();
  private final Predicate<Change> needsStage;

  /**
   * @param pendingAfter the shard's pending changes after a delta
   * @param needsStage whether the copy has a change on no disk of its own, and could get it from a
   *     stage
   */
  public StageKeeper(
      Scheduler scheduler,
      StageFetcher fetcher,
      CopyId id,
      LongFunction<List<Change>> pendingAfter,
      Predicate<Change> needsStage) {
    this.scheduler = scheduler;
    this.fetcher = fetcher;
    this.id = id;
    this.pendingAfter = pendingAfter;
    this.needsStage = needsStage;
    task = new RetryingTask(scheduler, "staging for copy " + id, this::keep);
  }

  public void wake() {
    task.wake();
  }

  private void keep() {
    leftToSealers.removeIf(needsStage.negate());
    for (Iterator<Change> left = leftToSealers.iterator(); left.hasNext(); ) {
      Change change = left.next();
      if (!fetcher.isSafeElsewhere(change)) {
        fetcher.secure(id, change);
        left.remove();
      }
    }
    for (Change change : pendingAfter.apply(seen)) {
      if (needsStage.test(change) && fetcher.isSafeElsewhere(change)) {
        fetcher.prefetch(id, change);
        leftToSealers.add(change);
      } else if (needsStage.test(change)) {
        fetcher.secure(id, change);
      }
      seen = change.delta();
    }
    if (!leftToSealers.isEmpty() && !recheckDue.getAndSet(true)) {
      scheduler.after(
          RECHECK,
          () -> {
            recheckDue.set(false);
            wake();
          });
    }
  }
}
