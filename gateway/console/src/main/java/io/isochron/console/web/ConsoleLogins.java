package io.isochron.console.web;

import io.isochron.core.error.SqlState;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Those who are signed in, each with a token and an SQL connection of their own. Thread-safe. */
final class ConsoleLogins {
  private static final Logger LOG = LoggerFactory.getLogger(ConsoleLogins.class);

  /** One more, and the visit that has been quiet for longest ends. */
  private static final int MAX_VISITS = 64;

  /** Checking a password takes a core for milliseconds, and anyone may ask for it. */
  private static final int LOGINS_AT_ONCE = 2;

  private static final Duration IDLE = Duration.ofMinutes(30);

  private static final class Visit {
    final Connection connection;
    final ReentrantLock turn = new ReentrantLock();
    volatile long usedAt;

    Visit(Connection connection, long now) {
      this.connection = connection;
      usedAt = now;
    }
  }

  private final Console.Door door;
  private final Scheduler scheduler;
  private final Semaphore logins = new Semaphore(LOGINS_AT_ONCE);
  private final Map<String, Visit> byToken = new ConcurrentHashMap<>();

  ConsoleLogins(Console.Door door, Scheduler scheduler) {
    this.door = door;
    this.scheduler = scheduler;
    RetryingTask.repeat(
        scheduler, "ending idle visits to the console", Duration.ofMinutes(1), this::trim);
  }

  /** Returns the new visit's token. */
  String begin(String user, String password) {
    // A driver fills an empty field from its own surroundings, and the protocol ends a text at NUL.
    if (user.isEmpty() || password.isEmpty() || user.contains("\0")) {
      throw SqlState.INVALID_AUTHORIZATION.error("give a user name and a password");
    }
    if (!logins.tryAcquire()) {
      throw SqlState.TOO_MANY_CONNECTIONS.error("others are signing in; try again");
    }
    try {
      byte[] random = new byte[32];
      new SecureRandom().nextBytes(random);
      String token = HexFormat.of().formatHex(random);
      byToken.put(token, new Visit(door.connect(user, password), scheduler.nanoTime()));
      trim();
      return token;
    } catch (SQLException e) {
      throw (isRefusal(e) ? SqlState.INVALID_AUTHORIZATION : SqlState.UNAVAILABLE)
          .error(Overview.message(e), e);
    } finally {
      logins.release();
    }
  }

  byte[] overview(String token) {
    Visit visit = byToken.get(token);
    if (visit == null) {
      throw SqlState.INVALID_AUTHORIZATION.error("sign in first");
    }
    visit.usedAt = scheduler.nanoTime();
    // A page that was reloaded may ask again before its earlier request has been answered.
    if (!visit.turn.tryLock()) {
      throw SqlState.TOO_MANY_CONNECTIONS.error("an earlier request is still being answered");
    }
    try {
      return Overview.read(visit.connection);
    } catch (SQLException e) {
      if (isRefusal(e) || isClosed(visit.connection)) {
        end(token);
        throw SqlState.INVALID_AUTHORIZATION.error(Overview.message(e), e);
      }
      throw SqlState.UNAVAILABLE.error(Overview.message(e), e);
    } finally {
      visit.turn.unlock();
    }
  }

  void end(String token) {
    Visit visit = byToken.remove(token);
    try {
      if (visit != null) {
        visit.connection.abort(Runnable::run);
      }
    } catch (SQLException e) {
      LOG.warn("A console's connection did not close: {}", e.getMessage());
    }
  }

  private void trim() {
    record Use(String token, long idleNanos) {}
    long now = scheduler.nanoTime();
    List<Use> latestFirst =
        byToken.entrySet().stream()
            .map(visit -> new Use(visit.getKey(), now - visit.getValue().usedAt))
            .sorted(Comparator.comparingLong(Use::idleNanos))
            .toList();
    for (int i = 0; i < latestFirst.size(); i++) {
      if (i >= MAX_VISITS || latestFirst.get(i).idleNanos > IDLE.toNanos()) {
        end(latestFirst.get(i).token);
      }
    }
  }

  /** Whether an error is of the class "invalid authorization". */
  private static boolean isRefusal(SQLException e) {
    return String.valueOf(e.getSQLState()).startsWith("28");
  }

  private static boolean isClosed(Connection connection) {
    try {
      return connection.isClosed();
    } catch (SQLException e) {
      throw SqlState.UNAVAILABLE.error(Overview.message(e), e);
    }
  }
}
