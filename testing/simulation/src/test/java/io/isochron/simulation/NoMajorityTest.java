package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.state.Node;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a gateway still reads when it cannot reach a majority of the catalog. */
class NoMajorityTest {
  private static final String AT_2 = "SELECT v FROM t FOR SYSTEM_TIME AS OF DELTA 2";

  private final SimWorld world = new SimWorld(1);
  private final SimCluster cluster = new SimCluster(world, Plant.NONE);
  private final List<SimNode> members = cluster.withRole(it -> it.role().equals(Node.CATALOG));
  private final List<SimNode> gateways = cluster.withRole(it -> it.role().equals(Node.GATEWAY));
  private final SimNode reader = gateways.getFirst();
  private final SimNode other = gateways.getLast();
  private SqlClient sql;
  private Scheduler clock;

  /** The row's value is 20 at delta 2, and 30 at delta 3. */
  private void play(Runnable test) {
    world.run(
        Duration.ofMinutes(10),
        clock -> {
          this.clock = clock;
          cluster.nodes.forEach(cluster::start);
          RetryingTask.repeat(clock, "heartbeats", Duration.ofMillis(200), cluster.log::tick);
          sql = new SqlClient(new Sessions(cluster, clock, new Ledger()));
          sql.run("SET max_wait = '1min'; CREATE TABLE t (k INTEGER PRIMARY KEY, v INTEGER)");
          sql.run("SET max_wait = '1min'; UPSERT INTO t VALUES (1, 20)");
          sql.run("SET max_wait = '1min'; UPSERT INTO t VALUES (1, 30)");
          clock.sleep(Duration.ofSeconds(5));
          test.run();
        });
  }

  private void cut(SimNode node, List<SimNode> others) {
    for (SimNode peer : others) {
      cluster.network.cut(node.name(), peer.name());
      cluster.network.cut(peer.name(), node.name());
    }
  }

  private void requireRefused(String query, SqlState state) {
    assertThatThrownBy(() -> sql.runOn(reader, query))
        .as(query)
        .isInstanceOfSatisfying(
            IsochronException.class, e -> assertThat(e.state()).as(query).isEqualTo(state));
  }

  @Test
  void deltasThatAreNamedAreReadAndTheLatestIsNot() {
    play(
        () -> {
          sql.run("CREATE TAG closed AS OF DELTA 2");
          members.subList(0, 2).forEach(member -> member.crash(SimDisk.Crash.PROCESS));
          assertThat(sql.runOn(reader, "SET delta = 'closed'; SELECT v FROM t"))
              .containsExactly("20");
          for (int twice = 0; twice < 2; twice++) {
            assertThat(sql.runOn(reader, AT_2)).containsExactly("20");
            assertThat(sql.runOn(reader, AT_2 + " WHERE k = 1")).containsExactly("20");
            assertThat(sql.runOn(reader, "SET delta = 3; SELECT v FROM t WHERE k = 1"))
                .containsExactly("30");
            assertThat(sql.runOn(reader, "SELECT count(*) FROM changes('t', 1, 3)")).hasSize(1);
          }
          for (String needsLatest :
              List.of(
                  "SELECT v FROM t",
                  "SELECT v FROM t WHERE k = 1",
                  "SELECT v FROM t FOR SYSTEM_TIME AS OF DELTA 9",
                  AT_2 + " UNION ALL SELECT v FROM t",
                  "SELECT v FROM t UNION ALL " + AT_2,
                  "SELECT read_delta() FROM t FOR SYSTEM_TIME AS OF DELTA 2",
                  AT_2 + " UNION ALL SELECT last_delta FROM sys.tables")) {
            requireRefused(needsLatest, SqlState.UNAVAILABLE);
          }
        });
  }

