package io.isochron.torture.clients;

import io.isochron.client.Sql;
import io.isochron.torture.history.Query;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.SplittableRandom;

/** Reads that need not be the latest, among some that are, and some with a {@code min_delta}. */
final class MonotonicReader extends Client {
  private static final Duration MAX_WAIT = Duration.ofSeconds(1);

  private final Connections connections;

  /** The newest delta that each connection has to know of. */
  private final IdentityHashMap<Connection, Long> known = new IdentityHashMap<>();

  private int gateway;

  MonotonicReader(Trial trial, SplittableRandom random) {
    super(trial, random, 0, MAX_WAIT, Duration.ofMillis(10));
    connections = own(new Connections(trial, MAX_WAIT));
  }

  @Override
  void turn() throws SQLException {
    if (random.nextInt(200) == 0) {
      connections.close();
      known.clear();
    }
    gateway = random.nextInt(10) == 0 ? random.nextInt(1 << 10) : gateway;
    long atLogin = trial.newest();
    Connection connection = connections.near(gateway);
    if (known.putIfAbsent(connection, atLogin) == null) {
      Sql.run(connection, "SET read_mode = 'monotonic'");
    }
    String table = trial.table(random);
    long least = known.getOrDefault(connection, atLogin);
    long began = trial.history.now();
    try {
      Reading reading = new Reading(trial, connection, "auto");
      int pick = random.nextInt(20);
      long delta;
      if (pick == 0) {
        Sql.run(connection, "SET read_mode = 'latest'");
        try {
          delta = reading.latest(table, query()).delta();
        } finally {
          Sql.run(connection, "SET read_mode = 'monotonic'");
        }
      } else {
        long told = pick == 1 ? trial.newest() : 0;
        Sql.run(connection, "SET min_delta = " + told);
        delta = reading.noOlderThan(Math.max(least, told), table, query()).delta();
      }
      known.merge(connection, delta, Math::max);
    } catch (SQLException e) {
      trial.failed(table, least, began, e);
      backOff();
    }
  }

  private Query query() {
    long key = Trial.key(random);
    return switch (random.nextInt(10)) {
      case 0 -> new Query.Range(key, key + random.nextInt(20));
      case 1 -> new Query.Totals();
      default -> new Query.Point(key);
    };
  }
}
