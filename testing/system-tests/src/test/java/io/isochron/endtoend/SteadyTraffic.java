package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.client.ConnectionSettings;
import io.isochron.client.Gateways;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A writer and two readers on one table, who reconnect as the manual says that a client should. Any
 * error but the loss of a gateway that is being stopped ends them, as does a wrong answer.
 *
 * <p>Round r sets the first rows to r, so one row says what the whole table must hold.
 */
final class SteadyTraffic {
  private static final int ROWS = 3_000;

  /** In turn: rows that travel in their commit, in the shared log, and in a stage of their own. */
  private static final int[] SIZES = {ROWS, 1, 600, 20, 3};

  private interface Work {
    void run(Client client) throws Exception;
  }

  private final Gateways gateways;
  private final List<Long> deltas = new CopyOnWriteArrayList<>();
  private final AtomicLong reads = new AtomicLong();
  private final List<Future<?>> clients = new ArrayList<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  /** Odd while a gateway is being restarted. */
  private final AtomicLong gatewayChanges = new AtomicLong();

  private volatile boolean stopped;

  SteadyTraffic(ConnectionSettings connection, Client owner) throws Exception {
    gateways = new Gateways(connection);
    owner.run(
        "CREATE TABLE steady (id INTEGER PRIMARY KEY, round INTEGER, note TEXT) WITH (shards = 2)",
        "CREATE INDEX ON steady (round)");
    write(owner);
    start(0, this::write);
    start(0, this::read);
    start(1, this::read);
  }

  private void start(int turn, Work work) {
    clients.add(threads.submit(() -> repeat(turn, work)));
  }

  private boolean repeat(int turn, Work work) throws Exception {
    while (!stopped) {
      long changes = gatewayChanges.get();
      try (Client client = new Client(gateways.connect(turn, Duration.ofMinutes(2)))) {
        while (!stopped) {
          work.run(client);
        }
      } catch (SQLException e) {
        boolean excused = changes % 2 == 1 || changes != gatewayChanges.get();
        if (!excused || !Gateways.isGatewayTrouble(e)) {
          throw e;
        }
      }
    }
    return true;
  }

  /** To be called before a gateway is stopped, and again once it serves. */
  void gatewayChanges() {
    gatewayChanges.incrementAndGet();
  }

  private void write(Client client) throws Exception {
    int round = deltas.size();
    Random random = new Random(round);
    client.copyIn(
        "steady",
        IntStream.range(0, size(round))
            .mapToObj(id -> id + "," + round + "," + note(random) + "\n")
            .collect(Collectors.joining()));
    deltas.add(client.commit());
    Thread.sleep(300);
  }

  /** Text that packs badly, so that few rows make a large write. */
  private static String note(Random random) {
    byte[] bytes = new byte[240];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  private void read(Client client) throws Exception {
    int acknowledged = deltas.size() - 1;
    assertThat(client.number("SELECT round FROM steady WHERE id = 0"))
        .isGreaterThanOrEqualTo(acknowledged);
    String totals = client.rows("SELECT max(round), count(*), sum(round) FROM steady").getFirst();
    int round = Integer.parseInt(totals.substring(0, totals.indexOf(',')));
    assertThat(round).isGreaterThanOrEqualTo(acknowledged);
    assertThat(totals).isEqualTo(totalsAfter(round));
    reads.incrementAndGet();
    Thread.sleep(100);
  }

  private static int size(int round) {
    return SIZES[round % SIZES.length];
  }

  private static String totalsAfter(int last) {
    long sum = 0;
    for (int round = last, covered = 0; covered < ROWS; round--) {
      sum += (long) round * Math.max(0, size(round) - covered);
      covered = Math.max(covered, size(round));
    }
    return last + "," + ROWS + "," + sum;
  }

  /** Waits for some more writes and a read, and throws what has ended any client. */
  void awaitRounds(int count) throws Exception {
    long readsBefore = reads.get();
    for (int wanted = deltas.size() + count;
        deltas.size() < wanted || reads.get() == readsBefore; ) {
      for (Future<?> client : clients) {
        if (client.isDone()) {
          client.get();
        }
      }
      Thread.sleep(20);
    }
  }

  long lastDelta() {
    return deltas.getLast();
  }

  void awaitEverySize() throws Exception {
    awaitRounds(SIZES.length);
  }

  void stop() throws Exception {
    stopped = true;
    threads.shutdown();
    for (Future<?> client : clients) {
      client.get();
    }
  }

  /**
   * Reads every acknowledged write at its delta, from the engines in turn, and the last from all.
   */
  void assertNothingLost(Client client) throws SQLException {
    String query =
        "SELECT max(round), count(*), sum(round) FROM steady FOR SYSTEM_TIME AS OF DELTA ";
    for (int round = 0; round < deltas.size(); round++) {
      client.run(
          "SET engine = '%s'"
              .formatted(Client.ENGINES.get(round / SIZES.length % Client.ENGINES.size())));
      assertThat(
              client.number(
                  "SELECT round FROM steady FOR SYSTEM_TIME AS OF DELTA %d WHERE id = %d"
                      .formatted(deltas.get(round), size(round) - 1)))
          .isEqualTo(round);
      if (round % 13 == 0) {
        assertThat(client.rows(query + deltas.get(round))).containsExactly(totalsAfter(round));
      }
    }
    assertThat(client.rowsOfEveryEngine(query + deltas.getLast()))
        .containsExactly(totalsAfter(deltas.size() - 1));
  }
}