  @Test
  void aGatewayThatIsCutOffLearnsFromTheOtherWhatItMayNoLongerRead() {
    play(
        () -> {
          sql.runOn(other, "CREATE VIEW old AS " + AT_2);
          assertThat(sql.runOn(reader, "SELECT v FROM old")).containsExactly("20");
          cut(reader, members);
          sql.runOn(other, "DROP VIEW old");
          requireRefused("SET delta = 2; SELECT v FROM old", SqlState.UNDEFINED_TABLE);
          sql.runOn(other, "UPSERT INTO t VALUES (1, 40)");
          assertThat(sql.runOn(reader, "SELECT v FROM t FOR SYSTEM_TIME AS OF DELTA 4"))
              .containsExactly("40");
        });
  }

  @Test
  void nothingIsReadWhileAnotherGatewayMayHaveChangedWhatCanBe() {
    play(
        () -> {
          cut(reader, members);
          cut(reader, List.of(other));
          requireRefused(AT_2, SqlState.UNAVAILABLE);
          requireRefused(AT_2 + " WHERE k = 1", SqlState.UNAVAILABLE);
        });
  }

  @Test
  void gatewaysThatAreAllCutOffLearnFromAnEngineNodeWhatANewOneHasDropped() {
    aNewGatewaysDropIsHeeded(() -> {});
  }

  @Test
  void oneEngineNodeThatFollowsTheCatalogIsEnoughForThat() {
    List<SimNode> engines = new ArrayList<>(cluster.withRole(Node::isEngine));
    SimNode following = cluster.withRole(it -> it.role().equals("memory")).getFirst();
    engines.remove(following);
    aNewGatewaysDropIsHeeded(
        () -> {
          for (SimNode engine : engines) {
            cut(engine, members);
            cut(engine, List.of(following));
          }
        });
  }

  @Test
  void aSilentEngineNodeDoesNotHoldUpEveryRead() {
    play(
        () -> {
          cut(reader, members);
          cut(reader, List.of(cluster.withRole(it -> it.role().equals("analytic")).getLast()));
          sql.runOn(reader, AT_2 + " WHERE k = 1");
          long began = clock.nanoTime();

          assertThat(sql.runOn(reader, AT_2 + " WHERE k = 1")).containsExactly("20");
          assertThat(Duration.ofNanos(clock.nanoTime() - began)).isLessThan(Duration.ofMillis(500));
        });
  }

  private void aNewGatewaysDropIsHeeded(Runnable otherCuts) {
    play(
        () -> {
          sql.runOn(other, "CREATE VIEW old AS " + AT_2);
          assertThat(sql.runOn(reader, "SELECT v FROM old")).containsExactly("20");
          gateways.forEach(gateway -> cut(gateway, members));
          otherCuts.run();
          SimNode added = cluster.add(Node.GATEWAY);
          Futures.join(cluster.log.seat(added.member)).accepted();
          cluster.start(added);
          while (added.gateway == null) {
            clock.sleep(Duration.ofMillis(100));
          }

          sql.runOn(added, "DROP VIEW old");
          requireRefused("SET delta = 2; SELECT v FROM old", SqlState.UNDEFINED_TABLE);
        });
  }

  @Test
  @ExpectedToFail(
      value = "a dead gateway looks like one that is on the catalog's side",
      withExceptions = AssertionError.class)
  void namedDeltasAreReadThoughAGatewayDiedWithTheMajority() {
    List<String> answers = new ArrayList<>();
    play(
        () -> {
          members.subList(0, 2).forEach(member -> member.crash(SimDisk.Crash.PROCESS));
          other.crash(SimDisk.Crash.PROCESS);
          try {
            answers.addAll(sql.runOn(reader, AT_2));
          } catch (IsochronException e) {
            answers.add(e.getMessage());
          }
        });
    assertThat(answers).containsExactly("20");
  }

  /** To all the nodes that are left, this run looks just like one in which nothing was dropped. */
  @Test
  void aGatewayThatDiedWithTheMajorityMayHaveAcknowledgedWhatNobodyElseKnows() {
    play(
        () -> {
          sql.runOn(other, "CREATE VIEW old AS " + AT_2);
          assertThat(sql.runOn(reader, "SELECT v FROM old")).containsExactly("20");
          SimNode left = aFollower();
          List<SimNode> dying = new ArrayList<>(members);
          dying.set(dying.indexOf(left), other);
          List<SimNode> living = new ArrayList<>(cluster.nodes);
          living.removeAll(dying);
          cluster.log.cutOff(left.name(), true);
          dying.forEach(node -> cut(node, living));
          sql.runOn(other, "DROP VIEW old");
          dying.forEach(node -> node.crash(SimDisk.Crash.PROCESS));
          cluster.network.heal();

          requireRefused("SELECT v FROM old", SqlState.UNAVAILABLE);
        });
  }

