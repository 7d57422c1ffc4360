package io.isochron.catalog.member;

import io.isochron.catalog.history.History;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ClockDoubts;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.CatalogMethods.Events;
import io.isochron.catalog.wire.CatalogMethods.Found;
import io.isochron.catalog.wire.CatalogMethods.Query;
import io.isochron.catalog.wire.CatalogMethods.TimeQuestion;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/** What a member says of its history. Thread-safe; an answer may wait for the disk. */
record HistoryAnswers(
    String name,
    Replica replica,
    AgreedTime clock,
    Scheduler scheduler,
    BooleanSupplier hasLoggedDoubts) {
  /** More than two members' readings of the agreed time can differ by. */
  private static final Duration MOST_AHEAD = Duration.ofSeconds(3);

  Events events(long after) {
    return new Events(read(history -> history.eventsAfter(after, CatalogMethods.MOST_EVENTS)));
  }

  Found answer(Query query) {
    long latest = replica.state().lastDelta();
    List<DeltaRecord> found = find(query);
    if (query instanceof Query.LastBy(Instant time)) {
      requireBeyondDoubt(found, time, replica.state().clocks());
    }
    return new Found(found, !found.isEmpty() && found.getLast().delta() < latest);
  }

  /**
   * Needs no leader. The asker's state has every delta up to that time, so the answer is final once
   * this history has the asker's last delta, or any that is stamped later.
   */
  long deltaAt(TimeQuestion question) {
    CatalogState state = replica.state();
    List<DeltaRecord> found = find(new Query.LastBy(question.time()));
    // Across a recovery the two would have different histories.
    if (!state.isCurrent(question.asker())
        || state.lastDelta() < question.lastDelta() && state.lastDelta() <= numberOf(found)) {
      throw SqlState.NODE_UNREACHABLE.error(name + " does not have the deltas of that time");
    }
    requireBeyondDoubt(
        found,
        question.time(),
        state.index() < question.known().index() ? question.doubts() : state.clocks());
    return numberOf(found);
  }

  private static long numberOf(List<DeltaRecord> found) {
    return found.isEmpty() ? 0 : found.getFirst().delta();
  }

  private void requireBeyondDoubt(List<DeltaRecord> found, Instant time, ClockDoubts doubts) {
    if (!hasLoggedDoubts.getAsBoolean()) {
      throw SqlState.NODE_UNREACHABLE.error(name + " is logging its doubts about the clocks");
    }
    List<DeltaRecord> next = find(new Query.After(numberOf(found), 1));
    next.forEach(it -> requireStampedInThePast(it, time));
    // A delta's own stamp names that delta, whatever the time was.
    if (found.stream().noneMatch(it -> it.committedAt().equals(time))) {
      Stream.concat(found.stream(), next.stream())
          .forEach(it -> requireUndisputed(it, time, doubts));
    }
  }

  /** A stamp that is yet to come does not say whether its delta had committed by a time. */
  private void requireStampedInThePast(DeltaRecord delta, Instant time) {
    if (delta.committedAt().isAfter(clock.instant().plus(MOST_AHEAD))) {
      throw SqlState.UNAVAILABLE.error(
          "cannot tell which delta was the latest at %s: delta %d is stamped %s, since the clocks of most catalog members were ahead; name a delta instead"
              .formatted(time, delta.delta(), delta.committedAt()));
    }
  }

  private static void requireUndisputed(DeltaRecord delta, Instant time, ClockDoubts doubts) {
    if (doubts.mayMisorder(delta.committedAt(), time)) {
      throw SqlState.UNAVAILABLE.error(
          "cannot tell which delta was the latest at %s: delta %d was stamped after the clocks of most catalog members, but not all, had stepped or drifted; name a delta instead, and see that their clocks agree"
              .formatted(time, delta.delta()));
    }
  }

  private List<DeltaRecord> find(Query query) {
    return read(
        history ->
            switch (query) {
              case Query.After after ->
                  history.oneMessageAfter(
                      after.delta(), Math.min(after.limit(), CatalogMethods.MOST_DELTAS));
              case Query.Labelled labelled -> history.labelled(labelled.label()).stream().toList();
              case Query.LastBy lastBy -> history.lastBy(lastBy.time()).stream().toList();
            });
  }

  private <R> R read(Function<History, R> question) {
    try {
      return question.apply(replica.history());
    } catch (IsochronException damage) {
      // Another member takes over, and this one fetches the file when it starts again.
      scheduler.halt(damage);
      throw SqlState.NODE_UNREACHABLE.error(name + " has a damaged history", damage);
    }
  }
}
