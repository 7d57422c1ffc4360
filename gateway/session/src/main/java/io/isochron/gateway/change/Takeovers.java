package io.isochron.gateway.change;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.EventRecord;
import io.isochron.catalog.state.Table;
import io.isochron.gateway.session.SessionState;
import java.util.List;

/**
 * Tells whether a delta put a table in the place of another, as a rebuild by hand does. It blocks.
 */
record Takeovers(SessionState session, CatalogState state, DeltaRecord write) {
  /** Whether the name that the delta left a table with was another's until then. */
  boolean include(Table table) {
    String name = table.nameAt(write.delta());
    return state
        .table(name, state.gaps().before(write.delta(), 1))
        .map(it -> it.id() != table.id())
        .orElseGet(() -> eventsFree(name));
  }

  /** Only the events remember a table that has been purged. */
  private boolean eventsFree(String name) {
    for (long after = lastEarlierEvent(); after < state.audit().lastEvent(); ) {
      for (EventRecord event : eventsAfter(after)) {
        if (event.happenedAt().isAfter(write.committedAt())
            || event.action().givesNameToTable(name)) {
          return false;
        } else if (event.action().freesNameOfTable(name)) {
          return true;
        }
        after = event.number();
      }
    }
    return false;
  }

  private long lastEarlierEvent() {
    long low = 0;
    for (long high = state.audit().lastEvent(); low < high; ) {
      long middle = (low + high) >>> 1;
      if (eventsAfter(middle).getFirst().latestDelta() < write.delta()) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private List<EventRecord> eventsAfter(long number) {
    return session
        .cluster()
        .catalog()
        .events(number, session.cluster().deadline(session.settings()));
  }
}
