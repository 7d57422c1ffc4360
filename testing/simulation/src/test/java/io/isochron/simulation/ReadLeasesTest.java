package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.LeaseMethods;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.pgwire.Prepared;
import io.isochron.pgwire.Session;
import io.isochron.rpc.Method;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Table t has a read lease and u has none. One gateway reads, and another writes. */
class ReadLeasesTest {
  private static final long FIRST = Long.getLong("simulation.first", 1);
  private static final long SEEDS = Long.getLong("simulation.seeds", 20);
  private static final Duration LEASE = Duration.ofSeconds(2);
  private static final String BY_KEY = "SELECT v FROM t WHERE k = 1";
  private static final String COMPUTED = "SELECT v + 1 FROM t WHERE k = 1 AND v IS NOT NULL";

  private final List<Method<?, ?>> messages = new ArrayList<>();
  private SimCluster cluster;
  private Scheduler clock;
  private SqlClient sql;
  private SimNode reader;
  private SimNode writer;
  private Session session;

  @Test
  void noLeaseMissesACommitThroughEveryKindOfFault() {
    assertThat(
            LongStream.range(FIRST, FIRST + SEEDS)
                .map(seed -> Simulation.runWithLeases(seed, false))
                .sum())
        .isGreaterThan(500 * SEEDS);
  }

  @Test
  void aGatewayThatOnlySaysItHasGivenItsLeaseUpIsCaught() {
    assertThatThrownBy(
            () -> LongStream.rangeClosed(1, 20).forEach(it -> Simulation.runWithLeases(it, true)))
        .hasMessageContaining(Leaseholder.STALE);
  }

  private void play(Runnable test) {
    SimWorld world = new SimWorld(1);
    cluster = new SimCluster(world, Plant.NONE);
    List<SimNode> gateways = cluster.withRole(it -> it.role().equals(Node.GATEWAY));
    reader = gateways.getFirst();
    writer = gateways.getLast();
    world.run(
        Duration.ofMinutes(10),
        time -> {
          clock = time;
          cluster.nodes.forEach(cluster::start);
          RetryingTask.repeat(clock, "heartbeats", Duration.ofMillis(50), cluster.log::tick);
          sql = new SqlClient(new Sessions(cluster, clock, new Ledger()));
          sql.syncsNext = true;
          sql.run(
              """
              SET max_wait = '1min';
              CREATE TABLE t (k INTEGER PRIMARY KEY, v INTEGER) WITH (read_lease = '2s', shards = 4);
              CREATE TABLE u (k INTEGER PRIMARY KEY, v INTEGER) WITH (shards = 4);
              UPSERT INTO t VALUES (1, 0);
              UPSERT INTO u VALUES (1, 0)
              """);
          clock.sleep(Duration.ofSeconds(10));
          cluster.network.tap(
              (from, _, method, _) -> {
                if (from.equals(reader.name()) || method.equals(LeaseMethods.REVOKE)) {
                  messages.add(method);
                }
              });
          session = Futures.join(reader.process.spawn(() -> sql.open(reader.gateway)));
          takeLease();
          test.run();
        });
  }

  private void takeLease() {
    for (int read = 0; read < 5; read++) {
      send(BY_KEY);
      clock.sleep(Duration.ofMillis(50));
    }
    messages.clear();
  }

  private List<String> send(String statement) {
    return Futures.join(reader.process.spawn(() -> SqlClient.send(session, statement, () -> {})));
  }

  private Duration timeOf(String change) {
    long began = clock.nanoTime();
    sql.runOn(writer, "SET max_wait = '1min'; " + change);
    return Duration.ofNanos(clock.nanoTime() - began);
  }

  private int probes() {
    return Collections.frequency(messages, CatalogMethods.PROBE);
  }

  private void cutReaderOff() {
    for (SimNode other : cluster.nodes) {
      if (!other.member.isEngine()) {
        cluster.network.cut(reader.name(), other.name());
        cluster.network.cut(other.name(), reader.name());
      }
    }
  }

  private void assertRefused(String query, SqlState state) {
    assertThatThrownBy(() -> send(query))
        .isInstanceOfSatisfying(
            IsochronException.class, e -> assertThat(e.state()).isEqualTo(state));
  }

  @Test
  void readsSendNoProbeAndRenewTheirLeaseBesideCommitsToOtherTables() {
    play(
        () -> {
          send(COMPUTED);
          takeLease();
          for (int read = 0; read < 100; read++) {
            assertThat(send(BY_KEY)).containsExactly("0");
            assertThat(send(COMPUTED)).containsExactly("1");
            timeOf("UPSERT INTO u VALUES (1, 1)");
            clock.sleep(Duration.ofMillis(50));
          }
          assertThat(probes()).isZero();
          assertThat(messages).contains(LeaseMethods.ASK).doesNotContain(LeaseMethods.REVOKE);
        });
  }

