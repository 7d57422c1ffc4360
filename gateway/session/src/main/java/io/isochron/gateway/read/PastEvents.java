package io.isochron.gateway.read;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.EventRecord;
import io.isochron.gateway.session.SessionState;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Searches the events of a state, which alone remember a table that has been purged. It blocks. */
public record PastEvents(SessionState session, CatalogState state) {
  /** The first that passes a test, from those of a delta on. */
  public Optional<EventRecord> firstFrom(long delta, Predicate<EventRecord> test) {
    return from(delta).filter(test).findFirst();
  }

  /** Those from a delta on, fetched a page at a time as they are needed. */
  public Stream<EventRecord> from(long delta) {
    return Stream.iterate(
            pageUnlessLast(lastBefore(delta)),
            page -> !page.isEmpty(),
            page -> pageUnlessLast(page.getLast().number()))
        .flatMap(List::stream);
  }

  private List<EventRecord> pageUnlessLast(long number) {
    return number < state.audit().lastEvent() ? pageAfter(number) : List.of();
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
