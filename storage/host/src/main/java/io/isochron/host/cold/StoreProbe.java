package io.isochron.host.cold;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.cold.ColdName;
import io.isochron.cold.store.ColdStore;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells an empty cold store from an empty mount point, by whether another machine sees what this
 * one writes there. Thread-safe.
 */
public final class StoreProbe {
  private static final Logger LOG = LoggerFactory.getLogger(StoreProbe.class);
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final Peers peers;
  private final ColdStore store;
  private final Semaphore looking = new Semaphore(1);

  /** Starts answering other nodes' probes. */
  public StoreProbe(Peers peers, Network network, ColdStore store) {
    this.peers = peers;
    this.store = store;
    network.serve(
        HealthCalls.SEES_COLD_FILE,
        name -> peers.scheduler().forRequests().spawn(() -> sees(name)));
  }

  /**
   * Not on the cold store's threads, which may all be waiting for probes of their own; and one at a
   * time, so that a mount which hangs holds only one thread.
   */
  private boolean sees(String name) {
    looking.acquireUninterruptibly();
    try {
      return store.list(name).contains(name);
    } finally {
      looking.release();
    }
  }

  /** Throws if some other machines could look, and none of them saw this node's file. */
  void requireShared() {
    CatalogState state = peers.catalog().state();
    ColdName names =
        state.tables().values().stream()
            .map(table -> new ColdName(state.clusterId(), table.id(), table.history().epoch()))
            .findFirst()
            .orElse(new ColdName(state.clusterId(), 0, 0));
    String probe = names.probe(peers.scheduler().random());
    store.put(probe, Bytes.EMPTY, 0);
    try {
      if (isUnseen(state, probe)) {
        throw SqlState.IO_ERROR.error(
            "the cold store cannot be reached: no other machine sees what this one writes there; mount it, or correct cluster.yaml");
      }
    } finally {
      store.delete(probe);
    }
  }

  private boolean isUnseen(CatalogState state, String probe) {
    Node self = state.nodes().get(peers.catalog().boot().node());
    boolean denied = false;
    for (Node node : peers.upFirst(List.copyOf(state.nodes().values()))) {
      if (self != null && node.isEngine() && node.up() && !node.machine().equals(self.machine())) {
        try {
          if (Futures.join(peers.call(node, HealthCalls.SEES_COLD_FILE, probe, PATIENCE))) {
            return false;
          }
          denied = true;
        } catch (IsochronException e) {
          LOG.debug(
              "{} cannot say whether it shares the cold store: {}", node.name(), e.getMessage());
        }
      }
    }
    return denied;
  }
}
