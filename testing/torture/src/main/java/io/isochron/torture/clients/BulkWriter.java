package io.isochron.torture.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.client.Sql;
import io.isochron.config.TextFiles;
import io.isochron.loader.load.Load;
import io.isochron.loader.load.Loader;
import io.isochron.torture.history.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * Sends large writes to a table of its own, and repeats each under its label until it has
 * committed. Its errors enter the history. One thread at a time.
 */
public final class BulkWriter implements AutoCloseable {
  private static final Duration MAX_WAIT = Duration.ofSeconds(10);
  private static final int NAMED_KEYS = 100;
  private static final int SLICE_BYTES = 50_000;

  private enum Way {
    ONE_CONNECTION,
    JOINED,
    LOAD
  }

  private interface Request {
    void send() throws SQLException;
  }

  private final Trial trial;
  private final Patience patience;
  private final SplittableRandom random;
  private final Path folder;
  private final List<Connections> connections = new ArrayList<>();
  private final List<BulkTable.Version> unchecked = new ArrayList<>();
  private final BulkTable table;
  private int turn;

  /** Creates its table. The files that it loads lie in {@code folder} meanwhile. */
  public BulkWriter(
      Trial trial, Patience patience, SplittableRandom random, Path folder, Shape shape, int keys) {
    this.trial = trial;
    this.patience = patience;
    this.random = random;
    this.folder = folder;
    turn = random.nextInt(Way.values().length);
    String name = trial.newLabel().replace('-', '_') + "_bulk";
    String create = "CREATE TABLE IF NOT EXISTS %s (%s)".formatted(name, shape.definitions());
    insist(create, () -> Sql.run(connection(0), create));
    table = new BulkTable(name, shape, keys, trial.first());
  }

  private Connection connection(int number) throws SQLException {
    while (connections.size() <= number) {
      connections.add(new Connections(trial, MAX_WAIT));
    }
    return connections.get(number).near(turn + number);
  }

  private void insist(String what, Request request) {
    patience.until(
        what + " succeeds",
        () -> {
          long began = trial.history.now();
          try {
            request.send();
            return true;
          } catch (SQLException e) {
            trial.failed("", Event.NONE, began, e);
            close();
            throw e;
          }
        });
  }

  /** Commits one write, perhaps after one that goes wrong, and looks some rows up at once. */
  public void write() throws IOException {
    Way way = Way.values()[turn++ % Way.values().length];
    if (random.nextInt(3) == 0) {
      byte[] doomed = Cargo.random(table.shape, table.rows(), random).pieces().getFirst();
      insist("a COPY that goes wrong", () -> spoil(doomed, random.nextBoolean()));
    }
    Cargo cargo = Cargo.random(table.shape, table.rows(), random);
    String label = trial.newLabel();
    long[] after = cargo.rows().clone();
    if (way == Way.LOAD) {
      load(cargo, label);
    } else {
      int[] deleted = someKeys();
      IntStream.of(deleted).forEach(key -> after[key] = Shape.ABSENT);
      insist(label, () -> transact(cargo, way, deleted, label));
    }
    List<String> delta = new ArrayList<>();
    String query = "SELECT delta FROM sys.deltas WHERE label = " + Sql.literal(label);
    insist(query, () -> delta.addAll(Sql.column(connection(0), query)));
    Broken.unless(delta.size() == 1, label + " has committed, but sys.deltas has " + delta);
    unchecked.add(table.commit(Long.parseLong(delta.getFirst()), after));
    insist("a lookup", () -> table.checkLookups(connection(0), someKeys()));
  }

  private int[] someKeys() {
    return random.ints(NAMED_KEYS, 0, table.rows().length).distinct().toArray();
  }

  /** Cancels a COPY after its rows, or gives it a bad one among them. */
  private void spoil(byte[] rows, boolean cancel) throws SQLException {
    CopyIn stream = beginCopy(connection(0));
    try {
      stream.writeToCopy(rows, 0, rows.length);
      if (cancel) {
        stream.cancelCopy();
        return;
      }
      byte[] bad = "too,few\n".getBytes(UTF_8);
      stream.writeToCopy(bad, 0, bad.length);
      stream.writeToCopy(rows, 0, rows.length);
      stream.endCopy();
      throw new Broken("a COPY into " + table.name + " took a row with too few columns");
    } catch (SQLException e) {
      if (!"22P04".equals(e.getSQLState())) {
        throw e;
      }
    }
  }

