package io.isochron.catalog.machine;

import io.isochron.catalog.state.Access;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Sequences;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Bounds the numbers that the lost end of a log has given out, and moves sequences past them. See
 * journal/sequence-pace.md.
 */
public final class LostNumbers {
  /** How many numbers a wide sequence skips. */
  private static final long SKIPPED = 1L << 32;

  /** And how many more for each microsecond that is lost, which is more than any gateway uses. */
  private static final long SKIPPED_A_MICROSECOND = 16;

  /** That skip takes at most one part in so many of the numbers that are left. */
  private static final int PARTS_OF_THE_REST = 16;

  /** A sequence with fewer numbers left is narrow. It cannot spare that skip, so it is paced. */
  private static final long WIDE = 1L << 48;

  /** It gives so many numbers at any speed, and earns them back at its pace. */
  private static final long BURST = 100_000_000;

  private static final long MICROS_A_NUMBER = 4;

  private LostNumbers() {}

  /** Returns the counter's {@code dueAt} after it gives some numbers, unless those must wait. */
  static long pace(Draft draft, Sequence sequence, long count) {
    Sequences.Counter counter = draft.sequences.counterOf(sequence);
    long now = micros(draft.stamp);
    long limit = now + BURST * MICROS_A_NUMBER;
    long longestWait = mostAtOnce(sequence) * MICROS_A_NUMBER;
    // Only another cluster's clock can have set a later time.
    if (counter.dueAt() > limit
        && counter.dueAt() <= limit + longestWait
        && !sequence.options().cycles()
        && left(draft.tables.values(), sequence, counter) < WIDE) {
      throw SqlState.OBJECT_IN_USE.error(
          "nextval: sequence \"%s\" is giving out over 250,000 numbers a second, more than a failover could skip; try again, or use BIGINT"
              .formatted(sequence.name()));
    }
    return Math.clamp(counter.dueAt(), now, limit) + Math.min(count, WIDE) * MICROS_A_NUMBER;
  }

  private static long mostAtOnce(Sequence sequence) {
    return Math.clamp(sequence.options().cache(), Sequences.MOST_AT_ONCE, WIDE);
  }

  /** For a log that is kept up to its last stamp, and goes on with a delta that tells the time. */
  static void skipUpTo(Draft draft, long nextDelta) {
    long kept = micros(draft.before.stampedAt());
    long lead = draft.before.gaps().lead();
    skip(draft, nextDelta - kept, kept, nextDelta - lead);
  }

  /** For one that has all that was given out up to some time. */
  static void skipSince(Draft draft, Instant kept) {
    skip(draft, ChronoUnit.MICROS.between(kept, draft.stamp), micros(kept), micros(draft.stamp));
  }

  /** Moves each sequence past what it may have given out between two times, or else stops it. */
  private static void skip(Draft draft, long lostMicros, long from, long until) {
    for (Sequence sequence : draft.sequences.byName().values()) {
      Sequences.Counter old = draft.sequences.counterOf(sequence);
      long left = left(draft.tables.values(), sequence, old);
      long whole = SKIPPED + SKIPPED_A_MICROSECOND * Math.max(0, lostMicros);
      long steps = Math.min(whole, left / PARTS_OF_THE_REST);
      boolean isInDoubt = old.isInDoubt();
      long dueAt = old.dueAt();
      if (!sequence.options().cycles() && !old.isFinal()) {
        long lost =
            left < WIDE
                ? BURST + mostAtOnce(sequence) + Math.max(0, until - from) / MICROS_A_NUMBER
                : whole;
        isInDoubt |= !canSpare(lost, left);
        steps = isInDoubt ? 0 : lost;
        // The burst is spent, so that a later restore of the same log passes this one's numbers.
        dueAt = isInDoubt ? 0 : until + BURST * MICROS_A_NUMBER;
      }
      Sequences.Counter moved =
          old.at(old.last() + steps * sequence.options().increment(), old.isCalled()).paced(dueAt);
      Counters.put(draft, sequence, isInDoubt ? moved.inDoubt() : moved);
    }
  }

  private static boolean canSpare(long lost, long left) {
    return lost <= left / 2;
  }

  /** What to do about a stopped sequence, by its stored name. */
  public static String wayOn(Access access, String sequence) {
    String name =
        Stream.of(access.schemaOf(sequence), access.bareName(sequence))
            .map(it -> '"' + it.replace("\"", "\"\"").replace("'", "''") + '"')
            .collect(Collectors.joining("."));
    return "run SELECT setval('%s', N), where N is beyond every number that it ever gave out. The rows here do not show those of the lost writes"
        .formatted(name);
  }

  /** A counter that is set ahead by no more than its burst pays for that, so a skip covers it. */
  static Sequences.Counter setAhead(Draft draft, Sequence sequence, long number, boolean isGiven) {
    Sequences.Counter old = draft.sequences.counterOf(sequence);
    long now = micros(draft.stamp);
    long steps = Math.min(sequence.options().stepsBetween(old.last(), number), WIDE);
    long dueAt = Math.max(old.dueAt(), now) + steps * MICROS_A_NUMBER;
    boolean pays = steps > 0 && dueAt <= now + BURST * MICROS_A_NUMBER;
    return old.at(number, isGiven).paced(pays ? dueAt : old.dueAt());
  }

  /**
   * The counters that a skip leaves too low below version 5, where nothing is paced and nothing can
   * be in doubt. Each goes past all that a gateway could have taken in the lost time, or else to
   * its end. They must be set before the cluster takes writes.
   */
  public static Map<Integer, Sequences.Counter> unpaced(CatalogState state, Duration lostTime) {
    Map<Integer, Sequences.Counter> moves = new TreeMap<>();
    if (state.formatVersion() >= 5) {
      return moves;
    }
    for (Sequence sequence : state.sequences().byName().values()) {
      Sequence.Options options = sequence.options();
      Sequences.Counter counter = state.sequences().counterOf(sequence);
      long left = left(state.tables().values(), sequence, counter);
      long lost = mostAtOnce(sequence) + SKIPPED_A_MICROSECOND * 1000 * lostTime.abs().toMillis();
      if (!options.cycles() && left > 0 && lost > left / PARTS_OF_THE_REST) {
        long to =
            canSpare(lost, left) ? counter.last() + lost * options.increment() : options.end();
        moves.put(sequence.counter(), counter.at(to, true));
      }
    }
    return moves;
  }

  private static long micros(Instant time) {
    return time.getEpochSecond() * 1_000_000 + time.getNano() / 1000;
  }

  private static long left(Collection<Table> tables, Sequence sequence, Sequences.Counter counter) {
    return sequence.options().stepsBetween(counter.last(), usableEnd(tables, sequence));
  }

  /** A sequence's last number that fits each integer column whose default it is. */
  private static long usableEnd(Collection<Table> tables, Sequence sequence) {
    long most = Long.MAX_VALUE;
    for (Table table : tables) {
      for (var computed : table.schema().defaults().entrySet()) {
        DataType type = table.schema().column(computed.getKey()).type();
        if (computed.getValue().uses(sequence.id())) {
          most =
              Math.min(
                  most,
                  type.equals(DataType.SMALLINT)
                      ? Short.MAX_VALUE
                      : type.equals(DataType.INTEGER) ? Integer.MAX_VALUE : most);
        }
      }
    }
    return Math.clamp(sequence.options().end(), -most - 1, most);
  }
}
