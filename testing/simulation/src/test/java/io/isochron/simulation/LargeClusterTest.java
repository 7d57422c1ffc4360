package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** {@code -Dsimulation.machines=200} runs it with 1,001 nodes, in two minutes. */
class LargeClusterTest {
  private static final int MACHINES = Integer.getInteger("simulation.machines", 32);
  private static final Duration QUARTER_SECOND = Duration.ofMillis(250);

  /** Of probes, and again of polls for the feed. */
  private static final long MOST_A_SECOND = 30_000;

  @Test
  void theRequestsToTheCatalogAreBoundedWhateverTheReadsAndCommits() {
    SimWorld world = new SimWorld(1);
    world.run(
        Duration.ofMinutes(5),
        clock -> {
          int shards = Integer.highestOneBit(2 * MACHINES - 1);
          LargeCluster cluster = new LargeCluster(world, clock, MACHINES, shards);
          assertThat(
                  cluster.table().shards().stream().flatMap(it -> it.holders().stream()).distinct())
              .hasSize(4 * MACHINES);

          LargeCluster.Counts few = cluster.run(QUARTER_SECOND, 2);
          LargeCluster.Counts many = cluster.run(QUARTER_SECOND, 8);
          System.out.println(few + "\n" + many);

          assertThat(many.reads()).isGreaterThan(3 * few.reads());
          Map<String, Long> requests = many.requests();
          assertThat(4 * requests.remove(CatalogMethods.PROBE.name())).isLessThan(MOST_A_SECOND);
          assertThat(4 * requests.remove(CatalogMethods.FEED.name())).isLessThan(MOST_A_SECOND);
          assertThat(requests.values().stream().mapToLong(it -> it).sum())
              .as("one for each commit, and at most two for each node")
              .isLessThan(many.commits() + 2 * 5L * MACHINES);
        });
  }
}
