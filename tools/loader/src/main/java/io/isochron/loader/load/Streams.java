package io.isochron.loader.load;

import io.isochron.client.Gateways;
import io.isochron.client.Sql;
import io.isochron.client.wire.Connections;
import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.WireConnection;
import io.isochron.client.wire.WorkerGroup;
import io.isochron.loader.input.Piece;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The connections that send a write's pieces, each as a numbered part. So they may be sent in any
 * order, and one whose gateway fails is sent again through another while the rest go on.
 */
final class Streams {
  private static final int MOST_TRIES = 3;

  /**
   * What to send.
   *
   * @param setUp statements that join the write, each with its semicolon
   * @param senders how many pieces are read at once. Further connections meanwhile wait for a piece
   *     to reach the nodes.
   */
  private record Job(
      Owner owner,
      String table,
      String setUp,
      Transfers transfers,
      List<Piece> pieces,
      Semaphore senders,
      AtomicLongArray digests) {}

  private final Connections connections;

  private final PackingChoice choice;

  private final Consumer<String> notes;
  private final WorkerGroup workers;

  /** Completes with nothing if there is to be no job. */
  private final CompletableFuture<Optional<Job>> job = new CompletableFuture<>();

  private final CompletableFuture<@Nullable Void> underWay = new CompletableFuture<>();

  private final AtomicInteger taken = new AtomicInteger();
  private final Queue<WireConnection> opened = new ConcurrentLinkedQueue<>();

  /**
   * Begins to log in, while the write is still being opened.
   *
   * @param early how many do so. The others would only slow them, and wait until a piece is on its
   *     way.
   */
  Streams(
      Connections connections,
      int turn,
      int count,
      int early,
      PackingChoice choice,
      Consumer<String> notes) {
    this.choice = choice;
    this.connections = connections;

    this.notes = notes;

    workers = new WorkerGroup(this::stop);
    for (int i = 0; i < count; i++) {
      int own = turn + i;
      workers.start(i < early ? () -> sendEarly(own) : () -> sendLate(own));
    }
  }

  private void sendEarly(int turn) throws SQLException {
    try {
      new Sender(turn).run();
    } finally {
      underWay.complete(null);
    }
  }

  private void sendLate(int turn) throws SQLException {
    underWay.join();
    if (!workers.hasFailed() && job.join().isPresent()) {
      new Sender(turn).run();
    }
  }

  private void stop() {
    opened.forEach(WireConnection::close);
  }

  /** Returns each piece's digest once all are staged. */
  long[] send(
      Owner owner, String table, String setUp, Transfers transfers, List<Piece> pieces, int senders)
      throws SQLException {
    AtomicLongArray digests = new AtomicLongArray(pieces.size());
    job.complete(
        Optional.of(
            new Job(
                owner, table, setUp, transfers, pieces, new Semaphore(senders, true), digests)));
    workers.finish();

    long[] result = new long[pieces.size()];
    Arrays.setAll(result, digests::get);
    return result;
  }

  void abandon() {
    job.complete(Optional.empty());
  }

  /** One thread's connection, and those that replace it. */
  private final class Sender {
    private final int turn;
    private WireConnection connection;

    Sender(int turn) throws SQLException {
      this.turn = turn;
      connection = connect();
    }

    private WireConnection connect() throws SQLException {
      WireConnection next = connections.open(turn, Attempt.PATIENCE);
      opened.add(next);
      if (workers.hasFailed()) {
        next.close();
      }
      return next;
    }

    void run() throws SQLException {
      if (!connection.isLocal()) {
        choice.measure(this::timeFiller);
      }

      Job given = job.join().orElse(null);
      underWay.complete(null);
      while (given != null && !workers.hasFailed()) {
        int part = taken.getAndIncrement();
        if (part >= given.pieces.size()) {
          return;
        }
        deliver(given, part);
      }
    }

    private long timeFiller(int bytes) throws SQLException {
      long began = System.nanoTime();
      connection.sendFiller(bytes);
      return System.nanoTime() - began;
    }

    private void deliver(Job given, int part) throws SQLException {
      for (int tries = 1; ; tries++) {
        try {
          copy(given, part);
          return;
        } catch (SQLException e) {
          if (e instanceof ServerError refusal && refusal.constraint().equals("write_part")) {
            // An earlier try has finished after all, and has left its digest.
            reconnect();
            return;
          }
          if (!Gateways.isGatewayTrouble(e)
              || tries == MOST_TRIES
              || workers.hasFailed()
              || connections.isClosed()
              || connections.gatewayCount() == 1) {
            throw e;
          }
          notes.accept("going on through the other gateways: " + Sql.describe(e));
        }

        connections.blame(connection);
        given.owner.leave(connection);
        reconnect();
      }
    }

    private void reconnect() throws SQLException {
      connection.close();
      connection = connect();
    }

    private void copy(Job given, int part) throws SQLException {
      Piece piece = given.pieces.get(part);
      // A COPY that began before its turn could run into the idle timeout.
      given.senders.acquireUninterruptibly();
      Transfers.Transfer transfer = null;
      try {
        try {
          transfer = given.transfers.of(piece, connection);
          var _ =
              connection.beginCopy(
                  "SET write_part = "
                      + part
                      + "; "
                      + given.setUp
                      + transfer.form().statement(given.table));
          given.digests.set(part, transfer.send());
        } finally {
          if (transfer != null) {
            transfer.end();
          }
          given.senders.release();
        }
        connection.endCopy();
      } catch (SQLException e) {
        if (transfer != null) {
          transfer.undo();
        }
        throw e instanceof ServerError refusal && refusal.line(given.table) != 0
            ? new Refused(piece, refusal, refusal.line(given.table))
            : e;
      }
    }
  }

  /** A line that was refused. Finding its place may take a while, so the write ends first. */
  static final class Refused extends SQLException {
    private static final long serialVersionUID = 1;

    private final transient Piece piece;
    private final ServerError refusal;
    private final long line;

    Refused(Piece piece, ServerError refusal, long line) {
      super(refusal.getMessage(), refusal.getSQLState(), refusal);
      this.piece = piece;
      this.refusal = refusal;
      this.line = line;
    }

    SQLException explained() {
      return piece.explain(refusal, line);
    }
  }
}