  @Test
  void aStatementThatIsPreparedForEachReadSendsNoProbeEither() {
    play(
        () -> {
          Runnable read =
              () -> {
                Prepared it = Futures.join(session.prepare(BY_KEY, List.of()));
                Futures.join(it.execute(new Vector[0]));
                Futures.join(session.sync());
              };
          Futures.join(reader.process.spawn(Futures.asSupplier(read)));
          clock.sleep(Duration.ofMillis(100));
          messages.clear();
          Futures.join(reader.process.spawn(Futures.asSupplier(read)));
          assertThat(probes()).isZero();
        });
  }

  @Test
  void aCommitRevokesTheLeaseWithoutWaitingForItsEnd() {
    play(
        () -> {
          assertThat(timeOf("UPSERT INTO t VALUES (1, 1)")).isLessThan(LEASE.dividedBy(4));
          assertThat(messages).containsOnlyOnce(LeaseMethods.REVOKE);
          assertThat(send(BY_KEY)).containsExactly("1");
        });
  }

  @Test
  void aTableThatKeepsChangingGetsNoLeaseUntilItRests() {
    play(
        () -> {
          for (int value = 1; value <= 50; value++) {
            timeOf("UPSERT INTO t VALUES (1, %d)".formatted(value));
            assertThat(send(BY_KEY)).containsExactly("" + value);
            clock.sleep(Duration.ofMillis(100));
          }
          assertThat(Collections.frequency(messages, LeaseMethods.REVOKE)).isBetween(1, 2);
          clock.sleep(LEASE);
          takeLease();
          send(BY_KEY);
          assertThat(probes()).isZero();
        });
  }

  @Test
  void aGatewayThatIsCutOffDelaysOneCommitToThatTableAndThenRefusesItsReads() {
    play(
        () -> {
          cutReaderOff();
          var waiting = clock.spawn(() -> timeOf("UPSERT INTO t VALUES (1, 1)"));
          clock.sleep(Duration.ofMillis(200));
          assertThat(timeOf("UPSERT INTO u VALUES (1, 1)")).isLessThan(LEASE.dividedBy(4));
          assertThat(send(BY_KEY)).containsExactly("0");
          assertThat(Futures.join(waiting)).isBetween(LEASE.dividedBy(2), LEASE.plusMillis(200));
          assertRefused(BY_KEY, SqlState.UNAVAILABLE);
          assertThat(timeOf("UPSERT INTO t VALUES (1, 2)")).isLessThan(LEASE.dividedBy(4));
        });
  }

  @Test
  void commitsThatOutwaitALeaseKeepNoOtherTablesWaitingBehindThem() {
    play(
        () -> {
          cutReaderOff();
          var waiting =
              IntStream.range(2, 12)
                  .mapToObj("UPSERT INTO t VALUES (%d, 1)"::formatted)
                  .map(change -> clock.spawn(() -> sql.runOn(writer, change)))
                  .toList();
          clock.sleep(Duration.ofMillis(200));
          long began = clock.nanoTime();
          sql.runOn(writer, "UPSERT INTO u VALUES (1, 1)");
          assertThat(Duration.ofNanos(clock.nanoTime() - began)).isLessThan(LEASE.dividedBy(4));
          waiting.forEach(Futures::join);
        });
  }

  @Test
  void aGatewayThatWasPausedThroughACommitDoesNotMissIt() {
    play(
        () -> {
          cutReaderOff();
          reader.process.pause();
          timeOf("UPSERT INTO t VALUES (1, 1)");
          reader.process.stepClock(Duration.ofHours(-1));
          reader.process.resume();
          assertRefused(BY_KEY, SqlState.UNAVAILABLE);
        });
  }

  @Test
  void aSuspensionThatOnlyTheWallClockShowsEndsTheLease() {
    play(
        () -> {
          cutReaderOff();
          reader.process.stepClock(LEASE);
          assertRefused(BY_KEY, SqlState.UNAVAILABLE);
        });
  }

