package io.isochron.bench;

import static java.util.Objects.requireNonNull;

import io.isochron.cli.cluster.LocalCluster;
import io.isochron.cli.kestrel.Scratch;
import io.isochron.config.NodeConfig;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.util.List;

/** What the benchmark can do to the nodes of its own cluster. */
record Mishaps(LocalCluster cluster, Scratch scratch) {
  /** Lookups go to the memory engine first, so losing one of its nodes costs readers the most. */
  private static final String VICTIM = "memory-1";

  enum Outage {
    PAUSE,
    KILL
  }

  void begin(Outage outage) throws IOException {
    switch (outage) {
      case PAUSE -> signal("STOP");
      case KILL -> cluster.kill(VICTIM);
    }
  }

  void end(Outage outage) throws IOException {
    switch (outage) {
      case PAUSE -> signal("CONT");
      case KILL -> {
        scratch.restart(VICTIM);
        cluster.awaitServing(VICTIM);
      }
    }
  }

  private void signal(String name) throws IOException {
    String command = "kill -" + name + " " + requireNonNull(cluster.pids().get(VICTIM));
    if (new ProcessBuilder("bash", "-c", command).start().onExit().join().exitValue() != 0) {
      throw SqlState.UNAVAILABLE.error("could not " + command);
    }
  }

  /** Restarts an engine's nodes so that together they apply at most this fast; 0 is no cap. */
  void cap(String engine, long rowsPerSecond) {
    List<NodeConfig> nodes = cluster.config().withRole(engine);
    for (NodeConfig node : nodes) {
      cluster.configure(
          node.name(),
          entry -> entry.withApplyRowsPerSecond(Math.ceilDiv(rowsPerSecond, nodes.size())));
      cluster.kill(node.name());
      scratch.restart(node.name());
      cluster.awaitServing(node.name());
    }
  }
}
