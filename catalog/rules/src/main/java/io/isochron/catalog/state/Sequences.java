package io.isochron.catalog.state;

import static java.util.Objects.requireNonNull;

import io.isochron.core.bytes.Since;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * All sequences. Only their definitions belong to transactions.
 *
 * @param counters by id, also those of the sequences that open writes have made
 * @param lastId the last that a sequence or a counter has been given
 */
public record Sequences(Map<String, Sequence> byName, Map<Integer, Counter> counters, int lastId) {
  public static final Sequences NONE = new Sequences(Map.of(), Map.of(), 0);

  /** The most numbers that one entry takes, unless its sequence's cache is larger. */
  public static final long MOST_AT_ONCE = 1_000_000;

  /**
   * How far a sequence has got.
   *
   * @param isCalled whether {@code last} has been given out, or else is the next number
   * @param madeBy a write; while that is open, a savepoint of it may still need the counter
   * @param isInDoubt whether lost entries may have given out later numbers
   * @param isFinal whether it stood here as its sequence was dropped, so that none can have
   * @param dueAt when the numbers so far would be given out at an even pace, in microseconds
   */
  public record Counter(
      long last,
      boolean isCalled,
      long madeBy,
      @Since(5) boolean isInDoubt,
      @Since(5) boolean isFinal,
      @Since(5) long dueAt) {
    public static Counter startingAt(long first) {
      return new Counter(first, false, 0, false, false, 0);
    }

    /** It is in no doubt there. */
    public Counter at(long number, boolean isGiven) {
      return new Counter(number, isGiven, madeBy, false, false, dueAt);
    }

    public Counter inDoubt() {
      return new Counter(last, isCalled, madeBy, true, false, dueAt);
    }

    public Counter paced(long due) {
      return new Counter(last, isCalled, madeBy, isInDoubt, isFinal, due);
    }

    public Counter ofWrite(long write) {
      return new Counter(last, isCalled, write, isInDoubt, false, dueAt);
    }
  }

  /** The names of those that give no number until they are set, in order. */
  public List<String> inDoubt() {
    return byName.values().stream()
        .filter(it -> counterOf(it).isInDoubt())
        .map(Sequence::name)
        .sorted()
        .toList();
  }

  public Optional<Sequence> find(int id) {
    return byName.values().stream().filter(it -> it.id() == id).findAny();
  }

  /** The sequence of a serial or identity column. */
  public Optional<Sequence> ownedBy(int table, int column) {
    Sequence.Owner owner = new Sequence.Owner(table, column);
    return byName.values().stream().filter(it -> owner.equals(it.ownedBy())).findFirst();
  }

  public Counter counterOf(Sequence sequence) {
    return requireNonNull(counters.get(sequence.counter()));
  }

  public Sequences withDefinitions(Map<String, Sequence> changed) {
    return new Sequences(changed, counters, lastId);
  }

  public Sequences withCounters(Map<Integer, Counter> changed) {
    return new Sequences(byName, changed, lastId);
  }
}
