package io.isochron.catalog.state;

import static java.util.Objects.requireNonNullElse;

import io.isochron.core.error.SqlState;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The delta numbers that a catalog has skipped. When it goes on from a log that may lack its end,
 * the lost entries may have given out numbers, and no number may ever name two states.
 *
 * @param gaps oldest first
 */
public record DeltaGaps(List<Gap> gaps) {
  public static final DeltaGaps NONE = new DeltaGaps(List.of());

  /** With no clock to trust, a jump is this long and up to {@link #BLIND_SPREAD} more. */
  private static final long BLIND_JUMP = 1L << 40;

  private static final long BLIND_SPREAD = 1L << 44;

  /**
   * No delta has a number between {@code kept} and {@code next}.
   *
   * @param confirmed the last delta that is known to have committed under its number. The changes
   *     of those up to {@code kept} count too, but another leader may have given out their numbers.
   * @param next the delta that ends the gap. After a restore that is the first write, which may be
   *     yet to come; any other changes no table
   * @param from that delta's stamp, which is about that of the last entry that was kept
   * @param until when the first node started after that delta, once one has
   */
  public record Gap(long confirmed, long kept, long next, Instant from, @Nullable Instant until) {
    private long length() {
      return next - kept - 1;
    }
  }

  /**
   * A number that no lost entry can have given out: the time in microseconds. A catalog commits
   * fewer than a million deltas a second, so its numbers never overtake the clock. That also holds
   * for a lost branch that began with a gap of its own, and of which no node has a trace. Once the
   * numbers have jumped ahead of the clock, they stay as far ahead.
   *
   * @param highest of all the numbers that are known to have been given out
   * @param stampedAt the last stamp of the log that is kept
   */
  public long nextNumber(long highest, Instant stampedAt, Instant now, RandomGenerator random) {
    long micros = micros(now) + lead();
    boolean isClockBehind = micros <= highest || now.isBefore(stampedAt);
    return isClockBehind
        ? Math.max(highest, micros) + BLIND_JUMP + random.nextLong(BLIND_SPREAD)
        : micros;
  }

  /**
   * How far the numbers run ahead of the clock. A lead of a few days is only that of an old stamp.
   */
  public long lead() {
    return gaps.stream()
        .mapToLong(it -> it.next - micros(requireNonNullElse(it.until, it.from)))
        .filter(lead -> lead >= BLIND_JUMP / 2)
        .max()
        .orElse(0);
  }

  private static long micros(Instant time) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, time);
  }

  /** The new gap replaces one that no delta has ended yet. */
  public DeltaGaps plus(Gap gap) {
    return new DeltaGaps(
        Stream.concat(gaps.stream().filter(it -> it.next <= gap.kept), Stream.of(gap)).toList());
  }

  /** These gaps once the catalog runs again, and stamps an entry with this time. */
  DeltaGaps endedAt(Instant time) {
    return gaps.isEmpty() || gaps.getLast().until != null
        ? this
        : new DeltaGaps(
            gaps.stream()
                .map(
                    it ->
                        it.until != null
                            ? it
                            : new Gap(it.confirmed, it.kept, it.next, it.from, time))
                .toList());
  }

  /** How many deltas have a number up to this one. */
  public long countUpTo(long number) {
    long count = number;
    for (Gap gap : gaps) {
      count -= Math.clamp(number - gap.kept, 0, gap.length());
    }
    return count;
  }

  /** The number of the delta that makes a count, or 0 for none. */
  public long numberOf(long count) {
    long number = Math.max(0, count);
    for (Gap gap : gaps) {
      number += number > gap.kept ? gap.length() : 0;
    }
    return number;
  }

  /** The number that follows the last delta. */
  public long after(long last) {
    return gaps.isEmpty() || gaps.getLast().kept != last ? last + 1 : gaps.getLast().next;
  }

  /** The delta that lies so many deltas before one, or 0. */
  public long before(long delta, long deltas) {
    return numberOf(countUpTo(delta) - deltas);
  }

  /** The gap that keeps a number from being read, if one does. */
  public Optional<Gap> hiding(long number) {
    for (Gap gap : gaps) {
      if (gap.confirmed < number && number < gap.next) {
        return Optional.of(gap);
      }
    }
    return Optional.empty();
  }

  public void requireReadable(long number) {
    hiding(number)
        .ifPresent(
            gap -> {
              throw SqlState.HISTORY_GONE.error(
                  "delta %d %s; the nearest that can be read are %d and %d"
                      .formatted(
                          number,
                          number <= gap.kept
                              ? "cannot be read, since a recovery of the catalog kept its changes but could not tell whether another write had its number"
                              : "was skipped by a recovery, a restore or a promotion, and this cluster lacks any write that had this number",
                          gap.confirmed,
                          gap.next));
            });
  }

  /** Refuses a time at which a lost delta may have been the latest. */
  public void requireKnownAt(Instant time) {
    for (Gap gap : gaps) {
      if (time.isAfter(gap.from) && (gap.until == null || time.isBefore(gap.until))) {
        throw SqlState.HISTORY_GONE.error(
            "cannot tell which delta was the latest at %s, since the catalog was recovered from a log that ends at %s; name delta %d or %d instead"
                .formatted(time, gap.from, gap.confirmed, gap.next));
      }
    }
  }
}
