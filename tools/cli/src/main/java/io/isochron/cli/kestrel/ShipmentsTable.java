package io.isochron.cli.kestrel;

import static java.util.Objects.requireNonNull;

import io.isochron.client.ConnectionSettings;
import io.isochron.client.Gateways;
import io.isochron.client.Sql;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** The workload's table in a cluster: how far each engine has got, and whether it is right. */
public final class ShipmentsTable implements AutoCloseable {
  public static final String NAME = "kestrel_shipments";
  public static final List<String> ENGINES = List.of("row", "column", "memory", "analytic");

  private static final Duration PATIENCE = Duration.ofMinutes(10);

  /** How far one engine is with a delta in one shard. The worst of its copies counts. */
  public enum ShardState {
    APPLIED,
    BEHIND,
    DOWN
  }

  /** The state of each shard, for each engine. */
  public record Progress(Map<String, List<ShardState>> engines) {
    public List<ShardState> shards(String engine) {
      return requireNonNull(engines.get(engine));
    }

    public int count(String engine, ShardState state) {
      return Collections.frequency(shards(engine), state);
    }

    public boolean isApplied(String engine) {
      return !shards(engine).isEmpty()
          && count(engine, ShardState.APPLIED) == shards(engine).size();
    }

    public boolean isAppliedEverywhere() {
      return ENGINES.stream().allMatch(this::isApplied);
    }
  }

  private final Connection connection;
  private final Workload workload;
  private final List<Totals> expected = new ArrayList<>();

  /** Creates the table, which must not exist. */
  public ShipmentsTable(ConnectionSettings settings, Workload workload) throws SQLException {
    this.workload = workload;
    connection = new Gateways(settings).connect(0, PATIENCE);
    create();
  }

  private void create() throws SQLException {
    Sql.run(connection, "CREATE TABLE " + NAME + " " + workload.shape().definition());
  }

  /** Looks at {@code sys.shards} at each interval, until {@code enough} says so. */
  public Progress watch(long delta, Duration interval, Predicate<Progress> enough)
      throws SQLException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (System.nanoTime() - deadline < 0) {
      Progress progress = progress(delta);
      if (enough.test(progress)) {
        return progress;
      }
      LockSupport.parkNanos(interval.toNanos());
    }
    throw SqlState.UNAVAILABLE.error(
        "delta %d was not applied within %d minutes".formatted(delta, PATIENCE.toMinutes()));
  }

  private Progress progress(long delta) throws SQLException {
    Map<String, Map<Integer, ShardState>> states = new HashMap<>();
    try (Statement statement = connection.createStatement();
        ResultSet copies =
            statement.executeQuery(
                "SELECT engine, shard, applied_delta, state FROM sys.shards WHERE table_name = "
                    + Sql.literal(NAME))) {
      while (copies.next()) {
        ShardState state =
            copies.getString(4).equals("down")
                ? ShardState.DOWN
                : copies.getLong(3) >= delta ? ShardState.APPLIED : ShardState.BEHIND;
        states
            .computeIfAbsent(copies.getString(1), _ -> new TreeMap<>())
            .merge(copies.getInt(2), state, BinaryOperator.maxBy(Comparator.naturalOrder()));
      }
    }
    return new Progress(
        states.entrySet().stream()
            .collect(
                Collectors.toMap(Map.Entry::getKey, it -> List.copyOf(it.getValue().values()))));
  }

  public void awaitApplied(long delta) throws SQLException {
    Sql.run(connection, "SELECT await_applied(" + delta + ")");
  }

  /** Loads one of the workload's files on this connection, and returns its delta. */
  public long copyIn(Path file) throws SQLException, IOException {
    return copyIn(file, " " + workload.shape().copyColumns());
  }

  private long copyIn(Path file, String columns) throws SQLException, IOException {
    try (InputStream in = Files.newInputStream(file)) {
      copying().copyIn("COPY " + NAME + columns + " FROM STDIN (FORMAT csv)", in);
    }
    return number("SELECT last_commit_delta()");
  }

  /** Replaces the table with one that gets its latest rows in one load, and returns that delta. */
  public long reload(Path spareFile) throws SQLException, IOException {
    try (OutputStream out = Files.newOutputStream(spareFile)) {
      copying().copyOut("COPY " + NAME + " TO STDOUT (FORMAT csv)", out);
    }
    purge();
    create();
    return copyIn(spareFile, "");
  }

  private CopyManager copying() throws SQLException {
    return connection.unwrap(PGConnection.class).getCopyAPI();
  }

  /** A numeric column of the table's row in {@code sys.tables}. */
  public long statistic(String column) throws SQLException {
    return number(
        "SELECT %s FROM sys.tables WHERE table_name = %s".formatted(column, Sql.literal(NAME)));
  }

  private long number(String query) throws SQLException {
    return Long.parseLong(Sql.column(connection, query).getFirst());
  }

  /** What a version's totals should be. The first call for a version works them out, slowly. */
  public Totals totals(int version) {
    while (expected.size() <= version) {
      Totals before = expected.isEmpty() ? Totals.NONE : expected.getLast();
      expected.add(before.plus(workload.change(expected.size())));
    }
    return expected.get(version);
  }

  /** Asks each engine for a version's totals, and returns them if all are the workload's. */
  public Totals checkTotals(int version, long delta) throws SQLException {
    for (String engine : ENGINES) {
      checkTotals(version, delta, engine);
    }
    return totals(version);
  }

  /** Asks one engine for a version's totals, and throws unless they are the workload's. */
  public void checkTotals(int version, long delta, String engine) throws SQLException {
    Totals found = askTotals(delta, engine);
    if (!found.equals(totals(version))) {
      throw SqlState.INTERNAL.error(
          "at delta %d the %s engine has %s, but should have %s"
              .formatted(delta, engine, found, totals(version)));
    }
  }

  /** What one engine says the totals are at a delta. */
  public Totals askTotals(long delta, String engine) throws SQLException {
    Sql.run(connection, "SET engine = " + Sql.literal(engine));
    String query =
        "%s FROM %s FOR SYSTEM_TIME AS OF DELTA %d"
            .formatted(Totals.select(workload.shape().width()), NAME, delta);
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery(query)) {
      row.next();
      Totals found = Totals.read(row);
      Sql.run(connection, "RESET engine");
      return found;
    }
  }

  /** Each engine's checksum at a delta, in the order of {@link #ENGINES}. */
  public List<String> checksums(long delta) throws SQLException {
    Map<String, String> checksums = new HashMap<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("CHECK TABLE " + NAME + " AS OF DELTA " + delta)) {
      while (rows.next()) {
        checksums.put(rows.getString("engine"), rows.getString("checksum"));
      }
    }
    return ENGINES.stream().map(engine -> requireNonNull(checksums.get(engine))).toList();
  }

  /** Destroys the table and its history. */
  public void purge() throws SQLException {
    Sql.run(connection, "DROP TABLE " + NAME + " PURGE");
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
