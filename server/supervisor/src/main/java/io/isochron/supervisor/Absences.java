package io.isochron.supervisor;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.capacity.SizeSurvey;
import io.isochron.engine.CopyId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which silent engine nodes count as lost, so that their copies are made elsewhere. A node
 * is waited for as long as that would take. Whether or not it returns, the wait then costs at most
 * twice what the better choice would have.
 */
final class Absences {
  private static final Logger LOG = LoggerFactory.getLogger(Absences.class);

  private final SupervisorSettings.Healing settings;
  private final Health health;
  private final Set<String> lost = new TreeSet<>();

  /** By engine. A new survey is taken whenever a node comes or goes. */
  private final Map<String, Duration> patience = new HashMap<>();

  private @Nullable SizeSurvey weighed;

  Absences(SupervisorSettings.Healing settings, Health health) {
    this.settings = settings;
    this.health = health;
  }

  /** A node stays lost until it answers, though the work that is left of healing it shrinks. */
  Set<String> lost(CatalogState state, SizeSurvey sizes) {
    List<Node> overdue =
        state.nodes().values().stream()
            .filter(node -> node.isEngine() && health.hasBeenAwayFor(node, settings.earliest()))
            .toList();
    lost.retainAll(overdue.stream().map(Node::name).collect(Collectors.toSet()));
    if (!sizes.equals(weighed)) {
      weighed = sizes;
      patience.clear();
    }
    for (Node node : overdue) {
      if (!lost.contains(node.name())) {
        Duration wait =
            patience.computeIfAbsent(node.role(), engine -> patience(engine, state, sizes));
        if (health.hasBeenAwayFor(node, wait)) {
          lost.add(node.name());
          LOG.warn(
              "{} has been away for {} s, so its copies are made again where there is room",
              node.name(),
              wait.toSeconds());
        }
      }
    }
    return Set.copyOf(lost);
  }

  /** How long an engine's other nodes would take to build all that its absent ones hold. */
  private Duration patience(String engine, CatalogState state, SizeSurvey sizes) {
    List<Node> nodes =
        state.nodes().values().stream().filter(node -> node.role().equals(engine)).toList();
    Set<String> absent =
        nodes.stream().filter(node -> !node.up()).map(Node::name).collect(Collectors.toSet());
    LongSummaryStatistics copies = new LongSummaryStatistics();
    for (Table table : state.tables().values()) {
      for (int shard = 0; shard < table.shardCount(); shard++) {
        for (String holder : table.shards().get(shard).holders()) {
          if (absent.contains(holder)) {
            copies.accept(sizes.bytes(new CopyId(table.id(), shard), engine));
          }
        }
      }
    }
    long receivers = nodes.stream().filter(node -> node.up() && !node.leaving()).count();
    long bytesEach = Math.max(copies.getMax(), copies.getSum() / Math.max(1, receivers));
    return Duration.ofMillis(
        Math.clamp(
            1000 * bytesEach / settings.bytesPerSecond(),
            settings.earliest().toMillis(),
            settings.latest().toMillis()));
  }
}
