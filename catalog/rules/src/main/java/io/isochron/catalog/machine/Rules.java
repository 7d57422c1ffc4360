package io.isochron.catalog.machine;

import io.isochron.catalog.Command;
import io.isochron.catalog.SiteCommand;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.CatalogState;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;

/** The function from a state and an entry to the next state. Only the leader runs it. */
public final class Rules {

  /** From this version on, these rules hold, and the log has their results. */
  public static final int VERSION = 5;

  private Rules() {}

  /** Whether an entry falls under the rules of format 4, which every node runs for itself. */
  public static boolean areFrozenFor(CatalogState state, Entry entry) {
    return (state.index() == 0 ? entry.format() : state.formatVersion()) < VERSION;
  }

  /** A refusal returns the state that it was given, unless it also rolls a write back. */
  public static Step apply(CatalogState state, long index, Entry entry, Labels labels) {
    if (areFrozenFor(state, entry)) {
      return io.isochron.catalog.format4.Rules.apply(state, index, entry, labels);
    }
    Step step = Clocks.note(state, entry, step(state, index, entry, labels));
    return entry.zone() instanceof SecondZone.Missed && !step.deltas().isEmpty()
        ? Step.unchanged(state, Outcome.missingItsZone(state, 0))
        : step;
  }

  private static Step step(CatalogState state, long index, Entry entry, Labels labels) {
    if (entry.request().changesNothing()) {
      return Step.unchanged(state, new Outcome(state.index(), state.lastDelta(), null));
    }
    Draft draft = new Draft(state, index, Replays.timeOf(entry), labels);
    if (state.index() == 0) {
      draft.formatVersion = entry.format();
    }
    boolean recovery = entry.request() instanceof Request.Recover;
    if (entry.term() != 0 || recovery) {
      draft.beginStretch(entry, recovery);
      OldTerms.forget(draft);
    }
    try {
      if (entry.request() instanceof Request.Submit submit) {
        if (submit.command() instanceof Command.OfSite(SiteCommand command)) {
          return Sites.run(draft, submit.boot(), command);
        }
        Sites.requireAllowed(state, submit.command());
        if (submit.command() instanceof Command.CommitEach each) {
          return SmallCommits.commitEach(draft, submit.boot(), each);
        }
      }
      run(draft, entry.request());
    } catch (IsochronException refusal) {
      return Step.unchanged(state, Outcome.refused(state, refusal));
    } catch (Draft.HistoryUnreadable e) {
      throw e.damage();
    }
    return draft.finish();
  }

  private static void run(Draft draft, Request request) {
    switch (request) {
      case Request.Barrier _, Request.Padding _, Request.ReadClocks _, Request.InheritDoubts _ -> {}
      case Result _ -> throw SqlState.INVALID_PARAMETER.error("a result is no request");
      case Request.Bootstrap bootstrap -> Nodes.bootstrap(draft, bootstrap);
      case Request.Start start -> Nodes.start(draft, start);
      case Request.Seat seat -> Nodes.join(draft, seat.member());
      case Request.MarkSpare mark -> Nodes.markSpare(draft, mark);
      case Request.Unseat unseat -> Nodes.forget(draft, unseat.member());
      case Request.Recover recover -> Nodes.recover(draft, recover);
      case Request.Submit submit -> {
        run(draft, submit.boot(), submit.command());
        if (submit.command() instanceof Command.RaiseFloor raise) {
          Retention.recordPolicy(draft, raise);
        } else if (submit.command() instanceof Command.As
            || submit.command() instanceof Command.Definition) {
          Branches.requireNoConflict(draft);
        }
      }
    }
  }

