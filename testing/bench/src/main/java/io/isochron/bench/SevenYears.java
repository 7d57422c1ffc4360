package io.isochron.bench;

import io.isochron.cli.cluster.LocalCluster;
import io.isochron.cli.kestrel.Latencies;
import io.isochron.client.Sql;
import io.isochron.config.NodeConfig;
import io.isochron.core.error.SqlState;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/**
 * Gives one table years of small deltas, archived each week, and another a single week. Times old
 * reads of the two in turn, and the restart of a catalog member.
 *
 * <p>The nth change gives key {@code 2 * (n % ROWS)} the value n, so every answer can be worked
 * out.
 */
final class SevenYears {
  private static final int ROWS = 4032;
  private static final int CHANGES_A_WEEK = 20 * ROWS;
  private static final int ROUNDS = 3;
  private static final int LOOKUPS = 2000;
  private static final int SCANS = 60;
  private static final Duration QUIET = Duration.ofSeconds(20);

  private interface Read {
    void check(History table, long delta) throws SQLException;
  }

  /** A table whose deltas follow each other from the one that created it. */
  private record History(String name, long created, long last) {}

  private final LocalCluster cluster;
  private final Connection connection;
  private final int weekDeltas;
  private final int deltaRows;
  private final SplittableRandom random;

  SevenYears(LocalCluster cluster, Connection connection, int weekDeltas, long seed) {
    if (weekDeltas < CHANGES_A_WEEK / ROWS || weekDeltas > CHANGES_A_WEEK) {
      throw SqlState.INVALID_PARAMETER.error("--week-deltas must be from 20 to " + CHANGES_A_WEEK);
    }
    this.cluster = cluster;
    this.connection = connection;
    this.weekDeltas = weekDeltas;
    deltaRows = Math.ceilDiv(CHANGES_A_WEEK, weekDeltas);
    random = new SplittableRandom(seed);
  }

  void run(int weeks) throws SQLException {
    Sql.run(connection, "SET max_wait = '2min'");
    History years = build("years", weeks);
    History week = build("week", 1);
    for (String before = ""; !before.equals(describe(years.name)); ) {
      before = describe(years.name);
      Clock.pause(QUIET);
    }
    System.out.println("at rest: " + describe(years.name));
    System.out.printf("%-16s %8s %8s %6s%n", "median ms", "week", "years", "ratio");
    for (int round = 0; round < ROUNDS; round++) {
      compare("lookup", LOOKUPS, week, years, (table, delta) -> lookUp(table, delta, 0));
      compare("absent key", LOOKUPS, week, years, (table, delta) -> lookUp(table, delta, 1));
      compare("scan", SCANS, week, years, this::scan);
    }
    for (NodeConfig node : cluster.config().nodes()) {
      if (node.role().equals("catalog")) {
        cluster.kill(node.name());
        long start = System.nanoTime();
        cluster.start(node.name());
        cluster.awaitServing(node.name());
        System.out.printf(
            Locale.ROOT, "%s restarted in %.1f s%n", node.name(), Clock.secondsSince(start));
      }
    }
    System.out.println("every answer was right");
  }

  private History build(String name, int weeks) throws SQLException {
    Sql.run(
        connection,
        "CREATE TABLE %s (k BIGINT PRIMARY KEY, n BIGINT, noise BIGINT)".formatted(name));
    long created = lastCommit();
    long start = System.nanoTime();
    String rows = String.join(", ", Collections.nCopies(deltaRows, "(?, ?, ?)"));
    try (PreparedStatement upsert =
        connection.prepareStatement("UPSERT INTO " + name + " VALUES " + rows)) {
      long change = 0;
      for (int week = 1; week <= weeks; week++) {
        for (int delta = 0; delta < weekDeltas; delta++) {
          for (int row = 0; row < deltaRows; row++, change++) {
            upsert.setLong(3 * row + 1, 2 * (change % ROWS));
            upsert.setLong(3 * row + 2, change);
            upsert.setLong(3 * row + 3, random.nextLong());
          }
          upsert.execute();
        }
        Sql.run(
            connection,
            "ALTER TABLE %s ARCHIVE HISTORY BEFORE DELTA %d".formatted(name, lastCommit()));
        if (week % 26 == 0) {
          System.out.printf(
              Locale.ROOT,
              "week %d, after %.0f s: %s%n",
              week,
              Clock.secondsSince(start),
              describe(name));
        }
      }
    }
    return new History(name, created, lastCommit());
  }

  private long lastCommit() throws SQLException {
    return Long.parseLong(Sql.column(connection, "SELECT last_commit_delta()").getFirst());
  }

  private String describe(String table) throws SQLException {
    return Sql.column(
            connection,
            "SELECT last_delta || ' deltas, ' || cold_periods || ' periods, ' || cold_files || ' files, ' || cold_bytes || ' bytes' FROM sys.tables WHERE table_name = "
                + Sql.literal(table))
        .getFirst();
  }

  private void compare(String what, int count, History week, History years, Read read)
      throws SQLException {
    Latencies young = new Latencies();
    Latencies old = new Latencies();
    for (int i = 0; i < count; i++) {
      young.record(time(week, read));
      old.record(time(years, read));
    }
    System.out.printf(
        Locale.ROOT,
        "%-16s %8.2f %8.2f %6.2f%n",
        what,
        young.millisAt(50),
        old.millisAt(50),
        old.millisAt(50) / young.millisAt(50));
  }

  /** At any cold delta by which the table had all its rows. */
  private long time(History table, Read read) throws SQLException {
    long delta = random.nextLong(table.created + Math.ceilDiv(ROWS, deltaRows), table.last);
    long start = System.nanoTime();
    read.check(table, delta);
    return System.nanoTime() - start;
  }

  private void lookUp(History table, long delta, int odd) throws SQLException {
    long change = (delta - table.created) * deltaRows - 1 - random.nextInt(ROWS);
    require(
        "SELECT n FROM %s FOR SYSTEM_TIME AS OF DELTA %d WHERE k = %d"
            .formatted(table.name, delta, 2 * (change % ROWS) + odd),
        odd == 0 ? List.of(Long.toString(change)) : List.of());
  }

  private void scan(History table, long delta) throws SQLException {
    long changes = (delta - table.created) * deltaRows;
    require(
        "SELECT count(*) || ' ' || sum(n) FROM %s FOR SYSTEM_TIME AS OF DELTA %d"
            .formatted(table.name, delta),
        List.of(ROWS + " " + (ROWS * changes - ROWS * (ROWS + 1L) / 2)));
  }

  private void require(String query, List<String> expected) throws SQLException {
    List<String> found = Sql.column(connection, query);
    if (!found.equals(expected)) {
      throw SqlState.INTERNAL.error(
          "%s gave %s, but should give %s".formatted(query, found, expected));
    }
  }
}
