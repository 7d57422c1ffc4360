package io.isochron.catalog.member;

import io.isochron.catalog.feed.Source;
import io.isochron.catalog.history.History;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Outcome;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.CatalogMethods.Deltas;
import io.isochron.catalog.wire.CatalogMethods.Known;
import io.isochron.catalog.wire.CatalogMethods.Leading;
import io.isochron.catalog.wire.CatalogMethods.News;
import io.isochron.catalog.wire.CatalogMethods.Proposal;
import io.isochron.catalog.wire.CatalogMethods.Query;
import io.isochron.catalog.wire.CatalogMethods.Search;
import io.isochron.catalog.wire.Standing;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Network;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Answers {@link CatalogMethods} from a replica and its log. */
public final class CatalogServer {
  private final String name;
  private final Replica replica;
  private final ReplicatedLog log;
  private final Scheduler scheduler;
  private final Source source;

  /** The replica must be that of the log, and of a cluster that has been formed. */
  public CatalogServer(String name, Replica replica, ReplicatedLog log, Scheduler scheduler) {
    this.name = name;
    this.replica = replica;
    this.log = log;
    this.scheduler = scheduler;
    source = new Source(replica.feed(), scheduler);
  }

  public void serve(Network network) {
    network.serve(CatalogMethods.LEADER, _ -> leading());
    network.serve(
        CatalogMethods.MEMBERS,
        _ ->
            CompletableFuture.completedFuture(
                CatalogMethods.Members.among(replica.state().nodes())));
    network.serve(CatalogMethods.SUBMIT, this::submit);
    network.serve(CatalogMethods.FEED, this::poll);

    network.serve(
        CatalogMethods.STATE, wanted -> CompletableFuture.completedFuture(source.piece(wanted)));
    network.serve(CatalogMethods.PROBE, this::stand);
    network.serve(CatalogMethods.HISTORY, this::search);
  }

  private CompletableFuture<Leading> leading() {
    requireLeaderOf(replica.clusterId());
    return CompletableFuture.completedFuture(new Leading(name, replica.clusterId()));
  }

  private CompletableFuture<Outcome> submit(Proposal proposal) {
    requireLeaderOf(proposal.clusterId());
    if (!(proposal.request() instanceof Request.Start
        || proposal.request() instanceof Request.Submit)) {
      throw SqlState.NOT_PERMITTED.error(
          "only the catalog's members may log " + proposal.request().getClass().getSimpleName());
    }
    return log.append(new Entry(scheduler.now(), proposal.request()));
  }

  /** Followers hear of a commit later than the leader does, so they leave the feed to it. */
  private CompletableFuture<News> poll(Known known) {
    requireLeaderOf(known.clusterId());
    return source.poll(known);
  }

  private CompletableFuture<Standing> stand(CatalogMethods.Probe probe) {
    requireCluster(probe.clusterId());
    long term = log.term();
    Standing.Lead lead = log.lead(term);
    boolean quiet = log.isQuietAfter(probe.committed());
    // Once deposed, a member may take another leader's voters and commit index.
    long termAfter = log.term();
    if (lead == null || termAfter != term) {
      return CompletableFuture.completedFuture(
          new Standing(name, termAfter, quiet, null, replica.state().index()));
    }
    // States skip the entries that change nothing, so only the replica can tell which one is fresh.
    return replica
        .reach(lead.committed())
        .thenApply(_ -> new Standing(name, term, quiet, lead, replica.state().index()));
  }

  private CompletableFuture<Deltas> search(Search search) {
    requireLeaderOf(search.known().clusterId());
    if (replica.state().index() < search.known().index()) {
      throw SqlState.NODE_UNREACHABLE.error(name + " is still catching up");
    }
    return scheduler.compute(Scheduler.Pool.LOOKUP, () -> new Deltas(find(search.query())));
  }

  private List<DeltaRecord> find(Query query) {
    History history = replica.history();
    try {
      return switch (query) {
        case Query.After after ->
            history.after(after.delta(), Math.min(after.limit(), CatalogMethods.MOST_DELTAS));
        case Query.Labelled labelled -> history.labelled(labelled.label()).stream().toList();
        case Query.LastBy lastBy -> history.lastBy(lastBy.time()).stream().toList();
      };
    } catch (IsochronException damage) {
      // Another member takes over, and this one fetches the file when it starts again.
      scheduler.halt(damage);
      throw SqlState.NODE_UNREACHABLE.error(name + " has a damaged history", damage);
    }
  }

  private void requireCluster(UUID clusterId) {
    if (!clusterId.equals(replica.clusterId())) {
      throw SqlState.BAD_CONFIGURATION.error(
          "%s belongs to cluster %s, not %s; check the addresses in the configuration"
              .formatted(name, replica.clusterId(), clusterId));
    }
  }

  private void requireLeaderOf(UUID clusterId) {
    requireCluster(clusterId);
    if (!log.isLeader()) {
      throw SqlState.NODE_UNREACHABLE.error(name + " does not lead the catalog");
    }
  }
}
