package io.isochron.executor.exchange;

import io.isochron.executor.eval.Evaluators;
import io.isochron.executor.rows.Memory;

/** What one thread of a query works with. One thread at a time. */
public interface Task {
  Evaluators evaluators();

  /** For what an operator must hold. It stays within {@link Sizes#taskBytes} where it can. */
  Memory memory();

  /** For rows that can go to a scratch file instead. */
  Memory buffers();

  /** Throws if this work is no longer wanted. */
  void checkCancelled();

  Resources resources();

  /** Whether it may hand work to other threads and wait for them. Only a query's own thread may. */
  boolean leads();

  /**
   * A task for one part of the work of this one, which leads. It has memory of its own.
   *
   * @param isPaid whether {@link Sizes#taskBytes} are set aside for it, as they are for a thread
   */
  default Fork fork(Runnable checkCancelled, boolean isPaid) {
    throw new IllegalStateException("only a task that leads can fork");
  }

  /** Computes what only this thread can, and forks may need. Call it before any of them runs. */
  default void prepareForks() {}

  /** A task that gives its memory back when it is closed. */
  interface Fork extends Task, AutoCloseable {
    @Override
    void close();
  }

  default Sizes sizes() {
    return resources().sizes();
  }

  /** How many parts of this task's work may run at once. */
  default int threads() {
    return leads() ? resources().threads() : 1;
  }

  /** Waits for the query's turn among reports, if rows of this weight make it one. */
  default void admit(long weight) {
    if (leads() && weight > sizes().report()) {
      resources().admit(this::checkCancelled);
    }
  }
}
