package io.isochron.catalog.format4;

import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.machine.Step;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ClockDoubts;
import io.isochron.catalog.state.ClockReading;
import java.time.Instant;

/** What an entry says of the members' clocks, whatever it asks for. */
final class Clocks {
  private Clocks() {}

  /** Adds that to the entry's step, unless the step changed nothing and so used no stamp. */
  static Step note(CatalogState before, Entry entry, Step step) {
    CatalogState after = step.state();
    if (after.index() == before.index()) {
      return step;
    }
    ClockDoubts doubts = Replays.withUpstreamDoubts(before.clocks(), entry);
    if (entry.request() instanceof Request.InheritDoubts stored) {
      doubts = doubts.inheriting(stored.undone(), stored.disputed(), after.stampedAt());
    }
    if (entry.time().isBefore(before.stampedAt())) {
      doubts = doubts.heldUp(after.stampedAt(), before.stampedAt());
    }
    ClockReading reading = entry.clocks();
    if (reading != null) {
      doubts = doubts.after(reading);
      if (entry.time().isAfter(Instant.EPOCH)) {
        doubts = doubts.stamped(after.stampedAt(), entry.time(), reading);
      }
    }
    return doubts.equals(after.clocks())
        ? step
        : new Step(after.withClocks(doubts), step.outcome(), step.deltas(), step.events());
  }
}
