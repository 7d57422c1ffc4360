package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.state.Node;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.pgwire.Session;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One connection with {@code read_mode = 'monotonic'}, whose gateway may lose the catalog. */
class MonotonicReadsTest {
  private static final String BY_KEY = "SELECT v FROM t WHERE k = 1";

  private SimCluster cluster;
  private SqlClient sql;
  private SimNode reader;
  private SimNode other;
  private Session session;

  private void play(long seed, Consumer<Scheduler> test) {
    SimWorld world = new SimWorld(seed);
    cluster = new SimCluster(world, Plant.NONE);
    List<SimNode> gateways = cluster.withRole(it -> it.role().equals(Node.GATEWAY));
    reader = gateways.getFirst();
    other = gateways.getLast();
    world.run(
        Duration.ofMinutes(10),
        clock -> {
          cluster.nodes.forEach(cluster::start);
          RetryingTask.repeat(clock, "heartbeats", Duration.ofMillis(200), cluster.log::tick);
          sql = new SqlClient(new Sessions(cluster, clock, new Ledger()));
          sql.run("SET max_wait = '1min'; CREATE TABLE t (k INTEGER PRIMARY KEY, v INTEGER)");
          sql.run("SET max_wait = '1min'; CREATE TABLE u (k INTEGER PRIMARY KEY, v INTEGER)");
          sql.run("SET max_wait = '1min'; UPSERT INTO t VALUES (1, 0)");
          clock.sleep(Duration.ofSeconds(5));
          session = Futures.join(reader.process.spawn(() -> sql.open(reader.gateway)));
          send("SET read_mode = 'monotonic'");
          test.accept(clock);
        });
  }

  private List<String> send(String statement) {
    return Futures.join(reader.process.spawn(() -> SqlClient.send(session, statement, () -> {})));
  }

  private long number(String query) {
    return Long.parseLong(send(query).getFirst());
  }

  private long commitElsewhere(String change) {
    return Long.parseLong(sql.runOn(other, change + "; SELECT last_commit_delta()").getFirst());
  }

  /** Row 1 counts the writes to its table. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void noReadGoesBelowWhatTheConnectionHasSeenWrittenOrAskedFor(long seed) {
    play(
        seed,
        clock -> {
          long leastDelta = 0;
          int leastValue = 0;
          for (int value = 0, turn = 0; turn < 150; turn++) {
            switch (clock.random().nextInt(5)) {
              case 0 -> {
                send("UPSERT INTO t VALUES (1, %d)".formatted(++value));
                leastValue = value;
              }
              case 1 -> commitElsewhere("UPSERT INTO t VALUES (1, %d)".formatted(++value));
              case 2 -> {
                leastDelta = commitElsewhere("UPSERT INTO t VALUES (1, %d)".formatted(++value));
                leastValue = value;
                send("SET min_delta = " + leastDelta);
              }
              default -> {
                leastDelta = commitElsewhere("UPSERT INTO u VALUES (1, 1)");
                send("SET read_mode = 'latest'");
                leastValue = (int) number(BY_KEY);
                send("SET read_mode = 'monotonic'");
              }
            }
            int read = (int) number(clock.random().nextBoolean() ? BY_KEY : "SELECT max(v) FROM t");
            long delta = number("SELECT last_read_delta()");
            assertThat(read).isBetween(leastValue, value);
            assertThat(delta).isGreaterThanOrEqualTo(leastDelta);
            leastValue = read;
            leastDelta = delta;
          }
        });
  }

  @Test
  void aGatewayThatIsCutOffReadsOnForAWhileAndThenRefuses() {
    play(
        1,
        clock -> {
          assertThat(number(BY_KEY)).isZero();
          clock.sleep(Duration.ofSeconds(30));
          for (SimNode member : cluster.withRole(it -> it.role().equals(Node.CATALOG))) {
            cluster.network.cut(reader.name(), member.name());
            cluster.network.cut(member.name(), reader.name());
          }
          commitElsewhere("UPSERT INTO t VALUES (1, 1)");
          clock.sleep(Duration.ofSeconds(5));
          assertThat(number(BY_KEY)).isZero();

          clock.sleep(Duration.ofSeconds(5));
          assertThatThrownBy(() -> send(BY_KEY))
              .isInstanceOfSatisfying(
                  IsochronException.class,
                  e -> assertThat(e.state()).isEqualTo(SqlState.UNAVAILABLE));
        });
  }
}
