package io.isochron.gateway.session;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.gateway.settings.Settings;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How old a connection's reads may be, by {@code read_mode} and {@code min_delta}. A gateway's
 * state never goes back, so only deltas that the connection has learnt of ahead of it need keeping.
 * No setting and no rollback lowers those. One thread at a time.
 */
public final class ReadFloor {
  /**
   * No answer's delta depends on this time. It keeps a gateway that is cut off from serving old
   * rows under old rights for ever.
   */
  private static final Duration MOST_SILENCE = Duration.ofSeconds(10);

  private final SessionState session;
  private final Catalog catalog;

  /** Whether the latest delta has been proven since the login began. */
  private volatile boolean hasProof;

  private volatile long highest;

  ReadFloor(SessionState session, Catalog catalog) {
    this.session = session;
    this.catalog = catalog;
  }

  /** The latest delta has been proven, and the gateway's state or {@link #noteSeen} has it. */
  public void noteProof() {
    hasProof = true;
  }

  void noteSeen(long delta) {
    if (delta > highest) {
      highest = delta;
    }
  }

  /**
   * The gateway's state, if a query that names no delta may read there with no proof. Only a proof
   * shows that a session still has its advisory locks.
   */
  public @Nullable CatalogState unproven(Settings settings) {
    return settings.isMonotonic() && catalog.hasHeardWithin(MOST_SILENCE)
        ? ifHighEnough(catalog.state(), settings)
        : null;
  }

  /**
   * The same under a lease on one table, in either mode. The state may lack commits to other
   * tables, so no later statement may read at its delta.
   */
  public @Nullable CatalogState leased(int table, Settings settings) {
    CatalogState state = session.transaction().isExplicit() ? null : catalog.leased(table);
    return state == null || session.fixedDelta() != null ? null : ifHighEnough(state, settings);
  }

  private @Nullable CatalogState ifHighEnough(CatalogState state, Settings settings) {
    return hasProof
            && settings.delta() == null
            && settings.write() == null
            && !session.transaction().holdsWrite()
            && !session.advisoryLocks().holdsAny()
            && state.lastDelta() >= Math.max(highest, settings.minDelta())
        ? state
        : null;
  }

  /** Whether {@link #awaitMinDelta} would return at once. */
  public boolean hasMinDelta(Settings settings) {
    long least = settings.minDelta();
    return least == 0 || (has(least) && catalog.state().gaps().hiding(least).isEmpty());
  }

  /** Waits until the gateway's state has {@code min_delta}. Refuses one that has been lost. */
  public void awaitMinDelta(Settings settings) {
    if (hasMinDelta(settings)) {
      return;
    }
    long least = settings.minDelta();
    Deadline deadline = session.cluster().scheduler().deadline(settings.maxWait());
    if (!has(least)) {
      // One that has committed is found however short the wait.
      var _ = session.cancellation().await(session.cluster().freshForReads(settings));
    }
    if (!has(least)
        && !session.cancellation().await(catalog.changed().when(() -> has(least), deadline))) {
      throw SqlState.UNAVAILABLE.error(
          "min_delta is %d, but the latest delta was still %d after max_wait; try again, or RESET min_delta"
              .formatted(least, catalog.state().lastDelta()));
    }
    catalog.state().gaps().requireReadable(least);
  }

  private boolean has(long delta) {
    return catalog.state().lastDelta() >= delta;
  }

  /** Refuses the delta that a transaction fixed before {@code min_delta} rose. */
  public static void requireMinDelta(Settings settings, long delta) {
    if (isBelowMinDelta(settings, delta)) {
      throw SqlState.ROLLED_BACK.error(
          "this transaction reads at delta %d, which is older than min_delta %d; begin it again"
              .formatted(delta, settings.minDelta()));
    }
  }

  /** A delta that SET has named is read as named. */
  public static boolean isBelowMinDelta(Settings settings, long delta) {
    return delta < settings.minDelta() && settings.delta() == null;
  }
}
