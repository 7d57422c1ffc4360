package io.isochron.feeds.postgres;

import io.isochron.client.Sql;
import io.isochron.client.wire.ServerError;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/**
 * Connections to the source that all see one snapshot. Its failures are unchecked, so that none is
 * taken for a gateway's and tried again. Thread-safe once it has begun.
 */
final class Snapshot implements AutoCloseable {
  /**
   * Values are printed in full and as the cluster prints them, and nothing is hidden or cut off.
   */
  private static final String SETTINGS =
      """
      SELECT pg_catalog.set_config(name, value, false)
      FROM (VALUES ('search_path', ''), ('TimeZone', 'UTC'), ('DateStyle', 'ISO, MDY'),
        ('IntervalStyle', 'postgres'), ('extra_float_digits', '3'), ('bytea_output', 'hex'),
        ('standard_conforming_strings', 'on'), ('quote_all_identifiers', 'off'), ('row_security', 'off'),
        ('statement_timeout', '0'), ('lock_timeout', '60s'), ('transaction_timeout', '0'), ('jit', 'off'),
        ('idle_in_transaction_session_timeout', '0'), ('max_parallel_workers_per_gather', '0'),
        ('idle_session_timeout', '0'), ('enable_tidscan', 'on'),
        ('random_page_cost', '1')) AS wanted (name, value)
      WHERE pg_catalog.current_setting(name, true) IS NOT NULL
      """;

  private static final String BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY";

  /** Takes rows in COPY's text format, each with its line end. */
  interface Lines {
    void add(byte[] line) throws SQLException;
  }

  /** What is done with one of the connections. */
  interface Use {
    void with(Reader reader) throws SQLException;
  }

  /** One of the connections, for the time of a {@link Use}. */
  final class Reader {
    private final Connection connection;
    private final String table;

    private Reader(Connection connection, String table) {
      this.connection = connection;
      this.table = table;
    }

    List<List<String>> rows(String query) {
      try {
        return execute(connection, query);
      } catch (SQLException e) {
        throw failed(table, e);
      }
    }

    void copy(String query, Lines lines) throws SQLException {
      CopyOut out = begin(query);
      for (byte[] line = next(out); line != null; line = next(out)) {
        lines.add(line);
      }
    }

    /**
     * Fails if the name that has just been read stood for another relation than at the snapshot.
     */
    void requireSame(String relation, String oid) {
      Snapshot.this.requireSame(connection, relation, oid);
    }

    private CopyOut begin(String query) {
      try {
        return connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut("COPY (" + query + ") TO STDOUT");
      } catch (SQLException e) {
        throw failed(table, e);
      }
    }

    private byte @Nullable [] next(CopyOut out) {
      try {
        return out.readFromCopy();
      } catch (SQLException e) {
        throw failed(table, e);
      }
    }
  }

  private final SourceUrl url;
  private final Semaphore turns;
  private final Queue<Connection> idle = new ConcurrentLinkedQueue<>();
  private final Queue<Connection> opened = new ConcurrentLinkedQueue<>();

  /** Holds the snapshot, and a lock on every table. */
  private final Connection holder;

  private String name = "";
  private volatile boolean isClosed;

  Snapshot(SourceUrl url, int streams) {
    this.url = url;
    turns = new Semaphore(streams, true);
    holder = open();
  }

  private Connection open() {
    try {
      if (isClosed) {
        throw new SQLException("the import has stopped", SqlState.NODE_UNREACHABLE.code());
      }
      Connection connection = url.connect();
      opened.add(connection);
      execute(connection, SETTINGS);
      return connection;
    } catch (SQLException e) {
      throw failed(e);
    }
  }

