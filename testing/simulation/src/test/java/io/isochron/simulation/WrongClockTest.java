package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.state.Node;
import io.isochron.core.run.RetryingTask;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class WrongClockTest {
  @Test
  void aReadAtATimeIsRightThoughTheLeadersClockIsAheadAndTheGatewaysAreBehind() {
    SimWorld world = new SimWorld(1);
    SimCluster cluster = new SimCluster(world, Plant.NONE);
    world.run(
        Duration.ofMinutes(5),
        clock -> {
          cluster.nodes.forEach(cluster::start);
          RetryingTask.repeat(clock, "heartbeats", Duration.ofMillis(200), cluster.log::tick);
          SqlClient sql = new SqlClient(new Sessions(cluster, clock, new Ledger()));
          sql.run("SET max_wait = '1min'; CREATE TABLE t (k INTEGER PRIMARY KEY)");

          String leader = cluster.log.leader();
          cluster
              .withRole(it -> it.name().equals(leader))
              .getFirst()
              .setClockError(Duration.ofHours(1));
          cluster
              .withRole(it -> it.role().equals(Node.GATEWAY))
              .forEach(gateway -> gateway.setClockError(Duration.ofHours(-1)));
          sql.run("UPSERT INTO t VALUES (1)");
          clock.sleep(Duration.ofSeconds(10));

          String atTime = "SELECT count(*) FROM t FOR SYSTEM_TIME AS OF TIMESTAMPTZ '%s'";
          assertThat(sql.run(atTime.formatted(clock.now().minusSeconds(1)))).containsExactly("1");
          assertThatThrownBy(() -> sql.run(atTime.formatted(clock.now().plusSeconds(60))))
              .hasMessageContaining("in the future");
        });
  }
}
