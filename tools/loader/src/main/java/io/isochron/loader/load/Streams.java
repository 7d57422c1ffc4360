package io.isochron.loader.load;

import io.isochron.client.Gateways;
import io.isochron.client.Sql;
import io.isochron.client.wire.Connections;
import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.WireConnection;
import io.isochron.client.wire.WorkerGroup;
import io.isochron.core.error.SqlState;
import io.isochron.loader.input.Piece;
import io.isochron.loader.input.Source;
import io.isochron.loader.load.Parts.Try;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The connections that send a write's pieces, each as a numbered part. So they may be sent in any
 * order, and one whose gateway fails is sent again through another while the rest go on. One whose
 * gateway is slow or silent is sent through another as well, and the first try to finish counts.
 */
final class Streams {
  private static final int MOST_TRIES = 3;
  private static final Duration LOOK = Duration.ofMillis(25);
  private static final int LOOKS_FOR_CAUSE = 80;
  private static final Duration AFTER_VAIN_LOGIN = Duration.ofMillis(250);

  /**
   * What to send.
   *
   * @param setUp statements that join the write, each with its semicolon
   * @param transfers for each piece, those of its table
   * @param senders how many pieces are read at once. Further connections meanwhile wait for a piece
   *     to reach the nodes.
   */
  private record Job(
      Owner owner,
      String setUp,
      List<Transfers> transfers,
      List<Piece> pieces,
      Parts<WireConnection> parts,
      Semaphore senders,
      AtomicLongArray digests) {}

  private final Connections connections;

  private final PackingChoice choice;

  private final Consumer<String> notes;
  private final WorkerGroup workers;

  /** Completes with nothing if there is to be no job. */
  private final CompletableFuture<Optional<Job>> job = new CompletableFuture<>();

  private final CompletableFuture<@Nullable Void> underWay = new CompletableFuture<>();

  private int nextTurn;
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