  @Test
  void aPastTimeIsReadWithoutAMajority() {
    aPastTimeIsReadAfter(() -> cut(reader, members));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anyOneMemberIsEnoughToFindATime(int left) {
    List<SimNode> lost = new ArrayList<>(members);
    lost.remove(left);
    aPastTimeIsReadAfter(() -> lost.forEach(member -> member.crash(SimDisk.Crash.PROCESS)));
  }

  private void aPastTimeIsReadAfter(Runnable fault) {
    play(
        () -> {
          String at = "SELECT v FROM t FOR SYSTEM_TIME AS OF TIMESTAMPTZ '%s'";
          String stamp =
              "SELECT (committed_at - INTERVAL '%d microseconds')::text FROM sys.deltas WHERE delta = %d";
          String second = sql.runOn(reader, stamp.formatted(0, 2)).getFirst();
          String beforeThird = sql.runOn(reader, stamp.formatted(1, 3)).getFirst();
          fault.run();

          assertThat(sql.runOn(reader, at.formatted(second))).containsExactly("20");
          assertThat(sql.runOn(reader, at.formatted(beforeThird))).containsExactly("20");
          requireRefused(at.formatted("2999-01-01"), SqlState.UNAVAILABLE);
          requireRefused(at.formatted(second) + " UNION ALL SELECT v FROM t", SqlState.UNAVAILABLE);
        });
  }

  @Test
  void aMemberThatLacksTheDeltasOfATimeDoesNotAnswerForIt() {
    play(
        () -> {
          List<SimNode> ahead = new ArrayList<>(members);
          SimNode behind = aFollower();
          ahead.remove(behind);
          cluster.log.cutOff(behind.name(), true);
          sql.runOn(reader, "UPSERT INTO t VALUES (1, 40)");
          sql.runOn(reader, "UPSERT INTO t VALUES (1, 50)");
          List<String> stamps =
              sql.runOn(reader, "SELECT committed_at::text FROM sys.deltas ORDER BY delta");
          ahead.forEach(member -> member.crash(SimDisk.Crash.PROCESS));

          String at = "SELECT v FROM t FOR SYSTEM_TIME AS OF TIMESTAMPTZ '%s'";
          assertThat(sql.runOn(reader, at.formatted(stamps.get(1)))).containsExactly("20");
          requireRefused(at.formatted(stamps.get(3)), SqlState.UNAVAILABLE);
        });
  }

  private SimNode aFollower() {
    return members.stream()
        .filter(it -> !it.name().equals(cluster.log.leader()))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void withoutALeaderTablesAreReadThoughAWriteHasOpenedUnheard() {
    play(
        () -> {
          cut(reader, members);
          clock.start(() -> sql.runOn(other, "BEGIN; LOCK TABLE t; SELECT pg_sleep(500)"));
          clock.sleep(Duration.ofMillis(500));
          members.forEach(member -> cluster.log.cutOff(member.name(), true));
          members.stream()
              .filter(it -> it.name().equals(cluster.log.leader()))
              .forEach(leader -> leader.crash(SimDisk.Crash.PROCESS));
          cluster.network.heal();

          assertThat(sql.runOn(reader, "SELECT v FROM t WHERE k = 1")).containsExactly("30");
          assertThat(sql.runOn(reader, "SELECT sum(v) FROM t")).containsExactly("30");
          requireRefused("SELECT count(*) FROM sys.writes", SqlState.UNAVAILABLE);
          requireRefused("SELECT count(*) FROM t, sys.writes", SqlState.UNAVAILABLE);
        });
  }
}
