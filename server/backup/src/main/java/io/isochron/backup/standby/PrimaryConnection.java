package io.isochron.backup.standby;

import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Method;
import io.isochron.rpc.NettyNetwork;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A network to the primary, and requests to whichever of its catalog's members answers. */
final class PrimaryConnection implements AutoCloseable {
  private final PrimaryLink link;
  private final NettyNetwork network;

  PrimaryConnection(PrimaryLink link, Scheduler scheduler) {
    this.link = link;
    network = new NettyNetwork(link.keys().credentials(link.consumer()), 1, 2, scheduler::halt);
    network.callAnotherCluster();
    network.awaitArrivingReplies();
  }

  NettyNetwork network() {
    return network;
  }

  /** Asks all members at once, and returns the first answer. The request must be safe to repeat. */
  <Q, R> R askAll(Method<Q, R> method, Q request, Duration patience) {
    CompletableFuture<R> first = new CompletableFuture<>();
    List<CompletableFuture<Boolean>> calls =
        link.members().stream()
            .map(it -> network.call(it, method, request, patience).thenApply(first::complete))
            .toList();
    Futures.onFailure(
        CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new)),
        first::completeExceptionally);
    return Futures.join(first);
  }

  @Override
  public void close() {
    network.close();
  }
}
