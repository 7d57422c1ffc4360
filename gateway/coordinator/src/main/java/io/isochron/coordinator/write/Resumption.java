package io.isochron.coordinator.write;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.Staged;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.nodeapi.PatchCalls;
import java.time.Duration;
import java.util.List;

/** What it means to one owner of a shared write that others may come before and after it. */
final class Resumption {
  private static final int DELTAS_A_PAGE = 10_000;
  private static final int ALL_EVENTS = Integer.MAX_VALUE;

  private final Writes writes;
  private final Catalog catalog;
  private final long write;
  private final Duration maxWait;

  /** The write had not committed by this delta. */
  private final long openAtDelta;

  private long settlingStream = PatchCalls.LAST_STREAM;

  /** For an owner that has just got the write, and has told nobody of it yet. */
  Resumption(Writes writes, long write, Duration maxWait) {
    this.writes = writes;
    catalog = writes.peers().catalog();
    this.write = write;
    this.maxWait = maxWait;
    openAtDelta = catalog.state().lastDelta();
  }

  /** The stream for this owner's settled rows. */
  long settlingStream() {
    return settlingStream;
  }

  /**
   * Discards whatever earlier owners have settled or will yet. The catalog hears of it before any
   * node, so no commit that counts those rows can follow.
   */
  void discardEarlierSettlements() {
    CatalogState state = catalog.state();
    OpenWrite open = Write.requireOpen(state, write);
    if (open.patches().isEmpty() || Format.written() < 4) {
      return;
    }
    long own = PatchCalls.FIRST_SETTLING_STREAM + state.index();
    Manifest earlier =
        Manifest.discarding(
            List.of(
                new Manifest.StreamRange(PatchCalls.FIRST_SETTLING_STREAM, own - 1),
                new Manifest.StreamRange(PatchCalls.LAST_STREAM, PatchCalls.LAST_STREAM)));
    List<Staged> discards =
        open.staged().stream().map(it -> new Staged(it.table(), it.shard(), earlier)).toList();
    writes
        .leases()
        .submitUnsaved(
            new Command.Rewind(write, open.tables(), open.label(), ALL_EVENTS, List.of(), discards),
            maxWait);
    settlingStream = own;
  }

  /** An error that says that nothing was saved, unless a later owner has saved it or still may. */
  IsochronException explain(IsochronException error) {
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
        return error;
      }
      return hasCommittedBy(state.lastDelta(), writes.peers().scheduler().deadline(patience))
          ? SqlState.NOT_PERMITTED.error(
              "write %d has been resumed and committed by another connection".formatted(write))
          : error;
    } catch (IsochronException e) {
      return e.state() == SqlState.NOT_PERMITTED
          ? e
          : SqlState.OUTCOME_UNKNOWN.error(
              "write %d is no longer this connection's, and another may have committed it; see sys.deltas"
                  .formatted(write),
              e);
    }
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
