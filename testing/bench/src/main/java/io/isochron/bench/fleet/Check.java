package io.isochron.bench.fleet;

import static io.isochron.bench.Clock.secondsSince;

import io.isochron.cli.kestrel.Workload;
import io.isochron.core.error.SqlState;
import io.isochron.torture.history.Checksum;
import java.math.BigInteger;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Compares {@code CHECK TABLE} of every table with the model, of which each client sums a share.
 */
record Check(Client client, Link link, Estate estate) {
  private static final int PIECES = 256;

  void run() throws SQLException {
    Board board = new Board(link, client);
    for (int table = 0; table < estate.tables(); table++) {
      long began = System.nanoTime();
      Workload workload = workload(table);
      int versions = estate.deltas(table, link).size();
      String topic =
          "sum of %s, %d rows and %d versions"
              .formatted(workload.table(), workload.baseRows(), versions);
      Checksum model =
          board.meet(topic, share(workload, versions).line()).stream()
              .map(note -> note.split("\t", -1))
              .map(fields -> new Checksum(Long.parseLong(fields[0]), new BigInteger(fields[1], 16)))
              .reduce(Checksum.EMPTY, Checksum::plus);
      if (client.owns(table)) {
        compare(workload.table(), model, secondsSince(began));
      }
    }
  }

  /** Small commits have counted their own rows, and here those rows' values are checked. */
  private Workload workload(int table) throws SQLException {
    Workload base = estate.workload(table);
    return table < Estate.LARGE_TABLES
        ? base
        : estate.workload(table, Math.max(base.baseRows(), SmallCommits.rows(base, link)));
  }

  private Checksum share(Workload workload, int versions) {
    return IntStream.range(0, versions * PIECES)
        .parallel()
        .mapToObj(
            piece -> {
              int version = piece % versions;
              Lines ours =
                  new Lines(0, workload.rows(version)).part(client.index(), client.count());
              return ModelSum.of(workload, version, ours.part(piece / versions, PIECES));
            })
        .reduce(Checksum.EMPTY, Checksum::plus);
  }

  private void compare(String table, Checksum model, double modelSeconds) throws SQLException {
    long began = System.nanoTime();
    Map<String, String> engines = new TreeMap<>();
    try (Link patient = new Link(client.gateways(), client.index(), Link.PATIENCE)) {
      patient.persist(
          connection -> {
            try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("CHECK TABLE " + table)) {
              while (rows.next()) {
                engines.put(
                    rows.getString("engine"),
                    rows.getLong("row_count") + "\t" + rows.getString("checksum"));
              }
            }
            return true;
          });
    }
    if (!engines.values().stream().distinct().toList().equals(List.of(model.line()))) {
      throw SqlState.INTERNAL.error(
          "%s should have the rows and checksum %s, but has %s"
              .formatted(table, model.line(), engines));
    }
    client
        .results()
        .note(
            "check",
            "table",
            table,
            "rows",
            model.rows(),
            "engines_agreeing",
            engines.size(),
            "model_s",
            modelSeconds,
            "check_s",
            secondsSince(began));
  }
}
