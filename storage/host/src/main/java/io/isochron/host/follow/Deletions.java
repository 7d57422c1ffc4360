package io.isochron.host.follow;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.wire.Replicated;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Backoff;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.Signal;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says what this node may delete. The catalog may be recovered from any one voter's log, so data
 * goes only by a state that is <i>settled</i>: every voter has its entries. Then no such log names
 * data that is gone. Thread-safe; a question that gets no for an answer has the leader asked.
 */
public final class Deletions {
  private static final Logger LOG = LoggerFactory.getLogger(Deletions.class);
  private static final Duration FIRST_PAUSE = Duration.ofMillis(5);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(1);

  /** A voter that is only restarting, or a little behind, is back within this. */
  private static final Duration GRACE = Duration.ofMinutes(1);

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final FollowedLog followed;
  private final BooleanSupplier isShortOfRoom;
  private final RetryingTask settling;
  private final Signal advanced = new Signal();
  private volatile CatalogState settled = CatalogState.UNFORMED;

  /** Whether the last state was settled without a voter. For the settling task alone. */
  private boolean isHurried;

  // Guarded by this.
  private final Set<Runnable> waiting = new LinkedHashSet<>();
  private long wanted;
  private boolean isStarted;

  /**
   * Allows nothing that needs a settled state until it is started.
   *
   * @param isShortOfRoom whether this node must do without a voter that stays away. That voter's
   *     folder is then too old to recover from.
   */
  public Deletions(
      Catalog catalog, Scheduler scheduler, FollowedLog followed, BooleanSupplier isShortOfRoom) {
    this.catalog = catalog;
    this.scheduler = scheduler;
    this.followed = followed;
    this.isShortOfRoom = isShortOfRoom;
    settling = new RetryingTask(scheduler, "waiting for every catalog member", this::settle);
  }

  /** Call it once the copies hold no delta that a recovery has lost. */
  public void start() {
    synchronized (this) {
      isStarted = true;
    }
    settling.wake();
  }

  /** The latest settled state. It moves on only as far as somebody has wanted. */
  public CatalogState settled() {
    return settled;
  }

  /** Waits a while for the state of an index to be settled, and returns whether it is. */
  public boolean awaitSettled(long index, Deadline deadline) {
    want(index);
    return advanced.await(() -> settled.index() >= index, deadline);
  }

  /** Runs an action, which must not block, when more is settled, or at once if an index is. */
  public void whenSettled(long index, Runnable action) {
    synchronized (this) {
      if (settled.index() < index) {
        waiting.add(action);
        want(index);
        return;
      }
    }
    action.run();
  }

  /** Must precede each deletion of a copy, of old versions or of a cold file. Blocks. */
  public void noteDeletion(long settledIndex) {
    followed.noteDeletion(settledIndex);
  }

  /** Whether a table's rows may be erased. */
  public boolean isPurged(int table) {
    CatalogState state = catalog.state();
    return state.isPurged(table) && orWant(settled.isPurged(table), state);
  }

  /** Whether a table that this node once had is purged in that way, or was lost by a recovery. */
  public boolean isGone(int table) {
    CatalogState state = catalog.state();
    return !state.tables().containsKey(table) && (!state.isPurged(table) || isPurged(table));
  }

  /**
   * Whether what was staged for a write to some tables may be deleted.
   *
   * <p>Most stages need not wait, which keeps them from piling up while a voter is away. A write
   * that rolled back in the stretch in which it began has a commit in no log, and one that was
   * released is in the copies. But an earlier leader's log may commit a write that was open when it
   * lost the lead, as may a log that lacks a verdict on the second zone, and a purge releases what
   * no copy has applied.
   */
  public boolean isSpent(long write, Collection<Integer> tables) {
    CatalogState state = catalog.state();
    return state.isSpent(write)
        && (write >= state.lineage().termBeganAt() && tables.stream().noneMatch(state::isPurged)
            || orWant(settled.isSpent(write), state));
  }

  private boolean orWant(boolean isAllowed, CatalogState state) {
    if (!isAllowed) {
      want(state.index());
    }
    return isAllowed;
  }

  /** Has the state of an index settled as soon as it can be. */
  public synchronized void want(long index) {
    if (index > wanted) {
      wanted = index;
      if (isStarted) {
        settling.wake();
      }
    }
  }

  private synchronized boolean isWanted() {
    return wanted > settled.index();
  }

  private void settle() {
    while (isWanted()) {
      CatalogState candidate = catalog.state();
      awaitEveryVoter(candidate.index());
      followed.noteDeletion(0); // The lineage shows a recovery which stages may have gone.
      List<Runnable> due;
      synchronized (this) {
        settled = candidate;
        due = List.copyOf(waiting);
        waiting.clear();
      }
      advanced.raise();
      due.forEach(Runnable::run);
    }
  }

  private void awaitEveryVoter(long index) {
    Backoff pauses = new Backoff(FIRST_PAUSE, LONGEST_PAUSE);
    Deadline grace = scheduler.deadline(isHurried ? LONGEST_PAUSE : GRACE);
    boolean hasWarned = false;
    for (Replicated now = ask(); now == null || now.index() < index; now = ask()) {
      if (now != null && grace.hasPassed() && isShortOfRoom.getAsBoolean()) {
        LOG.warn(
            "short of room, this node deletes data without waiting for {}, whose folder is then too old to recover the catalog from",
            now.slowest());
        isHurried = true;
        return;
      }
      if (now != null && grace.hasPassed() && !hasWarned) {
        LOG.warn(
            "this node deletes nothing that a recovery from {} could need until that member has caught up; start it, or remove it",
            now.slowest());
        hasWarned = true;
      }
      scheduler.sleep(pauses.next());
    }
    isHurried = false;
  }

  private @Nullable Replicated ask() {
    try {
      return catalog.replicated(scheduler.deadline(LONGEST_PAUSE));
    } catch (IsochronException e) {
      LOG.debug("the catalog does not say what every member has: {}", e.getMessage());
      return null;
    }
  }
}
