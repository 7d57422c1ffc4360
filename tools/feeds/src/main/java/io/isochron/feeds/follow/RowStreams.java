package io.isochron.feeds.follow;

import static io.isochron.core.error.Invariants.invariant;

import io.isochron.client.wire.Connections;
import io.isochron.client.wire.WireConnection;
import io.isochron.client.wire.WorkerGroup;
import io.isochron.core.error.SqlState;
import io.isochron.feeds.GatewayLink;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** Runs queries for rows on several connections. A lost one neither repeats nor skips a row. */
final class RowStreams implements AutoCloseable {
  /** A query, what takes its rows in COPY's text format, and what follows the last. */
  record Read(String query, WireConnection.Sink rows, Runnable finish) {}

  private final List<GatewayLink> links;

  RowStreams(Connections gateways, int count, Consumer<String> notes) {
    links =
        IntStream.range(0, count).mapToObj(turn -> new GatewayLink(gateways, turn, notes)).toList();
  }

  int count() {
    return links.size();
  }

  void run(List<Read> reads) throws SQLException {
    Queue<Read> waiting = new ConcurrentLinkedQueue<>(reads);
    WorkerGroup workers = new WorkerGroup(waiting::clear);
    for (GatewayLink link : links.subList(0, Math.min(reads.size(), links.size()))) {
      workers.start(
          () -> {
            for (Read read = waiting.poll(); read != null; read = waiting.poll()) {
              link.retrying(new Resumable(read, workers));
              read.finish.run();
            }
          });
    }
    workers.finish();
  }

  /** A query of named deltas gives its rows in one order, so a new try passes over those seen. */
  private static final class Resumable implements GatewayLink.Work<Long> {
    private final Read read;
    private final WorkerGroup workers;
    private final CRC32C ofTaken = new CRC32C();
    private final CRC32C ofPassed = new CRC32C();
    private long taken;
    private long toPass;

    Resumable(Read read, WorkerGroup workers) {
      this.read = read;
      this.workers = workers;
    }

    @Override
    public Long on(WireConnection connection) throws SQLException {
      toPass = taken;
      ofPassed.reset();
      connection.copyOut("COPY (" + read.query + ") TO STDOUT", this::take);
      invariant(toPass == 0, "a query of named deltas gives as many rows each time");
      return taken;
    }

    private void take(ByteBuffer row) throws SQLException {
      if (workers.hasFailed()) {
        throw SqlState.CANCELLED.error("another stream has failed");
      }
      (toPass == 0 ? ofTaken : ofPassed)
          .update(row.array(), row.arrayOffset() + row.position(), row.remaining());
      if (toPass == 0) {
        taken++;
        read.rows.write(row);
      } else if (--toPass == 0) {
        invariant(
            ofPassed.getValue() == ofTaken.getValue(),
            "a query of named deltas gives its rows in one order");
      }
    }
  }

  @Override
  public void close() {
    links.forEach(GatewayLink::close);
  }
}
