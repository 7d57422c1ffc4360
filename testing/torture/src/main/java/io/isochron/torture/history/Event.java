package io.isochron.torture.history;

import java.time.Instant;
import java.util.List;

/** One entry of a history. Times are nanoseconds of the one clock that all clients share. */
public sealed interface Event {
  /** In place of a delta or a time that there is not. As the delta asked for, it is the latest. */
  long NONE = -1;

  /** From just before a request was sent until just after its answer came. */
  record Span(long began, long ended) {}

  /** A write's first change to a table, which took the table at some moment of the span. */
  record Grant(String table, Span span) {}

  /** What a client may conclude about one try at a write. */
  enum Outcome {
    COMMITTED,
    /** COMMIT was answered with 40003, or not at all. */
    UNKNOWN,
    /** Rolled back or refused. */
    NOT_SAVED,
    /** Refused because its label has committed. */
    DUPLICATE
  }

  /**
   * One try at a write. Tries under one label that get as far as COMMIT have the same changes.
   *
   * @param snapshot the delta at which it read before it wrote, if it did
   * @param commit of the request that ended it
   * @param delta if it committed and the client then learnt the number
   */
  record Write(
      String label,
      List<Change> changes,
      long snapshot,
      List<Grant> grants,
      Span commit,
      Outcome outcome,
      long delta)
      implements Event {
    /** The same, short enough for a message. */
    public String brief() {
      return "the write %s (%s, %s)".formatted(label, outcome, commit);
    }
  }

  /**
   * A read that was answered.
   *
   * @param asked the delta that it named, or that its transaction had fixed
   * @param delta at which it says that it was answered
   * @param least for a monotonic read, the newest delta that its connection had to know of
   */
  record Read(
      String table,
      Query query,
      String engine,
      long asked,
      Span span,
      long delta,
      List<String> lines,
      long least)
      implements Event {
    /** One that is not monotonic. */
    public Read(
        String table,
        Query query,
        String engine,
        long asked,
        Span span,
        long delta,
        List<String> lines) {
      this(table, query, engine, asked, span, delta, lines, NONE);
    }

    boolean isMonotonic() {
      return least != NONE;
    }
  }

  /**
   * An error, or a lost connection. Clients name only deltas that they know to exist.
   *
   * @param table empty unless it was a read
   * @param ofHistory whether it read every retained version, and so began at the table's floor
   */
  record Failure(
      String table, long asked, boolean ofHistory, Span span, String state, String message)
      implements Event {}

  /** A label was in neither sys.writes nor, read after it, sys.deltas. Later tries may commit. */
  record Absent(String label, long time) implements Event {}

  /** A request to make {@code floor} the oldest readable delta. */
  record Truncation(String table, long floor, Span span, boolean acknowledged) implements Event {}

  /** An acknowledged move of history to the cold store, which must change no answer. */
  record Archival(String table, long before, Span span) implements Event {}

  /**
   * A row of sys.deltas, read when all else had ended. With no label it has its fingerprint, or
   * none.
   */
  record Delta(long number, Instant committedAt, String label) implements Event {}

  /**
   * The catalog was recovered, while no client had a request open.
   *
   * @param since what had been acknowledged by then is in the log that was kept
   * @param confirmed the last delta before the gap that can be read
   * @param kept the last delta before the gap
   * @param next the first after it
   */
  record Recovery(long since, long time, long confirmed, long kept, long next) implements Event {}

  /** Something that was done to the cluster, for whoever reads the history. */
  record Note(long time, String text) implements Event {}
}
