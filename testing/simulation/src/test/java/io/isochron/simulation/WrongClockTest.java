package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.state.Node;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.RetryingTask;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WrongClockTest {
  private static final Duration SETTLING = Duration.ofSeconds(5);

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

  /** Commits a row after some members' clocks step, and asks for it at a true time just after. */
  private static void readAfterAStep(
      int members, Duration step, boolean putRight, Consumer<Supplier<List<String>>> check) {
    SimWorld world = new SimWorld(1);
    SimCluster cluster = new SimCluster(world, Plant.NONE);
    cluster.referee.excuseStamps();
    world.run(
        Duration.ofMinutes(10),
        clock -> {
          cluster.nodes.forEach(cluster::start);
          RetryingTask.repeat(clock, "heartbeats", Duration.ofMillis(200), cluster.log::tick);
          SqlClient sql = new SqlClient(new Sessions(cluster, clock, new Ledger()));
          sql.run("SET max_wait = '1min'; CREATE TABLE t (k INTEGER PRIMARY KEY)");
          clock.sleep(SETTLING);
          Instant before = clock.now();
          clock.sleep(SETTLING);
          sql.run("CREATE TABLE later (k INTEGER PRIMARY KEY)");
          clock.sleep(SETTLING);
          List<SimNode> wrong =
              cluster.withRole(it -> it.role().equals(Node.CATALOG)).subList(0, members);
          wrong.forEach(member -> member.setClockError(step));
          clock.sleep(SETTLING);
          Instant justBefore = clock.now();
          clock.sleep(SETTLING);
          sql.run("UPSERT INTO t VALUES (1)");
          Instant justAfter = clock.now();
          if (putRight) {
            wrong.forEach(member -> member.setClockError(Duration.ZERO));
          }
          clock.sleep(Duration.ofMinutes(2));

          String atTime = "SELECT count(*) FROM t FOR SYSTEM_TIME AS OF TIMESTAMPTZ '%s'";
          assertThat(sql.run(atTime.formatted(before))).containsExactly("0");
          String stamp = sql.run("SELECT max(committed_at) FROM sys.deltas").getFirst();
          assertThat(sql.run(atTime.formatted(stamp))).containsExactly("1");
          check.accept(() -> sql.run(atTime.formatted(step.isNegative() ? justBefore : justAfter)));
        });
  }

  @ParameterizedTest
  @CsvSource({"60, false", "60, true", "-60, false", "-60, true"})
  void aReadAtATimeIsRefusedWhereTwoOfThreeClocksSteppedAlike(int seconds, boolean putRight) {
    readAfterAStep(
        2,
        Duration.ofSeconds(seconds),
        putRight,
        read -> assertThatThrownBy(read::get).hasMessageContaining("but not all, had stepped"));
  }

  @Test
  void aTableWhosePolicyWaitsOutADoubtDoesNotHoldUpAnothers() {
    SimWorld world = new SimWorld(1);
    SimCluster cluster = new SimCluster(world, Plant.NONE);
    cluster.referee.excuseStamps();
    world.run(
        Duration.ofMinutes(10),
        clock -> {
          cluster.nodes.forEach(cluster::start);
          RetryingTask.repeat(clock, "heartbeats", Duration.ofMillis(200), cluster.log::tick);
          SqlClient sql = new SqlClient(new Sessions(cluster, clock, new Ledger()));
          sql.run("SET max_wait = '1min'");
          String create = "CREATE TABLE %s (k INTEGER PRIMARY KEY) WITH (retain_history = '%d %s')";
          sql.run(create.formatted("timed", Referee.LEAST_RETAINED, "seconds"));
          sql.run(create.formatted("t", Referee.LEAST_RETAINED, "deltas"));
          List<SimNode> wrong =
              cluster.withRole(it -> it.role().equals(Node.CATALOG)).subList(0, 2);
          clock.sleep(SETTLING);
          wrong.forEach(member -> member.setClockError(Duration.ofHours(1)));
          clock.sleep(SETTLING);
          sql.run("UPSERT INTO timed VALUES (1)");
          wrong.forEach(member -> member.setClockError(Duration.ZERO));
          clock.sleep(Duration.ofSeconds(30));
          for (int k = 0; k < Referee.LEAST_RETAINED + 10; k++) {
            sql.run("UPSERT INTO t VALUES (" + k + ")");
          }
          clock.sleep(Duration.ofSeconds(30));

          assertThatThrownBy(() -> sql.run("SELECT k FROM t FOR SYSTEM_TIME AS OF DELTA 5"))
              .isInstanceOfSatisfying(
                  IsochronException.class,
                  e -> assertThat(e.state()).isEqualTo(SqlState.HISTORY_GONE));
        });
  }

  @Test
  void aStepThatEveryClockTakesIsBelieved() {
    readAfterAStep(
        3, Duration.ofMinutes(1), false, read -> assertThat(read.get()).containsExactly("0"));
  }
}
