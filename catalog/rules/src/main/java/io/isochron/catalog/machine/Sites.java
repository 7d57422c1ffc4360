package io.isochron.catalog.machine;

import io.isochron.catalog.Command;
import io.isochron.catalog.ConsumerChange;
import io.isochron.catalog.SiteCommand;
import io.isochron.catalog.state.AuditEvent;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaGaps;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.Lineage;
import io.isochron.catalog.state.SetAside;
import io.isochron.catalog.state.Site;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.SqlState;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** Whether a cluster takes writes or follows another, and the steps from one to the other. */
public final class Sites {
  /**
   * Further than a primary's deltas or log will go, so that no number or write's id is used twice.
   */
  private static final long JUMP = 1L << 40;

  private static final long JUMP_SPREAD = 1L << 44;

  private Sites() {}

  /** The first state of a restored cluster, as one that goes on to replay a stream from a place. */
  public static CatalogState following(CatalogState restored, StreamPosition from) {
    // The restore is recorded once it has reached its delta.
    Draft draft = new Draft(restored, restored.index(), restored.stampedAt(), Labels.NONE);
    draft.recorder.goBackTo(restored.audit().lastEvent());
    return following(draft.state(), from, Bytes.EMPTY);
  }

  /** The same for a standby, which reads that stream itself. */
  public static CatalogState following(CatalogState restored, StreamPosition from, byte[] link) {
    long index = beyond(restored.index(), restored.clusterId().getLeastSignificantBits());
    Draft draft = new Draft(restored, index, restored.stampedAt(), Labels.NONE);
    follow(draft, from, link);
    return draft.state();
  }

  /**
   * The number with which a standby would take over from a primary that may go on. Of two standbys,
   * the one that does so later gets the higher. Numbers that have never jumped are far enough
   * behind the clock, and so a later restore or recovery passes this one too.
   */
  public static long failoverNumber(
      CatalogState standby, long highest, Instant now, RandomGenerator random) {
    Instant time = Collections.max(List.of(now, standby.stampedAt()));
    long margin = standby.gaps().equals(DeltaGaps.NONE) ? 0 : JUMP;
    return margin + standby.gaps().nextNumber(highest, time, time, random);
  }

  private static long beyond(long highest, long random) {
    return highest + JUMP + Math.floorMod(random, JUMP_SPREAD);
  }

  private static void follow(Draft draft, StreamPosition from, byte[] link) {
    Site.Upstream upstream =
        new Site.Upstream(from, from.delta(), from.stampedAt(), link, null, false, SetAside.NONE);
    draft.site = new Site(upstream, null, null, draft.index);
  }

  /** Refuses what only a primary may do. A commit needs an open write, and so is refused too. */
  static void requireAllowed(CatalogState state, Command command) {
    if (!state.site().takesWrites() && isForPrimary(state, command)) {
      state.site().requireWritable();
    }
  }

