package io.isochron.gateway.session;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Sequences;
import io.isochron.coordinator.write.Write;
import io.isochron.core.batch.LongVector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Backoff;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Locks;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A session's use of sequences. No rollback undoes any of it. Thread-safe; its calls block. */
public final class SessionSequences {
  /** Numbers that the session has taken under a definition, and has not used yet. */
  private record Range(Sequence sequence, long next, long count) {
    /** Both as one, if no number lies between them, or else the later. */
    Range followedBy(Range later) {
      boolean adjoins =
          sequence.equals(later.sequence)
              && later.next == next + count * sequence.options().increment();
      return adjoins ? new Range(sequence, next, count + later.count) : later;
    }
  }

  private final SessionState session;
  private final ReentrantLock lock = new ReentrantLock();
  private final Map<Integer, Range> cached = new HashMap<>();
  private final Map<Integer, Long> current = new ConcurrentHashMap<>();
  private volatile int lastUsed;

  /** For each sequence, the last unbroken numbers that the running statement has been given. */
  private final Map<Integer, Range> drawn = new ConcurrentHashMap<>();

  /** Those of the present try alone. */
  private final Map<Integer, Range> drawnInThisTry = new ConcurrentHashMap<>();

  /** Those of its earlier try, which it gets again. They end with the statement. */
  private final Map<Integer, Range> returned = new ConcurrentHashMap<>();

  /** All that an {@link Attempt} has been given, in order; null at other times. */
  private @Nullable List<Range> lent;

  /** For each sequence, those that attempts have given back. They end with the batch. */
  private final Map<Integer, Deque<Range>> takenBack = new ConcurrentHashMap<>();

  private Map<Integer, Long> currentAtStart = Map.of();
  private int lastUsedAtStart;

  SessionSequences(SessionState session) {
    this.session = session;
  }

  /**
   * Adds a sequence's next numbers to a vector, until that has a size.
   *
   * @param finder gives the sequence in a state, if the user may use it
   */
  public void fill(LongVector numbers, int size, Function<CatalogState, Sequence> finder) {
    Transaction.requireWritable(session.settings());
    using(
        finder,
        sequence -> {
          while (numbers.size() < size) {
            draw(sequence, size - numbers.size(), numbers);
          }
        });
  }

  private void draw(Sequence sequence, int wanted, LongVector numbers) {
    Sequence.Options options = sequence.options();
    Map<Integer, Range> stock = returned.containsKey(sequence.id()) ? returned : cached;
    Deque<Range> again = takenBack.get(sequence.id());
    Range range = again != null && !again.isEmpty() ? again.removeFirst() : null;
    boolean isAgain = range != null && range.sequence.equals(sequence);
    range = isAgain ? range : stock.remove(sequence.id());
    if (range == null || !range.sequence.equals(sequence)) {
      long count = Math.max(Math.min(wanted, Sequences.MOST_AT_ONCE), options.cache());
      long first = atItsPace(new Command.TakeNumbers(sequence, write(), count));
      range = new Range(sequence, first, options.available(first, count));
      stock = cached;
    }
    long used = Math.min(wanted, range.count);
    Range given = new Range(sequence, range.next, used);
    drawn.put(sequence.id(), drawnInThisTry.merge(sequence.id(), given, Range::followedBy));
    for (int i = 0; i < used; i++) {
      numbers.append(range.next + i * options.increment());
    }
    if (lent != null) {
      lent.add(given);
    }
    Range rest = new Range(sequence, range.next + used * options.increment(), range.count - used);
    if (rest.count > 0 && isAgain) {
      requireNonNull(again).addFirst(rest);
    } else if (rest.count > 0) {
      stock.put(sequence.id(), rest);
    }
    current.put(sequence.id(), numbers.get(numbers.size() - 1));
    lastUsed = sequence.id();
  }

  public void set(long value, boolean isCalled, Function<CatalogState, Sequence> finder) {
    Transaction.requireWritable(session.settings());
    using(
        finder,
        sequence -> {
          Sequence.Options options = sequence.options();
          if (value < options.min() || value > options.max()) {
            throw SqlState.NUMBER_OUT_OF_RANGE.error(
                "setval: value %d is out of bounds for sequence \"%s\" (%d..%d)"
                    .formatted(value, sequence.name(), options.min(), options.max()));
          }
          var _ = run(new Command.SetCounter(sequence, write(), value, isCalled, session.actor()));
          drawn.remove(sequence.id());
          drawnInThisTry.remove(sequence.id());
          returned.remove(sequence.id());
          cached.remove(sequence.id());
          takenBack.remove(sequence.id());
          if (isCalled) {
            current.put(sequence.id(), value);
          }
        });
  }

