package io.isochron.bench;

import static io.isochron.bench.WeeklyTable.LARGE_WRITES_A_WEEK;
import static io.isochron.bench.WeeklyTable.ROWS;

import io.isochron.cli.cluster.LocalCluster;
import io.isochron.cli.kestrel.Latencies;
import io.isochron.client.Sql;
import io.isochron.config.NodeConfig;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;

/**
 * Gives one table years of small deltas, archived each week, and another a single week. Times old
 * reads of the two in turn, and the restart of a catalog member.
 */
final class SevenYears {
  private static final int WRITERS = 64;
  private static final int ROUNDS = 3;
  private static final int LOOKUPS = 2000;
  private static final int SCANS = 60;
  private static final Duration QUIET = Duration.ofSeconds(20);

  private record Question(String query, List<String> answer) {}

  private interface Read {
    Question at(WeeklyTable table, long delta);
  }

  private final LocalCluster cluster;
  private final Connection connection;
  private final int weekDeltas;
  private final SplittableRandom random;

  SevenYears(LocalCluster cluster, Connection connection, int weekDeltas, long seed) {
    if (weekDeltas < LARGE_WRITES_A_WEEK) {
      throw SqlState.INVALID_PARAMETER.error(
          "--week-deltas must be at least " + LARGE_WRITES_A_WEEK);
    }
    this.cluster = cluster;
    this.connection = connection;
    this.weekDeltas = weekDeltas;
    random = new SplittableRandom(seed);
  }

  void run(int weeks) throws SQLException {
    Sql.run(connection, "SET max_wait = '5min'");
    WeeklyTable years = build("years", weeks);
    WeeklyTable week = build("week", 1);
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

  private WeeklyTable build(String name, int weeks) throws SQLException {
    WeeklyTable table = new WeeklyTable(connection, name, weeks, weekDeltas);
    long start = System.nanoTime();
    ReentrantLock inTurn = new ReentrantLock(true);
    WeeklyTable.WeekEnd weekEnd =
        (week, delta) -> {
          inTurn.lock();
          try {
            archive(name, delta);
            if (week % 26 == 0) {
              System.out.printf(
                  Locale.ROOT,
                  "week %d, after %.0f s: %s%n",
                  week,
                  Clock.secondsSince(start),
                  describe(name));
            }
          } finally {
            inTurn.unlock();
          }
        };
    // With few deltas for each writer, the weeks could end out of order.
    int writers = Math.clamp(weekDeltas / 64, 1, WRITERS);
    Futures.join(
        CompletableFuture.allOf(
            Stream.generate(
                    () ->
                        CompletableFuture.runAsync(
                            () -> table.write(cluster.connection(), weekEnd),
                            task -> Thread.ofPlatform().daemon().start(task)))
                .limit(writers)
                .toArray(CompletableFuture<?>[]::new)));
    archive(name, table.lastDelta());
    return table;
  }

  private void archive(String table, long delta) throws SQLException {
    Sql.run(connection, "ALTER TABLE %s ARCHIVE HISTORY BEFORE DELTA %d".formatted(table, delta));
  }

  private String describe(String table) throws SQLException {
    return Sql.column(
            connection,
            "SELECT last_delta || ' deltas, ' || cold_periods || ' periods, ' || cold_files || ' files, ' || cold_bytes || ' bytes' FROM sys.tables WHERE table_name = "
                + Sql.literal(table))
        .getFirst();
  }

  private void compare(String what, int count, WeeklyTable week, WeeklyTable years, Read read)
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

  private long time(WeeklyTable table, Read read) throws SQLException {
    Question question = read.at(table, table.anyOldDelta(random));
    long start = System.nanoTime();
    List<String> found = Sql.column(connection, question.query);
    long nanos = System.nanoTime() - start;
    if (!found.equals(question.answer)) {
      throw SqlState.INTERNAL.error(
          "%s gave %s, but should give %s".formatted(question.query, found, question.answer));
    }
    return nanos;
  }

  private Question lookUp(WeeklyTable table, long delta, int odd) {
    int row = random.nextInt(ROWS);
    long value = table.valuesAt(delta)[row];
    return new Question(
        "SELECT n FROM %s FOR SYSTEM_TIME AS OF DELTA %d WHERE k = %d"
            .formatted(table.name, delta, WeeklyTable.key(row) + odd),
        odd == 0 && value >= 0 ? List.of(Long.toString(value)) : List.of());
  }

  private Question scan(WeeklyTable table, long delta) {
    LongSummaryStatistics rows =
        Arrays.stream(table.valuesAt(delta)).filter(it -> it >= 0).summaryStatistics();
    return new Question(
        "SELECT count(*) || ' ' || sum(n) FROM %s FOR SYSTEM_TIME AS OF DELTA %d"
            .formatted(table.name, delta),
        List.of(rows.getCount() + " " + rows.getSum()));
  }
}
