package io.isochron.loader.load;

import io.isochron.client.wire.Connections;
import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.WireConnection;
import io.isochron.client.wire.WorkerGroup;
import io.isochron.loader.input.Piece;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The connections that join a write and send its pieces, so that a later piece is a later COPY.
 *
 * <p>The first COPYs begin all at once, and take their pieces in the order that the catalog
 * happened to give them. Any further one begins only once the one before it has.
 */
final class Streams {
  /** What to send. The first {@code atOnce} pieces have one form. */
  private record Job(String setUp, List<Piece> pieces, int atOnce, AtomicLongArray digests) {}

  private final Connections connections;
  private final String table;
  private final Progress progress;
  private final WorkerGroup workers;
  private final int count;

  /** Completes with nothing if there is to be no job. */
  private final CompletableFuture<Optional<Job>> job = new CompletableFuture<>();

  /** The order of each of the first COPYs, once all have begun; empty if one could not. */
  private final CompletableFuture<List<Long>> begun = new CompletableFuture<>();

  private final List<Long> orders = new ArrayList<>();
  private final ReentrantLock beginning = new ReentrantLock();
  private int taken;

  /** Begins to log in, while the write is still being opened. */
  Streams(Connections connections, int turn, int count, String table, Progress progress) {
    this.connections = connections;
    this.table = table;
    this.progress = progress;
    this.count = count;
    workers = new WorkerGroup(this::stop);
    for (int i = 0; i < count; i++) {
      int stream = i;
      workers.start(() -> work(stream, turn + stream));
    }
  }

  /** The owner's connection is among those cut, so only once it has had its own say. */
  private void stop() {
    job.join().ifPresent(_ -> connections.close());
  }

  /**
   * Returns each piece's digest once all are staged.
   *
   * @param setUp statements that join the write, each with its semicolon
   */
  long[] send(String setUp, List<Piece> pieces) throws SQLException {
    int atOnce = 0;
    while (atOnce < Math.min(count, pieces.size())
        && pieces.get(atOnce).form().isLike(pieces.getFirst().form())) {
      atOnce++;
    }
    AtomicLongArray digests = new AtomicLongArray(pieces.size());
    job.complete(
        pieces.isEmpty() ? Optional.empty() : Optional.of(new Job(setUp, pieces, atOnce, digests)));
    workers.finish();
    long[] result = new long[pieces.size()];
    Arrays.setAll(result, digests::get);
    return result;
  }

  void abandon() {
    job.complete(Optional.empty());
  }

  private void work(int stream, int turn) throws SQLException {
    try {
      WireConnection connection = connections.open(turn, Attempt.PATIENCE);
      Job given = job.join().orElse(null);
      if (given != null) {
        work(connection, given, stream < given.atOnce);
      }
    } catch (SQLException | RuntimeException | Error e) {
      begun.complete(List.of());
      throw e;
    }
  }

  private void work(WireConnection connection, Job given, boolean first) throws SQLException {
    if (first) {
      long order = connection.beginCopy(statement(given, 0));
      synchronized (orders) {
        orders.add(order);
        if (orders.size() == given.atOnce) {
          Collections.sort(orders);
          begun.complete(orders);
        }
      }
      if (!begun.join().isEmpty()) {
        copy(connection, given, begun.join().indexOf(order));
      }
    }
    while (!begun.join().isEmpty() && !workers.hasFailed()) {
      int index;
      beginning.lock();
      try {
        index = given.atOnce + taken++;
        if (index >= given.pieces.size()) {
          return;
        }
        connection.beginCopy(statement(given, index));
      } finally {
        beginning.unlock();
      }
      copy(connection, given, index);
    }
  }

  private String statement(Job given, int index) {
    return given.setUp + given.pieces.get(index).form().statement(table);
  }

  private void copy(WireConnection connection, Job given, int index) throws SQLException {
    Piece piece = given.pieces.get(index);
    try {
      given.digests.set(index, piece.send(connection::copy, progress::add));
      connection.endCopy();
    } catch (ServerError e) {
      if (e.line(table) == 0) {
        throw e;
      }
      connections.close(); // Finding the place may take a while.
      throw piece.explain(e, e.line(table));
    }
  }
}