  public long current(Sequence sequence) {
    Long value = current.get(sequence.id());
    if (value == null) {
      throw SqlState.UNAVAILABLE.error(
          "currval of sequence \"%s\" is not yet defined in this session"
              .formatted(sequence.name()));
    }
    return value;
  }

  /** The one from which the session has drawn last. */
  public Sequence last() {
    return atHand()
        .sequences()
        .find(lastUsed)
        .orElseThrow(
            () -> SqlState.UNAVAILABLE.error("lastval is not yet defined in this session"));
  }

  /** Whether a {@link #repeatable} statement has been given a number. */
  public boolean hasDrawn() {
    return !drawn.isEmpty();
  }

  /** Runs a statement that may {@link #repeat}. */
  public <T> T repeatable(Supplier<T> statement) {
    drawn.clear();
    drawnInThisTry.clear();
    noteStart();
    try {
      return statement.get();
    } finally {
      returned.clear();
    }
  }

  /**
   * It runs again, from the {@code currval} with which it began.
   *
   * @param keepsNumbers whether it gets its numbers again, and so leaves no gap. Those who overtook
   *     it may have saved later ones, so an update needs new ones.
   */
  public void repeat(boolean keepsNumbers) {
    goBackToStart();
    drawnInThisTry.clear();
    if (keepsNumbers) {
      returned.putAll(drawn);
    }
  }

  private void noteStart() {
    currentAtStart = Map.copyOf(current);
    lastUsedAtStart = lastUsed;
  }

  private void goBackToStart() {
    current.clear();
    current.putAll(currentAtStart);
    lastUsed = lastUsedAtStart;
  }

  void beginLending() {
    noteStart();
    lent = new ArrayList<>();
  }

  /** The next draws get the lent numbers again. */
  void takeBack() {
    for (Range range : requireNonNull(lent).reversed()) {
      takenBack.computeIfAbsent(range.sequence.id(), _ -> new ArrayDeque<>()).addFirst(range);
    }
    lent.clear();
    goBackToStart();
  }

  void endLending() {
    lent = null;
  }

  /**
   * The statements that they were drawn for will not run. A later one must get numbers above those
   * that other sessions have had by then.
   */
  void dropTakenBack() {
    takenBack.clear();
  }

  /** DISCARD ALL. */
  public void discard() {
    Locks.holding(lock, cached::clear);
    current.clear();
    lastUsed = 0;
  }

  /** Waits for another transaction that has altered the sequence. */
  private void using(Function<CatalogState, Sequence> finder, Consumer<Sequence> action) {
    var _ =
        session
            .cluster()
            .writes()
            .queues()
            .pastNameLocks(session.patience(), Futures.asSupplier(() -> attempt(finder, action)));
  }

  /** The catalog refuses a definition that is out of date, so the state at hand is tried first. */
  private void attempt(Function<CatalogState, Sequence> finder, Consumer<Sequence> action) {
    lock.lock();
    try {
      action.accept(finder.apply(atHand()));
    } catch (IsochronException e) {
      if (e.state() == SqlState.UNAVAILABLE) {
        throw e;
      }
      action.accept(finder.apply(session.fresh()));
    } finally {
      lock.unlock();
    }
  }

  private CatalogState atHand() {
    return session.freshForStatement();
  }

  private long write() {
    Write own = session.transaction().ownWrite();
    return own != null ? own.id() : requireNonNullElse(session.settings().write(), 0L);
  }

  /** A narrow sequence has its numbers wait once it has given out very many. */
  private long atItsPace(Command.TakeNumbers take) {
    Scheduler scheduler = session.cluster().scheduler();
    Deadline deadline = scheduler.deadline(session.settings().maxWait());
    Backoff pauses = new Backoff(Duration.ofMillis(5), Duration.ofMillis(100));
    while (true) {
      try {
        return run(take);
      } catch (IsochronException e) {
        if (e.state() != SqlState.OBJECT_IN_USE || deadline.hasPassed()) {
          throw e;
        }
      }
      scheduler.sleep(pauses.next());
      session.cancellation().check();
    }
  }

  private long run(Command command) {
    try {
      return session.cluster().writes().run(command, session.settings().maxWait()).answer();
    } catch (IsochronException e) {
      // At worst some numbers go unused. The transaction's own outcome is not in doubt.
      throw e.state() == SqlState.OUTCOME_UNKNOWN
          ? SqlState.UNAVAILABLE.error(
              "the catalog did not answer within max_wait; see sys.nodes", e)
          : e;
    }
  }
}
