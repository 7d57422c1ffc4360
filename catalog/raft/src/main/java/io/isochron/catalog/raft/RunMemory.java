package io.isochron.catalog.raft;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * How far a member has gone, noted in a {@link BootPage} before it acts. No disk holds that, so a
 * disk that goes back leaves it as it was. It says nothing of runs on other machines or in other
 * containers; {@link Vouching} does. Thread-safe, and whole wherever the process is killed.
 */
final class RunMemory {
  private static final VarHandle WORD = JAVA_LONG.varHandle();

  private static final int IS_WHOLE = 0;
  private static final int CLUSTER = 1;
  private static final int SERIES = 3;
  private static final int NUMBER = 5;
  private static final int TERM = 6;
  private static final int LAST_TERM = 7;
  private static final int LAST_INDEX = 8;
  static final int BYTES = 9 * Long.BYTES;

  /** One of a series of runs, each of which took over the memory of the one before. */
  public record Run(UUID series, long number) {
    /** Whether this is that run, or follows from it. */
    boolean continues(Run other) {
      return series.equals(other.series) && number >= other.number;
    }
  }

  /** A run has voted in no later term, and acknowledged no log that is more up to date. */
  public record Mark(UUID clusterId, Run run, long term, Position last) {}

  private final MemorySegment words;

  /** The run that this process has begun, which may not be known to enough others yet. */
  private @Nullable Run own;

  RunMemory(MemorySegment words) {
    this.words = words;
  }

  synchronized @Nullable Mark mark() {
    return get(IS_WHOLE) == 0 ? null : new Mark(id(CLUSTER), run(), get(TERM), last());
  }

  synchronized @Nullable Run own() {
    return own;
  }

  /** Takes over from the run of the mark, which is known to have been the last. */
  synchronized void continueSeries() {
    set(NUMBER, get(NUMBER) + 1);
    own = run();
  }

  /** Begins a series, which has no mark until {@link #startFrom}. */
  synchronized void beginSeries() {
    forget();
    setId(SERIES, UUID.randomUUID());
    own = run();
  }

  /** Before Raft starts, and once the others have been told of this run. */
  synchronized void startFrom(RaftImage image) {
    set(IS_WHOLE, 0);
    setId(CLUSTER, image.clusterId());
    set(TERM, image.term());
    set(LAST_TERM, image.last().term());
    set(LAST_INDEX, image.last().index());
    set(IS_WHOLE, 1);
  }

  /** Before the log is dropped, or may be replaced by a recovery. */
  synchronized void forget() {
    set(IS_WHOLE, 0);
    own = null;
  }

  /** Before the member votes in a term, or follows its leader. */
  synchronized void noteTerm(long term) {
    set(TERM, Math.max(term, get(TERM)));
  }

  /** Before this member's log counts as holding an entry. */
  synchronized void noteHeld(Position entry) {
    if (last().isBefore(entry)) {
      // In this order it never seems to be less than it was.
      set(LAST_TERM, entry.term());
      set(LAST_INDEX, entry.index());
    }
  }

  private Run run() {
    return new Run(id(SERIES), get(NUMBER));
  }

  private Position last() {
    return new Position(get(LAST_TERM), get(LAST_INDEX));
  }

  private UUID id(int word) {
    return new UUID(get(word), get(word + 1));
  }

  private void setId(int word, UUID id) {
    set(word, id.getMostSignificantBits());
    set(word + 1, id.getLeastSignificantBits());
  }

  private long get(int word) {
    return (long) WORD.getVolatile(words, (long) word * Long.BYTES);
  }

  private void set(int word, long value) {
    WORD.setVolatile(words, (long) word * Long.BYTES, value);
  }
}
