package io.isochron.catalog.machine;

import io.isochron.catalog.ColumnChange;
import io.isochron.catalog.Command;
import io.isochron.catalog.Premise;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.EventRecord;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.Staged;
import io.isochron.core.error.Failure;
import io.isochron.core.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * Several definitions in one entry, and perhaps a commit. Each gets a draft of its own, over the
 * one before.
 */
public final class Together {
  private Together() {}

  /**
   * The state that a definition would make if no write held anything, or its refusal.
   *
   * @param write as in a {@link Premise}
   */
  public static CatalogState rehearse(
      CatalogState state, Boot sender, Command.As part, long write) {
    Draft unlocked = new Draft(state, state.index(), state.stampedAt(), true, Labels.NONE);
    for (OpenWrite open : state.writes().values()) {
      Writes.end(unlocked, open);
      unlocked.put(open.withClaim(List.of(), null, false));
    }
    unlocked.committing = write;
    Draft draft = unlocked.next();
    Rules.run(draft, sender, part);
    return draft.state();
  }

  static Step run(Draft first, Boot sender, Command.Together together) {
    Premise premise = together.premise();
    if (premise != null && !premise.holdsIn(first.before)) {
      throw SqlState.ROLLED_BACK.error(
          "other connections kept changing what these definitions rest on, and nothing was saved; try again");
    }
    together.holds().forEach(hold -> Commits.end(first, sender, hold));
    if (premise == null) { // Otherwise their rehearsal has seen every reservation that matters.
      together.parts().forEach(part -> Reservations.requireFree(first.before, 0, part));
    }
    long known = premise == null ? Long.MAX_VALUE : premise.lastDelta();
    LongUnaryOperator real =
        delta -> delta > known ? delta - known + first.before.lastDelta() : delta;
    List<DeltaRecord> deltas = new ArrayList<>();
    List<EventRecord> events = new ArrayList<>();
    first.committing = premise == null ? 0 : premise.write();
    Draft draft = first;
    for (Command.As part : together.parts()) {
      draft = draft.next();
      Rules.run(
          draft,
          sender,
          new Command.As(part.user(), renumbered(part.command(), real), part.knownAt()));
      Step step = draft.finish();
      deltas.addAll(step.deltas());
      events.addAll(step.events());
    }
    if (together.then() instanceof Command.Inverses inverses) {
      draft = draft.next();
      TakeBack.note(draft, first.before, inverses);
    } else if (together.then() != null) {
      draft = draft.next();
      Step step = commit(draft, sender, together.then());
      deltas.addAll(step.deltas());
      events.addAll(step.events());
    }
    Step last = draft.finish();
    if (premise == null) {
      Reservations.requireViewsKept(first.before, last.state(), 0);
    }
    return new Step(last.state(), last.outcome(), deltas, events);
  }

  private static Step commit(Draft draft, Boot sender, Command commit) {
    OpenWrite write = draft.write(draft.committing);
    List<Integer> changed =
        switch (commit) {
          case Command.Commit it -> it.own().stream().map(Staged::table).toList();
          case Command.CommitRows it -> it.rows().stream().map(Command.Rows::table).toList();
          default -> throw SqlState.INVALID_PARAMETER.error("only a commit can follow definitions");
        };
    // The write takes its new tables, and must still have the right to the others.
    Writes.claim(
        draft, write, new Command.Claim(changed.stream().distinct().toList(), null, null, false));
    Rules.run(draft, sender, commit);
    Step step = draft.finish();
    Failure refusal = step.outcome().refusal();
    if (refusal != null) {
      throw refusal.toException();
    }
    return step;
  }

  private static Command.Definition renumbered(Command.Definition command, LongUnaryOperator real) {
    return switch (command) {
      case Command.CreateTag it ->
          new Command.CreateTag(it.name(), real.applyAsLong(it.delta()), it.tables(), it.user());
      case Command.CreateView it ->
          new Command.CreateView(it.view().renumbered(real), it.replace(), it.planned());
      case Command.ChangeColumns it
          when it.change() instanceof ColumnChange.Add add && add.emptyAt() != null ->
          new Command.ChangeColumns(
              it.table(),
              new ColumnChange.Add(
                  add.name(),
                  add.type(),
                  add.notNull(),
                  add.defaultValue(),
                  add.backfill(),
                  real.applyAsLong(add.emptyAt())),
              it.user(),
              it.label());
      default -> command;
    };
  }
}
