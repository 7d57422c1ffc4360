package io.isochron.gateway.users;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.Access;
import io.isochron.catalog.state.Limit;
import io.isochron.core.run.Scheduler;
import io.isochron.gateway.session.SessionLimits;
import io.isochron.pgwire.Client;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Ends the statements that pass their user's {@code statement_time}. It visits the sessions, since
 * a timer for each statement would slow point reads. Thread-safe.
 */
public final class Overruns {
  private static final Duration INTERVAL = Duration.ofMillis(50);

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final Set<SessionLimits> sessions = ConcurrentHashMap.newKeySet();
  private boolean sweepDue;

  // Only for the sweep.
  private @Nullable Access seen;
  private boolean isAnyoneLimited;

  public Overruns(Catalog catalog, Scheduler scheduler) {
    this.catalog = catalog;
    this.scheduler = scheduler;
  }

  public void watch(Client client, SessionLimits session) {
    sessions.add(session);
    client.onClose(() -> sessions.remove(session));
    sweepSoon();
  }

  private synchronized void sweepSoon() {
    if (!sweepDue && !sessions.isEmpty()) {
      sweepDue = true;
      var _ = scheduler.after(INTERVAL, this::sweep);
    }
  }

  @SuppressWarnings("ReferenceEquality") // States share the one object until a right changes.
  private void sweep() {
    Access access = catalog.state().access();
    if (access != seen) {
      seen = access;
      isAnyoneLimited =
          access.users().values().stream()
              .anyMatch(it -> it.profile().limit(Limit.STATEMENT_TIME) != null);
    }
    if (isAnyoneLimited) {
      sessions.forEach(SessionLimits::endOverrun);
    }
    synchronized (this) {
      sweepDue = false;
      sweepSoon();
    }
  }
}
