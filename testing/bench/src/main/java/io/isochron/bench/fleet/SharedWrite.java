package io.isochron.bench.fleet;

import static java.util.Objects.requireNonNull;

import io.isochron.bench.Clock;
import io.isochron.cli.kestrel.Csv;
import io.isochron.cli.kestrel.Workload;
import io.isochron.client.Gateways;
import io.isochron.client.Sql;
import io.isochron.client.wire.Connections;
import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.WireConnection;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.loader.load.Owner;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One client's part in a labelled write that all senders send, generated as it goes.
 *
 * <p>Its owner opens it. The others find it by its label, join it, and say on the board when they
 * have sent their share. Then the owner commits. A share whose gateway fails is sent again through
 * another. If the write is rolled back, all begin again, until the label has a delta.
 */
final class SharedWrite {
  private static final Duration LOOK_INTERVAL = Duration.ofMillis(500);

  /** Streams take pieces as they are ready, as the loader's do, so a slow gateway gets fewer. */
  private static final int PIECE_LINES = 10_000;

  /** Successive writes, and the streams of each, go to successive gateways. */
  private static final AtomicInteger TURNS = new AtomicInteger();

  /**
   * Some lines of a version of a table.
   *
   * @param owner the client that opens and commits it
   */
  record Part(Workload workload, int version, Lines lines, String label, int owner) {}

  private final Client client;
  private final Link link;
  private final Board board;
  private final Part part;
  private final AtomicLong bytes = new AtomicLong();
  private final long began = System.nanoTime();
  private int tries;
  private double sentSeconds;

  SharedWrite(Client client, Link link, Part part) {
    this.client = client;
    this.link = link;
    this.part = part;
    board = new Board(link, client);
  }

  /** The CSV that this client sent, in its last try. */
  long bytes() {
    return bytes.get();
  }

  /** How long after its start the owner knew that every share was sent. */
  double sentSeconds() {
    return sentSeconds;
  }

  int tries() {
    return tries;
  }

  /** Returns the write's delta, which it may have had from an earlier run. */
  long run() throws SQLException {
    boolean owned = part.owner == client.index();
    String joined = null;
    while (true) {
      String open = openWrite();
      Long delta = open == null ? Estate.deltaOf(part.label, link) : null;
      if (delta != null) {
        return delta;
      }
      try {
        if (owned && open == null) {
          lead();
          continue;
        } else if (owned) {
          cancel(requireNonNull(open));
        } else if (open != null && !open.equals(joined) && mayJoin(open)) {
          joined = open;
          try (Connections connections = client.connections().anotherImpatient()) {
            send(open, connections, nextTurn(), null);
          }
          board.post("sent " + open, "");
        }
      } catch (SQLException e) {
        giveUpTry(Link.isPassing(e), Sql.describe(e));
      } catch (IsochronException e) {
        giveUpTry(e.state() == SqlState.UNAVAILABLE, String.valueOf(e.getMessage()));
      }
      Link.waitFor("the write " + part.label, began);
    }
  }

  private @Nullable String openWrite() throws SQLException {
    return link.value("SELECT write_id FROM sys.writes WHERE label = " + Sql.literal(part.label));
  }

  /** A write is listed a moment before it can be joined. */
  private boolean mayJoin(String write) throws SQLException {
    return board.read("open " + write, part.owner) != null;
  }

  private void cancel(String write) throws SQLException {
    link.run("SELECT cancel_write(" + Sql.literal(write) + ")");
  }

  private void giveUpTry(boolean passing, String why) {
    if (!passing) {
      throw SqlState.INTERNAL.error(part.label + " failed: " + why);
    }
    client.results().note("retry", "label", part.label, "why", why);
  }

  private int nextTurn() {
    return client.index() * client.streams() + TURNS.getAndAdd(client.streams());
  }