  private void transact(Cargo cargo, Way way, int[] deleted, String label) throws SQLException {
    Connection connection = connection(0);
    try (Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; SET LOCAL label = " + Sql.literal(label));
      if (way == Way.JOINED) {
        copyJoined(cargo.pieces(), Sql.column(connection, "SELECT write_id()").getFirst());
      } else {
        for (byte[] piece : cargo.pieces()) {
          interleave(List.of(beginCopy(connection)), List.of(piece));
        }
      }
      long count = statement.executeUpdate("DELETE FROM " + table.name + table.where(deleted));
      long right = IntStream.of(deleted).filter(key -> cargo.rows()[key] != Shape.ABSENT).count();
      Broken.unless(
          count == right, "the DELETE of %s counted %d, not %d".formatted(label, count, right));
      statement.execute("COMMIT");
    } catch (SQLException e) {
      if (!"23505".equals(e.getSQLState())) {
        throw e;
      }
      close();
    }
  }

  private void copyJoined(List<byte[]> pieces, String write) throws SQLException {
    List<Connection> joined = new ArrayList<>();
    List<CopyIn> streams = new ArrayList<>();
    while (streams.size() < pieces.size()) {
      joined.add(connection(1 + streams.size()));
      Sql.run(joined.getLast(), "SET write = " + Sql.literal(write));
      streams.add(beginCopy(joined.getLast()));
    }
    // The stream that began last must win, though it is the first to send and to end.
    interleave(streams.reversed(), pieces.reversed());
    for (Connection connection : joined) {
      Sql.run(connection, "RESET write");
    }
  }

  private static void interleave(List<CopyIn> streams, List<byte[]> pieces) throws SQLException {
    int longest = pieces.stream().mapToInt(piece -> piece.length).max().orElseThrow();
    for (int at = 0; at < longest; at += SLICE_BYTES) {
      for (int i = 0; i < streams.size(); i++) {
        byte[] piece = pieces.get(i);
        if (at < piece.length) {
          streams.get(i).writeToCopy(piece, at, Math.min(SLICE_BYTES, piece.length - at));
        }
      }
    }
    for (CopyIn stream : streams) {
      stream.endCopy();
    }
  }

  private CopyIn beginCopy(Connection connection) throws SQLException {
    return connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn(
            "COPY %s (c0, c1, c2, c3, c4, c5, sys_op) FROM STDIN (FORMAT csv)"
                .formatted(table.name));
  }

  private void load(Cargo cargo, String label) throws IOException {
    List<Path> files = new ArrayList<>();
    for (byte[] piece : cargo.pieces()) {
      files.add(Files.write(folder.resolve(label + "-" + files.size() + ".csv"), piece));
    }
    Load load =
        Load.of(table.name, List.of("c0", "c1", "c2", "c3", "c4", "c5", "sys_op"), files)
            .labelled(label);
    patience.until(
        label + " is loaded",
        () ->
            Loader.load(
                    trial.settings,
                    load,
                    note -> trial.history.add(new Event.Note(trial.history.now(), note)))
                > 0);
    files.forEach(TextFiles::delete);
  }

  /**
   * Checks every version since the last audit on every engine, the first of them also once it is
   * cold. Then lets their history go.
   */
  public void audit() {
    for (BulkTable.Version version : unchecked) {
      insist("a check", () -> table.check(connection(0), version, trial.engines));
    }
    alterHistory("ARCHIVE");
    insist("a check", () -> table.check(connection(0), unchecked.getFirst(), trial.engines));
    alterHistory("TRUNCATE");
    unchecked.clear();
  }

  private void alterHistory(String verb) {
    String sql =
        "ALTER TABLE %s %s HISTORY BEFORE DELTA %d"
            .formatted(table.name, verb, unchecked.getLast().delta());
    insist(sql, () -> Sql.run(connection(0), sql));
  }

  @Override
  public void close() {
    connections.forEach(Connections::close);
  }
}
