package io.isochron.bench.tpch;

import static io.isochron.cli.kestrel.ShipmentsTable.ENGINES;

import io.isochron.client.Sql;
import io.isochron.core.error.SqlState;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Runs each query on each engine before and after a refresh, and prints the times. */
public final class TpchJob {
  private static final int TRIES = 3;
  private static final String LINE = "%-5s %8s %8s %8s %8s %8s %8s%n";

  /** Opens a connection to the cluster under test. */
  @FunctionalInterface
  public interface Cluster {
    Connection connect() throws SQLException, IOException;
  }

  private final Dataset data;

  public TpchJob(double scale, Path folder) {
    if (!(scale >= 0.01)) {
      throw SqlState.INVALID_PARAMETER.error("--scale must be at least 0.01");
    }
    data = new Dataset(scale, folder);
  }

  /** The other two databases go first and then end, so that each has the machine to itself. */
  public void run(Cluster cluster) throws SQLException, IOException {
    data.generate();
    Answers expected = Answers.of(data);
    List<List<Double>> duckDb = DuckDb.time(data, TRIES);
    try (Connection connection = cluster.connect()) {
      for (TpchTable<?> table : Dataset.tables()) {
        Sql.run(connection, Dataset.create(table, true));
        data.copy(table, connection);
      }
      Sql.run(connection, "SELECT await_applied(last_commit_delta())");
      measure(connection, expected.before(), 1, "before");
      for (String statement : data.refresh()) {
        Sql.run(connection, statement);
      }
      Sql.run(connection, "SELECT await_applied(last_commit_delta())");
      print(measure(connection, expected.after(), TRIES, "after"), duckDb);
    }
  }

  /** For each engine and query, the seconds of each try. Throws if any answer is wrong. */
  private static List<List<List<Double>>> measure(
      Connection connection, List<List<String>> expected, int tries, String when)
      throws SQLException, IOException {
    List<List<List<Double>>> engines = new ArrayList<>();
    for (String engine : ENGINES) {
      Sql.run(connection, "SET engine = " + Sql.literal(engine));
      List<List<Double>> queries = new ArrayList<>();
      for (int number = 1; number <= Dataset.QUERIES; number++) {
        String query = Dataset.query(number);
        List<Double> seconds = new ArrayList<>();
        for (int i = 0; i < tries; i++) {
          long start = System.nanoTime();
          List<String> rows = Answers.ask(connection, query);
          seconds.add((System.nanoTime() - start) / 1e9);
          if (!rows.equals(expected.get(number - 1))) {
            throw SqlState.INTERNAL.error(
                "Q%d on the %s engine differs from PostgreSQL's answer %s the refresh"
                    .formatted(number, engine, when));
          }
        }
        queries.add(seconds);
      }
      engines.add(queries);
    }
    Sql.run(connection, "RESET engine");
    return engines;
  }

  private void print(List<List<List<Double>>> engines, List<List<Double>> duckDb) {
    System.out.printf(
        "TPC-H at scale factor %s, after the refresh: median of %d, in ms%n", data.scale(), TRIES);
    List<String> heads = new ArrayList<>(List.of("query"));
    heads.addAll(ENGINES);
    heads.addAll(List.of("DuckDB", "ratio"));
    System.out.printf(LINE, heads.toArray());
    List<List<List<Double>>> all = Stream.concat(engines.stream(), Stream.of(duckDb)).toList();
    double[] totals = new double[all.size()];
    for (int query = 0; query < Dataset.QUERIES; query++) {
      double[] medians = new double[all.size()];
      for (int i = 0; i < medians.length; i++) {
        medians[i] = all.get(i).get(query).stream().sorted().toList().get(TRIES / 2);
        totals[i] += medians[i];
      }
      print("Q" + (query + 1), medians);
    }
    print("all", totals);
    System.out.println("Every engine gave PostgreSQL's answers, before and after the refresh.");
  }

  /** The ratio is of the column engine, which answers scans unless told otherwise, to DuckDB. */
  private static void print(String name, double[] seconds) {
    List<String> cells = new ArrayList<>(List.of(name));
    Arrays.stream(seconds).forEach(it -> cells.add(Long.toString(Math.round(1000 * it))));
    double ratio = seconds[ENGINES.indexOf("column")] / seconds[ENGINES.size()];
    cells.add(String.format(Locale.ROOT, "%.1f", ratio));
    System.out.printf(LINE, cells.toArray());
  }
}