  static void run(Draft draft, Boot sender, Command command) {
    Views.makeWayFor(draft, command);
    switch (command) {
      case Command.As as -> {
        Permits.require(draft, as);
        run(draft, sender, as.command());
        Dependents.follow(draft, as.command());
        Generations.follow(draft, sender, as.command());
        EnumTypes.requireCurrent(draft);
        Ownership.adopt(draft, as);
        Comments.follow(draft, as.command());
        AuditEvents.of(as, draft)
            .forEach(
                action ->
                    draft.recorder.add(as.user(), EventTables.of(action, as.command(), draft)));
      }
      case Command.Decided decided -> {
        draft.decide(decided.known());
        run(draft, sender, decided.command());
      }
      case Command.Together _, Command.Inverses _, Command.Reserve _ ->
          throw SqlState.NOT_SUPPORTED.error("this command belongs to logs of format 2");
      case Command.OfSite _ ->
          throw SqlState.INVALID_PARAMETER.error("a site's command must be a whole entry");
      case Command.CommitEach _ ->
          throw SqlState.INVALID_PARAMETER.error("a group of commits must be a whole entry");
      case Command.HoldLabel hold -> Writes.holdLabel(draft, sender, hold);
      case Command.HoldTables hold -> Writes.holdTables(draft, sender, hold);
      case Command.IfUnchanged it -> {
        Overtaking.requireNone(draft, it);
        run(draft, sender, it.commit());
      }
      case Command.Define define -> Branches.define(draft, sender, define);
      case Command.RewindBranch rewind -> Branches.rewind(draft, sender, rewind);
      case Command.CommitBranch commit -> Branches.commitAlone(draft, sender, commit);
      case Command.Tick tick -> Actors.noteFailures(draft, tick.failedLogins());
      case Command.NoteFence note -> Fences.note(draft, note);
      case Command.Open open -> Writes.open(draft, sender, open);
      case Command.OpenLate late -> Writes.openLate(draft, sender, late);
      case Command.Extend extend -> WriteParts.extend(draft, sender, extend);
      case Command.SetBasis set -> WriteParts.setBasis(draft, sender, set);
      case Command.Rewind rewind -> Rewinds.rewind(draft, sender, rewind);
      case Command.OpenStream open -> WriteParts.openStream(draft, sender, open);
      case Command.OpenPart open -> WriteParts.open(draft, sender, open);
      case Command.Abandon abandon -> WriteParts.abandon(draft, sender, abandon);
      case Command.TakeOver takeOver -> WriteParts.takeOver(draft, sender, takeOver);
      case Command.CloseStream close -> Writes.closeStream(draft, sender, close);
      case Command.Commit commit -> Commits.commit(draft, sender, commit);
      case Command.CommitRows commit -> SmallCommits.commit(draft, sender, commit);
      case Command.WriteRows write -> SmallCommits.openAndCommit(draft, sender, write);
      case Command.Describe it ->
          draft.recorder.addAtCommit(
              it.write(), EventTables.of(it.action(), draft.write(it.write()), draft));
      case Command.Abort abort -> Writes.end(draft, draft.write(abort.write()));
      case Command.CreateTable create -> Tables.create(draft, create);
      case Command.DropTable drop -> Tables.drop(draft, drop);
      case Command.ChangeColumns change -> Columns.change(draft, change);
      case Command.ChangeConstraints change -> Constraints.change(draft, change);
      case Command.RenameTable rename -> Renames.rename(draft, rename);
      case Command.ChangeType change -> EnumTypes.change(draft, change);
      case Command.RebuildTable rebuild -> Rebuilds.rebuild(draft, rebuild);
      case Command.CreateSequence create -> SequenceRules.create(draft, create);
      case Command.AlterSequence alter -> SequenceRules.alter(draft, alter);
      case Command.DropSequences drop -> SequenceRules.drop(draft, drop);
      case Command.TakeNumbers take -> Counters.take(draft, take);
      case Command.SetCounter set -> Counters.set(draft, set);
      case Command.SetEngines set -> Tables.setEngines(draft, set);
      case Command.CreateTag create -> Tags.create(draft, create);
      case Command.DropTag drop -> Tags.drop(draft, drop);
      case Command.ChangeConsumer change -> Consumers.change(draft, change);
      case Command.CreateIndex create -> Indexes.create(draft, create);
      case Command.DropIndexes drop -> Indexes.drop(draft, drop);
      case Command.CreateView create -> Views.create(draft, create);
      case Command.DropViews drop -> Views.drop(draft, drop);
      case Command.CreateSchema create -> Namespaces.create(draft, create);
      case Command.DropSchema drop -> Namespaces.drop(draft, drop);
      case Command.CreateUser create -> Users.create(draft, create);
      case Command.AlterUser alter -> Users.alter(draft, alter);
      case Command.ChangeProfile change -> Profiles.change(draft, change);
      case Command.SetLimit set -> Profiles.limit(draft, set);
      case Command.SetComment set -> Comments.set(draft, set);
      case Command.TakeAdvisoryLock take -> AdvisoryLocks.take(draft, sender, take);
      case Command.ReleaseAdvisoryLocks release -> AdvisoryLocks.release(draft, release.ids());
      case Command.DropUsers drop -> Users.drop(draft, drop);
      case Command.Grant grant -> Ownership.grant(draft, grant);
      case Command.SetOwner set -> Ownership.setOwner(draft, set);
      case Command.Release release -> Tables.release(draft, release);
      case Command.ReleaseAll all -> all.releases().forEach(it -> Tables.release(draft, it));
      case Command.SetPolicies set -> Retention.setPolicies(draft, set);
      case Command.RaiseFloor raise -> Retention.raiseFloor(draft, raise);
      case Command.Archive archive -> Retention.archive(draft, archive);
      case Command.ArchivePart part -> Retention.archivePart(draft, part);
      case Command.LetGo letGo -> Retention.letGo(draft, letGo);
      case Command.DropSnapshot drop -> Retention.dropSnapshot(draft, drop);
      case Command.EndEpoch end -> Retention.endEpoch(draft, end);
      case Command.ListFiles list -> Retention.list(draft, list);
      case Command.MarkListedFile mark -> Retention.mark(draft, mark);
      case Command.MarkColdFile mark -> Retention.mark(draft, mark);
      case Command.ClaimColdStore claim -> Retention.claimStore(draft, sender, claim);
      case Command.Place place -> place.moves().forEach(move -> Tables.move(draft, move));
      case Command.NoteArrears note -> note.tables().forEach(it -> Tables.noteArrears(draft, it));
      case Command.Mark mark -> Nodes.mark(draft, mark.boot(), mark.up());
      case Command.Upgrade upgrade -> ClusterVersion.raise(draft, upgrade.version());
      case Command.AddNode add -> Nodes.add(draft, add.node());
      case Command.RetireNode retire -> Retirement.begin(draft, retire);
      case Command.RemoveNode remove -> Nodes.remove(draft, remove);
    }
  }
}
