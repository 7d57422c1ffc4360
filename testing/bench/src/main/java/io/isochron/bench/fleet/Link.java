package io.isochron.bench.fleet;

import static io.isochron.bench.Clock.pause;

import io.isochron.client.Gateways;
import io.isochron.client.Sql;
import io.isochron.core.error.SqlState;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** A connection for work that is safe to repeat, which outlives the loss of any node. */
final class Link implements AutoCloseable {
  /** Well over the 30 s that a gateway waits for the cluster before it answers with an error. */
  static final Duration ANSWER = Duration.ofSeconds(45);

  /**
   * A gateway whose machine has vanished says nothing. So work that is usually quick gets this long
   * at first, and twice as long with each further gateway.
   */
  private static final Duration FIRST_ANSWER = Duration.ofSeconds(3);

  /** How long anything may keep failing, or a client may wait for the others. */
  static final Duration PATIENCE = Duration.ofHours(1);

  static final Duration POLL = Duration.ofMillis(20);

  private static final Set<String> PASSING =
      Set.of(
          SqlState.TABLE_BUSY.code(),
          SqlState.UNAVAILABLE.code(),
          SqlState.ROLLED_BACK.code(),
          SqlState.OUTCOME_UNKNOWN.code());

  interface Work<T> {
    T on(Connection connection) throws SQLException;
  }

  private final Gateways gateways;
  private final Duration firstAnswer;
  private final Duration answer;
  private int turn;
  private @Nullable Connection connection;

  /** For work that is usually quick. */
  Link(Gateways gateways, int turn) {
    this(gateways, turn, FIRST_ANSWER, ANSWER);
  }

  Link(Gateways gateways, int turn, Duration answer) {
    this(gateways, turn, answer, answer);
  }

  private Link(Gateways gateways, int turn, Duration firstAnswer, Duration answer) {
    this.gateways = gateways;
    this.firstAnswer = firstAnswer;
    this.turn = turn;
    this.answer = answer;
  }

  static boolean isPassing(SQLException failure) {
    return Gateways.isGatewayTrouble(failure)
        || PASSING.contains(String.valueOf(failure.getSQLState()));
  }

  <T> T persist(Work<T> work) throws SQLException {
    long began = System.nanoTime();
    for (long millis = firstAnswer.toMillis(); ; millis = Math.min(2 * millis, answer.toMillis())) {
      try {
        if (connection == null || connection.isClosed()) {
          connection = gateways.connect(turn++, answer);
        }
        connection.setNetworkTimeout(Runnable::run, Math.toIntExact(millis));
        return work.on(connection);
      } catch (SQLException e) {
        if (!isPassing(e) || hasRunOut(began)) {
          throw e;
        }
        pause(Duration.ofMillis(ThreadLocalRandom.current().nextInt(5, 40)));
      }
    }
  }

  void run(String sql) throws SQLException {
    persist(
        on -> {
          Sql.run(on, sql);
          return true;
        });
  }

  /** The first value of a query, or null if it has no row. */
  @Nullable String value(String query) throws SQLException {
    List<String> values = persist(on -> Sql.column(on, query));
    return values.isEmpty() ? null : values.getFirst();
  }

  /** Pauses between two looks at something, and gives up on it in the end. */
  static void waitFor(String what, long began) {
    if (hasRunOut(began)) {
      throw SqlState.UNAVAILABLE.error(
          "gave up waiting for " + what + "; is every client running?");
    }
    pause(POLL);
  }

  private static boolean hasRunOut(long began) {
    return System.nanoTime() - began > PATIENCE.toNanos();
  }

  @Override
  public void close() throws SQLException {
    if (connection != null) {
      connection.close();
    }
  }
}
