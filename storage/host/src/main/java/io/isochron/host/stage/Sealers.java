package io.isochron.host.stage;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.FailureDomains;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.Peers;
import java.util.HashSet;
import java.util.Set;

/** Which of a shard's holders a commit will count on, if all goes well. Only time depends on it. */
final class Sealers {
  private Sealers() {}

  /** Whether this node is a shard's first live holder in one of its first two failure domains. */
  static boolean isLikely(Catalog catalog, CopyId shard, Set<String> silent) {
    CatalogState state = catalog.state();
    FailureDomains domains = FailureDomains.of(state);
    Set<String> earlier = new HashSet<>();
    for (Node holder : Peers.holders(state, shard)) {
      if (holder.name().equals(catalog.boot().node())) {
        return earlier.size() < FailureDomains.NEEDED && !earlier.contains(domains.of(holder));
      }
      if (holder.up() && holder.durable() && !silent.contains(holder.name())) {
        earlier.add(domains.of(holder));
      }
    }
    return true; // It stands in.
  }

}
