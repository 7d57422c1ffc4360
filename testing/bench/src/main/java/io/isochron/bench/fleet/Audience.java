package io.isochron.bench.fleet;

import static io.isochron.bench.Clock.secondsSince;

import io.isochron.cli.kestrel.Judge;
import io.isochron.cli.kestrel.Latencies;
import io.isochron.cli.kestrel.Readers;
import io.isochron.cli.kestrel.Source;
import io.isochron.cli.kestrel.Workload;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** One client's point reads, of any number of tables, and the windows in which they are timed. */
final class Audience implements AutoCloseable {
  private final Client client;
  private final String kind;
  private final List<Readers> readers = new ArrayList<>();
  private final List<Judge> judges = new ArrayList<>();
  private long windowBegan;

  Audience(Client client, String kind) {
    this.client = client;
    this.kind = kind;
  }

  /** Starts reading a table whose versions have these deltas, and returns the reads' judge. */
  Judge add(Workload workload, List<Long> deltas, int rate, List<Source> sources)
      throws SQLException {
    Judge judge = new Judge(workload);
    deltas.forEach(judge::acknowledged);
    judges.add(judge);
    if (rate > 0) {
      readers.add(new Readers(client.settings(), workload, judge, rate, sources, client.index()));
    }
    return judge;
  }

  void begin() {
    windowBegan = System.nanoTime();
    readers.forEach(Readers::beginWindow);
  }

  /** Reports the window, and throws if any answer so far was wrong or stale. */
  void end(String window) {
    readers.forEach(Readers::closeWindow);
    Latencies all = new Latencies();
    readers.forEach(each -> all.add(each.awaitWindow()));
    client.results().timed(kind, window, all, secondsSince(windowBegan));
    judges.forEach(Judge::verdict);
  }

  @Override
  public void close() {
    readers.forEach(Readers::close);
    for (Readers each : readers) {
      String failure = each.firstFailure();
      if (failure != null) {
        client.results().note("failure", "of", kind, "why", failure);
      }
    }
    client
        .results()
        .note("right", "of", kind, "count", judges.stream().mapToLong(Judge::verdict).sum());
  }
}
