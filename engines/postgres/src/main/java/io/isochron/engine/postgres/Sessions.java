package io.isochron.engine.postgres;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Semaphore;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** Connections to the server. Reads have their own, so that they never queue behind applies. */
final class Sessions implements AutoCloseable {
  /** The longest that one statement may take. */
  static final Duration WRITE_PATIENCE = Duration.ofSeconds(60);

  private static final Duration READ_PATIENCE = Duration.ofSeconds(10);
  private static final Duration CONNECT_PATIENCE = Duration.ofSeconds(5);

  /**
   * Every statement is meant to walk an index, whatever the statistics of a table that has just
   * grown say. The timeouts free the locks of a node that has vanished.
   */
  private static final String SETTINGS =
      """
      SET search_path = pg_catalog;
      SET enable_seqscan = off;
      SET enable_bitmapscan = off;
      SET jit = off;
      SET max_parallel_workers_per_gather = 0;
      SET work_mem = '16MB';
      SET default_transaction_isolation = 'read committed';
      SET lock_timeout = '5s';
      SET statement_timeout = '60s';
      SET idle_in_transaction_session_timeout = '2min';
      SELECT set_config('synchronous_commit', 'on', false)
        WHERE current_setting('synchronous_commit') = 'off'
      """;

  /** A missing schema, table or column; a missing file; damaged data; a damaged index. */
  private static final Set<String> LOSSES =
      Set.of("3F000", "42P01", "42703", "58P01", "XX001", "XX002");

  /** Work on one connection. */
  interface Work<T extends @Nullable Object> {
    T run(Session session) throws SQLException;
  }

  private final String server;
  private final Pool readers;
  private final Pool writers;

  /** Opens at most {@code count} connections for reading, and as many for writing. */
  Sessions(DataSource source, String server, int count, Duration writePatience) {
    this.server = server;
    readers = new Pool(source, "postgres-reads", count, true, READ_PATIENCE);
    writers = new Pool(source, "postgres-writes", count, false, writePatience);
  }

  /**
   * A commit that waits for a synchronous standby heeds no timeout, and outlives its connection. So
   * each new connection ends those of this node's that have been given up on.
   */
  private static String endAbandoned(Duration patience) {
    return """
      ; SELECT pg_terminate_backend(pid) FROM pg_stat_activity
        WHERE wait_event = 'SyncRep' AND usename = session_user
          AND application_name = current_setting('application_name')
          AND clock_timestamp() - query_start > interval '%s ms'
      """
        .formatted(patience.toMillis() * 9 / 10);
  }

  /** Each statement has a snapshot of its own. */
  <T extends @Nullable Object> T read(Work<T> work) {
    return readers.run(work);
  }

  /** The same for a statement that passes over a whole copy. */
  <T extends @Nullable Object> T readAtLength(Work<T> work) {
    return readers.run(work, WRITE_PATIENCE);
  }

  /** Runs one transaction. */
  <T extends @Nullable Object> T write(Work<T> work) {
    return writers.run(
        session -> {
          T result = work.run(session);
          requireSyncing(session);
          session.commit();
          return result;
        });
  }

  /** What a server commits counts as being on a disk, and a reload can change this at any time. */
  static Done requireSyncing(Session session) throws SQLException {
    if (!session.query("SELECT 1 WHERE current_setting('fsync') = 'off'").isEmpty()) {
      throw new SQLException("it has fsync = off, so it cannot count as a disk; turn that on");
    }
    return Done.DONE;
  }

  @Override
  public void close() {
    readers.connections.close();
    writers.connections.close();
  }

  private IsochronException explain(SQLException error) {
    // The pool's own error says only that it waited.
    String reason =
        error.getCause() instanceof SQLException cause ? cause.getMessage() : error.getMessage();
    return (isLoss(error) ? SqlState.DAMAGED : SqlState.NODE_UNREACHABLE)
        .error(server + ": " + reason, error);
  }

  private static boolean isLoss(SQLException error) {
    return error.getSQLState() != null && LOSSES.contains(error.getSQLState());
  }

  private final class Pool {
    private final HikariDataSource connections;
    private final Duration patience;

    /** Callers queue here, so that a wait in the pool always means trouble with the server. */
    private final Semaphore turns;

    Pool(DataSource source, String name, int size, boolean autoCommit, Duration patience) {
      this.patience = patience;
      turns = new Semaphore(size, true);
      HikariConfig config = new HikariConfig();
      config.setPoolName(name);
      config.setDataSource(source);
      config.setMaximumPoolSize(size);
      config.setMinimumIdle(0);
      config.setAutoCommit(autoCommit);
      config.setIsolateInternalQueries(true);
      config.setConnectionInitSql(autoCommit ? SETTINGS : SETTINGS + endAbandoned(patience));
      config.setConnectionTimeout(CONNECT_PATIENCE.toMillis());
      config.setValidationTimeout(CONNECT_PATIENCE.toMillis() / 2);
      config.setInitializationFailTimeout(-1);
      connections = new HikariDataSource(config);
    }

    <T extends @Nullable Object> T run(Work<T> work) {
      return run(work, patience);
    }

    <T extends @Nullable Object> T run(Work<T> work, Duration limit) {
      turns.acquireUninterruptibly();
      try (Connection connection = connections.getConnection()) {
        Session session = new Session(connection, limit);
        try {
          return work.run(session);
        } catch (SQLException | RuntimeException e) {
          // After a loss every copy's next request fails so, and a new connection is dear.
          boolean isSound =
              e instanceof IsochronException || e instanceof SQLException sql && isLoss(sql);
          if (!isSound || !session.reset()) {
            session.abort();
            connections.evictConnection(connection);
          }
          throw e;
        }
      } catch (SQLException e) {
        throw explain(e);
      } finally {
        turns.release();
      }
    }
  }
}
