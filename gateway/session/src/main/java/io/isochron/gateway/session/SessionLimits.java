package io.isochron.gateway.session;

import io.isochron.catalog.state.Access;
import io.isochron.catalog.state.Limit;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.executor.exchange.ReportUser;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.settings.SettingValues;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** Holds a session to the limits of the user who logged in, whatever its role. Thread-safe. */
public final class SessionLimits implements ReportUser {
  private record Known(Access access, @Nullable Integer millis, @Nullable Integer reports) {}

  /** What a statement's cursor had used of its time before the statement began. */
  private record Carried(Cancellation statement, long nanos) {}

  private final SessionState session;
  private final AtomicInteger waits = new AtomicInteger();
  private volatile @Nullable Known known;
  private volatile @Nullable Carried carried;

  /** That of the last statement that was allowed to be a report. */
  private volatile @Nullable ReportClaim allowed;

  private volatile boolean waitsForLock;

  /** Held while that is asked for, since a statement can run several queries at once. */
  private final ReentrantLock asking = new ReentrantLock();

  // Only for the thread that calls endOverrun.
  private @Nullable Cancellation seen;
  private long seenAt;

  SessionLimits(SessionState session) {
    this.session = session;
  }

  @SuppressWarnings("ReferenceEquality") // States share the one object until a right changes.
  private Known limits() {
    Access access = session.cluster().catalog().state().access();
    Known last = known;
    if (last == null || last.access != access) {
      last =
          new Known(
              access,
              access.limit(name(), Limit.STATEMENT_TIME),
              access.limit(name(), Limit.REPORTS));
      known = last;
    }
    return last;
  }

  @Override
  public String name() {
    return session.login().name();
  }

  @Override
  public void awaitAllowance() {
    if (limits().reports == null) {
      return;
    }
    Cancellation statement = session.cancellation();
    asking.lock();
    try {
      ReportClaim last = allowed;
      if (last == null || !last.resume()) {
        ReportClaim claim =
            new ReportClaim(statement, session.watchdog(), session.cluster().scheduler());
        session
            .cluster()
            .connections()
            .headcount()
            .awaitReport(this, () -> limits().reports, claim::lasts, statement);
        allowed = claim;
      }
    } finally {
      asking.unlock();
    }
  }

  /** Waits for a lock, whose holder may need this statement's place or turn before it lets go. */
  public void awaitLock(Runnable wait) {
    ReportClaim claim = allowed;
    waitsForLock = true;
    try {
      rest();
      wait.run();
      if (claim != null && claim.isOfRunningStatement()) {
        awaitAllowance();
      }
    } finally {
      waitsForLock = false;
    }
  }

  @Override
  public boolean waitsForLock() {
    return waitsForLock;
  }

  private void rest() {
    ReportClaim claim = allowed;
    if (claim != null) {
      claim.rest();
    }
  }

  @Override
  public void setWaiting(boolean waiting) {
    waits.addAndGet(waiting ? 1 : -1);
  }

  public boolean waitsForTurn() {
    return waits.get() > 0;
  }

  /**
   * Cancels the running statement if it has had its time, counted from the first call that saw it.
   * So a statement itself does nothing to be timed.
   */
  public void endOverrun() {
    Cancellation statement = session.watchdog().running();
    Integer millis = statement == null ? null : limits().millis;
    if (statement == null || millis == null) {
      seen = null;
      return;
    }
    if (!statement.equals(seen)) {
      seen = statement;
      seenAt = now();
    }
    Carried before = carried;
    long earlier = before != null && before.statement.equals(statement) ? before.nanos : 0;
    if (isOver(now() - seenAt + earlier, millis)) {
      session.watchdog().timeOut(statement, overrun(millis));
    }
  }

  /** The same rows, held to the limits. The statement rests while their reader has a batch. */
  public RowCursor limited(RowCursor rows) {
    RowCursor timed = timed(rows);
    RowCursor resting =
        () -> {
          Rows batch = timed.next();
          rest();
          return batch;
        };
    return resting.onClose(rows::close);
  }

  /** All their fetches together have the time of one statement. */
  private RowCursor timed(RowCursor rows) {
    return new RowCursor() {
      private long nanos;
      private @Nullable Cancellation fetch;

      @Override
      public @Nullable Rows next() {
        Integer millis = limits().millis;
        if (millis == null) {
          return rows.next();
        }
        if (isOver(nanos, millis)) {
          throw overrun(millis);
        }
        Cancellation statement = session.cancellation();
        if (!statement.equals(fetch)) {
          fetch = statement;
          carried = new Carried(statement, nanos);
        }
        long began = now();
        Rows batch = rows.next();
        nanos += now() - began;
        return batch;
      }
    };
  }

  private long now() {
    return session.cluster().scheduler().nanoTime();
  }

  private static boolean isOver(long nanos, int millis) {
    return nanos >= Duration.ofMillis(millis).toNanos();
  }

  private IsochronException overrun(int millis) {
    return SqlState.CANCELLED.error(
        "canceling statement due to statement timeout: role \"%s\" has the limit statement_time = %s"
            .formatted(name(), SettingValues.span(Integer.toString(millis))));
  }
}