    nextTurn = turn + count;
    workers = new WorkerGroup(this::stop);
    for (int i = 0; i < count; i++) {
      int own = turn + i;
      workers.start(i < early ? () -> sendEarly(own) : () -> sendLate(own));
    }
  }

  private void sendEarly(int turn) throws SQLException {
    try {
      new Sender(turn, List.of()).run();
    } finally {
      underWay.complete(null);
    }
  }

  private void sendLate(int turn) throws SQLException {
    underWay.join();
    if (!workers.hasFailed() && job.join().isPresent()) {
      new Sender(turn, List.of()).run();
    }
  }

  private void stop() {
    opened.forEach(WireConnection::close);
  }

  /** Returns each piece's digest once all are staged. */
  long[] send(Owner owner, String setUp, List<Transfers> transfers, List<Piece> pieces, int senders)
      throws SQLException {
    AtomicLongArray digests = new AtomicLongArray(pieces.size());
    Parts<WireConnection> parts = new Parts<>(sizesOf(pieces), System::nanoTime);
    Job given =
        new Job(owner, setUp, transfers, pieces, parts, new Semaphore(senders, true), digests);
    job.complete(Optional.of(given));
    try {
      oversee(given);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw SqlState.CANCELLED.error("the load was interrupted", e);
    }

    long[] result = new long[pieces.size()];
    Arrays.setAll(result, digests::get);
    return result;
  }

  /** A file's pieces are about equal. */
  private static long[] sizesOf(List<Piece> pieces) {
    long[] sizes = new long[pieces.size()];
    for (int from = 0, to = 0; from < sizes.length; from = to) {
      Source source = pieces.get(from).source();
      while (to < sizes.length && pieces.get(to).source().name().equals(source.name())) {
        to++;
      }
      Arrays.fill(sizes, from, to, source.size() / (to - from));
    }
    return sizes;
  }

  /** Does not wait for the threads, of which some may be stuck with a gateway. */
  private void oversee(Job given) throws SQLException, InterruptedException {
    while (!given.parts.await(LOOK)) {
      if (workers.hasFailed()) {
        // Another stream may be hearing why the write was rolled back.
        for (int looks = 0; looks < LOOKS_FOR_CAUSE && given.parts.hasTries(); looks++) {
          Thread.sleep(LOOK);
        }
        stop();
        workers.finish();
      }
      for (List<Try<WireConnection>> tries :
          given.parts.overdue(connections.gatewayCount(), connections::lags)) {
        repeat(given, tries);
      }
    }
  }

  private void repeat(Job given, List<Try<WireConnection>> tries) {
    List<WireConnection> slow = tries.stream().map(it -> it.connection).toList();
    slow.forEach(given.owner::avoid);
    notes.accept("going on through the other gateways too: " + slow.getLast() + " is slow");
    int own = nextTurn++;
    int part = tries.getFirst().part;
    workers.start(
        () -> {
          Sender sender;
          try {
            sender = senderAvoiding(slow, own);
          } catch (SQLException e) {
            LockSupport.parkNanos(AFTER_VAIN_LOGIN.toNanos());
            if (given.parts.forgo(part)) {
              return; // The slow try may yet finish, or be repeated later.
            }
            throw e;
          }
          if (sender.deliver(given, part, true)) {
            sender.deliverRest(given);
          }
        });
  }

  private Sender senderAvoiding(List<WireConnection> slow, int turn) throws SQLException {
    try {
      return new Sender(turn, slow);
    } catch (SQLException nowhereElse) {
      return new Sender(turn, List.of());
    }
  }

  void abandon() {
    job.complete(Optional.empty());
  }

  /** One thread's connection, and those that replace it. */
  private final class Sender {
    private final int turn;
    private WireConnection connection;

    Sender(int turn, List<WireConnection> avoided) throws SQLException {
      this.turn = turn;
      connection = connect(avoided);
    }

    private WireConnection connect(List<WireConnection> avoided) throws SQLException {
      WireConnection next = connections.openAvoiding(avoided, turn, Attempt.PATIENCE);
      opened.add(next);
      if (workers.hasFailed()) {
        next.close();
      }
      return next;
    }

    void run() throws SQLException {
      if (!connection.isLocal()) {
        measure();
      }

      Job given = job.join().orElse(null);
      underWay.complete(null);
      if (given != null) {
        deliverRest(given);
      }
    }

    private void measure() throws SQLException {
      try {
        choice.measure(this::timeFiller);
      } catch (SQLException e) {
        if (!isWorthAnotherGateway(e)) {
          throw e;
        }
        reconnect();
      }
    }

    private long timeFiller(int bytes) throws SQLException {
      long began = System.nanoTime();
      connection.sendFiller(bytes);
      return System.nanoTime() - began;
    }

    void deliverRest(Job given) throws SQLException {
      for (int part = given.parts.take();
          part >= 0 && !workers.hasFailed() && deliver(given, part, false);
          part = given.parts.take()) {}
    }

    /**
     * Returns whether to go on. Of the senders that race at a part, one does.
     *
     * @param isRepeat whether it stands in for a try that may be keeping its turn
     */
    boolean deliver(Job given, int part, boolean isRepeat) throws SQLException {
      for (int tries = 1; ; tries++) {
        connection.spare();
        Try<WireConnection> own = given.parts.begin(part, connection, connection.toString());
        if (own == null) {
          return false;
        }
        try {
          copy(given, own, isRepeat);
          return settle(given, own, true);
        } catch (SQLException e) {
          if (e instanceof ServerError refusal && refusal.constraint().equals("write_part")) {
            // Another try has finished, and has left its digest.
            boolean goesOn = settle(given, own, false);
            if (goesOn) {
              reconnect();
            }
            return goesOn;
          }
          boolean isAlone = given.parts.fail(own);
          boolean mayPass = Gateways.isGatewayTrouble(e) || ServerError.is(e, SqlState.UNAVAILABLE);
          if (!isAlone && (mayPass || given.parts.isDone(part))) {
            connection.close();
            return false;
          }
          if (tries == MOST_TRIES || !isWorthAnotherGateway(e)) {
            throw e;
          }
          notes.accept("going on through the other gateways: " + Sql.describe(e));
        }

        connections.blame(connection);
        given.owner.leave(connection);
        reconnect();
      }
    }

    /** Ends the other tries, and returns whether this one's sender is the one to go on. */
    private boolean settle(Job given, Try<WireConnection> own, boolean hasWon) {
      List<Try<WireConnection>> rivals = given.parts.finish(own, hasWon);
      if (rivals == null) {
        connection.close();
        return false;
      }
      rivals.forEach(it -> it.connection.close());
      return true;
    }

    private boolean isWorthAnotherGateway(SQLException failure) {
      return !workers.hasFailed()
          && !connections.isClosed()
          && connections.gatewayCount() > 1
          && (Gateways.isGatewayTrouble(failure)
              || ServerError.is(failure, SqlState.UNAVAILABLE) && connections.review());
    }

    private void reconnect() throws SQLException {
      connection.close();
      connection = connect(List.of());
    }

    private void copy(Job given, Try<WireConnection> own, boolean isRepeat) throws SQLException {
      Piece piece = given.pieces.get(own.part);
      String table = given.transfers.get(own.part).table();
      int turns = isRepeat ? 0 : 1;
      // A COPY that began before its turn could run into the idle timeout.
      if (turns > 0) {
        given.senders.acquireUninterruptibly();
      }
      Transfers.Transfer transfer = null;
      try {
        try {
          transfer = given.transfers.get(own.part).of(piece, connection);
          given.parts.time(own, transfer);
          transfer.begin(
              "SET write_part = "
                  + own.part
                  + "; "
                  + given.setUp
                  + transfer.form().statement(table));
          given.digests.set(own.part, transfer.send());
        } finally {
          if (transfer != null) {
            transfer.end();
          }
          given.senders.release(turns);
        }
        transfer.finish();
      } catch (SQLException e) {
        if (transfer != null) {
          transfer.undo();
        }
        throw e instanceof ServerError refusal && refusal.line(table) != 0
            ? new Refused(piece, refusal, refusal.line(table))
            : e;
      }
    }
  }

  /**
   * A line that was refused. Finding its place may take a while, so the other streams end first.
   */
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
