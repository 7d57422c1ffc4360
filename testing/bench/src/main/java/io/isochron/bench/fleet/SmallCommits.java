package io.isochron.bench.fleet;

import static io.isochron.bench.Clock.pause;
import static java.util.Objects.requireNonNull;

import io.isochron.cli.kestrel.Observer;
import io.isochron.cli.kestrel.Workload;
import io.isochron.client.Gateways;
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

/**
 * One-row writes to the small tables, each of which has one client. A write is repeated until it is
 * acknowledged, and timed from its first try. At the end, every one must be there.
 */
final class SmallCommits implements AutoCloseable {
  private static final int CONNECTIONS_A_TABLE = 8;

  private final Client client;
  private final Estate estate;
  private final Timings timings;
  private final List<CompletableFuture<Void>> writers = new ArrayList<>();
  private volatile boolean closed;

  /** The rate is that of all clients together. */
  SmallCommits(Client client, Estate estate, int rate) {
    this.client = client;
    this.estate = estate;
    timings = new Timings(client.results(), "commits", System::nanoTime);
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

  Timings timings() {
    return timings;
  }

  static long rows(Workload workload, Link link) throws SQLException {
    return Long.parseLong(requireNonNull(link.value("SELECT count(*) FROM " + workload.table())));
  }

  private void write(int table, long offset, long gap) throws SQLException {
    try (Link link = client.link(table)) {
      Workload base = estate.workload(table);
      AtomicLong nextRow = new AtomicLong(rows(base, link));
      AtomicLong nextDue = new AtomicLong(System.nanoTime() + offset);
      Jobs.runAll(
          CONNECTIONS_A_TABLE,
          lane ->
              () -> {
                try (Link own = client.link(table + lane)) {
                  while (!closed) {
                    commit(own, table, nextDue.getAndAdd(gap), nextRow);
                  }
                }
              });
      long rows = nextRow.get();
      long found = rows(base, link);
      if (found != rows) {
        throw SqlState.INTERNAL.error(
            "%s has %d rows, but %d were acknowledged".formatted(base.table(), found, rows));
      }
    }
  }

  private void commit(Link link, int table, long due, AtomicLong nextRow) throws SQLException {
    pause(Duration.ofNanos(due - System.nanoTime()));
    long sent = System.nanoTime();
    if (sent - due > Observer.MOST_LATE.toNanos()) {
      timings.unsent(sent - due);
      return;
    }
    long row = nextRow.getAndIncrement();
    Workload grown = estate.workload(table, row + 1);
    String gateway = upsert(link, grown.table(), requireNonNull(grown.row(row, 0)));
    timings.answered(gateway, sent - due, System.nanoTime() - sent);
  }

  /** Returns the gateway that acknowledged it. */
  private static String upsert(Link link, String table, String row) throws SQLException {
    String[] values = row.split(",", -1);
    String sql =
        "UPSERT INTO %s VALUES (%s)"
            .formatted(table, String.join(", ", Collections.nCopies(values.length, "?")));
    return link.persist(
        connection -> {
          try (PreparedStatement upsert = connection.prepareStatement(sql)) {
            for (int i = 0; i < values.length; i++) {
              upsert.setObject(i + 1, values[i].isEmpty() ? null : values[i], Types.OTHER);
            }
            upsert.executeUpdate();
            return Gateways.nameOf(connection);
          }
        });
  }

  @Override
  public void close() {
    closed = true;
    writers.forEach(Futures::join);
    timings.report();
  }
}
