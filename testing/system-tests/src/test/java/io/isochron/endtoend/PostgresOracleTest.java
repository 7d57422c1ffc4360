package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.oracle.Findings;
import io.isochron.oracle.Findings.Outcome;
import io.isochron.oracle.Round;
import io.isochron.testkit.postgres.PostgresServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.postgresql.core.BaseConnection;
import org.postgresql.jdbc.PreferQueryMode;

/**
 * Random schemas, changes and queries give PostgreSQL's answers on every engine, at the latest, an
 * old and a cold delta. {@code -Drounds=N} runs more, and {@code -Dseed=N -Drounds=1} replays one.
 * {@code -Dengines=4} asks each query of all engines and not of one in turn.
 */
class PostgresOracleTest extends OnCluster {
  private static final int QUERIES_A_ROUND = 500;
  private static final int ROUNDS_AT_ONCE = Integer.getInteger("atOnce", 4);

  private PostgresServer postgres;

  @BeforeAll
  void startPostgres() throws IOException {
    postgres = new PostgresServer();
  }

  @AfterAll
  void stopPostgres() {
    postgres.close();
  }

  @Test
  @Timeout(value = 3, unit = TimeUnit.HOURS)
  void everyEngineAnswersAsPostgresDoes() throws Exception {
    long firstSeed = Long.getLong("seed", new Random().nextLong(1, 1_000_000_000));
    System.out.println("seed " + firstSeed);
    Findings findings = new Findings();
    try (ExecutorService threads = Executors.newFixedThreadPool(ROUNDS_AT_ONCE)) {
      List<Callable<Void>> rounds =
          LongStream.range(firstSeed, firstSeed + Integer.getInteger("rounds", ROUNDS_AT_ONCE))
              .<Callable<Void>>mapToObj(seed -> () -> play(seed, findings))
              .toList();
      for (Future<Void> round : threads.invokeAll(rounds)) {
        round.get();
      }
    }
    assertThat(findings.differences()).isEmpty();
    assertThat(findings.share(Outcome.REFUSED)).isLessThan(0.01);
    assertThat(findings.share(Outcome.ROWS)).isGreaterThan(0.5);
  }

  private Void play(long seed, Findings findings) throws SQLException {
    try (Client ours = connectTo((int) (seed % 2));
        Connection theirs = postgres.connect()) {
      for (Connection each : List.of(ours.connection(), theirs)) {
        each.unwrap(BaseConnection.class)
            .getQueryExecutor()
            .setPreferQueryMode(seed % 4 < 2 ? PreferQueryMode.SIMPLE : PreferQueryMode.EXTENDED);
      }
      Round round = new Round(seed, ours.connection(), theirs, findings);
      round.makeHistory();
      round.askQueries(QUERIES_A_ROUND, Integer.getInteger("engines", 1));
      round.dropTables();
    }
    System.out.println("after seed " + seed + ": " + findings);
    return null;
  }

  @Test
  void runningOutOfMemoryIsADifferenceUnlessTheRowsAreMany() throws SQLException {
    Findings findings = new Findings();
    try (Connection theirs = postgres.connect()) {
      Round round = new Round(0, first.connection(), theirs, findings);
      round.ask("select length(string_agg(repeat('x', 1000), '')) from generate_series(1, 100000)");
      assertThat(findings.share(Outcome.REFUSED)).isEqualTo(1);
      round.ask(
          """
          select max(place) from (
            select rank() over (order by n || repeat('x', 1000)) as place
            from generate_series(1, 100000) n) ranked
          """);
      assertThat(findings.share(Outcome.REFUSED)).as("a window spills").isEqualTo(0.5);
      round.ask("select length(repeat('x', 50000000))");
    }
    assertThat(findings.differences()).singleElement().asString().contains("state=53200");
  }

  @Test
  void aWrongColumnAtAColdDeltaIsFound() throws SQLException {
    Findings findings = new Findings();
    try (Connection theirs = postgres.connect()) {
      Round round = new Round(0, first.connection(), theirs, findings);
      round.makeHistory();
      assertThat(findings.differences()).isEmpty();
      assertThat(first.number("SELECT sum(cold_rows) FROM sys.tables WHERE table_name LIKE 't0%'"))
          .isPositive();
      round.plantFault(0);
      round.askQueries(200, 1);
    }
    assertThat(findings.differences()).isNotEmpty();
  }
}
