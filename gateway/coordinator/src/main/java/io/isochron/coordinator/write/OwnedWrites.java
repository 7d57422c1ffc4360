package io.isochron.coordinator.write;

import io.isochron.catalog.Accepted;
import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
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
        () -> orphans().forEach(this::abort));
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
    try {
      if (catalog.state().writes().containsKey(write)) {
        submit(new Command.Abort(write), MOMENT);
      }
    } catch (IsochronException e) {
      LOG.info("did not roll back write {}: {}", write, e.getMessage());
    }
  }

  /** Reads the state under the lock, so that a stream cannot close and be dropped in between. */
  private synchronized List<Long> orphans() {
    return catalog.state().writes().values().stream()
        .filter(
            write ->
                isOrphan(write.id(), write.gateway())
                    || write.streams().entrySet().stream()
                        .anyMatch(stream -> isOrphan(stream.getKey(), stream.getValue())))
        .map(OpenWrite::id)
        .toList();
  }

  private boolean isOrphan(long id, Boot owner) {
    return owner.equals(catalog.boot())
        && !held.contains(id)
        && (opening.isEmpty() || id <= opening.element());
  }
}
