package io.isochron.catalog.machine;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import io.isochron.core.error.SqlState;
import java.util.List;

/**
 * Makes a definition hold for a whole {@link LogicalTable}. Its rule has changed the latest
 * generation, and the others take their rights, engines, policies and fate from that.
 */
final class Generations {
  private Generations() {}

  static void follow(Draft draft, Boot sender, Command.Definition command) {
    requireLatest(draft, named(command));
    if (command instanceof Command.DropTable drop && drop.purge()) {
      for (Table old : before(draft, drop.table())) {
        Rules.run(
            draft,
            sender,
            new Command.DropTable(old.id(), true, drop.cascade(), drop.user(), null));
      }
    } else if (command instanceof Command.RaiseFloor raise) {
      for (Table old : before(draft, raise.table())) {
        Retention.raiseFloor(
            draft, new Command.RaiseFloor(old.id(), Math.min(raise.floor(), old.droppedAt())));
      }
    } else {
      if (command instanceof Command.DropTable drop) {
        bequeathName(draft, draft.table(drop.table()));
      }
      LogicalTable.among(draft.tables)
          .filter(it -> !it.superseded().isEmpty() && isTouched(draft, command, it.latest()))
          .forEach(it -> share(draft, it));
    }
  }

  /**
   * A generation that is dropped by the delta that began it leaves the one before as the latest.
   */
  private static void bequeathName(Draft draft, Table dropped) {
    List<Table> earlier = before(draft, dropped.id());
    if (!LogicalTable.holdsAnyDelta(dropped) && !earlier.isEmpty()) {
      draft.put(Renames.named(draft, draft.table(earlier.getFirst().id()), dropped.name()));
    }
  }

  /** The generations that a command names, if its rule also takes those that have ended. */
  private static List<Integer> named(Command.Definition command) {
    return switch (command) {
      case Command.Grant grant -> tablesAmong(grant.things());
      case Command.SetOwner set -> tablesAmong(List.of(set.thing()));
      case Command.SetPolicies set -> List.of(set.table());
      case Command.RaiseFloor raise -> List.of(raise.table());
      case Command.DropTable drop -> List.of(drop.table());
      default -> List.of();
    };
  }

  private static List<Integer> tablesAmong(List<Securable> things) {
    return things.stream()
        .filter(it -> it.kind() == Securable.Kind.TABLE)
        .map(Securable::id)
        .toList();
  }

  private static void requireLatest(Draft draft, List<Integer> named) {
    for (int id : named) {
      LogicalTable table = LogicalTable.ofGeneration(draft.before, id).orElse(null);
      if (table != null && table.latest().id() != id && !named.contains(table.latest().id())) {
        throw SqlState.ROLLED_BACK.error(
            "table \"%s\" has been rebuilt meanwhile; try again".formatted(table.name()));
      }
    }
  }

  /** The generations before one, newest first. */
  private static List<Table> before(Draft draft, int id) {
    return LogicalTable.ofGeneration(draft.before, id).stream()
        .flatMap(table -> table.generations().stream())
        .takeWhile(it -> it.id() != id)
        .toList()
        .reversed();
  }

  @SuppressWarnings("ReferenceEquality") // Setting the value that a table has counts too.
  private static boolean isTouched(Draft draft, Command.Definition command, Table latest) {
    Securable thing = Securable.table(latest.id());
    return named(command).contains(latest.id())
        || latest != draft.before.tables().get(latest.id())
        || !draft.access.on(thing).equals(draft.before.access().on(thing));
  }

  private static void share(Draft draft, LogicalTable table) {
    for (Table old : table.superseded()) {
      shareSettings(draft, table.latest(), old);
      if (!old.copies().equals(table.latest().copies())) {
        draft.put(Tables.place(draft, draft.table(old.id())));
      }
    }
  }

  private static void shareSettings(Draft draft, Table latest, Table old) {
    shareRights(draft, latest.id(), old);
    sharePolicies(draft, latest, old.withCopies(latest.copies()));
  }

  private static void shareRights(Draft draft, int from, Table to) {
    Ownership.put(draft, Securable.table(to.id()), draft.access.on(Securable.table(from)));
  }

  private static void sharePolicies(Draft draft, Table from, Table to) {
    TableHistory model = from.history();
    draft.put(
        to.withHistory(
            to.history().withPolicies(model.hotFor(), model.retainFor(), model.passesTags())));
  }
}
