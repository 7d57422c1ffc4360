package io.isochron.cli.load;

import static java.util.Objects.requireNonNull;

import io.isochron.cli.client.Sql;
import io.isochron.cli.input.Inputs;
import io.isochron.cli.input.Piece;
import io.isochron.cli.input.TableColumns;
import io.isochron.cli.wire.Connections;
import io.isochron.cli.wire.WireConnection;
import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One try at a load: a write on one connection, and its files on connections that join it. */
final class Attempt implements AutoCloseable {
  /** Well over the 30 s that a gateway waits for the cluster before it answers with an error. */
  static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Connections connections;
  private final int turn;
  private final Load load;
  private final Inputs inputs;
  private final Progress progress;
  private final Watchdog watchdog;
  private final Streams streams;
  private boolean connected;
  private boolean opened;
  private boolean commitSent;

  /** The load has a label. */
  Attempt(Connections connections, int turn, Load load, Inputs inputs, int mostStreams) {
    this.connections = connections;
    this.turn = turn;
    this.load = load;
    this.inputs = inputs;
    progress = new Progress(inputs.bytes());
    watchdog = new Watchdog(connections, turn, progress);
    streams =
        new Streams(
            connections,
            turn,
            Math.min(mostStreams, inputs.mostPieces()),
            load.tableName(),
            progress);
  }

  /** Whether the write was opened, which shows that its label had not committed before. */
  boolean wasOpened() {
    return opened;
  }

  boolean connected() {
    return connected;
  }

  boolean commitSent() {
    return commitSent;
  }

  /**
   * Returns the write's delta.
   *
   * @param tidy whether to read every CSV file cell by cell
   */
  long run(boolean tidy, Consumer<String> notes) throws SQLException {
    WireConnection owner = connections.open(turn, PATIENCE);
    connected = true;
    String table = Sql.identifier(load.tableName());
    owner.ask(
        "BEGIN; SET LOCAL label = "
            + Sql.literal(requireNonNull(load.label()))
            + "; LOCK TABLE "
            + table
            + "; SELECT write_id()");
    String write = owner.answer().getFirst();
    opened = true;
    watchdog.watch(write);
    TableColumns columns =
        new TableColumns(load.tableName(), owner.describe("SELECT * FROM " + table));

    List<List<Piece>> files = inputs.pieces(columns, load.dialect(), tidy, notes);
    List<Piece> pieces = new ArrayList<>();
    files.forEach(pieces::addAll);
    String zone = load.dialect().zone().getId();
    String setUp =
        "SET write = "
            + Sql.literal(write)
            + "; SET TimeZone = "
            + Sql.literal(zone.equals("Z") ? "UTC" : zone)
            + "; ";
    long[] shares = streams.send(setUp, pieces, columns);

    long[] digests = new long[files.size()];
    for (int file = 0, piece = 0; file < digests.length; file++) {
      digests[file] = files.get(file).isEmpty() ? inputs.sources().get(file).digest() : 0;
      for (int left = files.get(file).size(); left > 0; left--) {
        digests[file] += shares[piece++];
      }
    }
    return commit(owner, Loader.fingerprint(load, digests));
  }

  private long commit(WireConnection owner, String fingerprint) throws SQLException {
    commitSent = true;
    owner.ask("SET LOCAL fingerprint = " + Sql.literal(fingerprint) + "; COMMIT");
    owner.ask("SELECT last_commit_delta()");
    owner.answer();
    try {
      return Long.parseLong(owner.answer().getFirst());
    } catch (SQLException e) {
      throw new SQLException(
          "the load's delta did not arrive: " + e.getMessage(), SqlState.OUTCOME_UNKNOWN.code(), e);
    }
  }

  /** Closing the connections rolls back a write that is still open. */
  @Override
  public void close() {
    streams.abandon();
    watchdog.stop();
    connections.close();
    progress.close();
  }
}
