package io.isochron.coordinator.write;

import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.RetryingTask;
import io.isochron.nodeapi.Peers;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Rolls back writes that a failed transaction had joined. Their owners commit them unless the
 * catalog is told otherwise, so it is told for as long as that takes. Thread-safe.
 */
public final class JoinedRollbacks {
  private static final int DELTAS_AT_ONCE = 1000;

  /** Any number may be named as the write to join, but only a shared one of the same user goes. */
  private record Wanted(long write, String user) {}

  private final Writes writes;
  private final Peers peers;
  private final Queue<Wanted> untold = new ConcurrentLinkedQueue<>();
  private final RetryingTask telling;

  JoinedRollbacks(Writes writes, Peers peers) {
    this.writes = writes;
    this.peers = peers;
    telling = new RetryingTask(peers.scheduler(), "rolling back joined writes", this::tellAll);
  }

  /**
   * Blocks until a write can no longer commit.
   *
   * @param joinedAfter a delta before the transaction's last change to it; null if it made none
   * @throws IsochronException {@code OUTCOME_UNKNOWN} if those changes have committed or still may
   */
  public void rollBack(long write, String user, @Nullable Long joinedAfter, Duration maxWait) {
    Long committed;
    try {
      boolean ended = abort(new Wanted(write, user), maxWait);
      committed = ended || joinedAfter == null ? null : deltaOf(write, joinedAfter, maxWait);
    } catch (IsochronException e) {
      rollBackLater(write, user);
      throw SqlState.OUTCOME_UNKNOWN.error(
          "the catalog did not answer within max_wait, so the joined write %d may commit before it is rolled back; roll it back on its own connection"
              .formatted(write),
          e);
    }
    if (committed != null) {
      throw SqlState.OUTCOME_UNKNOWN.error(
          "this transaction cannot roll back: the joined write %d has committed as delta %d, with its changes so far"
              .formatted(write, committed));
    }
  }

  /** Does not block. */
  public void rollBackLater(long write, String user) {
    Wanted wanted = new Wanted(write, user);
    if (!untold.contains(wanted)) {
      untold.add(wanted);
    }
    telling.wake();
  }

  private void tellAll() {
    for (Wanted next = untold.peek(); next != null; next = untold.peek()) {
      var _ = abort(next, Duration.ZERO);
      untold.remove();
    }
  }

  /** Returns false if the write had ended. */
  private boolean abort(Wanted wanted, Duration maxWait) {
    OpenWrite open =
        Futures.join(peers.catalog().fresh(OwnedWrites.atLeastAMoment(maxWait)))
            .writes()
            .get(wanted.write);
    return open != null
        && open.shared()
        && open.user().equals(wanted.user)
        && writes.cancel(wanted.write, maxWait);
  }

  /** Of a write that has ended; null if it was rolled back. */
  private @Nullable Long deltaOf(long write, long after, Duration maxWait) {
    Duration wait = OwnedWrites.atLeastAMoment(maxWait);
    long last = Futures.join(peers.catalog().fresh(wait)).lastDelta();
    for (long seen = after; seen < last; ) {
      List<DeltaRecord> deltas =
          peers.catalog().deltas(seen, DELTAS_AT_ONCE, peers.scheduler().deadline(wait));
      for (DeltaRecord delta : deltas) {
        if (delta.write() == write) {
          return delta.delta();
        }
      }
      seen = deltas.getLast().delta();
    }
    return null;
  }
}
