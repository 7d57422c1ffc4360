package io.isochron.gateway.read;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.EventRecord;
import io.isochron.gateway.session.SessionState;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Searches the events of a state, which alone remember a table that has been purged. It blocks. */
public record PastEvents(SessionState session, CatalogState state) {
  /** The first that passes a test, from those of a delta on. */
  public Optional<EventRecord> firstFrom(long delta, Predicate<EventRecord> test) {
    for (long after = lastBefore(delta); after < state.audit().lastEvent(); ) {
      for (EventRecord event : pageAfter(after)) {
        if (test.test(event)) {
          return Optional.of(event);
        }
        after = event.number();
      }
    }
    return Optional.empty();
  }

  private long lastBefore(long delta) {
    long low = 0;
    for (long high = state.audit().lastEvent(); low < high; ) {
      long middle = (low + high) >>> 1;
      if (pageAfter(middle).getFirst().latestDelta() < delta) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private List<EventRecord> pageAfter(long number) {
    return session
        .cluster()
        .catalog()
        .events(number, session.cluster().deadline(session.settings()));
  }
}
