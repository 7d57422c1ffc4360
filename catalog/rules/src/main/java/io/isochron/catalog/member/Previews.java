package io.isochron.catalog.member;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.CatalogMethods.Event;
import io.isochron.catalog.wire.CatalogMethods.Known;
import io.isochron.catalog.wire.CatalogMethods.Preview;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Lets the nodes that serve point reads replay a large commit before the leader publishes it, while
 * reads still go on at the old delta. Afterwards reads would wait for that replay, and it would
 * wait for cores that the engines have just filled. Only time depends on it.
 */
public final class Previews implements Replica.Previewer {
  /** A smaller write would notice the round trip, and its apply crowds nobody. */
  private static final long LEAST_ROWS = 1 << 14;

  private static final Duration PATIENCE = Duration.ofMillis(15);

  private final ReplicatedLog log;
  private final Network network;
  private final Scheduler scheduler;
  private final long leastRows;
  private final Duration patience;

  /** Nodes that have yet to answer a preview, and so are not waited for again. */
  private final Set<String> owing = ConcurrentHashMap.newKeySet();

  public Previews(ReplicatedLog log, Network network, Scheduler scheduler) {
    this(log, network, scheduler, LEAST_ROWS, PATIENCE);
  }

  /** With no patience, it never blocks. */
  public Previews(
      ReplicatedLog log, Network network, Scheduler scheduler, long leastRows, Duration patience) {
    this.log = log;
    this.network = network;
    this.scheduler = scheduler;
    this.leastRows = leastRows;
    this.patience = patience;
  }

  @Override
  public void preview(CatalogState before, Event event, DeltaRecord delta) {
    if (delta.rowCount() < leastRows || !log.isLeader()) {
      return;
    }
    Preview preview =
        new Preview(new Known(before.clusterId(), before.index(), before.stampedAt()), event);
    List<CompletableFuture<?>> awaited = new ArrayList<>();
    for (Node node : before.nodes().values()) {
      if (node.up() && node.servesPointReads()) {
        boolean isPrompt = owing.add(node.name());
        CompletableFuture<?> replayed =
            network
                .call(node.address(), CatalogMethods.PREVIEW, preview, CatalogMethods.POLL_HOLD)
                .thenRun(() -> owing.remove(node.name()));
        if (isPrompt) {
          awaited.add(replayed);
        }
      }
    }
    if (!patience.isZero()) {
      scheduler.awaitDone(
          CompletableFuture.allOf(awaited.toArray(CompletableFuture<?>[]::new)), patience);
    }
  }
}
