package io.isochron.catalog.machine;

import io.isochron.catalog.state.DeltaRecord;
import java.util.Optional;

/** The part of the history that the rules consult. */
@FunctionalInterface
public interface Labels {
  /** For replaying entries that took effect, whose labels were therefore free. */
  Labels NONE = _ -> Optional.empty();

  Optional<DeltaRecord> labelled(String label);
}
