package io.isochron.catalog.format4;

import io.isochron.catalog.machine.Bookkeeping;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Labels;
import io.isochron.catalog.machine.Outcome;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.machine.SecondZone;
import io.isochron.catalog.machine.Step;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Lineage;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.time.Instant;

/** What runs in the place of a commit that has missed the {@link SecondZone}. */
final class MissedCommits {
  private MissedCommits() {}

  /**
   * A log that lacks the verdict makes the delta after all, so the two part here as they would at
   * an election. A new stretch of the {@link Lineage} shows that to engine nodes and to a recovery.
   */
  static Step refuse(CatalogState state, long index, Entry commit, long verdict) {
    IsochronException refusal =
        SqlState.UNAVAILABLE.error(
            "a commit needs disks in two zones, but no catalog member in a second zone has stored it, and nothing was saved; see sys.nodes");
    if (verdict == 0) {
      return Step.unchanged(state, Outcome.refused(state, refusal));
    }
    Entry empty =
        new Entry(
            Instant.EPOCH,
            new Request.Barrier(),
            commit.audited(),
            Math.max(commit.term(), state.lineage().term()),
            commit.format());
    Draft draft =
        new Draft(
            state,
            index,
            empty.time(),
            empty.audited(),
            ClusterVersion.rulesFor(empty, state),
            Labels.NONE);
    if (commit.term() != 0) {
      draft.beginStretch(empty, false); // The term's own, which the other log has too.
    }
    draft.beginStretch(empty, false);
    draft.refuseKeepingChanges(refusal);
    return decidedAt(Clocks.note(state, empty, draft.finish()), verdict);
  }

  /**
   * A refusal may follow from that of an earlier commit, and not hold in a log without the verdict.
   */
  static Step withoutDelta(Step step, Entry entry, long verdict) {
    return step.outcome().refusal() == null || Bookkeeping.includes(entry.request())
        ? step
        : decidedAt(step, verdict);
  }

  private static Step decidedAt(Step step, long verdict) {
    return new Step(step.state(), step.outcome().decidedAt(verdict), step.deltas(), step.events());
  }
}
