package io.isochron.gateway.locks;

import io.isochron.catalog.state.AdvisoryLock;
import io.isochron.core.batch.LongVector;
import io.isochron.core.error.SqlState;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.session.SessionState;
import io.isochron.sql.LockFunction;
import org.jspecify.annotations.Nullable;

/** Runs {@code pg_advisory_lock} and its relatives. */
public final class LockCalls {
  private LockCalls() {}

  /** The first argument is not NULL. Blocks. */
  public static @Nullable Object answer(
      SessionState session, LockFunction function, Rows in, int row) {
    long value = ((LongVector) in.column(0)).get(row);
    boolean pair = in.width() == 2;
    if (pair) {
      if (in.column(1).isNull(row)) {
        return null;
      }
      value = value << 32 | Integer.toUnsignedLong((int) ((LongVector) in.column(1)).get(row));
    }
    SessionLocks.Mode mode =
        new SessionLocks.Mode(new AdvisoryLock.Key(value, pair), function.shared());
    SessionLocks locks = session.advisoryLocks();
    session.cancellation().check();
    return switch (function.action()) {
      case TRY -> locks.lock(mode, function.forTransaction(), false);
      case WAIT -> {
        locks.lock(mode, function.forTransaction(), true);
        yield "";
      }
      case UNLOCK -> {
        boolean wasHeld = locks.unlock(mode);
        if (!wasHeld) {
          session.warn(
              SqlState.WARNING.error(
                  "you don't own a lock of type "
                      + (mode.shared() ? "ShareLock" : "ExclusiveLock")));
        }
        yield wasHeld;
      }
    };
  }
}
