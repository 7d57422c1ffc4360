package io.isochron.catalog.state;

import io.isochron.catalog.Command;
import java.util.List;
import java.util.Map;

/**
 * Only in format 2: how to take back the definitions of a {@link Reservation}, unless their
 * transaction commits.
 *
 * @param inverses in the order of the definitions, so the last runs first
 * @param unchangedSince for the tables whose columns they change, the last delta that they made
 * @param due whether the transaction has lost its gateway, and so can no longer commit
 */
public record Undo(
    List<Command.Definition> inverses, Map<Integer, Long> unchangedSince, boolean due) {
  public static final Undo NONE = new Undo(List.of(), Map.of(), false);

  public Undo asDue() {
    return new Undo(inverses, unchangedSince, true);
  }
}
