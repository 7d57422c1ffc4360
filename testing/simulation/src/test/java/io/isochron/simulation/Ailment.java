package io.isochron.simulation;

import io.isochron.core.run.Scheduler;
import io.isochron.testkit.sim.SimNetwork;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** What can be wrong with some nodes together, short of their death. */
enum Ailment {
  SILENT,
  FLAPPING,
  RUNNING_A_TENTH,
  SLOW_DISK,
  HALF_THE_PACKETS;

  /** Blocks until {@code isOver}, and then lets the nodes be well again. */
  void afflict(List<SimNode> nodes, Scheduler clock, SimNetwork network, BooleanSupplier isOver) {
    List<String> names = nodes.stream().map(SimNode::name).toList();
    while (!isOver.getAsBoolean()) {
      switch (this) {
        case SILENT -> stop(nodes, clock, 500, 0);
        case FLAPPING -> stop(nodes, clock, 7000, 1500);
        case RUNNING_A_TENTH -> stop(nodes, clock, 900, 100);
        case SLOW_DISK -> {
          slowDisks(nodes, Duration.ofSeconds(20));
          clock.sleep(Duration.ofMillis(500));
        }
        case HALF_THE_PACKETS -> {
          network.loseHalfOf(names);
          clock.sleep(Duration.ofMillis(500));
        }
      }
    }
    network.loseHalfOf(List.of());
    slowDisks(nodes, Duration.ZERO);
    nodes.forEach(Ailment::resume);
  }

  private static void stop(List<SimNode> nodes, Scheduler clock, int millis, int thenRunMillis) {
    for (SimNode node : nodes) {
      node.paused = true;
      node.process.pause();
    }
    clock.sleep(Duration.ofMillis(millis));
    if (thenRunMillis > 0) {
      nodes.forEach(Ailment::resume);
      clock.sleep(Duration.ofMillis(thenRunMillis));
    }
  }

  private static void resume(SimNode node) {
    node.paused = false;
    node.process.resume();
  }

  private static void slowDisks(List<SimNode> nodes, Duration wait) {
    for (SimNode node : nodes) {
      Stream.of(Scheduler.Pool.SYNC, Scheduler.Pool.WRITE, Scheduler.Pool.BACKGROUND)
          .forEach(pool -> node.process.starve(pool, wait));
    }
  }
}