  private static boolean isForPrimary(CatalogState state, Command command) {
    return switch (command) {
      // A backup's tags belong to no user, and to one site.
      case Command.CreateTag tag -> !tag.user().isEmpty();
      case Command.DropTag drop -> !state.tag(drop.name()).user().isEmpty();
      // A fenced primary's stream has ended.
      case Command.Tick it -> !it.failedLogins().isEmpty() && state.site().fence() != null;
      case Command.ChangeConsumer it ->
          it.change() instanceof ConsumerChange.Create create
              ? !create.tables().isEmpty()
              : !state.consumer(it.name()).isOfCluster();
      case Command.Definition _,
          Command.As _,
          Command.Together _,
          Command.Open _,
          Command.OpenLate _,
          Command.HoldLabel _,
          Command.WriteRows _,
          Command.IfUnchanged _,
          Command.CommitEach _,
          Command.Commit _,
          Command.CommitRows _,
          Command.TakeNumbers _,
          Command.SetCounter _,
          Command.Reserve _,
          Command.HoldTables _ ->
          true;
      // These do nothing without an open write.
      case Command.Define _,
          Command.RewindBranch _,
          Command.CommitBranch _,
          Command.Inverses _,
          Command.Extend _,
          Command.Rewind _,
          Command.OpenStream _,
          Command.SetBasis _,
          Command.OpenPart _,
          Command.Abandon _,
          Command.TakeOver _,
          Command.CloseStream _,
          Command.Describe _,
          Command.Abort _ ->
          false;
      // Each site looks after its own nodes, copies, cold files and sessions.
      case Command.Decided _,
          Command.NoteFence _,
          Command.OfSite _,
          Command.TakeAdvisoryLock _,
          Command.ReleaseAdvisoryLocks _,
          Command.Release _,
          Command.ReleaseAll _,
          Command.Archive _,
          Command.ArchivePart _,
          Command.LetGo _,
          Command.DropSnapshot _,
          Command.EndEpoch _,
          Command.ListFiles _,
          Command.MarkListedFile _,
          Command.MarkColdFile _,
          Command.ClaimColdStore _,
          Command.Place _,
          Command.NoteArrears _,
          Command.Mark _,
          Command.AddNode _,
          Command.RetireNode _,
          Command.Upgrade _,
          Command.RemoveNode _ ->
          false;
    };
  }

  static Step run(Draft draft, Boot sender, SiteCommand command) {
    switch (command) {
      case SiteCommand.Replay replay -> {
        return Replays.carried(draft, sender, replay);
      }
      case SiteCommand.CommitReplay commit -> {
        return Replays.staged(draft, sender, commit);
      }
      case SiteCommand.InRole guarded -> {
        if (guarded.roleSince() != draft.site.roleSince()) {
          throw SqlState.ROLLED_BACK.error("the cluster's role has changed meanwhile");
        }
        return run(draft, sender, guarded.command());
      }
      case SiteCommand.OpenReplay open -> Replays.open(draft, sender, open);
      case SiteCommand.ReplayCheckpoint it -> Replays.checkpoint(draft, it.checkpoint());
      case SiteCommand.ReportTrouble it ->
          draft.site =
              draft.site.with(
                  Replays.requireAt(draft, it.at())
                      .knowing(it.latestDelta(), Instant.EPOCH)
                      .withTrouble(it.reason()));
      case SiteCommand.Relink it ->
          draft.site = draft.site.with(upstream(draft, it.upstream()).withLink(it.link()));
      case SiteCommand.Fence fence -> fence(draft, fence.successor());
      case SiteCommand.RenewRole _ -> draft.site = draft.site.since(draft.index);
      case SiteCommand.Unfence _ -> unfence(draft);
      case SiteCommand.Demote demote -> demote(draft, demote);
      case SiteCommand.Promote promote -> promote(draft, promote);
    }
    return draft.finish();
  }

  static Site.Upstream upstream(Draft draft) {
    Site.Upstream upstream = draft.site.upstream();
    if (upstream == null) {
      throw SqlState.WRONG_OBJECT_TYPE.error(
          "cluster %s is not a standby".formatted(draft.clusterId));
    }
    return upstream;
  }

  static Site.Upstream upstream(Draft draft, UUID cluster) {
    Site.Upstream upstream = upstream(draft);
    if (!upstream.position().cluster().equals(cluster)) {
      throw SqlState.WRONG_OBJECT_TYPE.error("this standby does not follow cluster " + cluster);
    }
    return upstream;
  }

  static void endWrites(Draft draft) {
    draft.writes.values().forEach(write -> Writes.end(draft, write));
  }

  private static void fence(Draft draft, UUID successor) {

    if (!draft.site.takesWrites()) {
      throw SqlState.OBJECT_IN_USE.error(
          "cluster %s is not the primary; it has made way for cluster %s"
              .formatted(draft.clusterId, draft.site.primary()));
    }
    endWrites(draft);
    makeWay(draft, successor);
    record(
        draft,
        "fence",
        "it takes no more writes, since cluster %s is promoted".formatted(successor));
  }

