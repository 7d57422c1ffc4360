package io.isochron.console.health;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Whether a node can reach the catalog. */
record CatalogLink(Peers peers) implements Vitals {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  @Override
  public void check(Checkup checkup) {
    Catalog catalog = peers.catalog();
    Node self = catalog.state().nodes().get(catalog.boot().node());
    try {
      if (self != null && self.isEngine()) {
        pingMembers(catalog.state());
      } else {
        Futures.join(catalog.fresh(PATIENCE));
      }
    } catch (IsochronException e) {
      checkup.add(new Trouble("The catalog is out of reach", String.valueOf(e.getMessage()), true));
    }
    checkup.put(Metric.LAST_DELTA, (double) catalog.state().lastDelta());
  }

  /**
   * An engine node needs only some member's feed. Proving the latest delta retries fast, which
   * hundreds of nodes must not do to a catalog that is already struggling.
   */
  private void pingMembers(CatalogState state) {
    List<String> failures = new ArrayList<>();
    for (Node member :
        peers.upFirst(
            state.nodes().values().stream()
                .filter(node -> node.role().equals(Node.CATALOG))
                .toList())) {
      try {
        Futures.join(peers.call(member, HealthCalls.PING, Done.DONE, PATIENCE));
        return;
      } catch (IsochronException e) {
        failures.add(member.name() + ": " + e.getMessage());
      }
    }
    throw SqlState.UNAVAILABLE.error("no member answers (" + String.join("; ", failures) + ")");
  }
}
