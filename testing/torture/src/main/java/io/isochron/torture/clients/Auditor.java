package io.isochron.torture.clients;

import static io.isochron.torture.history.Event.NONE;

import io.isochron.client.Sql;
import io.isochron.torture.history.Event;
import io.isochron.torture.history.Query;
import io.isochron.torture.history.Row;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * The client that begins and ends a run. Unlike the others it insists, and fails if that takes for
 * ever.
 */
public final class Auditor implements AutoCloseable {
  private static final int SAMPLED_DELTAS = 8;

  private static final String NODES_NOT_UP = "sys.nodes WHERE state <> 'up'";
  private static final String NODE_COMPLAINT =
      "name || ' is ' || state || coalesce(': ' || trouble, '')";
  private static final String COPIES_NOT_SERVING =
      "sys.shards WHERE state NOT IN ('current', 'lagging')";
  private static final String COPY_COMPLAINT =
      "node || ' has a copy of ' || table_name || ' that is ' || state";

  private final Trial trial;
  private final Patience patience;
  private final SplittableRandom random;
  private final Connections connections;
  private int turn;

  public Auditor(Trial trial, Patience patience, SplittableRandom random) {
    this.trial = trial;
    this.patience = patience;
    this.random = random;
    connections = new Connections(trial, Duration.ofSeconds(5));
  }

  private Connection connection() throws SQLException {
    return connections.near(turn++);
  }

  private void insist(String sql) {
    patience.until(
        sql + " succeeds",
        () -> {
          Sql.run(connection(), sql);
          return true;
        });
  }

  /** Creates the tables, and puts some rows in each. */
  public void begin() {
    trial
        .tables()
        .forEach(table -> insist("CREATE TABLE IF NOT EXISTS " + table + " (" + Row.COLUMNS + ")"));
    trial
        .tables()
        .forEach(table -> insist("CREATE INDEX IF NOT EXISTS %s_v ON %1$s (v)".formatted(table)));
    writeEveryTable();
    trial.beginAt(trial.newest());
  }

  /** Puts every table in some more engines, which the readers then ask too. */
  public void addEngines(List<String> more) {
    List<String> all = Stream.concat(trial.engines.stream(), more.stream()).toList();
    String engines = Sql.literal(String.join(",", all));
    trial
        .tables()
        .forEach(table -> insist("ALTER TABLE " + table + " SET (engines = " + engines + ")"));
    trial.engines = all;
  }

  /** Shows that no write is stuck with a table. */
  private void writeEveryTable() {
    for (String table : trial.tables()) {
      Step rows = Step.random(trial, random, Step.Way.COPY, table, 500);
      patience.until(
          table + " takes a write",
          () -> new Attempt(trial, connection(), trial.newLabel()).runAlone(rows).delta() != NONE);
    }
  }

  /** Waits until every node is up, and every copy has applied a write made from now on. */
  public void awaitHealed() {
    awaitNone(NODES_NOT_UP, NODE_COMPLAINT);
    awaitCurrent();
  }

  /**
   * The same, in the same time, where an engine may be slower than the writers and so never level
   * with them. Under the whole load, every copy must serve again, and then apply all that was
   * committed by then. Only after that do the writers rest, until every node is up.
   */
  public void awaitHealedThoughSlow() {
    AtomicLong goal = new AtomicLong(NONE);
    try {
      patience.until(
          "every node has healed",
          () -> {
            if (!trial.writersRest) {
              requireNone("sys.nodes WHERE state = 'down'", NODE_COMPLAINT);
              requireNone(COPIES_NOT_SERVING + " OR applied_delta IS NULL", COPY_COMPLAINT);
              goal.compareAndSet(NONE, trial.newest());
              requireNone(
                  "sys.shards WHERE coalesce(applied_delta, -1) < " + goal.get(), COPY_COMPLAINT);
              trial.writersRest = true;
            }
            return requireNone(NODES_NOT_UP, NODE_COMPLAINT);
          });
    } finally {
      trial.writersRest = false;
    }
    awaitCurrent();
  }

  /** Waits until every copy has applied a write made from now on. */
  public void awaitCurrent() {
    writeEveryTable();
    insist("SELECT await_applied(" + trial.newest() + ")");
    awaitNone(COPIES_NOT_SERVING, COPY_COMPLAINT);
  }

  private void awaitNone(String rows, String complaint) {
    patience.until("there is no row in " + rows, () -> requireNone(rows, complaint));
  }

  private boolean requireNone(String rows, String complaint) throws SQLException {
    List<String> found = Sql.column(connection(), "SELECT " + complaint + " FROM " + rows);
    if (!found.isEmpty()) {
      throw new SQLException(found.getFirst(), "55000");
    }
    return true;
  }

  /** Has every engine account for every table, now and in the past. */
  public void examineEngines() {
    for (String table : trial.tables()) {
      for (String engine : trial.engines) {
        patience.until(
            "the %s engine answers for %s".formatted(engine, table),
            () -> {
              Reading.on(trial, connection(), engine).latest(table, new Query.Scan());
              return true;
            });
      }
      for (int i = 0; i < SAMPLED_DELTAS; i++) {
        examine(table, trial.deltaBefore(random.nextInt(trial.knownDeltas())));
      }
    }
    connections.close();
  }

  /** Has every engine account for every table at one delta, or refuse it as gone. */
  public void examine(long delta) {
    trial.tables().forEach(table -> examine(table, delta));
  }

  private void examine(String table, long delta) {
    patience.until(
        "every engine checks %s at delta %d".formatted(table, delta), () -> check(table, delta));
  }

  private boolean check(String table, long delta) throws SQLException {
    long began = trial.history.now();
    try {
      return Reading.on(trial, connection(), "auto").check(table, delta) == trial.engines.size();
    } catch (SQLException e) {
      trial.failed(table, delta, began, e);
      if ("72000".equals(e.getSQLState())) {
        return true;
      }
      throw e;
    }
  }

  /** Ends the history with sys.deltas, once nothing can commit any more. */
  public void readLedger() {
    awaitNone("sys.writes WHERE tables LIKE '%" + trial.prefix() + "%'", "label || ' is open'");
    patience.until(
        "sys.deltas can be read",
        () -> {
          List<Event> deltas = new ArrayList<>();
          try (Statement statement = connection().createStatement();
              ResultSet rows =
                  statement.executeQuery(
                      "SELECT delta, committed_at, coalesce(label, fingerprint, '') FROM sys.deltas ORDER BY delta")) {
            while (rows.next()) {
              deltas.add(
                  new Event.Delta(
                      rows.getLong(1),
                      rows.getObject(2, OffsetDateTime.class).toInstant(),
                      rows.getString(3)));
            }
          }
          deltas.forEach(trial.history::add);
          return true;
        });
  }

  /** Destroys the tables. */
  public void purge() {
    trial.tables().forEach(table -> insist("DROP TABLE IF EXISTS " + table + " PURGE"));
  }

  @Override
  public void close() {
    connections.close();
  }
}
