package io.isochron.coordinator.write;

import io.isochron.core.run.Deadline;
import io.isochron.core.run.Scheduler;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The open writes that this gateway's sessions have lately waited for, or been refused by. The
 * supervisor ends such a write soon if its gateway is silent. Thread-safe.
 */
final class Obstacles {
  /** A client that was refused tries again within about this. */
  private static final Duration KEPT = Duration.ofSeconds(2);

  private final Scheduler scheduler;

  /** In the order in which they lapse. */
  private final LinkedHashMap<Long, Deadline> met = new LinkedHashMap<>();

  Obstacles(Network network, Scheduler scheduler) {
    this.scheduler = scheduler;
    network.serve(HealthCalls.IN_THE_WAY, _ -> CompletableFuture.completedFuture(recent()));
  }

  synchronized void meet(long write) {
    met.putLast(write, scheduler.deadline(KEPT));
    forgetLapsed();
  }

  private synchronized HealthCalls.InTheWay recent() {
    forgetLapsed();
    return new HealthCalls.InTheWay(List.copyOf(met.keySet()));
  }

  private void forgetLapsed() {
    while (!met.isEmpty() && met.firstEntry().getValue().hasPassed()) {
      met.pollFirstEntry();
    }
  }
}
