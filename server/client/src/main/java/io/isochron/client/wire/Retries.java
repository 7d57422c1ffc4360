package io.isochron.client.wire;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Decides whether a job that has failed starts over. */
public final class Retries {
  /**
   * How long the cluster gets to recover from a failure. It needs 10 s to notice a dead gateway.
   */
  public static final Duration RECOVERY = Duration.ofSeconds(45);

  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final int MOST_SETBACKS = 5;

  private final Connections gateways;
  private long giveUpAt;
  private int setbacks;

  /** {@code patience} is how long the job may be turned away before any setback. */
  public Retries(Connections gateways, Duration patience) {
    this.gateways = gateways;
    giveUpAt = System.nanoTime() + patience.toNanos();
  }

  /** Gives the cluster time to recover, from now. */
  public void allowRecovery() {
    giveUpAt = Math.max(giveUpAt, System.nanoTime() + RECOVERY.toNanos());
  }

  /**
   * Returns when the next try is due, or throws the failure if there is to be none.
   *
   * @param setback whether the try reached a gateway and was then cut short, not turned away
   */
  public void awaitNext(SQLException failure, boolean setback) throws SQLException {
    boolean passing = ServerError.isPassing(failure);
    if (!passing && !ServerError.is(failure, SqlState.UNAVAILABLE)) {
      throw failure;
    }
    if (setback && ++setbacks == MOST_SETBACKS) {
      throw failure;
    }
    // A gateway that could not reach the cluster has waited already; only another may do better.
    boolean hasChoice = setback && gateways.review();
    if (setback) {
      allowRecovery();
    }
    if (!passing && !hasChoice || System.nanoTime() - giveUpAt >= 0) {
      throw failure;
    }
    if (!hasChoice || setbacks > 1) {
      LockSupport.parkNanos(PAUSE.toNanos());
    }
  }
}
