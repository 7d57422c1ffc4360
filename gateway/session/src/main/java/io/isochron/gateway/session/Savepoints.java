package io.isochron.gateway.session;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.MemoryBudget.Account;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.gateway.settings.SessionSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A transaction's savepoints, by name. One thread at a time. Going back to one may block. */
public final class Savepoints {
  /** Roughly what one takes. A driver may set one before each statement and release none. */
  private static final int BYTES = 512;

  private record Savepoint(
      String name,
      long number,
      boolean readOnly,
      Runnable restoreSettings,
      long cursors,
      Runnable closeLaterHeldCursors,
      Transaction.Mark work) {}

  private final Transaction transaction;
  private final SessionSettings settings;
  private final Hold memory;
  private final List<Savepoint> oldestFirst = new ArrayList<>();
  private long count;

  Savepoints(Transaction transaction, SessionSettings settings, Account account) {
    this.transaction = transaction;
    this.settings = settings;
    memory = account.hold("a transaction's savepoints");
  }

  /** Blocks if the transaction's write is shared. */
  public void set(String name, Cursors heldCursors) {
    requireBlock();
    long held = heldCursors.declared();
    try {
      memory.set((long) BYTES * (oldestFirst.size() + 1));
      oldestFirst.add(
          new Savepoint(
              name,
              ++count,
              settings.current().isReadOnly(),
              settings.savepoint(),
              transaction.cursors().declared(),
              () -> heldCursors.closeSince(held),
              transaction.mark()));
    } catch (IsochronException e) {
      forgetAll();
      throw e;
    }
  }

  /**
   * For when one could not be set. A driver would go back to an older one of its name, and take
   * what that undoes for saved.
   */
  public void forgetAll() {
    forgetFrom(0);
  }

  long latest() {
    return oldestFirst.isEmpty() ? 0 : oldestFirst.getLast().number;
  }

  public void release(String name) {
    int place = place(name);
    settings.restoreReadOnly(oldestFirst.get(place).readOnly);
    forgetFrom(place);
  }

  public void rollBackTo(String name) {
    forgetFrom(place(name) + 1);
    undoToLatest();
    transaction.resume();
  }

  /** Undoes all that was done since the latest savepoint, which stays. */
  void undoToLatest() {
    Savepoint latest = oldestFirst.getLast();
    transaction.cursors().closeSince(latest.cursors);
    latest.closeLaterHeldCursors.run();
    transaction.rewind(latest.work);
    latest.restoreSettings.run();
  }

  void close() {
    memory.close();
  }

  private void forgetFrom(int place) {
    List<Savepoint> gone = oldestFirst.subList(place, oldestFirst.size());
    gone.stream()
        .map(it -> it.work.write())
        .filter(Objects::nonNull)
        .findFirst()
        .ifPresent(transaction::releaseFrom);
    gone.clear();
    memory.set((long) BYTES * oldestFirst.size());
  }

  private int place(String name) {
    requireBlock();
    for (int place = oldestFirst.size() - 1; place >= 0; place--) {
      if (oldestFirst.get(place).name.equals(name)) {
        return place;
      }
    }
    throw SqlState.UNKNOWN_SAVEPOINT.error("savepoint \"" + name + "\" does not exist");
  }

  private void requireBlock() {
    if (!transaction.isExplicit()) {
      throw SqlState.NO_ACTIVE_TRANSACTION.error(
          "savepoints can only be used in transaction blocks");
    }
  }
}
