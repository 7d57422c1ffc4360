package io.isochron.executor.exchange;

import java.util.List;

/** The threads and the scratch space of one run of a query. Thread-safe. */
public interface Resources extends AutoCloseable {
  /** For a query that must stay on its own thread and off the disk. */
  Resources NONE = new Resources() {};

  default Sizes sizes() {
    return Sizes.STANDARD;
  }

  default int threads() {
    return 1;
  }

  /** Runs work on another thread. It may wait for an engine node, but not for other such work. */
  default Job start(Runnable work) {
    throw new IllegalStateException("a query with one thread starts no other");
  }

  /**
   * Waits for one of some jobs to end in any way, and calls {@code check} now and then. If other
   * queries keep every thread for long, it does a job itself.
   */
  default void awaitAny(List<Job> jobs, Runnable check) {
    throw new IllegalStateException("a query with one thread waits for no other");
  }

  /** For the query's own thread to call often. It rests while other users are owed its core. */
  default void paceLeader() {}

  /**
   * The same for one task on other threads. In a job that {@link #awaitAny} is doing itself, it
   * calls that one's {@code check}.
   */
  default Runnable newPace() {
    return () -> {};
  }

  /** Waits until the query may run as a report, and calls {@code check} now and then. */
  default void admit(Runnable check) {}

  /** Says whether the query is waiting for its client to ask for more rows. */
  default void setIdle(boolean idle) {}

  default boolean hasScratch() {
    return false;
  }

  /** A new file, which is deleted when it or this is closed. */
  default Scratch.File newFile() {
    throw new IllegalStateException("this query has no scratch space");
  }

  /** The bytes that the query has written to scratch files. */
  default long spilledBytes() {
    return 0;
  }

  @Override
  default void close() {}
}
