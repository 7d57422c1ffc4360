package io.isochron.catalog.member;

import io.isochron.catalog.member.AgreedTime.Doubt;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The steps of the agreed time that not every clock took. Most clocks may have gone wrong, or have
 * been put right, and nothing shows which. Thread-safe.
 *
 * <p>An origin is what a clock showed when this member's monotonic clock showed 0.
 */
final class DisputedSteps {
  private static final Duration LEAST_STEP = Duration.ofSeconds(1);
  private static final int MOST_KEPT = 100;

  /** More than passes between two comparisons that succeed. */
  static final Duration GAP = Duration.ofSeconds(5);

  /** The origin before a step, the latest origin since, and the least stamp in doubt. */
  record Dispute(Instant former, Instant latest, Instant since) {
    Doubt until(long nanos) {
      return new Doubt(since, latest.plusNanos(nanos));
    }

    Dispute movedBy(long nanos) {
      return new Dispute(former.plusNanos(nanos), latest.plusNanos(nanos), since);
    }
  }

  /**
   * What a member tells the others, which may have missed a step. The origins are those of that
   * moment.
   *
   * @param watching whether it would know of any step that is still disputed
   */
  record Told(
      @Nullable Dispute open, @Nullable Doubt unwatched, List<Doubt> undone, boolean watching) {}

  /** What outlasts a process. Origins cannot, since they go by its monotonic clock. */
  record Stored(@Nullable Doubt disputed, List<Doubt> undone) {
    static final Stored NOTHING = new Stored(null, List.of());
  }

  /** The steps that were taken back, and so were wrong, or that may have been. */
  private final List<Doubt> undone = new ArrayList<>();

  /**
   * A dispute from before this start, which no member has watched since. It lasts until all clocks
   * agree, and nothing then shows whether the step was taken back.
   */
  private @Nullable Doubt unwatched;

  private @Nullable Dispute open;
  private @Nullable Instant origin;
  private long seenAt;

  /** If not, most clocks may have stepped where this member could not hear them. */
  private boolean sawMajority;

  private Instant stampThen = Instant.EPOCH;

  DisputedSteps(Stored stored) {
    unwatched = stored.disputed;
    undone.addAll(stored.undone);
  }

  /** Notes the origin of the agreed time, and whether most voters' clocks agree, or all. */
  synchronized void observe(
      Instant agreed, boolean majority, boolean unanimous, Instant latestStamp, long nanos) {
    sawMajority = majority;
    if (open == null && origin != null && areApart(origin, agreed)) {
      // After a step back, stamps go on from the latest one.
      Instant next = Collections.max(List.of(stampThen, agreed.plusNanos(seenAt)));
      open = new Dispute(origin, origin, Collections.min(List.of(origin.plusNanos(seenAt), next)));
    }
    origin = agreed;
    seenAt = nanos;
    stampThen = latestStamp;
    if (unwatched != null) {
      Instant reached = Collections.max(List.of(latestStamp, agreed.plusNanos(nanos)));
      Instant end = unanimous ? reached : reached.plus(GAP);
      unwatched = unwatched.joinedWith(new Doubt(unwatched.from(), end));
      if (unanimous) {
        keep(unwatched);
        unwatched = null;
      }
    }
    if (open == null) {
      return;
    }
    open = new Dispute(open.former, Collections.max(List.of(open.latest, agreed)), open.since);
    if (!areApart(open.former, agreed)) {
      keep(open.until(nanos));
      open = null;
    } else if (unanimous) {
      open = null;
    }
  }

  synchronized Told tell(long nanos) {
    return new Told(
        open == null ? null : open.movedBy(nanos),
        unwatched,
        List.copyOf(undone),
        isWatching(nanos));
  }

  /** It covers the stamps that may be made before the next observation. */
  synchronized Stored toStore(long nanos) {
    Doubt watched = open == null ? null : open.until(nanos + GAP.toNanos());
    return new Stored(join(unwatched, watched), List.copyOf(undone));
  }

  private boolean isWatching(long nanos) {
    return sawMajority && unwatched == null && nanos - seenAt <= GAP.toNanos();
  }

  private static @Nullable Doubt join(@Nullable Doubt one, @Nullable Doubt other) {
    return one == null ? other : other == null ? one : one.joinedWith(other);
  }

  /**
   * Adds what another member has seen. The next observations settle it as if it were seen here.
   *
   * @param again whether that member has told this one before
   */
  synchronized void learn(Told told, long askedAt, boolean again) {
    told.undone.forEach(this::keep);
    if (again && isWatching(askedAt)) {
      return;
    }
    unwatched = told.watching ? null : join(unwatched, told.unwatched);
    if (told.open != null) {
      Dispute other = told.open.movedBy(-askedAt);
      Dispute own = open != null ? open : other;
      Dispute first = other.since.isBefore(own.since) ? other : own;
      open =
          new Dispute(
              first.former, Collections.max(List.of(own.latest, other.latest)), first.since);
    }
  }

  /** Doubts that overlap become one, as do the oldest if there are too many. None is forgotten. */
  private void keep(Doubt doubt) {
    List<Doubt> overlapping =
        undone.stream().filter(it -> it.covers(doubt.from()) || doubt.covers(it.from())).toList();
    undone.removeAll(overlapping);
    undone.add(overlapping.stream().reduce(doubt, Doubt::joinedWith));
    undone.sort(Comparator.comparing(Doubt::from));
    if (undone.size() > MOST_KEPT) {
      undone.addFirst(undone.removeFirst().joinedWith(undone.removeFirst()));
    }
  }

  private static boolean areApart(Instant one, Instant other) {
    return Duration.between(one, other).abs().compareTo(LEAST_STEP) > 0;
  }

  synchronized boolean isOpen() {
    return open != null || unwatched != null;
  }

  synchronized Optional<Doubt> about(Instant time, long nanos) {
    Doubt watched = open == null ? null : open.until(nanos);
    Doubt endless = unwatched == null ? null : new Doubt(unwatched.from(), Instant.MAX);
    return Stream.concat(Stream.ofNullable(join(watched, endless)), undone.stream())
        .filter(doubt -> doubt.covers(time))
        .reduce(Doubt::joinedWith);
  }
}
