package io.isochron.gateway.session;

import static java.util.Objects.requireNonNull;

/**
 * A statement that can be undone without failing its transaction, as by a savepoint that the client
 * does not see. The transaction has a write of its own. One thread at a time; it blocks.
 */
public final class Attempt {
  private final SessionSequences sequences;
  private final Transaction transaction;
  private final Transaction.Mark mark;

  /** The caller must {@link #end} it. */
  public Attempt(SessionState session) {
    sequences = session.sequences();
    transaction = session.transaction();
    mark = transaction.mark();
    sequences.beginLending();
  }

  /** Has the numbers that it has drawn so far given out again. */
  public void returnNumbers() {
    sequences.takeBack();
  }

  /** If it throws, the whole write has been rolled back. */
  public void undo() {
    returnNumbers();
    transaction.rewind(mark);
    transaction.countUndone();
  }

  public void end() {
    sequences.endLending();
    transaction.releaseFrom(requireNonNull(mark.write()));
  }
}
