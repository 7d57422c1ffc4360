package io.isochron.bench;

import io.isochron.cli.kestrel.Latencies;
import io.isochron.client.ConnectionSettings;
import io.isochron.client.Sql;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Times writes of each size from several connections, and a PostgreSQL's beside them. */
final class WriteSweep {
  /** Its part of the command line. */
  static final class Options {
    @Option(names = "--sweep", description = "Times instead writes of 1 row to 10 million.")
    boolean wanted;

    @Option(names = "--sweep-rows", paramLabel = "N", split = ",", description = "Their sizes.")
    List<Integer> sizes =
        List.of(1, 10, 30, 64, 65, 100, 300, 1000, 3000, 10_000, 100_000, 1_000_000, 10_000_000);

    @Option(names = "--sweep-seconds", paramLabel = "N", description = "For each size.")
    double seconds = 5;

    @Option(names = "--writers", paramLabel = "N", description = "Connections, each with a table.")
    int writers = 8;

    @Option(
        names = "--upsert-rows",
        paramLabel = "N",
        description = "Writes up to this size are prepared UPSERTs, and larger ones COPYs.")
    int upsertRows = 100;

    @Option(names = "--one-table", description = "Sends all the UPSERTs to one table.")
    boolean oneTable;

    @Option(
        names = "--postgres",
        paramLabel = "URL",
        description = "The JDBC address of a PostgreSQL that gets the same writes, in turn.")
    @Nullable String postgres;
  }

  /** A write of this size is sent by all the connections together. */
  private static final int JOINT_ROWS = 2_000_000;

  private static final int MOST_PARAMETERS = 65_535;
  private static final String FORMAT = "%10s %7s %9s %10s %8s %8s %9s %11s %6s%n";

  private record Timing(Latencies latencies, double seconds) {
    double perSecond() {
      return latencies.reads() / seconds;
    }
  }

  private interface Job {
    void run(int writer) throws SQLException;
  }

  private final Options options;
  private final ConnectionSettings settings;
  private final SplittableRandom random;

  WriteSweep(Options options, ConnectionSettings settings, long seed) {
    this.options = options;
    this.settings = settings;
    random = new SplittableRandom(seed);
  }

  void run() throws SQLException {
    if (options.writers < 1
        || options.sizes.stream().anyMatch(it -> it < 1)
        || options.upsertRows > MOST_PARAMETERS / SweepTable.COLUMNS) {
      throw SqlState.INVALID_PARAMETER.error(
          "--writers and each size must be at least 1, and --upsert-rows at most "
              + MOST_PARAMETERS / SweepTable.COLUMNS);
    }
    try (Database ours = new Database(null);
        Database peer = options.postgres == null ? null : new Database(options.postgres)) {
      // This warms the compilers up.
      for (int rows : options.sizes) {
        if (rows < JOINT_ROWS / options.writers) {
          ours.time(rows, options.seconds / 2);
        }
      }
      System.out.printf(
          FORMAT,
          "rows",
          "by",
          "writes/s",
          "rows/s",
          "p50 ms",
          "p99",
          "applied s",
          "PostgreSQL",
          "ratio");
      for (int rows : options.sizes) {
        ours.renewTables();
        Timing timing = ours.time(rows, options.seconds);
        long acknowledged = System.nanoTime();
        Sql.run(ours.control, "SELECT await_applied(read_delta())");
        double lag = Clock.secondsSince(acknowledged);
        ours.check();
        Timing theirs = peer == null ? null : peer.renewTables().time(rows, options.seconds);
        print(rows, timing, lag, theirs);
      }
      System.out.println("Every engine had the right rows and versions after each size.");
    }
  }

  private void print(int rows, Timing timing, double lag, @Nullable Timing theirs) {
    System.out.printf(
        FORMAT,
        rows,
        rows <= options.upsertRows ? "UPSERT" : "COPY",
        "%.1f".formatted(timing.perSecond()),
        Math.round(timing.perSecond() * rows),
        "%.1f".formatted(timing.latencies.millisAt(50)),
        "%.1f".formatted(timing.latencies.millisAt(99)),
        "%.2f".formatted(lag),
        theirs == null ? "" : "%.1f".formatted(theirs.perSecond()),
        theirs == null ? "" : "%.2f".formatted(timing.perSecond() / theirs.perSecond()));
  }

