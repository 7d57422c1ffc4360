package io.isochron.bench.fleet;

import io.isochron.client.ConnectionSettings;
import io.isochron.client.Gateways;
import io.isochron.client.Sql;
import io.isochron.client.wire.Connections;
import io.isochron.client.wire.Login;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command, its steps and their options. */
@Command(
    name = "fleet",
    showDefaultValues = true,
    scope = CommandLine.ScopeType.INHERIT,
    description =
        "Loads and checks a running cluster from many client machines, each of which runs the same step.")
public final class Fleet {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Shows this help.")
  boolean help;

  interface Step {
    void run(Client client, Link link) throws SQLException;
  }

  /** Which client this is. */
  static final class Seat {
    @Option(
        names = "--index",
        paramLabel = "I",
        defaultValue = "0",
        description = "This client's number, from 0.")
    int index;

    @Option(
        names = "--clients",
        paramLabel = "N",
        defaultValue = "1",
        description = "How many clients run this step.")
    int clients;

    @Option(
        names = "--readers",
        paramLabel = "N",
        defaultValue = "0",
        description = "The last N clients make all reads and small commits, and send no delta.")
    int readers;

    @Option(
        names = "--streams",
        paramLabel = "N",
        defaultValue = "4",
        description = "Each client's COPY streams for one write.")
    int streams;

    @Option(
        names = "--dir",
        paramLabel = "DIR",
        description = "The cluster's folder. Default: the PG variables.")
    @Nullable Path folder;

    @Option(
        names = "--out",
        paramLabel = "FILE",
        description = "Appends the results here, for `merge`.")
    @Nullable Path out;

    int play(String name, Step step) {
      try {
        require(
            index >= 0 && index < clients && readers >= 0 && readers < clients && streams > 0,
            "--index and --readers must be below --clients, and --streams at least 1");
        ConnectionSettings settings =
            folder == null
                ? ConnectionSettings.of(System.getenv())
                : ConnectionSettings.read(folder);
        Gateways gateways = new Gateways(settings);
        Client client =
            new Client(
                index,
                clients,
                readers,
                streams,
                settings,
                gateways,
                new Connections(gateways, new Login(settings)),
                new Results(name, index, out));
        // A cluster that is not there at all is a mistake, and not an outage to wait out.
        client.gateways().connect(index, Link.ANSWER).close();
        try (Link link = client.link(0)) {
          step.run(client, link);
        }
        return 0;
      } catch (SQLException | IsochronException e) {
        System.err.println(
            "isochron: " + (e instanceof SQLException sql ? Sql.describe(sql) : e.getMessage()));
        return 1;
      }
    }
  }

  /** The latest reads of all clients together. */
  static final class Reading {
    @Option(
        names = "--rate",
        paramLabel = "N",
        defaultValue = "20000",
        description = "Point reads a second, of all clients.")
    int rate;

