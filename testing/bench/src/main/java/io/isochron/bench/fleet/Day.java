package io.isochron.bench.fleet;

import static io.isochron.bench.Clock.pause;

import io.isochron.cli.kestrel.Judge;
import io.isochron.cli.kestrel.Source;
import io.isochron.cli.kestrel.Workload;
import io.isochron.core.run.Futures;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Rounds of large writes, under point reads of the tables that they change and beside small
 * commits. The rates and connections are those of all clients together.
 *
 * @param writes how many tables get a delta in each round
 * @param every from the start of one round to that of the next; zero to wait until it is applied
 */
record Day(int rounds, Duration every, int writes, int rate, int connections, int commits) {
  private static final Duration WARM_UP = Duration.ofSeconds(10);

  void run(Client client, Link link, Estate estate) throws SQLException {
    int tables = Math.max(1, writes);
    List<Source> sources =
        Collections.nCopies(Math.max(1, client.share(connections) / tables), Source.LATEST);
    try (Audience audience = new Audience(client, "reads")) {
      List<Judge> judges = new ArrayList<>();
      for (int table = 0; table < tables; table++) {
        judges.add(
            audience.add(
                estate.workload(table),
                estate.deltas(table, link),
                client.share(rate) / tables,
                sources));
      }
      try (var _ = new SmallCommits(client, estate, commits)) {
        pause(WARM_UP);
        new Board(link, client)
            .meet("day %s after %s".formatted(this, judges.getFirst().deltas().getLast()), "");
        List<CompletableFuture<Void>> applying = new ArrayList<>();
        long start = System.nanoTime();
        for (int round = 1; round <= rounds; round++) {
          long ends = start + round * every.toNanos();
          if (writes > 0) {
            audience.begin();
            CompletableFuture<Void> applied = write(client, estate, judges);
            applying.add(applied);
            long patience = every.isZero() ? Link.PATIENCE.toNanos() : ends - System.nanoTime();
            Futures.join(
                applied
                    .thenApply(_ -> true)
                    .completeOnTimeout(false, patience, TimeUnit.NANOSECONDS));
            audience.end("write-" + round);
          }
          if (ends - System.nanoTime() > 0) {
            audience.begin();
            pause(Duration.ofNanos(ends - System.nanoTime()));
            audience.end("rest-" + round);
          }
        }
        audience.begin();
        applying.forEach(Futures::join);
        audience.end("end");
      }
    }
  }

  /**
   * Returns once each table's next version is acknowledged, with a future for all being applied.
   */
  private static CompletableFuture<Void> write(Client client, Estate estate, List<Judge> judges) {
    CompletableFuture<?>[] applied = new CompletableFuture<?>[judges.size()];
    List<CompletableFuture<Void>> acknowledged = new ArrayList<>();
    for (int each = 0; each < judges.size(); each++) {
      int table = each;
      Judge judge = judges.get(table);
      Workload workload = estate.workload(table);
      int version = judge.deltas().size();
      var part =
          new SharedWrite.Part(
              workload,
              version,
              new Lines(0, workload.deltaRows()),
              estate.versionLabel(table, version),
              client.ownerOf(table));
      acknowledged.add(
          Jobs.start(
              () -> {
                try (Link link = client.link(table)) {
                  applied[table] =
                      Writing.run(client, link, part, judge::loading, judge::acknowledged);
                }
              }));
    }
    acknowledged.forEach(Futures::join);
    return CompletableFuture.allOf(applied);
  }
}
