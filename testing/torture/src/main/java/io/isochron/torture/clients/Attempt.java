package io.isochron.torture.clients;

import static io.isochron.torture.history.Event.NONE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.client.Sql;
import io.isochron.torture.history.Change;
import io.isochron.torture.history.Event;
import io.isochron.torture.history.Event.Outcome;
import io.isochron.torture.history.Query;
import io.isochron.torture.history.Row;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** One try at a write, which enters the history however it ends. */
public final class Attempt {
  /** The errors after which a connection is in a known state, and worth keeping. */
  private static final Set<String> REFUSALS = Set.of("55P03", "40001", "23505");

  private static final Set<Step.Way> ONE_BY_ONE =
      Set.of(Step.Way.DELETE, Step.Way.UPDATE, Step.Way.UPDATE_BY_KEY, Step.Way.ALTER);

  /** What the transaction does between BEGIN and its end. */
  public interface Body {
    void run(Attempt attempt) throws SQLException;
  }

  /** How the client ends the transaction. */
  public enum Ending {
    COMMIT,
    /** Sends COMMIT, and hangs up without waiting for the answer. */
    COMMIT_AND_HANG_UP,
    ROLLBACK,
    HANG_UP
  }

  private final Trial trial;
  private final Connection connection;
  private final String label;
  private final List<Change> changes = new ArrayList<>();
  private final Map<String, Event.Grant> grants = new HashMap<>();
  private long snapshot = NONE;
  private long commitSent = NONE;

  public Attempt(Trial trial, Connection connection, String label) {
    this.trial = trial;
    this.connection = connection;
    this.label = label;
  }

  /** Runs a transaction. */
  public Event.Write run(Body body, Ending ending) {
    return record(
        _ -> {
          Sql.run(connection, "BEGIN; SET LOCAL label = " + Sql.literal(label));
          body.run(this);
          switch (ending) {
            case ROLLBACK -> Sql.run(connection, "ROLLBACK");
            case HANG_UP -> connection.abort(Runnable::run);
            case COMMIT -> commit();
            case COMMIT_AND_HANG_UP -> {
              int patience = connection.getNetworkTimeout();
              connection.setNetworkTimeout(Runnable::run, 1);
              commit();
              connection.setNetworkTimeout(Runnable::run, patience);
            }
          }
        });
  }

  /** Runs one statement outside a transaction, as a write of its own. */
  public Event.Write runAlone(Step step) {
    return runAlone(step, "SET label = ");
  }

  /** The same with no label, so it must not be repeated. Its fingerprint names it in sys.deltas. */
  Event.Write runUnlabelled(Step step) {
    return runAlone(step, "RESET label; SET fingerprint = ");
  }

  private Event.Write runAlone(Step step, String naming) {
    return record(
        _ -> {
          Sql.run(connection, naming + Sql.literal(label));
          commitSent = trial.history.now();
          send(step);
        });
  }

  private void commit() throws SQLException {
    commitSent = trial.history.now();
    Sql.run(connection, "COMMIT");
  }

  private Event.Write record(Body whole) {
    long began = trial.history.now();
    Outcome outcome;
    try {
      whole.run(this);
      outcome = commitSent == NONE ? Outcome.NOT_SAVED : Outcome.COMMITTED;
    } catch (SQLException e) {
      trial.failed("", NONE, began, e);
      outcome = outcomeOf(e);
      abandon(e);
    }
    Event.Span end = trial.history.since(commitSent == NONE ? began : commitSent);
    long delta = outcome == Outcome.COMMITTED ? askForDelta() : NONE;
    var write =
        new Event.Write(
            label, changes, snapshot, List.copyOf(grants.values()), end, outcome, delta);
    trial.history.add(write);
    return write;
  }

  private Outcome outcomeOf(SQLException failure) {
    if (commitSent != NONE
        && (Connections.isLost(failure) || "40003".equals(failure.getSQLState()))) {
      return Outcome.UNKNOWN;
    }
    return "23505".equals(failure.getSQLState()) ? Outcome.DUPLICATE : Outcome.NOT_SAVED;
  }

  private void abandon(SQLException failure) {
    long began = trial.history.now();
    try {
      if (REFUSALS.contains(String.valueOf(failure.getSQLState()))) {
        Sql.run(connection, "ROLLBACK");
      } else {
        connection.abort(Runnable::run);
      }
    } catch (SQLException e) {
      trial.failed("", NONE, began, e);
    }
  }

  private long askForDelta() {
    long began = trial.history.now();
    try {
      long delta = Reading.number(connection, "SELECT last_commit_delta()");
      trial.saw(delta);
      return delta;
    } catch (SQLException e) {
      trial.failed("", NONE, began, e);
      return NONE;
    }
  }

  /** Reads in the transaction. The first read fixes the delta for the rest. */
  void read(String table, Query query) throws SQLException {
    Event.Read read = new Reading(trial, connection, "auto").answer(table, query, snapshot, "");
    snapshot = snapshot == NONE ? read.delta() : snapshot;
  }

