package io.isochron.catalog.machine;

import io.isochron.catalog.Command;
import io.isochron.catalog.LogZones;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.EventRecord;
import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Commits that carry their rows, which the log itself keeps safe, and so need no seals. */
final class SmallCommits {
  private SmallCommits() {}

  static void commit(Draft draft, Boot sender, Command.CommitRows commit) {
    OpenWrite write = Commits.end(draft, sender, commit.write());
    if (write.shared()) {
      throw SqlState.INVALID_PARAMETER.error("a write that others may join must be staged");
    }
    save(draft, write, commit.rows(), commit.fingerprint());
    draft.countLeftOut(commit.leftOut(), 0);
  }

  static void openAndCommit(Draft draft, Boot sender, Command.WriteRows command) {
    Writes.openLate(draft, sender, command.open());
    OpenWrite write = draft.write(draft.index);
    Writes.end(draft, write);
    draft.recorder.actFor(write.actors());
    save(draft, write, command.rows(), command.fingerprint());
  }

  static Step commitEach(Draft first, Boot sender, Command.CommitEach each) {
    List<Command> commits = each.commits();
    if (commits.size() > Command.CommitEach.MOST
        || !commits.stream().allMatch(Command::isLoneCommit)) {
      throw SqlState.INVALID_PARAMETER.error("only a few statements' commits can share an entry");
    }
    List<DeltaRecord> deltas = new ArrayList<>();
    List<EventRecord> events = new ArrayList<>();
    Draft last = first;
    long saved = 0;
    for (int nth = 0; nth < commits.size(); nth++) {
      Draft draft = last.next();
      try {
        Rules.run(draft, sender, commits.get(nth));
      } catch (IsochronException _) {
        continue; // Its sender asks again for it alone, to learn why.
      }
      Step step = draft.finish();
      deltas.addAll(step.deltas());
      events.addAll(step.events());
      saved |= 1L << nth;
      last = draft;
    }
    if (saved == 0) {
      throw SqlState.TABLE_BUSY.error("none of the statements could commit");
    }
    last.answer = saved;
    Step end = last.finish();
    return new Step(end.state(), end.outcome(), deltas, events);
  }

  private static void save(
      Draft draft, OpenWrite write, List<Command.Rows> rows, @Nullable String fingerprint) {
    if (!LogZones.mayCarryRows(draft.before)) {
      throw SqlState.UNAVAILABLE.error(
          "the catalog's members are all in one zone, so a commit cannot carry its rows, and nothing was saved; try again");
    }
    PendingChanges changes = new PendingChanges(draft, write);
    for (Command.Rows part : rows) {
      Manifest manifest = new Manifest(1, part.changes(), part.packed().length, 0);
      PendingChanges.Maker change =
          previous ->
              new Change(
                  draft.nextDelta(), previous, write.id(), manifest, List.of(), part.packed());
      if (!write.holds(part.table())
          || part.shard() < 0
          || part.shard() >= write.shardCount(part.table(), draft.before.tables())
          || !changes.add(part.table(), part.shard(), change)) {
        throw SqlState.INVALID_PARAMETER.error(
            "a commit may change each shard of the tables that its write holds, once");
      }
    }
    changes.commit(fingerprint);
  }
}