  private static void makeWay(Draft draft, UUID successor) {
    Site.Fence fence = new Site.Fence(successor, StreamPosition.of(draft.state()));
    draft.site = new Site(null, fence, draft.site.promotion(), draft.index);
  }

  private static void unfence(Draft draft) {
    Site.Fence fence = draft.site.fence();
    if (fence == null) {
      throw SqlState.WRONG_OBJECT_TYPE.error("cluster %s is not fenced".formatted(draft.clusterId));
    }
    draft.site = new Site(null, null, draft.site.promotion(), draft.index);
    record(
        draft,
        "unfence",
        "it takes writes again, since cluster %s was not promoted".formatted(fence.successor()));
  }

  private static void demote(Draft draft, SiteCommand.Demote demote) {
    if (!demote.promotion().hasAllOf(draft.site, draft.before.lastDelta())) {
      throw SqlState.HISTORY_GONE.error(
          "this cluster is not fenced, or has changes that the promoted one lacks");
    }
    StreamPosition from = demote.promotion().ours();
    follow(draft, from, demote.link());
    record(draft, "follow", "it is now a standby of cluster " + from.cluster());
  }

  private static void promote(Draft draft, SiteCommand.Promote promote) {
    Site.Upstream upstream = upstream(draft);
    endWrites(draft);
    draft.site =
        new Site(
            null,
            null,
            new Site.Promotion(upstream.position(), StreamPosition.of(draft.before)),
            draft.index);
    Repairs.separateViews(draft);
    draft.lineage = draft.lineage.runningAt(draft.stamp);
    long last = draft.before.lastDelta();
    String taken =
        "it takes over from cluster %s after delta %d"
            .formatted(upstream.position().cluster(), last);
    if (promote.kind() == SiteCommand.Promote.Kind.RESTORE) {
      draft.site = Site.PRIMARY;
      draft.skipAtNextDelta(promote.nextDelta());
      draft.recorder.addByOperator(
          AuditEvents.restore(upstream.position().cluster(), last, draft.clusterId));
      LostNumbers.skipSince(draft, upstream.completeUntil());
    } else if (promote.kind() == SiteCommand.Promote.Kind.SWITCHOVER && !upstream.recovered()) {
      record(draft, DeltaRecord.PROMOTE, taken);
    } else {
      long highest = Math.max(upstream.latestDelta(), draft.nextDelta());
      // The command may have been made without knowing of the primary's latest jump.
      long next =
          promote.nextDelta() >= highest + JUMP
              ? promote.nextDelta()
              : beyond(highest, promote.nextDelta());
      skip(draft, upstream, next);
      record(draft, DeltaRecord.PROMOTE, taken + ", and skips the numbers below " + next);
    }
  }

  private static void skip(Draft draft, Site.Upstream upstream, long next) {
    long last = draft.before.lastDelta();
    Instant known =
        Collections.max(List.of(upstream.completeUntil(), upstream.position().stampedAt()));
    Lineage lineage = draft.lineage;
    draft.skipTo(next, last, DeltaRecord.PROMOTE);
    draft.lineage = lineage.plus(new DeltaGaps.Gap(last, last, next, known, draft.stamp));
    LostNumbers.skipSince(draft, upstream.completeUntil());
  }

  /** A standby's lost deltas come again under the same numbers, so its recovery skips none. */
  static void recover(Draft draft, Request.Recover recover) {
    Site.Upstream upstream = draft.site.upstream();
    if (upstream == null) {

      draft.skipTo(recover.nextDelta(), recover.confirmedDelta(), DeltaRecord.RECOVER);
      if (recover.successor() != null) {
        makeWay(draft, recover.successor());
      }
    } else {
      draft.site = draft.site.with(upstream.afterRecovery());
    }
  }

  public static boolean isPromotionOf(UUID cluster, AuditEvent event) {
    return event.kind().equals(DeltaRecord.PROMOTE) && event.object().equals("cluster " + cluster);
  }

  private static void record(Draft draft, String kind, String detail) {
    draft.recorder.addByOperator(AuditEvent.of(kind, "cluster " + draft.clusterId, detail));
  }
}
