package io.isochron.coordinator.write;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import java.time.Duration;
import java.util.List;

/** What it means to one owner of a shared write that others may come before and after it. */
final class Resumption {
  private static final int DELTAS_A_PAGE = 10_000;

  private final Writes writes;
  private final Catalog catalog;
  private final long write;
  private final Duration maxWait;

  /** The write had not committed by this delta. */
  private final long openAtDelta;

  /** For an owner that has just got the write, and has told nobody of it yet. */
  Resumption(Writes writes, long write, Duration maxWait) {
    this.writes = writes;
    catalog = writes.peers().catalog();
    this.write = write;
    this.maxWait = maxWait;
    openAtDelta = catalog.state().lastDelta();
  }

  /**
   * An error that says that nothing was saved, unless a later owner has saved it or still may.
   *
   * @param hasLetGo whether this owner has tried to roll the write back
   */
  IsochronException explain(IsochronException error, boolean hasLetGo) {
    boolean invitesRetry = error.state() == SqlState.ROLLED_BACK;
    if (!invitesRetry && error.state() != SqlState.UNAVAILABLE) {
      return error;
    }
    Duration patience = OwnedWrites.atLeastAMoment(maxWait);
    try {
      // Whoever has already waited in vain does not wait for the catalog again.
      CatalogState state = invitesRetry ? Futures.join(catalog.fresh(patience)) : catalog.state();
      OpenWrite open = state.writes().get(write);
      if (open != null) {
        open.requireOwner(catalog.boot());
        // Its rollback has not got through, so it cannot know who has the write by now.
        return hasLetGo ? inDoubt(error) : error;
      }
      return hasCommittedBy(state.lastDelta(), writes.peers().scheduler().deadline(patience))
          ? SqlState.NOT_PERMITTED.error(
              "write %d has been resumed and committed by another connection".formatted(write))
          : error;
    } catch (IsochronException e) {
      return e.state() == SqlState.NOT_PERMITTED ? e : inDoubt(e);
    }
  }

  private IsochronException inDoubt(IsochronException cause) {
    return SqlState.OUTCOME_UNKNOWN.error(
        "the rollback of write %d could not be confirmed, and another connection may have resumed and committed it; see sys.deltas"
            .formatted(write),
        cause);
  }

  private boolean hasCommittedBy(long last, Deadline deadline) {
    for (long after = openAtDelta; after < last; ) {
      List<DeltaRecord> page = catalog.deltas(after, DELTAS_A_PAGE, deadline);
      if (page.stream().anyMatch(it -> it.write() == write)) {
        return true;
      }
      after = page.isEmpty() ? last : page.getLast().delta();
    }
    return false;
  }
}