  private void lead() throws SQLException {
    try (Connections connections = client.connections().anotherImpatient()) {
      int turn = nextTurn();
      WireConnection first = connections.open(turn, Link.ANSWER);
      String write =
          first
              .run(
                  "BEGIN; SET LOCAL label = %s; LOCK TABLE %s; SELECT write_id()"
                      .formatted(Sql.literal(part.label), part.workload.table()))
              .getFirst();
      Owner owner = new Owner(connections, turn, first, write, "");
      board.post("open " + write, "");
      send(write, connections, turn, owner);
      for (int other = 0; other < client.senders(); other++) {
        while (other != client.index() && board.read("sent " + write, other) == null) {
          requireOpen(write);
          Link.waitFor("client " + other + " to send its share of " + part.label, began);
        }
      }
      sentSeconds = Clock.secondsSince(began);
      owner.connection().run("COMMIT");
    }
  }

  private static boolean endsSoon(CompletableFuture<?> job) {
    return job.handle((_, _) -> true)
        .completeOnTimeout(false, LOOK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private void requireOpen(String write) throws SQLException {
    if (!write.equals(openWrite())) {
      throw SqlState.UNAVAILABLE.error("write " + write + " was rolled back");
    }
  }

  /** The first stream takes the same turn as the owner, and so notices if its gateway fails. */
  private void send(String write, Connections connections, int turn, @Nullable Owner owner)
      throws SQLException {
    tries++;
    bytes.set(0);
    Lines share = part.lines.part(client.index(), client.senders());
    Queue<Lines> pieces =
        new ConcurrentLinkedQueue<>(
            share.split(Math.toIntExact(Math.ceilDiv(share.count(), PIECE_LINES))));
    Streams streams = new Streams(write, pieces, connections, turn, owner);
    CompletableFuture<?> all =
        Jobs.start(() -> Jobs.runAll(client.streams(), nth -> () -> sendShare(streams, nth)));
    boolean sent = false;
    try {
      while (!endsSoon(all)) {
        requireOpen(write);
      }
      Futures.join(all);
      sent = true;
    } finally {
      if (!sent) {
        connections.close();
        cancel(write);
      }
    }
  }

  /** What one client's streams of one write have in common. */
  private record Streams(
      String write,
      Queue<Lines> pieces,
      Connections connections,
      int turn,
      @Nullable Owner owner) {}

  private void sendShare(Streams streams, int nth) throws SQLException {
    int number = client.index() * client.streams() + nth;
    List<Lines> taken = new ArrayList<>();
    for (int attempt = 0; ; attempt++) {
      WireConnection connection =
          streams.connections.open(streams.turn + nth + attempt, Link.PATIENCE);
      try (connection) {
        connection.run(
            "SET write_part = %d; SET write = %s".formatted(number, Sql.literal(streams.write)));
        bytes.addAndGet(copy(taken, streams.pieces, connection));
        return;
      } catch (SQLException e) {
        if (e instanceof ServerError refusal && refusal.constraint().equals("write_part")) {
          return; // An earlier try has finished after all.
        }
        if (!Gateways.isGatewayTrouble(e) || streams.connections.isClosed()) {
          throw e;
        }
        giveUpTry(true, "part " + number + ": " + Sql.describe(e));
        streams.connections.blame(connection);
        if (streams.owner != null) {
          streams.owner.leave(connection);
        }
      }
    }
  }

  /**
   * Sends the pieces that earlier tries took, and takes more while there are any. Returns the
   * bytes.
   */
  private long copy(List<Lines> taken, Queue<Lines> left, WireConnection connection)
      throws SQLException {
    Workload workload = part.workload;
    var _ =
        connection.beginCopy(
            "COPY %s %s FROM STDIN (FORMAT csv)"
                .formatted(workload.table(), workload.shape().copyColumns()));
    Csv text = new Csv();
    long sent = 0;
    for (int nth = 0; nth < taken.size() || takeOne(left, taken); nth++) {
      Lines lines = taken.get(nth);
      for (long line = lines.from(); line < lines.to(); ) {
        line = workload.fill(part.version, line, lines.to(), text);
        connection.copy(ByteBuffer.wrap(text.bytes(), 0, text.length()));
        sent += text.length();
      }
    }
    connection.endCopy();
    return sent;
  }

  private static boolean takeOne(Queue<Lines> left, List<Lines> taken) {
    Lines next = left.poll();
    return next != null && taken.add(next);
  }
}
