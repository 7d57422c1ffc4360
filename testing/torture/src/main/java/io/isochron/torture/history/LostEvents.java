package io.isochron.torture.history;

import static io.isochron.torture.history.Event.NONE;

import io.isochron.torture.history.Event.Outcome;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Takes out of a history what a recovery of the catalog was allowed to lose, so that all the other
 * rules hold for the rest. What it lost must be gone for good, number and all.
 */
final class LostEvents {
  private final Event.Recovery recovery;
  private final Set<String> saved;
  private final Verdict verdict;

  private LostEvents(Event.Recovery recovery, Set<String> saved, Verdict verdict) {
    this.recovery = recovery;
    this.saved = saved;
    this.verdict = verdict;
  }

  static List<Event> without(List<Event> events, Verdict verdict) {
    Set<String> saved =
        events.stream()
            .flatMap(it -> it instanceof Event.Delta row ? Stream.of(row.label()) : Stream.empty())
            .collect(Collectors.toSet());
    List<Event> rest = events;
    for (Event event : events) {
      if (event instanceof Event.Recovery recovery) {
        verdict.count("recoveries");
        rest = rest.stream().flatMap(new LostEvents(recovery, saved, verdict)::left).toList();
      }
    }
    return rest;
  }

  private Stream<Event> left(Event event) {
    return switch (event) {
      case Event.Write write -> Stream.of(left(write));
      case Event.Read read when read.span().began() < recovery.time() -> {
        requireNotGivenAgain(read.delta(), read.toString());
        yield isHidden(read.delta()) ? Stream.empty() : Stream.of(read);
      }
      case Event.Read read when isHidden(read.delta()) -> {
        verdict.violate(Rule.NUMBER_NAMES_ONE_STATE, "a skipped number was answered: " + read);
        yield Stream.empty();
      }
      case Event.Failure failure
          when failure.span().began() > recovery.time()
              && failure.state().equals(Checker.TOO_OLD)
              && isHidden(failure.asked()) -> {
        verdict.count("refusals of skipped numbers");
        yield Stream.empty();
      }
      case Event.Truncation it when mayBeLost(it.span()) ->
          Stream.of(new Event.Truncation(it.table(), it.floor(), it.span(), false));
      default -> Stream.of(event);
    };
  }

  private Event.Write left(Event.Write write) {
    if (write.commit().began() < recovery.time()) {
      requireNotGivenAgain(write.delta(), write.brief());
    }
    boolean wasTold = write.outcome() == Outcome.COMMITTED || write.outcome() == Outcome.DUPLICATE;
    if (!wasTold
        || !mayBeLost(write.commit())
        || saved.contains(write.label())
        || write.delta() != NONE && write.delta() <= recovery.kept()) {
      return write;
    }
    verdict.count("writes lost by a recovery");
    return new Event.Write(
        write.label(),
        write.changes(),
        write.snapshot(),
        write.grants(),
        write.commit(),
        Outcome.NOT_SAVED,
        NONE);
  }

  private void requireNotGivenAgain(long delta, String where) {
    if (delta >= recovery.next()) {
      verdict.violate(
          Rule.NUMBER_NAMES_ONE_STATE,
          "%s goes on below delta %d of %s".formatted(recovery, delta, where));
    }
  }

  private boolean mayBeLost(Event.Span span) {
    return span.ended() > recovery.since() && span.began() < recovery.time();
  }

  private boolean isHidden(long delta) {
    return delta > recovery.confirmed() && delta < recovery.next();
  }
}
