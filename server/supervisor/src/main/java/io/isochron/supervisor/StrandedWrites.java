package io.isochron.supervisor;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.core.bytes.Format;
import io.isochron.core.run.Done;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Rolls back a silent gateway's write as soon as another waits for it, long before that gateway is
 * given up. The rollback races with the commit in one log, so a false alarm costs only a retry. A
 * shared write is left alone, since its client may be resuming it elsewhere.
 */
final class StrandedWrites {
  private static final Duration SILENCE = Duration.ofMillis(700);
  private static final Duration TIMEOUT = Duration.ofMillis(200);

  private StrandedWrites() {}

  /** Blocks for a moment, if any gateway with an open write is silent. */
  static List<Command> due(CatalogState state, Health health, Peers peers) {
    Set<Boot> silent = new HashSet<>();
    List<Node> others = new ArrayList<>();
    for (Node node : state.nodes().values()) {
      if (node.role().equals(Node.GATEWAY) && node.up()) {
        if (health.isSilentAlone(node, SILENCE, state)) {
          silent.add(node.currentBoot());
        } else {
          others.add(node);
        }
      }
    }
    if (silent.isEmpty() || Format.written() < 5) {
      return List.of();
    }
    List<Long> stranded =
        state.writes().values().stream()
            .filter(it -> silent.contains(it.gateway()) && !it.shared() && it.reservation() == null)
            .map(OpenWrite::id)
            .toList();
    if (stranded.isEmpty()) {
      return List.of();
    }
    Set<Long> wanted = new HashSet<>();
    others.stream()
        .map(
            gateway ->
                peers
                    .call(gateway, HealthCalls.IN_THE_WAY, Done.DONE, TIMEOUT)
                    .handle((answer, _) -> answer == null ? List.<Long>of() : answer.writes()))
        .toList()
        .forEach(reply -> wanted.addAll(reply.join()));
    return stranded.stream().filter(wanted::contains).<Command>map(Command.Abort::new).toList();
  }
}
