package io.isochron.bench.fleet;

import static io.isochron.bench.Clock.pause;
import static io.isochron.bench.Clock.secondsSince;

import io.isochron.cli.kestrel.Judge;
import io.isochron.cli.kestrel.Source;
import io.isochron.cli.kestrel.Workload;
import io.isochron.client.Sql;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Moves all of the large table's history to cold, while its latest and its old deltas are read. */
record Archival(int rate, int connections, int oldRate) {
  private static final Duration AROUND = Duration.ofSeconds(15);
  private static final int OLD_CONNECTIONS = 16;

  void run(Client client, Link link, Estate estate) throws SQLException {
    Workload workload = estate.workload(0);
    List<Long> deltas = estate.deltas(0, link);
    int all = OLD_CONNECTIONS * client.count();
    List<Source> old =
        IntStream.range(0, OLD_CONNECTIONS)
            .map(connection -> (connection * client.count() + client.index()) * deltas.size() / all)
            .mapToObj(version -> new Source(Source.ANY_ENGINE, deltas.get(version)))
            .toList();
    Board board = new Board(link, client);
    Judge ofLatest = Audience.judge(workload, deltas);
    Judge ofPast = Audience.judge(workload, deltas);
    try (Audience latest = new Audience(client, "reads");
        Audience past = new Audience(client, "old-reads")) {
      latest.add(
          workload,
          ofLatest,
          client.share(rate),
          Collections.nCopies(Math.max(1, client.share(connections)), Source.LATEST));
      past.add(workload, ofPast, client.share(oldRate), old);
      List<Audience> both = List.of(latest, past);
      during("hot", both, () -> pause(AROUND));
      board.meet("archiving " + deltas.getLast(), "");
      during(
          "moving",
          both,
          () -> {
            if (client.owns(0)) {
              archive(client, link, workload.table(), deltas.getLast());
            }
            board.meet("archived " + deltas.getLast(), "");
          });
      during("cold", both, () -> pause(AROUND));
    }
    Audience.verdict(client, List.of(ofLatest, ofPast));
  }

  private static void during(String window, List<Audience> audiences, Jobs.Job job)
      throws SQLException {
    audiences.forEach(audience -> audience.timings().begin(window));
    job.run();
    audiences.forEach(audience -> audience.timings().end());
  }

  private static void archive(Client client, Link link, String table, long delta)
      throws SQLException {
    long began = System.nanoTime();
    try (Link patient = new Link(client.gateways(), 0, Link.PATIENCE)) {
      patient.run("ALTER TABLE %s ARCHIVE HISTORY BEFORE DELTA %d".formatted(table, delta));
    }
    String of = " FROM sys.tables WHERE table_name = " + Sql.literal(table);
    client
        .results()
        .note(
            "archive",
            "seconds",
            secondsSince(began),
            "cold_rows",
            String.valueOf(link.value("SELECT cold_rows" + of)),
            "cold_bytes",
            String.valueOf(link.value("SELECT cold_bytes" + of)));
  }
}
