package io.isochron.gateway.session;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Scheduler;
import io.isochron.pgwire.Client;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Ends a statement that runs too long, and a connection that holds a transaction idle. */
public final class Watchdog {
  private final Cluster cluster;
  private final Client client;
  private volatile @Nullable Cancellation running;
  private Scheduler.@Nullable Timer statementTimer;
  private volatile @Nullable IdleWatch idle;
  private volatile @Nullable Cancellation timedOut;

  Watchdog(Cluster cluster, Client client) {
    this.cluster = cluster;
    this.client = client;
  }

  /** Begins a statement, or a further fetch from a portal. */
  Cancellation start(Duration timeout) {
    stop();
    Cancellation statement = new Cancellation(new TimeSlices());
    running = statement;
    if (!timeout.isZero()) {
      Runnable expire =
          () ->
              timeOut(
                  statement,
                  SqlState.CANCELLED.error("canceling statement due to statement timeout"));
      statementTimer = cluster.scheduler().after(timeout, expire);
    }
    return statement;
  }

  /** Any thread may call this. */
  void timeOut(Cancellation statement, IsochronException error) {
    timedOut = statement;
    statement.cancel(error);
  }

  @Nullable Cancellation running() {
    return running;
  }

  /** Whether the running statement has. */
  public boolean hasTimedOut() {
    Cancellation statement = running;
    return statement != null && statement.equals(timedOut);
  }

  /** Stops both timers. */
  public void stop() {
    running = null;
    if (statementTimer != null) {
      statementTimer.cancel();
      statementTimer = null;
    }
    stopIdling();
  }

  /** Any thread may call this. */
  public void cancel() {
    Cancellation statement = running;
    if (statement != null) {
      statement.cancel(SqlState.CANCELLED.error("canceling statement due to user request"));
    }
  }

  /**
   * Drops the client unless it is heard from in time.
   *
   * @param progress looked at after each timeout; a value unequal to the last earns another one
   */
  public void startIdling(Duration timeout, Supplier<Object> progress) {
    stopIdling();
    if (!timeout.isZero()) {
      IdleWatch watch = new IdleWatch(timeout, progress);
      idle = watch;
      watch.arm(progress.get());
    }
  }

  public void stopIdling() {
    IdleWatch watch = idle;
    if (watch != null) {
      idle = null;
      watch.cancel();
    }
  }

  /** Has a statement that is no longer small give way every few milliseconds. */
  private final class TimeSlices implements Runnable {
    private static final Duration FIRST = Duration.ofMillis(100);
    private static final Duration LATER = Duration.ofMillis(5);

    private volatile @Nullable Deadline end;

    @Override
    public void run() {
      Deadline present = end;
      if (present == null) {
        end = cluster.scheduler().deadline(FIRST);
      } else if (present.hasPassed()) {
        cluster.scheduler().giveWay();
        end = cluster.scheduler().deadline(LATER);
      }
    }
  }

  private final class IdleWatch {
    private final Duration timeout;
    private final Supplier<Object> progress;
    private volatile Scheduler.Timer timer = () -> {};

    IdleWatch(Duration timeout, Supplier<Object> progress) {
      this.timeout = timeout;
      this.progress = progress;
    }

    void arm(Object before) {
      timer = cluster.scheduler().after(timeout, () -> expire(before));
    }

    void cancel() {
      timer.cancel();
    }

    private void expire(Object before) {
      if (!equals(idle)) {
        return;
      }
      Object now = progress.get();
      if (now.equals(before)) {
        client.terminate(
            SqlState.IDLE_IN_TRANSACTION.error(
                "terminating connection due to idle-in-transaction timeout"));
      } else {
        arm(now);
      }
    }
  }
}