    @Option(
        names = "--connections",
        paramLabel = "N",
        defaultValue = "2000",
        description = "Their connections, of all clients.")
    int connections;
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw SqlState.INVALID_PARAMETER.error(otherwise);
    }
  }

  private static Estate estate(Client client, Link link) throws SQLException {
    String note = new Board(link, client).read(Estate.TOPIC, 0);
    if (note == null) {
      throw SqlState.INVALID_PARAMETER.error(
          "this cluster has no Kestrel tables; first run the step `load`");
    }
    return Estate.parse(note);
  }

  @Command(description = "Creates and loads the tables. Run again, it resumes where it stopped.")
  int load(
      @Mixin Seat seat,
      @Option(
              names = "--rows",
              paramLabel = "N",
              defaultValue = "3000000000",
              description = "In the large table.")
          long rows,
      @Option(
              names = "--delta-rows",
              paramLabel = "N",
              defaultValue = "10000000",
              description = "In each later delta.")
          long deltaRows,
      @Option(
              names = "--slice-rows",
              paramLabel = "N",
              defaultValue = "100000000",
              description = "In each delta of this load.")
          long sliceRows,
      @Option(
              names = "--tables",
              paramLabel = "N",
              defaultValue = "60",
              description = "How many in all.")
          int tables,
      @Option(
              names = "--engines",
              paramLabel = "LIST",
              defaultValue = "row,column,memory,analytic",
              description = "Their option `engines`.")
          String engines,
      @Option(
              names = "--shards",
              paramLabel = "N",
              defaultValue = "64",
              description = "Of the large table.")
          int shards,
      @Option(
              names = "--seed",
              paramLabel = "N",
              defaultValue = "1",
              description = "Decides the data and the reads.")
          long seed) {
    return seat.play(
        "load",
        (client, link) -> {
          require(
              tables > 0 && sliceRows > 0 && deltaRows <= rows,
              "--tables and --slice-rows must be at least 1, and --rows at least --delta-rows");
          Estate asked =
              new Estate(System.currentTimeMillis(), seed, rows, deltaRows, sliceRows, tables);
          new FirstLoad(client, link).run(asked, engines, shards);
        });
  }

  @Command(description = "Runs rounds of large writes under point reads, beside small commits.")
  int day(
      @Mixin Seat seat,
      @Mixin Reading reading,
      @Option(names = "--rounds", paramLabel = "N", defaultValue = "5", description = "How many.")
          int rounds,
      @Option(
              names = "--every",
              paramLabel = "SECONDS",
              defaultValue = "120",
              description = "Between their starts; 0 is back to back.")
          int every,
      @Option(
              names = "--writes",
              paramLabel = "N",
              defaultValue = "1",
              description = "Tables that get a delta in each round, 0 to 10.")
          int writes,
      @Option(
              names = "--commits",
              paramLabel = "N",
              defaultValue = "0",
              description = "One-row commits a second, of all clients.")
          int commits,
      @Option(
              names = "--name",
              paramLabel = "WORD",
              defaultValue = "day",
              description = "The step's name in the results.")
          String name) {
    return seat.play(
        name,
        (client, link) -> {
          Estate estate = estate(client, link);
          require(
              writes >= 0 && writes <= Math.min(Estate.LARGE_TABLES, estate.tables()),
              "--writes is 0 to 10, and at most the number of tables");
          require(
              commits == 0 || estate.tables() > Estate.LARGE_TABLES,
              "--commits needs more than 10 tables");
          new Day(
                  rounds,
                  Duration.ofSeconds(every),
                  writes,
                  reading.rate,
                  reading.connections,
                  commits)
              .run(client, link, estate);
        });
  }

  @Command(description = "Archives the large table's history while its old deltas are read.")
  int archive(
      @Mixin Seat seat,
      @Mixin Reading reading,
      @Option(
              names = "--old-rate",
              paramLabel = "N",
              defaultValue = "200",
              description = "Reads of old deltas a second, of all clients.")
          int oldRate) {
    return seat.play(
        "archive",
        (client, link) ->
            new Archival(reading.rate, reading.connections, oldRate)
                .run(client, link, estate(client, link)));
  }

  @Command(description = "Compares CHECK TABLE of every table with the model's checksum.")
  int check(@Mixin Seat seat) {
    return seat.play(
        "check", (client, link) -> new Check(client, link, estate(client, link)).run());
  }

  @Command(description = "Purges the tables. One client is enough.")
  int drop(@Mixin Seat seat) {
    return seat.play(
        "drop",
        (client, link) -> {
          Estate estate = estate(client, link);
          for (int table = 0; table < estate.tables(); table++) {
            link.run("DROP TABLE IF EXISTS " + estate.workload(table).table() + " PURGE");
          }
          link.run("DROP TABLE IF EXISTS " + Board.TABLE + " PURGE");
        });
  }

  @Command(description = "Adds up the clients' results.")
  void merge(@Parameters(arity = "1..*", paramLabel = "FILE") List<Path> files) {
    Merge.print(files);
  }
}
