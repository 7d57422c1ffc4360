package io.isochron.bench.fleet;

import static io.isochron.bench.Clock.pause;
import static io.isochron.bench.Clock.secondsSince;
import static java.util.Objects.requireNonNull;

import io.isochron.cli.kestrel.Latencies;
import io.isochron.cli.kestrel.Workload;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * One-row writes to the small tables, each of which has one client. A write is timed from when it
 * fell due, and repeated until it is acknowledged. At the end, every one must be there.
 */
final class SmallCommits implements AutoCloseable {
  private static final int CONNECTIONS_A_TABLE = 4;

  private final Client client;
  private final Estate estate;
  private final Latencies latencies = new Latencies();
  private final List<CompletableFuture<Void>> writers = new ArrayList<>();
  private final long began = System.nanoTime();
  private volatile boolean closed;

  /** The rate is that of all clients together. */
  SmallCommits(Client client, Estate estate, int rate) {
    this.client = client;
    this.estate = estate;
    int tables = estate.tables() - Estate.LARGE_TABLES;
    for (int small = 0; rate > 0 && small < tables; small++) {
      int table = Estate.LARGE_TABLES + small;
      long gap = Duration.ofSeconds(tables).toNanos() / rate;
      long offset = gap * small / tables;
      if (client.commitsTo(table)) {
        writers.add(Jobs.start(() -> write(table, offset, gap)));
      }
    }
  }

  static long rows(Workload workload, Link link) throws SQLException {
    return Long.parseLong(requireNonNull(link.value("SELECT count(*) FROM " + workload.table())));
  }

  private void write(int table, long offset, long gap) throws SQLException {
    try (Link link = client.link(table)) {
      Workload base = estate.workload(table);
      long rows = rows(base, link);
      long first = System.nanoTime() + offset;
      AtomicLong taken = new AtomicLong();
      long before = rows;
      IntStream.range(0, CONNECTIONS_A_TABLE)
          .mapToObj(
              lane ->
                  Jobs.start(
                      () -> {
                        try (Link own = client.link(table + lane * estate.tables())) {
                          while (!closed) {
                            long number = taken.getAndIncrement();
                            long due = first + number * gap;
                            long row = before + number;
                            pause(Duration.ofNanos(due - System.nanoTime()));
                            upsert(
                                own,
                                base.table(),
                                requireNonNull(estate.workload(table, row + 1).row(row, 0)));
                            latencies.record(System.nanoTime() - due);
                          }
                        }
                      }))
          .toList()
          .forEach(Futures::join);
      rows += taken.get();
      long found = rows(base, link);
      if (found != rows) {
        throw SqlState.INTERNAL.error(
            "%s has %d rows, but %d were acknowledged".formatted(base.table(), found, rows));
      }
    }
  }

  private static void upsert(Link link, String table, String row) throws SQLException {
    String[] values = row.split(",", -1);
    String sql =
        "UPSERT INTO %s VALUES (%s)"
            .formatted(table, String.join(", ", Collections.nCopies(values.length, "?")));
    link.persist(
        connection -> {
          try (PreparedStatement upsert = connection.prepareStatement(sql)) {
            for (int i = 0; i < values.length; i++) {
              upsert.setObject(i + 1, values[i].isEmpty() ? null : values[i], Types.OTHER);
            }
            return upsert.executeUpdate();
          }
        });
  }

  @Override
  public void close() {
    closed = true;
    double seconds = secondsSince(began);
    writers.forEach(Futures::join);
    if (!writers.isEmpty()) {
      client.results().timed("commits", "all", latencies, seconds);
    }
  }
}
