package io.isochron.executor.exchange;

/** Whoever a query runs for. A gateway's turns and threads are shared out by name. Thread-safe. */
public interface ReportUser {
  /** For work that is nobody's in particular. */
  ReportUser NOBODY = () -> "";

  String name();

  /** Waits until the user's own limit lets the running statement be a report. */
  default void awaitAllowance() {}

  /** Whether the running statement waits for a lock, and so must not keep a turn from others. */
  default boolean waitsForLock() {
    return false;
  }

  /** One of the user's queries begins or ceases to wait in line. */
  default void setWaiting(boolean waiting) {}
}
