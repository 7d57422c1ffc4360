package io.isochron.coordinator.write;

import io.isochron.catalog.Accepted;
import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.PartStreams;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The writes and streams that this gateway is working on. Any other that the catalog has under its
 * name is an orphan, left by a lost reply or an abort that did not get through, and is rolled back.
 */
final class OwnedWrites {
  private static final Logger LOG = LoggerFactory.getLogger(OwnedWrites.class);

  /** A session's wait may be zero, but even a healthy catalog takes a moment. */
  private static final Duration MOMENT = Duration.ofSeconds(2);

  private final Catalog catalog;
  private final Scheduler scheduler;

  // Guarded by this.
  private final Set<Long> held = new HashSet<>();

  /** For each open in flight, an index that its id will exceed. */
  private final Queue<Long> opening = new PriorityQueue<>();

  OwnedWrites(Catalog catalog, Scheduler scheduler) {
    this.catalog = catalog;
    this.scheduler = scheduler;
    RetryingTask.repeat(
        scheduler,
        "rolling back orphans",
        Duration.ofMillis(250),
        () -> orphans().forEach(orphan -> abandon(orphan.write(), orphan.id())));
  }

  static Duration atLeastAMoment(Duration wait) {
    return wait.compareTo(MOMENT) < 0 ? MOMENT : wait;
  }

  /** Opens a write or a stream, and holds its id until {@link #drop}. */
  long take(Command open, Duration maxWait) {
    Long before = catalog.state().index();
    synchronized (this) {
      opening.add(before);
    }
    try {
      long id = submitUnsaved(open, maxWait).index();
      synchronized (this) {
        held.add(id);
      }
      return id;
    } finally {
      synchronized (this) {
        opening.remove(before);
      }
    }
  }

  /** As {@link #take}, for a write that another gateway has. Returns the index of the entry. */
  long takeOver(Command.TakeOver takeOver, Duration maxWait) {
    long id = takeOver.write();
    synchronized (this) {
      if (!held.add(id)) {
        throw SqlState.TABLE_BUSY.error(
            "write %d has a connection on this gateway; resume it on another".formatted(id));
      }
    }
    try {
      return submitUnsaved(takeOver, maxWait).index();
    } catch (RuntimeException e) {
      drop(id);
      throw e;
    }
  }

  synchronized void drop(long id) {
    held.remove(id);
  }

  Accepted submit(Command command, Duration maxWait) {
    return catalog.submit(command, scheduler.deadline(atLeastAMoment(maxWait)));
  }

  /** Submits a command that saves nothing whether or not it takes effect. */
  Accepted submitUnsaved(Command command, Duration maxWait) {
    try {
      return submit(command, maxWait);
    } catch (IsochronException e) {
      if (e.state() == SqlState.OUTCOME_UNKNOWN) {
        throw SqlState.UNAVAILABLE.error(
            "the catalog did not answer within max_wait, and nothing was saved; see sys.nodes", e);
      }
      throw e;
    }
  }

  /** Tries once to roll a write back. If that fails, it is or will become an orphan. */
  void abort(long write) {
    tryOnce(write, new Command.Abort(write));
  }

  private void tryOnce(long write, Command ending) {
    try {
      if (catalog.state().writes().containsKey(write)) {
        submit(ending, MOMENT);
      }
    } catch (IsochronException e) {
      LOG.info("did not roll back write {}: {}", write, e.getMessage());
    }
  }

  /**
   * As {@link #abort}, for a write or a stream of this gateway's own. A shared write may have been
   * taken over, and its parts may be sent again, so for those the catalog decides.
   */
  void abandon(long write, long id) {
    OpenWrite open = catalog.state().writes().get(write);
    if (open != null && open.shared() && (id == write || PartStreams.isPart(id))) {
      tryOnce(write, new Command.Abandon(write, id));
    } else {
      abort(write);
    }
  }

  /** Reads the state under the lock, so that a stream cannot close and be dropped in between. */
  private synchronized List<Command.Abandon> orphans() {
    List<Command.Abandon> orphans = new ArrayList<>();
    for (OpenWrite write : catalog.state().writes().values()) {
      if (isOrphan(write.id(), write.gateway())) {
        orphans.add(new Command.Abandon(write.id(), write.id()));
      }
      write
          .streams()
          .forEach(
              (stream, sender) -> {
                if (isOrphan(PartStreams.openedAt(write.id(), stream), sender)) {
                  orphans.add(new Command.Abandon(write.id(), stream));
                }
              });
    }
    return orphans;
  }

  private boolean isOrphan(long id, Boot owner) {
    return owner.equals(catalog.boot())
        && !held.contains(id)
        && (opening.isEmpty() || id <= opening.element());
  }
}