  @Test
  void aNewLeaderOutwaitsTheLeasesOfTheOldOne() {
    play(
        () -> {
          cutReaderOff();
          String old = cluster.log.leader();
          cluster.withRole(it -> it.name().equals(old)).getFirst().crash(SimDisk.Crash.PROCESS);
          timeOf("UPSERT INTO u VALUES (1, 1)");
          assertThat(send(BY_KEY)).containsExactly("0");
          timeOf("UPSERT INTO t VALUES (1, 1)");
          assertRefused(BY_KEY, SqlState.UNAVAILABLE);
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t DROP COLUMN v",
        "ALTER TABLE t RENAME TO s",
        "ALTER TABLE t RESET (read_lease)",
        "ALTER TABLE t SET (read_lease = '10ms')",
        "ALTER TABLE t SET (shards = 2)",
        "DROP TABLE t",
        "TRUNCATE t",
        "CREATE USER ann; GRANT SELECT ON t TO ann",
        "UPSERT INTO u VALUES (1, 1); UPSERT INTO t VALUES (1, 1)"
      })
  void noLeaseOutlivesAnyOtherChangeToWhatItsReadsGive(String change) {
    play(
        () -> {
          cutReaderOff();
          timeOf(change);
          assertRefused(BY_KEY, SqlState.UNAVAILABLE);
        });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "ALTER TABLE t ADD FOREIGN KEY (k) REFERENCES u ON DELETE CASCADE | DELETE FROM u",
        "UPSERT INTO u VALUES (0, 0); ALTER TABLE t ADD FOREIGN KEY (v) REFERENCES u ON DELETE SET NULL | DELETE FROM u WHERE k = 0",
        "ALTER TABLE t ADD FOREIGN KEY (k) REFERENCES u | TRUNCATE u CASCADE",
        "SELECT 1 | UPSERT INTO t SELECT g, 7 FROM generate_series(1, 60000) g",
        "UPSERT INTO t VALUES (1, 5) | RESTORE TABLE t TO DELTA #",
        "UPSERT INTO t VALUES (1, 5) | REVERT DELTA # + 1",
        "SELECT 1 | ALTER TABLE t ALTER COLUMN v TYPE TEXT",
        "SELECT 1 | ALTER TABLE t RENAME TO s; ALTER TABLE u RENAME TO t",
        "ALTER TABLE t SET (shards = 2) | UPDATE t SET v = 9",
        "CREATE USER ann; GRANT SELECT ON t TO ann | REVOKE SELECT ON t FROM ann",
        "CREATE ROLE staff; CREATE USER ann; GRANT staff TO ann | REVOKE staff FROM ann",
        "CREATE USER ann | DROP USER ann"
      })
  void norDoesOneThatWasTakenAfterTheChangeWasMadePossible(String before, String change) {
    play(
        () -> {
          long delta = Long.parseLong(send("SELECT read_delta()").getFirst());
          timeOf(before);
          clock.sleep(LEASE.multipliedBy(3));
          takeLease();
          cutReaderOff();
          assertThat(send(BY_KEY)).hasSize(1);
          timeOf(change.replace("# + 1", "" + (delta + 1)).replace("#", "" + delta));
          assertRefused(BY_KEY, SqlState.UNAVAILABLE);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET (read_lease = '10ms')", "RESET (read_lease)"})
  void aLeaseThatIsCutShortAsItsLeaderDiesIsStillOutwaited(String change) {
    play(
        () -> {
          cutReaderOff();
          var altering = clock.spawn(() -> timeOf("ALTER TABLE t " + change));
          clock.sleep(Duration.ofMillis(100));
          String old = cluster.log.leader();
          cluster.withRole(it -> it.name().equals(old)).getFirst().crash(SimDisk.Crash.PROCESS);
          assertThat(send(BY_KEY)).containsExactly("0");
          Futures.join(altering);
          timeOf("UPSERT INTO t VALUES (1, 1)");
          assertRefused(BY_KEY, SqlState.UNAVAILABLE);
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT read_delta(), v FROM t WHERE k = 1",
        "SELECT read_delta() + v FROM t WHERE k = 1",
        "SELECT v FROM u WHERE k = 1",
        BY_KEY + "; SELECT v FROM u WHERE k = 1"
      })
  void whatCouldShowAMissedCommitToAnotherTableIsProven(String query) {
    play(
        () -> {
          send(query);
          cutReaderOff();
          timeOf("UPSERT INTO u VALUES (1, 1)");
          assertRefused(query, SqlState.UNAVAILABLE);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReadThatFixesTheDeltaOfLaterStatementsIsProven(boolean isInBlock) {
    play(
        () -> {
          if (isInBlock) {
            send("BEGIN");
          } else {
            sql.syncsNext = false;
          }
          cutReaderOff();
          assertRefused(BY_KEY, SqlState.UNAVAILABLE);
        });
  }
}
