package io.isochron.gateway.users;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.core.run.Scheduler;
import io.isochron.gateway.session.Identity;
import io.isochron.pgwire.Client;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Closes the connections of dropped users, and those that a fence has outdated. Their statements
 * are refused at once without this, but an idle connection would keep its seat. Thread-safe.
 */
public final class Evictions {
  private static final Duration INTERVAL = Duration.ofMillis(500);

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final Map<Client, Identity> connected = new HashMap<>();
  private boolean sweepDue;

  public Evictions(Catalog catalog, Scheduler scheduler) {
    this.catalog = catalog;
    this.scheduler = scheduler;
  }

  public synchronized void watch(Client client, Identity user) {
    connected.put(client, user);
    client.onClose(() -> forget(client));
    sweepSoon();
  }

  private synchronized void forget(Client client) {
    connected.remove(client);
  }

  private void sweepSoon() {
    if (!sweepDue && !connected.isEmpty()) {
      sweepDue = true;
      var _ = scheduler.after(INTERVAL, this::sweep);
    }
  }

  private synchronized void sweep() {
    CatalogState state = catalog.state();
    connected.entrySet().stream()
        .filter(it -> it.getValue().endingIn(state) != null)
        .toList()
        .forEach(it -> it.getKey().terminate(requireNonNull(it.getValue().endingIn(state))));
    sweepDue = false;
    sweepSoon();
  }
}
