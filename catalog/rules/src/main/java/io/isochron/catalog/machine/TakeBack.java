package io.isochron.catalog.machine;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Command;
import io.isochron.catalog.Premise;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.Reservation;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.Undo;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes back the definitions that took effect ahead of their transaction's end, unless that
 * commits. Its commit and the take-back each end the reservation, so only one of them happens.
 */
final class TakeBack {
  private TakeBack() {}

  /** Adds the inverses of the definitions that an entry has run since a state. */
  static void note(Draft draft, CatalogState before, Command.Inverses added) {
    OpenWrite write = Writes.living(draft, added.write());
    Reservation reservation = write.reservation();
    if (reservation == null) {
      throw SqlState.INVALID_PARAMETER.error("write %d reserves nothing".formatted(write.id()));
    }
    Undo undo = added.forGood() ? Undo.NONE : extended(write.undo(), added, before, draft);
    draft.put(write.withReservation(reservation.withUndo(undo)));
  }

  private static Undo extended(
      Undo undo, Command.Inverses added, CatalogState before, Draft draft) {
    Map<Integer, Long> since = new TreeMap<>(undo.unchangedSince());
    List<Command.Definition> all =
        Stream.concat(undo.inverses().stream(), added.inverses().stream()).toList();
    // Not only the added ones: a change to a table that is to be dropped has no inverse.
    for (int id : all.stream().flatMap(TakeBack::reshaped).distinct().toList()) {
      Table old = before.tables().get(id);
      Long known = since.get(id);
      if (known == null || old != null && old.lastDelta() <= known) {
        since.put(id, draft.table(id).lastDelta());
      }
    }
    return new Undo(all, since, false);
  }

  private static Stream<Integer> reshaped(Command.Definition inverse) {
    return switch (inverse) {
      case Command.DropTable it -> Stream.of(it.table());
      case Command.ChangeColumns it -> Stream.of(it.table());
      default -> Stream.empty();
    };
  }

  /** A write commits, and with it the definitions of its transaction. */
  static void keepWith(Draft draft, OpenWrite committed) {
    for (OpenWrite write : draft.writes.values()) {
      if (write.reservation() != null && write.reservation().ownWrite() == committed.id()) {
        Writes.end(draft, write);
      }
    }
  }

  /**
   * Ends a reservation and its transaction's write, and runs its inverses. If those are refused,
   * the definitions all stay, and the answer says so.
   */
  static Step run(Draft draft, Boot sender, OpenWrite write) {
    Writes.end(draft, write);
    OpenWrite own = draft.writes.get(requireNonNull(write.reservation()).ownWrite());
    if (own != null) {
      Writes.end(draft, own);
    }
    Undo undo = write.undo();
    Premise premise = Premise.of(draft.before, undo.unchangedSince(), 0);
    if (!premise.holdsIn(draft.before)) {
      return leave(draft, "a write that it joined has committed rows under them");
    }
    List<Command.As> parts =
        undo.inverses().reversed().stream()
            .map(it -> new Command.As(write.user(), sparingTags(it, undo, draft), write.openedAt()))
            .toList();
    try {
      return Together.run(draft, sender, new Command.Together(parts, List.of(), premise, null));
    } catch (IsochronException refusal) {
      return leave(draft, refusal.getMessage());
    }
  }

  private static Step leave(Draft draft, @Nullable String reason) {
    draft.refuseKeepingChanges(
        SqlState.ACTIVE_TRANSACTION.error(
            "the transaction has ended, but some of its definitions have taken effect and are not undone (%s); sys.events lists them"
                .formatted(reason)));
    return draft.finish();
  }

  /** Another connection's tag of every table keeps a new one's deltas, so that is only dropped. */
  private static Command.Definition sparingTags(
      Command.Definition inverse, Undo undo, Draft draft) {
    return inverse instanceof Command.DropTable drop
            && draft.tags.values().stream()
                .filter(tag -> tag.tables().contains(drop.table()))
                .anyMatch(tag -> !undo.inverses().contains(new Command.DropTag(tag.name())))
        ? new Command.DropTable(drop.table(), false, false, drop.user(), null)
        : inverse;
  }
}
