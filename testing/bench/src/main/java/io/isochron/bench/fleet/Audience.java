package io.isochron.bench.fleet;

import io.isochron.cli.kestrel.Judge;
import io.isochron.cli.kestrel.Readers;
import io.isochron.cli.kestrel.Source;
import io.isochron.cli.kestrel.Workload;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;

/** One client's point reads, of any number of tables. */
final class Audience implements AutoCloseable {
  /** A pool logs its connections in one after another. */
  private static final int POOL_CONNECTIONS = 128;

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
  void add(Workload workload, Judge judge, int rate, List<Source> sources) {
    int pools = Math.min(rate, Math.ceilDiv(sources.size(), POOL_CONNECTIONS));
    Jobs.runAll(
        pools,
        pool ->
            () -> {
              Lines own = new Lines(0, sources.size()).part(pool, pools);
              readers.add(
                  new Readers(
                      client.settings(),
                      workload,
                      judge,
                      (rate + pool) / pools,
                      sources.subList((int) own.from(), (int) own.to()),
                      client.index() * pools + pool,
                      timings));
            });
  }

  Timings timings() {
    return timings;
  }

  @Override
  public void close() {
    readers.forEach(Readers::close);
    timings.report();
    readers.stream()
        .map(Readers::firstFailure)
        .filter(Objects::nonNull)
        .distinct()
        .forEach(why -> client.results().note("failure", "of", kind, "why", why));
  }

  /** Reports how many answers were right, or throws if any was wrong or stale. */
  static void verdict(Client client, List<Judge> judges) {
    client.results().note("right", "count", judges.stream().mapToLong(Judge::verdict).sum());
  }
}
