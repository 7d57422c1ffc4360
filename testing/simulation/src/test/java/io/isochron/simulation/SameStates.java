package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.feed.StateDigest;
import io.isochron.catalog.state.CatalogState;
import io.isochron.core.bytes.Format;
import java.util.function.Consumer;

/** Holds the states that gateways replay against the members'. A real node stops if they differ. */
final class SameStates implements Consumer<CatalogState> {
  private static final StateDigest DIGEST = new StateDigest(Format.CURRENT);

  /** A difference lasts, so few of the entries need be looked at. */
  private static final int EVERY = 8;

  private final SimCluster cluster;
  private CatalogState before = CatalogState.UNFORMED;

  SameStates(SimCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void accept(CatalogState next) {
    for (SimNode node : cluster.nodes) {
      if (node.gateway != null && before.index() % EVERY == 0) {
        CatalogState own = node.gateway.catalog().state();
        if (own.index() == before.index() && own.stampedAt().equals(before.stampedAt())) {
          assertThat(DIGEST.of(own))
              .as("the digest of %s at entry %d", node.name(), own.index())
              .isEqualTo(DIGEST.of(before));
        }
      }
    }
    before = next;
  }
}
