package io.isochron.torture.clients;

import io.isochron.client.Sql;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One row of a table with a read lease, whose value only rises. No read may find less than any
 * client had been told before it began. Thread-safe.
 */
public final class LeasedCounter {
  private static final String TABLE = "torture_leased";
  private static final Duration MAX_WAIT = Duration.ofSeconds(1);

  private final AtomicLong seen = new AtomicLong();
  private final AtomicLong underLease = new AtomicLong();
  private final Queue<String> stale = new ConcurrentLinkedQueue<>();

  /** Safe to repeat. */
  public static String definition() {
    return """
        CREATE TABLE IF NOT EXISTS %1$s (k BIGINT PRIMARY KEY, v BIGINT) WITH (read_lease = '250ms');
        UPSERT INTO %1$s VALUES (1, 0)
        """
        .formatted(TABLE);
  }

  /** Reads that only a lease can explain, since they had missed a commit to another table. */
  public long readsUnderLease() {
    return underLease.get();
  }

  public long value() {
    return seen.get();
  }

  public void audit() {
    Broken.unless(stale.isEmpty(), stale.size() + " reads were stale, first " + stale.peek());
  }

  List<Client> clients(Trial trial, SplittableRandom random) {
    return Stream.<Client>concat(
            Stream.of(new Raiser(trial, random.split())),
            IntStream.range(0, 4).mapToObj(it -> new Watcher(trial, random.split(), it)))
        .toList();
  }

  /** It rests for longer than a lease, or none would be granted. */
  private final class Raiser extends Client {
    Raiser(Trial trial, SplittableRandom random) {
      super(trial, random, 2, Duration.ofSeconds(3), Duration.ofMillis(400));
    }

    @Override
    void turn() throws SQLException {
      Connection connection = connection();
      if (random.nextInt(10) == 0) {
        Sql.run(
            connection,
            "ALTER TABLE %s SET (read_lease = '%dms')".formatted(TABLE, random.nextInt(100, 500)));
      } else {
        String raise = "UPDATE " + TABLE + " SET v = v + 1 WHERE k = 1 RETURNING v";
        seen.accumulateAndGet(Reading.number(connection, raise), Math::max);
      }
    }
  }

  private final class Watcher extends Client {
    Watcher(Trial trial, SplittableRandom random, int number) {
      super(trial, random, number, MAX_WAIT, Duration.ofMillis(1));
    }

    @Override
    void turn() throws SQLException {
      Connection connection = connection();
      long least = seen.get();
      long newest = trial.newest();
      try (PreparedStatement read =
          connection.prepareStatement("SELECT v FROM " + TABLE + " WHERE k = ?")) {
        read.setLong(1, 1);
        try (ResultSet row = read.executeQuery()) {
          long value = row.next() ? row.getLong(1) : -1;
          if (value < least) {
            stale.add("%d after %d, at %d ns".formatted(value, least, trial.history.now()));
          }
          seen.accumulateAndGet(value, Math::max);
        }
      }
      if (Reading.number(connection, "SELECT last_read_delta()") < newest) {
        underLease.incrementAndGet();
      }
    }
  }
}
