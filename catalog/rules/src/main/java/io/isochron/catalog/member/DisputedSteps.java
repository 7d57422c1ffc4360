package io.isochron.catalog.member;

import io.isochron.catalog.member.AgreedTime.Doubt;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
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

  /** The origin before a step, the latest origin since, and the least stamp in doubt. */
  record Dispute(Instant former, Instant latest, Instant since) {
    Doubt until(long nanos) {
      return new Doubt(since, latest.plusNanos(nanos));
    }

    Dispute movedBy(long nanos) {
      return new Dispute(former.plusNanos(nanos), latest.plusNanos(nanos), since);
    }
  }

  /** What a member tells one that has started since. The origins are those of that moment. */
  record Told(@Nullable Dispute open, List<Doubt> undone) {}

  /** The steps that were taken back, and so were wrong. */
  private final Deque<Doubt> undone = new ArrayDeque<>();

  private @Nullable Dispute open;
  private @Nullable Instant origin;
  private long seenAt;
  private Instant stampThen = Instant.EPOCH;

  /** Notes the origin of the agreed time, and whether every voter's clock confirms it. */
  synchronized void observe(Instant agreed, boolean unanimous, Instant latestStamp, long nanos) {
    if (open == null && origin != null && areApart(origin, agreed)) {
      // After a step back, stamps go on from the latest one.
      Instant next = Collections.max(List.of(stampThen, agreed.plusNanos(seenAt)));
      open = new Dispute(origin, origin, Collections.min(List.of(origin.plusNanos(seenAt), next)));
    }
    origin = agreed;
    seenAt = nanos;
    stampThen = latestStamp;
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
    return new Told(open == null ? null : open.movedBy(nanos), List.copyOf(undone));
  }

  /** Adds what another member has seen. The next observations settle it as if it were seen here. */
  synchronized void learn(Told told, long askedAt) {
    told.undone.stream().filter(doubt -> !undone.contains(doubt)).forEach(this::keep);
    if (told.open != null) {
      Dispute other = told.open.movedBy(-askedAt);
      Dispute own = open != null ? open : other;
      Dispute first = other.since.isBefore(own.since) ? other : own;
      open =
          new Dispute(
              first.former, Collections.max(List.of(own.latest, other.latest)), first.since);
    }
  }

  private void keep(Doubt doubt) {
    undone.addLast(doubt);
    if (undone.size() > MOST_KEPT) {
      undone.removeFirst();
    }
  }

  private static boolean areApart(Instant one, Instant other) {
    return Duration.between(one, other).abs().compareTo(LEAST_STEP) > 0;
  }

  synchronized boolean isOpen() {
    return open != null;
  }

  synchronized Optional<Doubt> about(Instant time, long nanos) {
    return Stream.concat(Stream.ofNullable(open).map(it -> it.until(nanos)), undone.stream())
        .filter(doubt -> doubt.covers(time))
        .findFirst();
  }
}
