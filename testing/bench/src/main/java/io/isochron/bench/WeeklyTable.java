package io.isochron.bench;

import io.isochron.client.ConnectionSettings;
import io.isochron.client.Sql;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.postgresql.PGConnection;

/**
 * A small table that many connections write at once, and the model of its every delta.
 *
 * <p>Twenty writes a week change every row, and each of the others changes one. Writes may commit
 * out of order, so the model notes which one each delta was.
 */
final class WeeklyTable {
  static final int ROWS = 4032;
  static final int LARGE_WRITES_A_WEEK = 20;

  /** What the thread that made a week's last write does next. */
  interface WeekEnd {
    void reached(int week, long delta) throws SQLException;
  }

  final String name;
  private final int weekDeltas;
  private final long created;
  private final AtomicInteger nextWrite = new AtomicInteger();

  /** A large write holds the table, and the small ones would then queue for it one by one. */
  private final ReadWriteLock turns = new ReentrantReadWriteLock(true);

  /** For each delta after the one that created the table, the number of its write. */
  private final AtomicIntegerArray writes;

  WeeklyTable(Connection connection, String name, int weeks, int weekDeltas) throws SQLException {
    this.name = name;
    this.weekDeltas = weekDeltas;
    writes = new AtomicIntegerArray(Math.multiplyExact(weeks, weekDeltas));
    Sql.run(
        connection,
        "CREATE TABLE %s (k BIGINT PRIMARY KEY, n BIGINT, noise BIGINT)".formatted(name));
    created = Long.parseLong(Sql.column(connection, "SELECT last_commit_delta()").getFirst());
  }

  /** Makes writes on a connection of its own until none is left. Thread-safe. */
  void write(ConnectionSettings settings, WeekEnd weekEnd) {
    try (Connection connection = settings.connect(0);
        PreparedStatement small =
            connection.prepareStatement("UPSERT INTO " + name + " VALUES (?, ?, ?)");
        PreparedStatement committed = connection.prepareStatement("SELECT last_commit_delta()")) {
      Sql.run(connection, "SET max_wait = '5min'; SET lock_timeout = '5min'");
      for (int write; (write = nextWrite.getAndIncrement()) < writes.length(); ) {
        Lock turn = isLarge(write) ? turns.writeLock() : turns.readLock();
        turn.lock();
        try {
          send(connection, small, write);
        } finally {
          turn.unlock();
        }
        long delta = deltaOf(committed);
        writes.set(Math.toIntExact(delta - created - 1), write);
        if ((write + 1) % weekDeltas == 0) {
          weekEnd.reached((write + 1) / weekDeltas, delta);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (SQLException e) {
      throw SqlState.UNAVAILABLE.error("a write failed: " + Sql.describe(e), e);
    } finally {
      nextWrite.set(writes.length());
    }
  }

  private void send(Connection connection, PreparedStatement small, int write)
      throws SQLException, IOException {
    SplittableRandom noise = new SplittableRandom(write);
    if (isLarge(write)) {
      StringBuilder text = new StringBuilder();
      for (int row = 0; row < ROWS; row++) {
        text.append(key(row) + "\t" + value(write, row) + "\t" + noise.nextLong() + "\n");
      }
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY " + name + " FROM STDIN", new StringReader(text.toString()));
    } else {
      small.setLong(1, key(write % ROWS));
      small.setLong(2, value(write, write % ROWS));
      small.setLong(3, noise.nextLong());
      small.execute();
    }
  }

  private boolean isLarge(int write) {
    return write % (weekDeltas / LARGE_WRITES_A_WEEK) == 0;
  }

  /** A row's key. No key is odd. */
  static long key(int row) {
    return 2L * row;
  }

  private static long value(int write, int row) {
    return (long) write * ROWS + row;
  }

  private static long deltaOf(PreparedStatement query) throws SQLException {
    try (ResultSet row = query.executeQuery()) {
      row.next();
      return row.getLong(1);
    }
  }

  long lastDelta() {
    return created + writes.length();
  }

  /** Any delta but the last, by which the table had a row. */
  long anyOldDelta(SplittableRandom random) {
    return random.nextLong(created + 1, lastDelta());
  }

  /** Each row's value at a delta, or -1 if the row was not there yet. */
  long[] valuesAt(long delta) {
    long[] values = new long[ROWS];
    Arrays.fill(values, -1);
    for (int at = (int) (delta - created - 1); at >= 0; at--) {
      int write = writes.get(at);
      if (isLarge(write)) {
        Arrays.setAll(values, row -> values[row] < 0 ? value(write, row) : values[row]);
        break;
      }
      if (values[write % ROWS] < 0) {
        values[write % ROWS] = value(write, write % ROWS);
      }
    }
    return values;
  }
}
