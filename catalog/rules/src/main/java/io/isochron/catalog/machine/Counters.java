package io.isochron.catalog.machine;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.AuditEvent;
import io.isochron.catalog.state.NameLock;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Sequences;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Gives out the numbers of sequences. Each range is one entry, so no crash can repeat it. */
final class Counters {
  /** How many numbers a catalog skips when it goes on from a log that may lack its end. */
  private static final long SKIPPED = 1L << 32;

  /** And how many more for each microsecond that is lost, which is more than any gateway uses. */
  private static final long SKIPPED_A_MICROSECOND = 16;

  /** A skip takes at most one part in so many of the numbers that are left. */
  private static final int PARTS_OF_THE_REST = 16;

  /** A sequence that cannot spare so many, out of half of those, is in doubt until it is set. */
  private static final long LEAST_SKIPPED = 100_000_000;

  private Counters() {}

  /** Returns the id of a new counter, which stands at a number. */
  static int create(Draft draft, long at, boolean isCalled, boolean isInDoubt) {
    Sequences all = draft.sequences;
    int id = all.lastId() + 1;
    Sequences.Counter counter =
        new Sequences.Counter(at, isCalled, draft.branchOf(), isInDoubt, false);
    draft.sequences =
        new Sequences(all.byName(), Draft.persistent(all.counters()).plus(id, counter), id);
    return id;
  }

  static void take(Draft draft, Command.TakeNumbers take) {
    Sequence sequence = take.sequence();
    Sequence.Options options = sequence.options();
    Sequences.Counter counter = counterOf(draft, sequence, take.write());
    if (counter.isInDoubt()) {
      throw SqlState.SEQUENCE_EXHAUSTED.error(
          "nextval: sequence \"%s\" may have given out numbers that a restore, a recovery or a failover has lost, and is too narrow to skip them; setval() it to the last number in use"
              .formatted(sequence.name()));
    }
    long first = counter.last();
    if (counter.isCalled() && options.stepsBetween(first, options.end()) > 0) {
      first += options.increment();
    } else if (counter.isCalled() && options.cycles()) {
      first = options.increment() > 0 ? options.min() : options.max();
    } else if (counter.isCalled()) {
      throw SqlState.SEQUENCE_EXHAUSTED.error(
          "nextval: reached %s value of sequence \"%s\" (%d)"
              .formatted(
                  options.increment() > 0 ? "maximum" : "minimum", sequence.name(), options.end()));
    }
    long last = first + (options.available(first, take.count()) - 1) * options.increment();
    put(draft, sequence, last, true, false);
    draft.answer = first;
  }

  static void set(Draft draft, Command.SetCounter set) {
    Sequence sequence = set.sequence();
    Sequences.Counter old = counterOf(draft, sequence, set.write());
    put(draft, sequence, set.value(), set.isCalled(), false);
    if (draft.entryFormat >= 4 && wentBack(sequence, old, draft.sequences.counterOf(sequence))) {
      // The event gives this a place in the stream, before which a restore needs the old counter.
      draft.recorder.add(
          null,
          AuditEvent.of(
              "rewind_sequence", sequence.name(), "from " + old.last() + " to " + set.value()));
    }
  }

  private static boolean wentBack(Sequence sequence, Sequences.Counter old, Sequences.Counter now) {
    return old.last() == now.last()
        ? old.isCalled() && !now.isCalled()
        : (now.last() < old.last()) == (sequence.options().increment() > 0);
  }

  /** The counters that have been dropped or set back, as they were. */
  static Map<Integer, Sequences.Counter> lostBetween(
      Sequences before, Sequences after, int format) {
    Map<Integer, Sequences.Counter> lost = new TreeMap<>();

    for (Sequence sequence : before.byName().values()) {
      Sequences.Counter now = after.counters().get(sequence.counter());
      if (now == null || wentBack(sequence, before.counterOf(sequence), now)) {
        Sequences.Counter old = before.counterOf(sequence);
        boolean isFinal = format >= 5 && now == null && after.find(sequence.id()).isEmpty();
        lost.put(
            sequence.counter(),
            new Sequences.Counter(
                old.last(), old.isCalled(), old.madeBy(), old.isInDoubt(), isFinal));
      }
    }
    return lost;
  }

