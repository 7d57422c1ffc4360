package io.isochron.gateway.locks;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.AdvisoryLock;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The advisory locks that this gateway's sessions hold or wait for. Any other that the catalog has
 * under its name was left by a lost reply or a release that did not get through, and is released.
 * Thread-safe.
 */
public final class GatewayLocks {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayLocks.class);
  private static final Duration SWEEP_INTERVAL = Duration.ofMillis(250);
  private static final Duration RELEASE_WAIT = Duration.ofSeconds(2);

  private final Catalog catalog;
  private final Scheduler scheduler;

  // Guarded by this.
  /** By id, what to do if the catalog takes a lock away. */
  private final Map<Long, Runnable> owned = new HashMap<>();

  /** The process ids of the sessions whose requests are in flight. */
  private final Set<Integer> asking = new HashSet<>();

  private boolean sweeping;

  public GatewayLocks(Catalog catalog, Scheduler scheduler) {
    this.catalog = catalog;
    this.scheduler = scheduler;
  }

  /** Gets a lock or a place in its queue, and keeps its id until {@link #release}. Blocks. */
  long request(Command.TakeAdvisoryLock take, Deadline deadline, Runnable onLoss) {
    synchronized (this) {
      asking.add(take.pid());
      if (!sweeping) {
        sweeping = true;
        RetryingTask.repeat(scheduler, "releasing advisory locks", SWEEP_INTERVAL, this::sweep);
      }
    }
    try {
      long id = catalog.submit(take, deadline).index();
      synchronized (this) {
        owned.put(id, onLoss);
      }
      return id;
    } catch (IsochronException e) {
      throw e.state() == SqlState.OUTCOME_UNKNOWN
          ? SqlState.UNAVAILABLE.error(
              "the catalog did not answer within max_wait, and no lock was taken; see sys.nodes", e)
          : e;
    } finally {
      synchronized (this) {
        asking.remove(take.pid());
      }
    }
  }

  /** Blocks for a moment. If the catalog does not answer by then, a sweep releases them. */
  void release(List<Long> ids) {
    if (ids.isEmpty()) {
      return;
    }
    synchronized (this) {
      ids.forEach(owned::remove);
    }
    try {
      submitRelease(ids);
    } catch (IsochronException e) {
      LOG.info("did not release {} advisory locks yet: {}", ids.size(), e.getMessage());
    }
  }

  private void submitRelease(List<Long> ids) {
    catalog.submit(new Command.ReleaseAdvisoryLocks(ids), scheduler.deadline(RELEASE_WAIT));
  }

  private void sweep() {
    List<Long> orphans = new ArrayList<>();
    List<Runnable> losses = new ArrayList<>();
    synchronized (this) {
      Map<Long, AdvisoryLock> locks = catalog.state().sessions().locks();
      locks.forEach(
          (id, lock) -> {
            if (lock.gateway().equals(catalog.boot())
                && !owned.containsKey(id)
                && !asking.contains(lock.pid())) {
              orphans.add(id);
            }
          });
      owned.forEach(
          (id, onLoss) -> {
            if (!locks.containsKey(id)) {
              losses.add(onLoss);
            }
          });
    }
    losses.forEach(Runnable::run);
    if (!orphans.isEmpty()) {
      submitRelease(orphans);
    }
  }
}
