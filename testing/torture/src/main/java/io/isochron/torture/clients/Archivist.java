package io.isochron.torture.clients;

import io.isochron.client.Sql;
import io.isochron.torture.history.Event;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Moves the history of some tables to the cold store, and truncates that of some. */
final class Archivist extends Client {
  /** Truncation keeps this far behind, so that it overtakes no open transaction. */
  private static final Duration LAG = Duration.ofSeconds(10);

  private final NavigableMap<Long, Long> deltasByTime = new TreeMap<>();

  Archivist(Trial trial, SplittableRandom random) {
    super(trial, random, 2, Duration.ofSeconds(3), Duration.ofSeconds(1));
  }

  @Override
  void turn() throws SQLException {
    Connection connection = connection();
    long began = trial.history.now();
    deltasByTime.put(began, trial.newest());
    var old = deltasByTime.floorEntry(began - LAG.toNanos());
    // The first table is only archived, the second both, the third only truncated.
    if (old == null || random.nextBoolean()) {
      String table = trial.tables().get(random.nextInt(2));
      long before = trial.newest();
      Sql.run(
          connection, "ALTER TABLE %s ARCHIVE HISTORY BEFORE DELTA %d".formatted(table, before));
      trial.history.add(new Event.Archival(table, before, trial.history.since(began)));
    } else {
      truncate(connection, trial.tables().get(1 + random.nextInt(2)), old.getValue());
    }
  }

  private void truncate(Connection connection, String table, long floor) throws SQLException {
    long began = trial.history.now();
    boolean acknowledged = false;
    try {
      Sql.run(
          connection, "ALTER TABLE %s TRUNCATE HISTORY BEFORE DELTA %d".formatted(table, floor));
      acknowledged = true;
    } finally {
      trial.history.add(
          new Event.Truncation(table, floor, trial.history.since(began), acknowledged));
    }
  }
}
