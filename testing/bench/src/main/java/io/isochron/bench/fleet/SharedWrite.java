package io.isochron.bench.fleet;

import static java.util.Objects.requireNonNull;

import io.isochron.cli.kestrel.Csv;
import io.isochron.cli.kestrel.Workload;
import io.isochron.client.Sql;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * One client's part in a labelled write that all of them send, generated as it goes.
 *
 * <p>Its owner opens it. The others find it by its label, join it, and say on the board when they
 * have sent their share. Then the owner commits. If anything fails, the write is rolled back and
 * all begin again, until the label has a delta.
 */
final class SharedWrite {
  private static final Duration LOOK_INTERVAL = Duration.ofMillis(500);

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
  private final Runnable mayCommit;
  private final AtomicLong bytes = new AtomicLong();
  private int tries;

  /** The write cannot commit before {@code mayCommit} has run. */
  SharedWrite(Client client, Link link, Part part, Runnable mayCommit) {
    this.client = client;
    this.link = link;
    this.part = part;
    this.mayCommit = mayCommit;
    board = new Board(link, client);
  }

  /** The CSV that this client sent, in its last try. */
  long bytes() {
    return bytes.get();
  }

  int tries() {
    return tries;
  }

  /** Returns the write's delta, which it may have had from an earlier run. */
  long run() throws SQLException {
    long began = System.nanoTime();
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
          if (client.sends()) {
            send(open);
          }
          mayCommit.run();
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

  private void lead() throws SQLException {
    try (Connection owner =
        client.gateways().connect(client.index() + TURNS.getAndIncrement(), Link.ANSWER)) {
      Sql.run(
          owner,
          "BEGIN; SET LOCAL label = %s; LOCK TABLE %s"
              .formatted(Sql.literal(part.label), part.workload.table()));
      String write = Sql.column(owner, "SELECT write_id()").getFirst();
      board.post("open " + write, "");
      send(write);
      long began = System.nanoTime();
      for (int other = 0; other < client.count(); other++) {
        while (other != client.index() && board.read("sent " + write, other) == null) {
          requireOpen(write);
          Link.waitFor("client " + other + " to send its share of " + part.label, began);
        }
      }
      mayCommit.run();
      commit(owner, write);
    }
  }

  /** If the write ends and no answer comes, its gateway has vanished, and the label will tell. */
  private void commit(Connection owner, String write) throws SQLException {
    CompletableFuture<?> answer = Jobs.start(() -> Sql.run(owner, "COMMIT"));
    while (!endsSoon(answer)) {
      if (!write.equals(openWrite()) && !endsSoon(answer)) {
        owner.abort(Runnable::run);
      }
    }
    Futures.join(answer);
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

  private void send(String write) throws SQLException {
    tries++;
    bytes.set(0);
    List<Lines> shares = part.lines.part(client.index(), client.senders()).split(client.streams());
    int turn = client.index() * shares.size() + TURNS.getAndAdd(shares.size());
    Queue<Connection> connections = new ConcurrentLinkedQueue<>();
    CompletableFuture<?> all =
        CompletableFuture.allOf(
            IntStream.range(0, shares.size())
                .mapToObj(
                    i -> Jobs.start(() -> stream(write, turn + i, shares.get(i), connections)))
                .toArray(CompletableFuture<?>[]::new));
    boolean sent = false;
    try {
      // A stream to a machine that has vanished would block for ever, so this watches the write.
      while (!endsSoon(all)) {
        requireOpen(write);
      }
      Futures.join(all);
      sent = true;
    } finally {
      for (Connection connection : connections) {
        connection.abort(Runnable::run);
      }
      if (!sent) {
        cancel(write);
      }
    }
  }

  private void stream(String write, int turn, Lines lines, Queue<Connection> connections)
      throws SQLException {
    Connection connection = client.gateways().connect(turn, Link.PATIENCE);
    connections.add(connection);
    Sql.run(connection, "SET write = " + Sql.literal(write));
    Workload workload = part.workload;
    CopyIn copy =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn(
                "COPY %s %s FROM STDIN (FORMAT csv)"
                    .formatted(workload.table(), workload.shape().copyColumns()));
    Csv text = new Csv();
    for (long line = lines.from(); line < lines.to(); ) {
      line = workload.fill(part.version, line, lines.to(), text);
      copy.writeToCopy(text.bytes(), 0, text.length());
      bytes.addAndGet(text.length());
    }
    copy.endCopy();
    connection.close();
  }
}
