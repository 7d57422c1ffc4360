package io.isochron.catalog.state;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The times at which the stamps may not say which delta was the latest, because most of the
 * members' clocks, but not all, had moved. They may have gone wrong or have been put right, and
 * nothing shows which. It follows from the {@link ClockReading}s of the log's entries alone.
 *
 * @param scale that of the last reading
 * @param trusted the offset on that scale which every clock last confirmed, or else 0
 * @param everUnanimous whether every clock has confirmed any reading
 * @param spans the doubts that stay for good, in order and apart
 */
public record ClockDoubts(
    Instant scale,
    Duration trusted,
    boolean everUnanimous,
    @Nullable Dispute dispute,
    List<Span> spans) {
  public static final ClockDoubts NONE =
      new ClockDoubts(Instant.EPOCH, Duration.ZERO, false, null, List.of());

  /** A smaller move raises no doubt, however it came about. */
  private static final Duration LEAST_MOVE = Duration.ofSeconds(1);

  /** Readings differ by this much though no clock has moved. */
  private static final Duration NOISE = Duration.ofMillis(250);

  /** Moves this close count as one. It is less than any move in dispute is from none. */
  private static final Duration SAME_MOVE = LEAST_MOVE.minus(NOISE);

  /** How wrong the time that has not moved may itself be. */
  private static final Duration MARGIN = NOISE.multipliedBy(2);

  private static final int MOST_SPANS = 100;

  /** Holds both the stamps of some entries and the other times that they may have been made at. */
  public record Span(Instant from, Instant to) {
    boolean covers(Instant time) {
      return !time.isBefore(from) && !time.isAfter(to);
    }

    Span reaching(Instant time) {
      return new Span(Collections.min(List.of(from, time)), Collections.max(List.of(to, time)));
    }

    Span joinedWith(Span other) {
      return reaching(other.from).reaching(other.to);
    }
  }

  /**
   * A move that some clock has neither taken nor seen taken back.
   *
   * @param watched whether the members would know if it had been taken back. If not, it stays in
   *     doubt even once all clocks agree.
   * @param span null until an entry has been stamped by it
   */
  public record Dispute(Duration move, int voters, boolean watched, @Nullable Span span) {
    Dispute unwatched() {
      return new Dispute(move, voters, false, span);
    }

    Dispute over(Span wider) {
      return new Dispute(move, voters, watched, wider);
    }
  }

  /** Takes in a reading. The result equals this unless the reading says something new. */
  public ClockDoubts after(ClockReading reading) {
    if (!reading.scale().equals(scale)) {
      Duration rebased = dispute == null ? Duration.ZERO : reading.offset().minus(dispute.move);
      Dispute lostSight = dispute == null ? null : dispute.unwatched();
      return new ClockDoubts(reading.scale(), rebased, everUnanimous, lostSight, spans)
          .after(reading);
    }
    Duration move = reading.offset().minus(trusted);
    if (reading.unanimous()) {
      // Without the voter that disagreed, the others' agreement shows nothing new.
      boolean isTakenByAll =
          dispute != null
              && dispute.watched
              && reading.voters() >= dispute.voters
              && !exceeds(move.minus(dispute.move), SAME_MOVE);
      Duration confirmed = exceeds(move, NOISE) ? reading.offset() : trusted;
      return new ClockDoubts(scale, confirmed, true, null, isTakenByAll ? spans : allSpans());
    }
    if (dispute != null && (!dispute.watched || !exceeds(move.minus(dispute.move), SAME_MOVE))) {
      return this;
    }
    Dispute next =
        exceeds(move, LEAST_MOVE) ? new Dispute(move, reading.voters(), true, null) : null;
    return new ClockDoubts(scale, trusted, everUnanimous, next, allSpans());
  }

  /** Takes in the stamp of an entry that was made at {@code time}, after its reading. */
  public ClockDoubts stamped(Instant stamp, Instant time, ClockReading reading) {
    if (dispute == null) {
      return this;
    }
    Instant unmoved = time.minus(reading.offset().minus(trusted));
    Span span = dispute.span == null ? new Span(stamp, stamp) : dispute.span.reaching(stamp);
    Instant earliest = unmoved.minus(MARGIN);
    span = span.reaching(Collections.max(List.of(stamp, unmoved.plus(MARGIN))));
    // Clocks that were put right unwatched must not carry the doubt into the past.
    boolean reachesBack = unmoved.isBefore(stamp) && (dispute.watched || dispute.span == null);
    return with(dispute.over(reachesBack ? span.reaching(earliest) : span), spans);
  }

  /** A stamp that only follows the one before, being ahead of the time, shares that one's doubt. */
  public ClockDoubts heldUp(Instant stamp, Instant previous) {
    if (dispute != null && dispute.span != null && dispute.span.covers(previous)) {
      return with(dispute.over(dispute.span.reaching(stamp)), spans);
    }
    return spans.stream().anyMatch(span -> span.covers(previous))
        ? with(dispute, merged(spans, List.of(new Span(previous, stamp))))
        : this;
  }

  /**
   * Takes in what a member of format 2 kept in a file.
   *
   * @param disputed what it had not seen the end of. That runs on to {@code stamp} and beyond,
   *     unless all clocks have agreed since.
   */
  public ClockDoubts inheriting(List<Span> settled, @Nullable Span disputed, Instant stamp) {
    if (disputed == null || everUnanimous) {
      List<Span> ended = disputed == null ? List.of() : List.of(disputed);
      return with(dispute, merged(merged(spans, settled), ended));
    }
    Dispute open = new Dispute(Duration.ZERO, 0, false, disputed.reaching(stamp));
    return with(open, merged(allSpans(), settled));
  }

  /** Whether an entry with this stamp may have been made on the other side of a time. */
  public boolean mayMisorder(Instant stamp, Instant time) {
    return allSpans().stream().anyMatch(span -> span.covers(stamp) && span.covers(time));
  }

  private ClockDoubts with(@Nullable Dispute newDispute, List<Span> newSpans) {
    return new ClockDoubts(scale, trusted, everUnanimous, newDispute, newSpans);
  }

  /** Every doubt, whether or not it will stay. */
  public List<Span> allSpans() {
    return dispute == null || dispute.span == null ? spans : merged(spans, List.of(dispute.span));
  }

  /** Spans that overlap become one, as do the oldest if there are too many. None is forgotten. */
  private static List<Span> merged(List<Span> some, List<Span> others) {
    List<Span> all = new ArrayList<>();
    for (Span span :
        Stream.concat(some.stream(), others.stream())
            .sorted(Comparator.comparing(Span::from))
            .toList()) {
      boolean overlaps = !all.isEmpty() && all.getLast().covers(span.from);
      all.add(overlaps ? all.removeLast().joinedWith(span) : span);
    }
    while (all.size() > MOST_SPANS) {
      all.addFirst(all.removeFirst().joinedWith(all.removeFirst()));
    }
    return List.copyOf(all);
  }

  private static boolean exceeds(Duration difference, Duration limit) {
    return difference.abs().compareTo(limit) > 0;
  }
}
