package io.isochron.gateway.read;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Site;
import io.isochron.core.error.SqlState;
import io.isochron.gateway.session.Cluster;
import io.isochron.gateway.settings.Settings;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How far a cluster is behind the primary, as queries meet that. */
final class Replication {
  private Replication() {}

  /**
   * The one row of {@code sys.replication}. Only a superuser sees the trouble, which names nodes.
   */
  static List<@Nullable Object> row(CatalogState state, Instant now, Rights rights) {
    Site site = state.site();
    Site.Upstream upstream = site.upstream();
    String id = state.clusterId().toString();
    if (upstream == null) {
      String primary = site.fence() == null ? id : site.fence().successor().toString();
      return Cells.row(site.role(), id, primary, state.lastDelta(), null, null, null, null);
    }
    return Cells.row(
        site.role(),
        id,
        upstream.position().cluster().toString(),
        state.lastDelta(),
        upstream.latestDelta(),
        upstream.completeUntil(),
        upstream.lagSeconds(now),
        rights.isSuperuser() ? upstream.advice() : null);
  }

  /** A state that has every delta which the primary committed by a time. */
  static CatalogState awaitCompleteAt(Instant time, Cluster cluster, Settings settings) {
    Catalog catalog = cluster.catalog();
    if (!catalog
        .changed()
        .await(() -> catalog.state().site().isCompleteAt(time), cluster.deadline(settings))) {
      throw SqlState.UNAVAILABLE.error(
          "cannot tell which delta was the latest at %s, since this cluster has not followed the primary so far; see sys.replication"
              .formatted(time));
    }
    return catalog.state();
  }
}