  /** The cluster, or the PostgreSQL at an address. */
  private final class Database implements AutoCloseable {
    private final boolean isPostgres;
    private final Connection control;
    private final List<Connection> connections = new ArrayList<>();
    private final List<SweepTable> tables = new ArrayList<>();

    Database(@Nullable String url) throws SQLException {
      isPostgres = url != null;
      control = url != null ? DriverManager.getConnection(url) : settings.connect(0);
      for (int i = 0; i < options.writers; i++) {
        connections.add(
            url != null
                ? DriverManager.getConnection(url)
                : settings.connect(i % settings.gateways().size()));
      }
      if (!isPostgres) {
        Sql.run(control, "SET max_wait = '10min'");
      }
      renewTables();
    }

    Database renewTables() throws SQLException {
      dropTables();
      for (int i = 0; i < options.writers; i++) {
        tables.add(new SweepTable(control, "sweep_" + i));
      }
      if (!isPostgres) {
        Sql.run(control, "SELECT await_applied(read_delta())");
      }
      return this;
    }

    Timing time(int rows, double seconds) throws SQLException {
      Latencies latencies = new Latencies();
      List<SplittableRandom> randoms =
          Stream.generate(random::split).limit(options.writers).toList();
      long start = System.nanoTime();
      if (rows >= JOINT_ROWS) {
        writeJointly(rows, randoms);
        latencies.record(System.nanoTime() - start);
      } else {
        long end = start + (long) (seconds * 1e9);
        onEach(writer -> writeUntil(end, writer, rows, randoms.get(writer), latencies));
      }
      return new Timing(latencies, Clock.secondsSince(start));
    }

    private void writeUntil(
        long end, int writer, int rows, SplittableRandom own, Latencies latencies)
        throws SQLException {
      Connection connection = connections.get(writer);
      boolean upserts = rows <= options.upsertRows;
      SweepTable table = tables.get(upserts && options.oneTable ? 0 : writer);
      try (PreparedStatement upsert =
          upserts ? connection.prepareStatement(table.upsertText(rows, isPostgres)) : null) {
        for (long began = System.nanoTime(); began - end < 0; began = System.nanoTime()) {
          if (upsert != null) {
            table.upsert(upsert, rows, own);
          } else {
            table.copy(connection, rows, own);
          }
          latencies.record(System.nanoTime() - began);
        }
      }
    }

    /** PostgreSQL cannot join streams into one transaction, so there each commits by itself. */
    private void writeJointly(int rows, List<SplittableRandom> randoms) throws SQLException {
      Sql.run(control, "BEGIN");
      String write = isPostgres ? null : Sql.column(control, "SELECT write_id()").getFirst();
      onEach(
          writer -> {
            Connection connection = connections.get(writer);
            if (write != null) {
              Sql.run(connection, "SET write = " + Sql.literal(write));
            }
            tables.getFirst().copy(connection, rows / options.writers, randoms.get(writer));
            Sql.run(connection, "RESET ALL");
          });
      Sql.run(control, "COMMIT");
    }

    private void onEach(Job job) {
      IntStream.range(0, options.writers)
          .mapToObj(
              writer ->
                  CompletableFuture.runAsync(
                      () -> {
                        try {
                          job.run(writer);
                        } catch (SQLException e) {
                          throw SqlState.UNAVAILABLE.error(Sql.describe(e), e);
                        }
                      },
                      task -> new Thread(task).start()))
          .toList()
          .forEach(Futures::join);
    }

    void check() {
      onEach(
          writer -> {
            tables.get(writer).check(connections.get(writer));
            Sql.run(connections.get(writer), "RESET engine");
          });
    }

    private void dropTables() throws SQLException {
      for (SweepTable table : tables) {
        Sql.run(control, "DROP TABLE " + table.name + (isPostgres ? "" : " PURGE"));
      }
      tables.clear();
    }

    @Override
    public void close() throws SQLException {
      try (control) {
        for (Connection connection : connections) {
          connection.close();
        }
        dropTables();
      }
    }
  }
}
