package io.isochron.gateway.slice;

import io.isochron.catalog.state.Node;
import io.isochron.coordinator.read.ReadOptions;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Format;
import io.isochron.core.run.Cores;
import io.isochron.core.run.Futures;
import io.isochron.executor.context.Peer;
import io.isochron.executor.context.Slice;
import io.isochron.executor.fragment.Pages;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.nodeapi.Peers;
import io.isochron.rpc.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Finds the gateways that can compute slices of a report, and reads what they compute. */
public record OtherGateways(Peers cluster) {
  /** A gateway that takes longer to offer its help is too busy, or too far away. */
  private static final Duration OFFER_PATIENCE = Duration.ofMillis(100);

  /** After this much silence a slice is given up, and computed by the gateway that asked. */
  private static final Duration SILENCE = Duration.ofSeconds(2);

  /**
   * Those that have cores of their own and room for a report, in a random order. Blocks briefly.
   */
  public List<Peer> free(String user, ReadOptions options, Runnable checkCancelled) {
    Map<String, Node> nodes = cluster.catalog().state().nodes();
    Node self = nodes.get(cluster.catalog().boot().node());
    Map<Node, CompletableFuture<Boolean>> offers = new LinkedHashMap<>();
    for (Node node : nodes.values()) {
      if (self != null && node.role().equals(Node.GATEWAY) && node.up() && !node.equals(self)) {
        var ask =
            new SliceCalls.Ask(
                host(node).equals(host(self)) ? Cores.ofProcess().toByteArray() : null);
        offers.put(
            node,
            cluster
                .call(node, SliceCalls.ASK, ask, OFFER_PATIENCE)
                .handle((offer, _) -> offer != null && offer.isFree()));
      }
    }
    List<Peer> peers = new ArrayList<>();
    offers.forEach(
        (node, isFree) -> {
          if (isFree.join()) {
            peers.add(new Remote(cluster, node, user, options, checkCancelled));
          }
        });
    Collections.shuffle(peers, cluster.scheduler().random());
    return peers;
  }

  private static String host(Node node) {
    return node.address().substring(0, node.address().lastIndexOf(':') + 1);
  }

  private record Remote(
      Peers cluster, Node node, String user, ReadOptions options, Runnable checkCancelled)
      implements Peer {
    @Override
    public String name() {
      return node.name();
    }

    @Override
    public RowCursor start(Slice slice) {
      return new Reader(this, slice);
    }

    <Q, R> CompletableFuture<R> call(Method<Q, R> method, Q request) {
      return cluster.call(node, method, request, SILENCE);
    }
  }

  /**
   * Keeps asking for one page ahead, which also tells the other gateway that it is still wanted.
   */
  private static final class Reader implements RowCursor {
    private final Remote peer;
    private final UUID id;
    private CompletableFuture<SliceCalls.Page> ahead;
    private long pages;
    private volatile boolean isClosed;

    Reader(Remote peer, Slice slice) {
      this.peer = peer;
      RandomGenerator random = peer.cluster.scheduler().random();
      id = new UUID(random.nextLong(), random.nextLong());
      var start =
          new SliceCalls.Start(
              id,
              peer.cluster.catalog().state().index(),
              slice,
              peer.options.engine(),
              peer.options.maxWait().toMillis(),
              Format.written() >= 5 ? peer.user : "");
      CompletableFuture<SliceCalls.Page> first = new CompletableFuture<>();
      ahead = first;
      Futures.when(
          peer.call(SliceCalls.START, start), _ -> fetch(0, first), first::completeExceptionally);
    }

    private void fetch(long before, CompletableFuture<SliceCalls.Page> result) {
      Futures.when(
          peer.call(SliceCalls.NEXT, new SliceCalls.Next(id, before)),
          page -> {
            if (page.isEnd() || page.rows().length > 0 || isClosed) {
              result.complete(page);
            } else {
              fetch(before, result);
            }
          },
          result::completeExceptionally);
    }

    @Override
    public @Nullable Rows next() {
      while (!peer.cluster.scheduler().awaitDone(ahead, OFFER_PATIENCE)) {
        peer.checkCancelled.run();
      }
      SliceCalls.Page page = Futures.join(ahead);
      if (page.isEnd()) {
        return null;
      }
      ahead = new CompletableFuture<>();
      fetch(++pages, ahead);
      return Pages.unpack(new ByteSource(page.rows()));
    }

    @Override
    public void close() {
      if (!isClosed) {
        isClosed = true;
        Futures.bestEffort(peer.call(SliceCalls.STOP, new SliceCalls.Stop(id)), "stopping a slice");
      }
    }
  }
}