  /** Sends a step on the write's own connection. */
  public void send(Step step) throws SQLException {
    long began = trial.history.now();
    if (step.way() == Step.Way.UPSERT) {
      changes.addAll(step.changes());
      String rows = step.changes().stream().map(Attempt::sql).collect(Collectors.joining(", "));
      Sql.run(connection, "UPSERT INTO " + step.table() + " (k, v, note) VALUES " + rows);
    } else if (ONE_BY_ONE.contains(step.way())) {
      for (Change change : step.changes()) {
        changes.add(change);
        try (Statement statement = connection.createStatement()) {
          changes.add(new Change.Count(step.table(), statement.executeUpdate(sql(change))));
        }
      }
    } else {
      changes.addAll(step.changes());
      CopyIn stream = beginCopy(connection, step);
      write(stream, step.changes());
      stream.endCopy();
    }
    if (commitSent == NONE) {
      grants.putIfAbsent(step.table(), new Event.Grant(step.table(), trial.history.since(began)));
    }
  }

  /**
   * Sends steps under a savepoint and goes back to it, so that they leave nothing.
   *
   * @param fails whether the last statement before going back is one that fails
   */
  void sendAndUndo(List<Step> steps, boolean fails) throws SQLException {
    int kept = changes.size();
    Set<String> held = Set.copyOf(grants.keySet());
    Sql.run(connection, "SAVEPOINT undone");
    try {
      for (Step step : steps) {
        send(step);
      }
      if (fails) {
        Sql.run(connection, "SELECT 1 / 0");
      }
    } catch (SQLException e) {
      if (!"22012".equals(e.getSQLState())) {
        throw e;
      }
    } finally {
      changes.subList(kept, changes.size()).clear();
      grants.keySet().retainAll(held);
    }
    Sql.run(connection, "ROLLBACK TO undone");
  }

  /** Begins a COPY of this step into the write on another connection, and sends no rows yet. */
  public CopyIn join(Connection other, Step step) throws SQLException {
    String id = Sql.column(connection, "SELECT write_id()").getFirst();
    changes.addAll(step.changes());
    Sql.run(other, "SET write = " + Sql.literal(id));
    return beginCopy(other, step);
  }

  /** The half that is told to begin later must win, though its rows are sent first. */
  void sendJoined(Step step, Connection first, Connection second) throws SQLException {
    List<Change> all = step.changes();
    Step earlier = new Step(step.way(), all.subList(0, all.size() / 2));
    Step later = new Step(step.way(), all.subList(all.size() / 2, all.size()));
    CopyIn earlierStream = join(first, earlier);
    CopyIn laterStream = join(second, later);
    write(laterStream, later.changes());
    laterStream.endCopy();
    write(earlierStream, earlier.changes());
    earlierStream.endCopy();
    Sql.run(first, "RESET write");
    Sql.run(second, "RESET write");
  }

  private static CopyIn beginCopy(Connection connection, Step step) throws SQLException {
    String columns = step.way() == Step.Way.COPY_OF_VALUES ? "k, v" : "k, v, note, sys_op";
    return connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY %s (%s) FROM STDIN (FORMAT csv)".formatted(step.table(), columns));
  }

  /** Sends rows of a COPY at once. */
  public static void write(CopyIn stream, List<Change> rows) throws SQLException {
    byte[] text = rows.stream().map(Attempt::csv).collect(Collectors.joining()).getBytes(UTF_8);
    stream.writeToCopy(text, 0, text.length);
    stream.flushCopy();
  }

  private static String csv(Change change) {
    return switch (change) {
      case Change.Put put -> put.key() + "," + put.value() + "," + Row.note(put.value()) + ",0\n";
      case Change.Patch patch -> patch.key() + "," + patch.value() + "\n";
      case Change.Delete delete -> delete.key() + ",,,1\n";
      case Change.Increase _, Change.Alter _, Change.Define _, Change.Count _ ->
          throw new IllegalArgumentException("COPY cannot carry " + change);
    };
  }

  private static String sql(Change change) {
    return switch (change) {
      case Change.Put put ->
          "(%d, %d, '%s')".formatted(put.key(), put.value(), Row.note(put.value()));
      case Change.Delete delete ->
          "DELETE FROM %s WHERE k = %d".formatted(delete.table(), delete.key());
      case Change.Increase up when up.from() == up.to() ->
          "UPDATE %s SET v = v + 1 WHERE k = %d".formatted(up.table(), up.from());
      case Change.Increase up ->
          "UPDATE %s SET v = v + 1 WHERE k BETWEEN %d AND %d"
              .formatted(up.table(), up.from(), up.to());
      case Change.Alter alter -> "ALTER TABLE " + alter.table() + " " + alter.clause();
      case Change.Define define -> define.sql();
      case Change.Patch _, Change.Count _ ->
          throw new IllegalArgumentException("no statement carries " + change);
    };
  }
}
