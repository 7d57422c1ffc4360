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
import java.util.function.Consumer;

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
    List<Judge> judges = new ArrayList<>();
    for (int table = 0; table < Math.max(1, writes); table++) {
      judges.add(Audience.judge(estate.workload(table), estate.deltas(table, link)));
    }
    int[] before = judges.stream().mapToInt(it -> it.deltas().size() - 1).toArray();
    String topic = "day %s after %s".formatted(this, judges.getFirst().deltas().getLast());
    try (Versions versions = new Versions(client, estate, judges);
        Audience audience = new Audience(client, "reads")) {
      startReads(client, estate, judges, audience);
      try (SmallCommits small = new SmallCommits(client, estate, commits)) {
        pause(WARM_UP);
        new Board(link, client).meet(topic, "");
        List<Timings> timings = List.of(audience.timings(), small.timings());
        runRounds(
            window -> {
              timings.forEach(it -> it.begin(window));
              judges.forEach(Judge::verdict);
            },
            (round, table) -> write(client, estate, versions, table, before[table] + round));
        timings.forEach(Timings::end);
      }
    }
    Audience.verdict(client, judges);
  }

  private void startReads(Client client, Estate estate, List<Judge> judges, Audience audience) {
    int each = client.share(rate) / judges.size();
    List<Source> sources =
        Collections.nCopies(Math.max(1, client.share(connections) / judges.size()), Source.LATEST);
    Jobs.runAll(
        judges.size(),
        table -> () -> audience.add(estate.workload(table), judges.get(table), each, sources));
  }

  private interface Writer {
    /** Returns once a table's write is acknowledged, with a future for its being applied. */
    CompletableFuture<Void> write(int round, int table) throws SQLException;
  }

  private void runRounds(Consumer<String> beginWindow, Writer writer) {
    List<CompletableFuture<Void>> applying = new ArrayList<>();
    long start = System.nanoTime();
    for (int each = 1; each <= rounds; each++) {
      int round = each;
      long ends = start + round * every.toNanos();
      if (writes > 0) {
        beginWindow.accept("write-" + round);
        CompletableFuture<?>[] applied = new CompletableFuture<?>[writes];
        Jobs.runAll(writes, table -> () -> applied[table] = writer.write(round, table));
        applying.add(CompletableFuture.allOf(applied));
        long patience = every.isZero() ? Link.PATIENCE.toNanos() : ends - System.nanoTime();
        Futures.join(
            applying
                .getLast()
                .thenApply(_ -> true)
                .completeOnTimeout(false, patience, TimeUnit.NANOSECONDS));
      }
      if (ends - System.nanoTime() > 0) {
        beginWindow.accept("rest-" + round);
        pause(Duration.ofNanos(ends - System.nanoTime()));
      }
    }
    if (!applying.stream().allMatch(CompletableFuture::isDone)) {
      beginWindow.accept("end");
    }
    applying.forEach(Futures::join);
  }

  private static CompletableFuture<Void> write(
      Client client, Estate estate, Versions versions, int table, int version) throws SQLException {
    if (!client.sends()) {
      long delta = versions.await(table, version);
      return Jobs.start(() -> Writing.awaitApplied(client, delta));
    }
    Workload workload = estate.workload(table);
    var part =
        new SharedWrite.Part(
            workload,
            version,
            new Lines(0, workload.deltaRows()),
            estate.versionLabel(table, version),
            client.ownerOf(table));
    try (Link link = client.link(table)) {
      return Writing.run(client, link, part);
    }
  }
}
