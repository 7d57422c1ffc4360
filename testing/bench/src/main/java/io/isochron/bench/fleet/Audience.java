package io.isochron.bench.fleet;

import io.isochron.cli.kestrel.Judge;
import io.isochron.cli.kestrel.Readers;
import io.isochron.cli.kestrel.Source;
import io.isochron.cli.kestrel.Workload;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** One client's point reads, of any number of tables. */
final class Audience implements AutoCloseable {
  private final Client client;
  private final String kind;
  private final Timings timings;
  private final List<Readers> readers = new CopyOnWriteArrayList<>();

  Audience(Client client, String kind) {
    this.client = client;
    this.kind = kind;
    timings = new Timings(client.results(), kind, System::nanoTime);
  }

  /** The judge of a table whose versions have these deltas. */
  static Judge judge(Workload workload, List<Long> deltas) {
    Judge judge = new Judge(workload);
    deltas.forEach(judge::acknowledged);
    return judge;
  }

  /** Starts reading a table. */
  void add(Workload workload, Judge judge, int rate, List<Source> sources) throws SQLException {
    if (rate > 0) {
      readers.add(
          new Readers(client.settings(), workload, judge, rate, sources, client.index(), timings));
    }
  }

  Timings timings() {
    return timings;
  }

  @Override
  public void close() {
    readers.forEach(Readers::close);
    timings.report();
    for (Readers each : readers) {
      String failure = each.firstFailure();
      if (failure != null) {
        client.results().note("failure", "of", kind, "why", failure);
      }
    }
  }

  /** Reports how many answers were right, or throws if any was wrong or stale. */
  static void verdict(Client client, List<Judge> judges) {
    client.results().note("right", "count", judges.stream().mapToLong(Judge::verdict).sum());
  }
}
