package io.isochron.torture.clients;

import static io.isochron.torture.history.Event.NONE;

import io.isochron.torture.history.Query;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.SplittableRandom;

/** Reads of every kind, on every engine, at the latest delta and at older ones. */
final class Reader extends Client {
  /** These only look up the latest rows, so they never wait for an engine that is down. */
  static final int LOOKERS = 3;

  Reader(Trial trial, SplittableRandom random, int number) {
    super(
        trial, random, number, Duration.ofSeconds(1), Duration.ofMillis(number < LOOKERS ? 4 : 20));
  }

  @Override
  void turn() throws SQLException {
    Connection connection = connection();
    String table = trial.table(random);
    boolean looker = number < LOOKERS;
    long asked = looker || random.nextBoolean() ? NONE : olderDelta();
    Query query = looker ? new Query.Point(Trial.key(random)) : query();
    if (!looker && random.nextInt(10) == 0) {
      readChanges(connection, table);
      return;
    }
    long began = trial.history.now();
    try {
      if (looker) {
        new Reading(trial, connection, "auto").latest(table, query);
      } else if (query instanceof Query.Point point && random.nextBoolean()) {
        Reading reading = Reading.on(trial, connection, random.nextBoolean() ? "auto" : engine());
        read(reading, table, asked, new Query.ByValue(valueOf(connection, table, point.key())));
      } else {
        read(Reading.on(trial, connection, engine()), table, asked, query);
      }
    } catch (SQLException e) {
      trial.failed(table, asked, query instanceof Query.Versions, began, e);
      backOff();
    }
  }

  /** A value that the table has just had, and so is worth looking for. */
  private static long valueOf(Connection connection, String table, long key) throws SQLException {
    String sql = "SELECT coalesce(max(v), 0) FROM %s WHERE k = %d".formatted(table, key);
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery(sql)) {
      row.next();
      return row.getLong(1);
    }
  }

  private void readChanges(Connection connection, String table) {
    long one = olderDelta();
    long other = olderDelta();
    long after = Math.min(one, other);
    long began = trial.history.now();
    try {
      Reading.on(trial, connection, engine()).changes(table, after, Math.max(one, other));
    } catch (SQLException e) {
      trial.failed(table, after, began, e);
      backOff();
    }
  }

  private void read(Reading reading, String table, long asked, Query query) throws SQLException {
    if (query instanceof Query.Check) {
      reading.check(table, asked);
    } else if (asked == NONE) {
      reading.latest(table, query);
    } else if (query instanceof Query.Versions || random.nextBoolean()) {
      reading.setTo(asked, table, query);
    } else if (random.nextInt(4) == 0) {
      reading.atTimeOf(asked, table, query);
    } else {
      reading.asOf(asked, table, query);
    }
  }

  private String engine() {
    int pick = random.nextInt(trial.engines.size() + 2);
    return pick < trial.engines.size() ? trial.engines.get(pick) : "auto";
  }

  private long olderDelta() {
    return trial.deltaBefore(Trial.skewed(random, trial.knownDeltas()));
  }

  private Query query() {
    long key = Trial.key(random);
    return switch (random.nextInt(10)) {
      case 0, 1 -> new Query.Range(key, key + random.nextInt(20));
      case 2, 3 -> new Query.Totals();
      case 4 -> new Query.Scan();
      case 5 -> new Query.Check();
      // The hottest keys have too many versions to keep each answer.
      case 6 -> new Query.Versions(200 + key);
      default -> new Query.Point(key);
    };
  }
}
