package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.Node;
import io.isochron.core.run.RetryingTask;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CutLinkTest {
  @Test
  void nodesThatReachEveryMemberButTheLeaderWorkOnAndAreNotMarkedDown() {
    SimWorld world = new SimWorld(1);
    SimCluster cluster = new SimCluster(world, Plant.NONE);
    world.run(
        Duration.ofMinutes(5),
        clock -> {
          cluster.nodes.forEach(cluster::start);
          RetryingTask.repeat(clock, "heartbeats", Duration.ofMillis(200), cluster.log::tick);
          Sessions sessions = new Sessions(cluster, clock, new Ledger());
          SqlClient sql = new SqlClient(sessions);
          sql.run("SET max_wait = '1min'; CREATE TABLE t (k INTEGER PRIMARY KEY)");

          String leader = cluster.log.leader();
          for (SimNode node : cluster.withRole(it -> !it.role().equals(Node.CATALOG))) {
            cluster.network.cut(leader, node.name());
            cluster.network.cut(node.name(), leader);
          }
          clock.sleep(Duration.ofSeconds(10));

          sql.run("UPSERT INTO t SELECT g FROM generate_series(1, 5) g");
          assertThat(sql.run("SELECT count(*) FROM t")).containsExactly("5");
          sql.run("SELECT await_applied(2)");
          assertThat(cluster.log.leader()).isEqualTo(leader);
          assertThat(sessions.on(sessions::latest).nodes().values()).allMatch(Node::up);
        });
  }
}
