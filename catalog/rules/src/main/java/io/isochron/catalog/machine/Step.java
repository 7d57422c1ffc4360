package io.isochron.catalog.machine;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.EventRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one entry did.
 *
 * @param delta the delta that it made, if any
 */
public record Step(
    CatalogState state, Outcome outcome, @Nullable DeltaRecord delta, List<EventRecord> events) {
  /** An answer from a state that stays as it is. */
  static Step unchanged(CatalogState state, Outcome outcome) {
    return new Step(state, outcome, null, List.of());
  }
}
