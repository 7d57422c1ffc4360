package io.isochron.bench;

import io.isochron.cli.kestrel.Latencies;
import io.isochron.cli.kestrel.ShipmentsTable;
import io.isochron.client.Sql;
import io.isochron.core.error.SqlState;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** One table of the benchmark of commits, its one connection, and what it should hold. */
final class CommitWriter implements AutoCloseable {
  private static final int KEYS = 10_000;
  private static final int WRITES_A_READ = 16;
  private static final String NOTE = "picked up at the depot, and on its way to the next hub; ";

  private final Connection connection;
  private final String table;
  private final SplittableRandom random;
  private final PreparedStatement upsert;
  private final PreparedStatement lookup;

  /** For each key, the number of the write that last changed it, or 0. */
  private final long[] latest = new long[KEYS];

  private long writes;

  CommitWriter(Connection connection, String table, SplittableRandom random) throws SQLException {
    this.connection = connection;
    this.table = table;
    this.random = random;
    Sql.run(
        connection,
        "CREATE TABLE %s (id BIGINT PRIMARY KEY, n BIGINT NOT NULL, note TEXT)".formatted(table));
    upsert = connection.prepareStatement("UPSERT INTO " + table + " VALUES (?, ?, ?)");
    lookup = connection.prepareStatement("SELECT n FROM " + table + " WHERE id = ?");
  }

  /** Writes at random moments, each timed from when it was due; or with no gaps, if that is 0. */
  void writeUntil(long end, double meanGapNanos, Latencies latencies) {
    try {
      for (long due = System.nanoTime(); System.nanoTime() - end < 0; ) {
        due =
            meanGapNanos == 0
                ? System.nanoTime()
                : due + (long) (meanGapNanos * random.nextExponential());
        if (due - end >= 0) {
          return;
        }
        Clock.pause(Duration.ofNanos(due - System.nanoTime()));
        int key = write();
        latencies.record(System.nanoTime() - due);
        if (writes % WRITES_A_READ == 0) {
          lookup.setLong(1, key);
          try (var row = lookup.executeQuery()) {
            require(row.next() && row.getLong(1) == writes, "a read missed the write before it");
          }
        }
      }
    } catch (SQLException e) {
      throw SqlState.UNAVAILABLE.error(table + ": " + Sql.describe(e), e);
    }
  }

  private int write() throws SQLException {
    int key = random.nextInt(KEYS);
    latest[key] = ++writes;
    upsert.setLong(1, key);
    upsert.setLong(2, writes);
    upsert.setString(3, NOTE + writes);
    upsert.executeUpdate();
    return key;
  }

  /** Checks the current rows and the history in each engine, and returns how many versions. */
  long check() throws SQLException {
    List<String> current =
        IntStream.range(0, KEYS)
            .filter(key -> latest[key] > 0)
            .mapToObj(key -> NOTE + latest[key])
            .toList();
    List<String> every = LongStream.rangeClosed(1, writes).mapToObj(Long::toString).toList();
    for (String engine : ShipmentsTable.ENGINES) {
      Sql.run(connection, "SET engine = " + Sql.literal(engine));
      require(
          Sql.column(connection, "SELECT note FROM " + table + " ORDER BY id").equals(current),
          engine + " has the wrong rows");
      require(
          Sql.column(
                  connection, "SELECT n FROM " + table + " FOR SYSTEM_TIME ALL ORDER BY sys_from")
              .equals(every),
          engine + " has the wrong history");
    }
    return writes;
  }

  private void require(boolean holds, String otherwise) {
    if (!holds) {
      throw SqlState.DAMAGED.error(table + ": " + otherwise);
    }
  }

  @Override
  public void close() throws SQLException {
    try (connection) {
      Sql.run(connection, "DROP TABLE " + table + " PURGE");
    }
  }
}