  private static Sequences.Counter counterOf(Draft draft, Sequence sequence, long write) {
    OpenWrite open = draft.writes.get(write);
    Map<String, Sequence> own = open == null ? Map.of() : open.definitions().edits().sequences();
    if (!sequence.equals(
        own.getOrDefault(sequence.name(), draft.sequences.byName().get(sequence.name())))) {
      throw SqlState.ROLLED_BACK.error(
          "sequence \"%s\" has been changed meanwhile; try again".formatted(sequence.name()));
    }
    if (draft.entryFormat >= 4 && isBeingReplaced(draft, sequence)) {
      NameLocks.requireFree(
          draft.before,
          write,
          List.of(new NameLock(NameLock.Kind.RELATION, sequence.name(), NameLock.Mode.USE)));
    }
    return draft.sequences.counterOf(sequence);
  }

  /**
   * Whether an open write has given it another counter, which would miss what this one gives. One
   * that has dropped it may have done so before, and can go back there.
   */
  private static boolean isBeingReplaced(Draft draft, Sequence sequence) {
    return draft.writes.values().stream()
        .map(it -> it.definitions().edits())
        .anyMatch(
            edits ->
                edits.droppedSequences().contains(sequence.name())
                    || edits.sequences().values().stream()
                        .filter(it -> it.id() == sequence.id() || it.name().equals(sequence.name()))
                        .anyMatch(it -> it.counter() != sequence.counter()));
  }

  private static void put(
      Draft draft, Sequence sequence, long last, boolean isCalled, boolean isInDoubt) {
    Sequences all = draft.sequences;
    Sequences.Counter counter =
        new Sequences.Counter(last, isCalled, all.counterOf(sequence).madeBy(), isInDoubt, false);
    draft.sequences =
        all.withCounters(Draft.persistent(all.counters()).plus(sequence.counter(), counter));
  }

  /** Forgets the counters that no sequence has, or can get back. */
  static void forgetUnused(Draft draft) {
    Sequences all = draft.sequences;
    Set<Integer> used =
        Stream.concat(
                all.byName().values().stream(), draft.site.setAside().sequences().values().stream())
            .map(Sequence::counter)
            .collect(Collectors.toSet());
    List<Integer> unused =
        all.counters().entrySet().stream()
            .filter(
                it ->
                    !used.contains(it.getKey())
                        && !draft.writes.containsKey(it.getValue().madeBy()))
            .map(Map.Entry::getKey)
            .toList();
    draft.sequences = all.withCounters(Draft.persistent(all.counters()).minusAll(unused));
  }

  /**
   * Moves each sequence past the numbers that lost entries may have given out, or else stops it.
   */
  static void skipLost(Draft draft, long lostMicros) {
    for (Sequence sequence : draft.sequences.byName().values()) {
      Sequence.Options options = sequence.options();
      Sequences.Counter counter = draft.sequences.counterOf(sequence);
      long left = options.stepsBetween(counter.last(), usableEnd(draft, sequence));
      long steps =
          Math.min(
              SKIPPED + SKIPPED_A_MICROSECOND * Math.max(0, lostMicros), left / PARTS_OF_THE_REST);
      boolean isInDoubt = false;
      if (draft.entryFormat >= 5
          && steps < LEAST_SKIPPED
          && !options.cycles()
          && !counter.isFinal()) {
        isInDoubt = left / 2 < LEAST_SKIPPED;
        steps = isInDoubt ? 0 : LEAST_SKIPPED;
      }
      put(
          draft,
          sequence,
          counter.last() + steps * options.increment(),
          counter.isCalled(),
          isInDoubt || counter.isInDoubt());
    }
  }

  /** A sequence's last number that fits each integer column whose default it is. */
  private static long usableEnd(Draft draft, Sequence sequence) {
    long most = Long.MAX_VALUE;
    for (Table table : draft.tables.values()) {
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
