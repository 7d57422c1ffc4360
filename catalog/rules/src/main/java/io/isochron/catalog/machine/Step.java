package io.isochron.catalog.machine;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.EventRecord;
import java.util.List;

/**
 * What one entry did.
 *
 * @param deltas those that it made; several for a group of commits, or a standby's replay
 */
public record Step(
    CatalogState state, Outcome outcome, List<DeltaRecord> deltas, List<EventRecord> events) {
  /** An answer from a state that stays as it is. */
  public static Step unchanged(CatalogState state, Outcome outcome) {
    return new Step(state, outcome, List.of(), List.of());
  }
}
