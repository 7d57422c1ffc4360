package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.run.Scheduler;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ConsumerRetentionTest {
  private static final String FLOOR = "SELECT oldest_delta FROM sys.tables";

  @Test
  void retentionWaitsForAConsumerUpToItsBoundAndThenItIsTold() {
    SimWorld world = new SimWorld(1);
    SimCluster cluster = new SimCluster(world, Plant.NONE);
    world.run(Duration.ofMinutes(20), clock -> fallBehind(cluster, clock));
  }

  private static void fallBehind(SimCluster cluster, Scheduler clock) {
    cluster.nodes.forEach(cluster::start);
    clock.sleep(Duration.ofSeconds(1));
    cluster.log.elect();
    SqlClient sql = new SqlClient(new Sessions(cluster, clock, new Ledger()));
    sql.run("CREATE TABLE t (k INT PRIMARY KEY, v INT) WITH (retain_history = '2 deltas')");
    sql.run("CREATE CONSUMER c FOR TABLE t AFTER DELTA 1 WITH (max_lag = '30 deltas')");
    change(sql, clock, 20);
    assertThat(sql.run(FLOOR)).containsExactly("1");

    sql.run("ALTER CONSUMER c ADVANCE TO DELTA 10");
    change(sql, clock, 19);
    assertThat(sql.run(FLOOR)).containsExactly("10");
    assertThat(sql.run("SELECT count(*) FROM each_change('t', 10, 40)")).containsExactly("30");
    assertThat(sql.run("SELECT state FROM sys.consumers")).containsExactly("retained");

    change(sql, clock, 1);
    assertThat(sql.run(FLOOR)).containsExactly("39");
    assertThat(sql.run("SELECT state FROM sys.consumers")).containsExactly("lost");
    assertThatThrownBy(() -> sql.run("PEEK CONSUMER c")).hasMessageContaining("max_lag");
    assertThat(sql.run("SELECT await_delta_after(41)")).containsExactly("41");
  }

  private static void change(SqlClient sql, Scheduler clock, int times) {
    for (int i = 0; i < times; i++) {
      sql.run("UPSERT INTO t VALUES (1, %d)".formatted(i));
    }
    clock.sleep(Duration.ofSeconds(30));
  }
}
