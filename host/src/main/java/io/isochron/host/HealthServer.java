package io.isochron.host;

import io.isochron.catalog.Catalog;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Scheduler;
import io.isochron.host.copy.Copies;
import io.isochron.host.copy.CopyHandle;
import io.isochron.host.stage.Stages;
import io.isochron.protocol.HealthCalls;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Tells others how far this node's copies have got. */
final class HealthServer {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final Copies copies;
  private final Stages stages;

  HealthServer(Catalog catalog, Scheduler scheduler, Copies copies, Stages stages) {
    this.catalog = catalog;
    this.scheduler = scheduler;
    this.copies = copies;
    this.stages = stages;
  }

  void serve(Network network) {
    network.serve(HealthCalls.REPORT, _ -> scheduler.spawn(this::report));
    network.serve(
        HealthCalls.SIZES, _ -> scheduler.spawn(() -> new HealthCalls.Sizes(copies.sizes())));
    network.serve(HealthCalls.AWAIT_APPLIED, request -> scheduler.spawn(() -> await(request)));
    network.serve(
        HealthCalls.FENCE,
        request -> {
          try (CopyHandle handle = copies.acquire(request.copy())) {
            handle.fence(request.reason());
          }
          return CompletableFuture.completedFuture(Done.DONE);
        });
  }

  HealthCalls.Report report() {
    return new HealthCalls.Report(
        catalog.boot(), catalog.state().index(), stages.isCrowded(), copies.report());
  }

  private Done await(HealthCalls.AwaitApplied request) {
    Deadline deadline = scheduler.deadline(PATIENCE);
    if (!catalog.changed().await(() -> catalog.state().index() >= request.index(), deadline)) {
      throw SqlState.UNAVAILABLE.error("it has not heard of the delta from the catalog");
    }
    if (!copies.awaitApplied(request.delta(), deadline)) {
      throw SqlState.UNAVAILABLE.error("some of its copies are still behind");
    }
    return Done.DONE;
  }
}
