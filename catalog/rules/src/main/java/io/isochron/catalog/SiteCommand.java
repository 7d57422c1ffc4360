package io.isochron.catalog;

import io.isochron.catalog.state.Sequences;
import io.isochron.catalog.state.Site;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.catalog.stream.Commit;
import io.isochron.catalog.stream.StreamRecord;
import io.isochron.core.bytes.Since;
import io.isochron.core.error.Failure;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** What a cluster's catalog is told about following another cluster, and about ceasing to. */
public sealed interface SiteCommand {
  /** A commit of the upstream cluster, with all its rows. */
  record Carried(Commit commit, List<Command.Rows> rows) {}

  /**
   * Replays one commit, or several plain ones. Like the other replays, it gets {@code ROLLED_BACK}
   * unless the cluster stands at {@code from}.
   *
   * @param purged as in a {@link StreamRecord.Begin}
   * @param counters those of the sequences that have moved, past any number in these rows
   */
  record Replay(
      StreamPosition from,
      List<Carried> commits,
      List<Integer> purged,
      @Since(4) Map<Integer, Sequences.Counter> counters)
      implements SiteCommand {}

  /** Opens a write in which to stage a commit's rows, and places the tables that it creates. */
  record OpenReplay(StreamPosition from, Commit commit, List<Integer> tables)
      implements SiteCommand {}

  /** Replays the commit whose rows such a write has staged. */
  record CommitReplay(
      StreamPosition from,
      Commit commit,
      List<Integer> purged,
      Command.Commit staged,
      @Since(4) Map<Integer, Sequences.Counter> counters)
      implements SiteCommand {}

  record ReplayCheckpoint(StreamRecord.Checkpoint checkpoint) implements SiteCommand {}

  /** Says why a standby that stands at a place is not following. */
  record ReportTrouble(StreamPosition at, long latestDelta, Failure reason)
      implements SiteCommand {}

  /** Tells a standby how to reach the cluster that it follows. */
  record Relink(UUID upstream, byte[] link) implements SiteCommand {}

  /** Runs a change of role only in the role that it was meant for, however late it arrives. */
  record InRole(long roleSince, SiteCommand command) implements SiteCommand {}

  /** Rolls a primary's open writes back and refuses all later ones, in favour of one standby. */
  record Fence(UUID successor) implements SiteCommand {}

  /** Keeps the cluster's role, and voids every change of role that is still on its way. */
  @Since(4)
  record RenewRole() implements SiteCommand {}

  /** Lets a fenced cluster take writes again. Its successor must no longer be able to take over. */
  @Since(4)
  record Unfence() implements SiteCommand {}

  /** Makes a fenced cluster a standby, if the promoted one had everything that it has. */
  record Demote(Site.Promotion promotion, byte[] link) implements SiteCommand {}

  /**
   * Stops following, and takes writes from now on.
   *
   * @param nextDelta a number beyond any that another cluster may give out. It becomes a delta if
   *     the numbers have to jump.
   */
  record Promote(Kind kind, long nextDelta) implements SiteCommand {

    /** What is known of the cluster that was followed. */
    public enum Kind {
      /** It is fenced in favour of this one, which has all its deltas and counters. */
      SWITCHOVER,
      /** It may have gone on, and may still. */
      FAILOVER,
      /** It was backed up. The numbers may jump with the restored cluster's first write. */
      RESTORE
    }
  }
}
