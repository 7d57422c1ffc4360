package io.isochron.gateway.session;

import io.isochron.core.error.SqlState;
import io.isochron.gateway.settings.SessionSettings;
import java.util.ArrayList;
import java.util.List;

/**
 * A transaction's savepoints. A staged change cannot be taken back by itself, so one can be set
 * only before the first, and going back to it rolls the whole write back. One thread at a time.
 */
public final class Savepoints {
  private static final int MOST = 1000;

  private record Savepoint(String name, Runnable restoreSettings, long cursors, long number) {}

  private final Transaction transaction;
  private final List<Savepoint> oldestFirst = new ArrayList<>();

  private long count;

  Savepoints(Transaction transaction) {
    this.transaction = transaction;
  }

  public void set(String name, SessionSettings settings) {
    requireBlock();
    if (transaction.holdsWrite() || settings.current().write() != null) {
      throw SqlState.NOT_SUPPORTED.error(
          "SAVEPOINT after a change or a lock is not supported, since a write rolls back only as a whole");
    }
    if (oldestFirst.size() == MOST) {
      throw SqlState.LIMIT_EXCEEDED.error(
          "a transaction may have at most " + MOST + " savepoints; release some first");
    }
    oldestFirst.add(
        new Savepoint(name, settings.savepoint(), transaction.cursors().declared(), ++count));
  }

  long latest() {
    return oldestFirst.isEmpty() ? 0 : oldestFirst.getLast().number;
  }

  public void release(String name) {
    forgetFrom(place(name));
  }

  /** May block. */
  public void rollBackTo(String name, SessionSettings settings) {
    forgetFrom(place(name) + 1);
    transaction.startOver(settings.current());
    transaction.cursors().closeSince(oldestFirst.getLast().cursors);
    oldestFirst.getLast().restoreSettings.run();
  }

  private void forgetFrom(int place) {
    oldestFirst.subList(place, oldestFirst.size()).clear();
  }

  private int place(String name) {
    requireBlock();
    int place = oldestFirst.stream().map(Savepoint::name).toList().lastIndexOf(name);
    if (place < 0) {
      throw SqlState.UNKNOWN_SAVEPOINT.error("savepoint \"" + name + "\" does not exist");
    }
    return place;
  }

  private void requireBlock() {
    if (!transaction.isExplicit()) {
      throw SqlState.NO_ACTIVE_TRANSACTION.error(
          "savepoints can only be used in transaction blocks");
    }
  }
}
