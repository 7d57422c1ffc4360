package io.isochron.coordinator.write;

import io.isochron.catalog.stream.StreamMethods;
import io.isochron.catalog.stream.StreamMethods.Delivery;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Network;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Applies the records that a restore sends to this gateway. A new sender displaces the last. */
public final class ReplayServer {
  private final Writes writes;
  private final Scheduler scheduler;
  private final Replayer replayer;

  // Guarded by this.
  private @Nullable UUID sender;
  private long sequence;
  private CompletableFuture<Done> latest = CompletableFuture.completedFuture(Done.DONE);

  private ReplayServer(Writes writes) {
    this.writes = writes;
    scheduler = writes.peers().scheduler();
    replayer = new Replayer(writes);
  }

  public static void serve(Network network, Writes writes) {
    network.serve(StreamMethods.APPLY, new ReplayServer(writes)::take);
  }

  private synchronized CompletableFuture<Done> take(Delivery delivery) {
    boolean isKnown = delivery.sender().equals(sender);
    if (isKnown && delivery.sequence() == sequence) {
      return latest;
    }
    if (isKnown
        ? delivery.sequence() != sequence + 1 || latest.state() != Future.State.SUCCESS
        : delivery.sequence() != 0) {
      throw SqlState.ROLLED_BACK.error(
          "this gateway has restarted or taken another stream of deltas meanwhile");
    }
    sender = delivery.sender();
    sequence = delivery.sequence();
    CompletableFuture<Done> previous = latest.exceptionally(_ -> Done.DONE);
    latest =
        scheduler.spawn(
            () -> {
              Futures.join(previous);
              if (!isKnown) {
                replayer.close();
                Futures.join(writes.peers().catalog().fresh(Replayer.PATIENCE));
              }
              delivery.records().forEach(replayer);
              return Done.DONE;
            });
    return latest;
  }
}
