package io.isochron.catalog.machine;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.AuditEvent;
import io.isochron.catalog.state.NameLock;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Sequences;
import io.isochron.core.error.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Gives out the numbers of sequences. Each range is one entry, so no crash can repeat it. */
final class Counters {
  private Counters() {}

  /** Returns the id of a new counter, which stands where another does. */
  static int create(Draft draft, Sequences.Counter like) {
    Sequences all = draft.sequences;
    int id = all.lastId() + 1;
    Sequences.Counter counter = like.ofWrite(draft.branchOf());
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
          "nextval: sequence \"%s\" may have given out numbers that a restore, a recovery or a failover has lost, and is too narrow to skip them all; %s"
              .formatted(sequence.name(), LostNumbers.wayOn(draft.access, sequence.name())));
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
    long count = options.available(first, take.count());
    long dueAt = LostNumbers.pace(draft, sequence, count);
    put(draft, sequence, counter.at(first + (count - 1) * options.increment(), true).paced(dueAt));
    draft.answer = first;
  }

  static void set(Draft draft, Command.SetCounter set) {
    Actors.run(draft, set.actor());
    Sequence sequence = set.sequence();
    Sequences.Counter old = counterOf(draft, sequence, set.write());
    put(draft, sequence, LostNumbers.setAhead(draft, sequence, set.value(), set.isCalled()));
    if (wentBack(sequence, old, draft.sequences.counterOf(sequence))) {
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
  static Map<Integer, Sequences.Counter> lostBetween(Sequences before, Sequences after) {
    Map<Integer, Sequences.Counter> lost = new TreeMap<>();

    for (Sequence sequence : before.byName().values()) {
      Sequences.Counter now = after.counters().get(sequence.counter());
      if (now == null || wentBack(sequence, before.counterOf(sequence), now)) {
        Sequences.Counter old = before.counterOf(sequence);
        boolean isFinal = now == null && after.find(sequence.id()).isEmpty();
        lost.put(
            sequence.counter(),
            new Sequences.Counter(
                old.last(), old.isCalled(), old.madeBy(), old.isInDoubt(), isFinal, old.dueAt()));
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
    if (isBeingReplaced(draft, sequence)) {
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

  static void put(Draft draft, Sequence sequence, Sequences.Counter counter) {
    Sequences all = draft.sequences;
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
}