  /**
   * Takes the snapshot. The tables that a query names are locked first, since one that is truncated
   * or rewritten afterwards would look empty.
   */
  void begin(String tablesQuery) {
    for (int tries = 0; tries < 10; tries++) {
      List<List<String>> tables = rows(tablesQuery);
      List<String> names = tables.stream().map(List::getFirst).toList();
      try {
        execute(holder, names.isEmpty() ? BEGIN : BEGIN + "; " + lock(String.join(", ", names)));
        if (rows(tablesQuery).equals(tables)) {
          name = rows("SELECT pg_export_snapshot()").getFirst().getFirst();
          return;
        }
      } catch (SQLException e) {
        if (!ServerError.is(e, SqlState.UNDEFINED_TABLE)) {
          throw failed(e);
        }
      }
      rows("ROLLBACK");
    }
    throw SqlState.OBJECT_IN_USE.error("tables keep being created and dropped in " + url);
  }

  private static String lock(String tables) {
    return "LOCK TABLE " + tables + " IN ACCESS SHARE MODE";
  }

  /** NULL is empty. */
  List<List<String>> rows(String query) {
    synchronized (holder) {
      return rows(holder, query);
    }
  }

  /** As {@link Reader#requireSame}, after {@link #rows(String)}. */
  void requireSame(String relation, String oid) {
    synchronized (holder) {
      requireSame(holder, relation, oid);
    }
  }

  /** Names are not looked up at the snapshot, and no lock keeps a schema from being renamed. */
  private void requireSame(Connection connection, String relation, String oid) {
    String query = "SELECT to_regclass(%s)::oid".formatted(Sql.literal(relation));
    if (!rows(connection, query).equals(List.of(List.of(oid)))) {
      throw SqlState.OBJECT_IN_USE.error(
          "%s or its schema was renamed in the source during the import. Run it again"
              .formatted(relation));
    }
  }

  private List<List<String>> rows(Connection connection, String query) {
    try {
      return execute(connection, query);
    } catch (SQLException e) {
      throw failed(e);
    }
  }

  private static List<List<String>> execute(Connection connection, String sql) throws SQLException {
    List<List<String>> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      if (statement.execute(sql)) {
        try (ResultSet result = statement.getResultSet()) {
          while (result.next()) {
            List<String> row = new ArrayList<>();
            for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
              row.add(Objects.toString(result.getString(i), ""));
            }
            rows.add(row);
          }
        }
      }
    }
    return rows;
  }

  /** Waits for a connection that can read a table. */
  void reading(String table, Use use) throws SQLException {
    turns.acquireUninterruptibly();
    try {
      Connection connection = Objects.requireNonNullElseGet(idle.poll(), this::open);
      try {
        if (join(connection, table)) {
          use.with(new Reader(connection, table));
        } else {
          // A change of definition is queued behind the holder's lock, and so only that gets by.
          readOnHolder(table, use);
        }
        rows(connection, "ROLLBACK");
      } catch (SQLException | RuntimeException e) {
        cut(connection);
        throw e;
      }
      idle.add(connection);
    } finally {
      turns.release();
    }
  }

  private void readOnHolder(String table, Use use) {
    synchronized (holder) {
      try {
        use.with(new Reader(holder, table));
      } catch (SQLException e) {
        // It may be halfway through a COPY, so that no second try could use it.
        cut(holder);
        throw SqlState.IO_ERROR.error(Sql.describe(e), e);
      }
    }
  }

  private boolean join(Connection connection, String table) {
    try {
      execute(
          connection,
          "%s; SET TRANSACTION SNAPSHOT %s; %s NOWAIT"
              .formatted(BEGIN, Sql.literal(name), lock("ONLY " + table)));
      return true;
    } catch (SQLException e) {
      if (ServerError.is(e, SqlState.TABLE_BUSY)) {
        return false;
      }
      throw failed(table, e);
    }
  }

  private IsochronException failed(SQLException cause) {
    return SqlState.IO_ERROR.error("the source " + url + ": " + Sql.describe(cause), cause);
  }

  private IsochronException failed(String table, SQLException cause) {
    return SqlState.IO_ERROR.error("table " + table + ": " + failed(cause).getMessage(), cause);
  }

  private void cut(Connection connection) {
    try {
      opened.remove(connection);
      connection.abort(Runnable::run);
    } catch (SQLException e) {
      throw failed(e);
    }
  }

  /** Cuts every connection, even while another thread reads it. */
  @Override
  public void close() {
    isClosed = true;
    opened.forEach(this::cut);
  }
}
