package io.isochron.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** The message flows of the protocol's specification. */
class ProtocolTest extends ServerTest {
  private static final short NONE = 0;

  private RawClient loggedIn() throws IOException {
    return new RawClient(server).logIn();
  }

  @Test
  void onlyTheEventLoopLooksAheadForASync() throws IOException {
    CompletableFuture<Boolean> seenElsewhere = new CompletableFuture<>();
    backend.rollingBack =
        error -> {
          var _ =
              seenElsewhere
                  .completeAsync(backend.connected.join()::syncsNext, Thread::startVirtualThread)
                  .join();
          return CompletableFuture.completedFuture(error);
        };
    try (RawClient client = loggedIn()) {
      // An Execute of no portal, and a Sync in the same packet.
      client.write(new byte[] {'E', 0, 0, 0, 9, 0, 0, 0, 0, 0, 'S', 0, 0, 0, 4});
      assertThat(client.untilReady()).isEqualTo("E(34000) Z(I)");
      assertThat(seenElsewhere).isCompletedWithValue(false);
    }
  }

  @Test
  void encryptionIsDeclinedAndANewerMinorVersionNegotiatedDown() throws IOException {
    try (RawClient client = new RawClient(server)) {
      assertThat(client.send(Message.UNTYPED, 80877104).readByte()).isEqualTo('N');
      assertThat(client.send(Message.UNTYPED, 80877103).readByte()).isEqualTo('N');
      client.send(Message.UNTYPED, RawClient.VERSION + 2, "user", "ada", "_pq_.x", "1", "");

      assertThat(client.receive()).isEqualTo("v");
      assertThat(client.lastBody()).isEqualTo("\0\3\0\0\0\0\0\1_pq_.x\0".getBytes(UTF_8));
      assertThat(client.receive()).isEqualTo("R");
    }
  }

  @Test
  void nothingRunsBeforeTheLogin() throws IOException {
    try (RawClient client = new RawClient(server)) {
      client.send(Message.UNTYPED, RawClient.VERSION, "user", "ada", "");
      assertThat(client.receive()).isEqualTo("R");
      assertThat(client.send('Q', "count 1").untilReady()).isEqualTo("E(08P01) .");
    }
    try (RawClient client = new RawClient(server)) {
      // This query may arrive while the user is being looked up, before a password is asked for.
      client.send(Message.UNTYPED, RawClient.VERSION, "user", "ada", "").send('Q', "count 1");
      assertThat(client.untilReady()).isIn("R E(08P01) .", "E(08P01) .");
    }
  }

  @Test
  void anErrorIsSentOnlyOnceItsTransactionHasRolledBackAndNeedsNoSyncForThat() throws IOException {
    backend.rollingBack =
        _ ->
            CompletableFuture.supplyAsync(
                () -> SqlState.OUTCOME_UNKNOWN.error("the rollback failed"));
    try (RawClient client = loggedIn()) {
      client.extended("fail", 0).send('H');
      assertThat(List.of(client.receive(), client.receive(), client.receive()))
          .containsExactly("1", "2", "E(40003)");
      backend.awaitingClient.join();
      assertThat(client.send('S').untilReady()).isEqualTo("Z(I)");
    }
  }

  @Test
  void aPortalsDescriptionComesInItsTurnWhateverFollowsIt() throws IOException {
    try (RawClient client = loggedIn()) {
      assertThat(described(client, "count 1").send('E', "", 0).send('S').untilReady())
          .isEqualTo("1 2 T D C(SELECT 1) Z(I)");
      assertThat(described(client, "count 1").send('E', "absent", 0).send('S').untilReady())
          .isEqualTo("1 2 T E(34000) Z(I)");
      assertThat(described(client, "count 1").send('C', 'P', "").send('S').untilReady())
          .isEqualTo("1 2 T 3 Z(I)");
      described(client, "count 1").send('H');
      assertThat(List.of(client.receive(), client.receive(), client.receive()))
          .containsExactly("1", "2", "T");
    }
  }

  private static RawClient described(RawClient client, String sql) throws IOException {
    return client.send('P', "", sql, NONE).send('B', "", "", NONE, NONE, NONE).send('D', 'P', "");
  }

  @Test
  void aClientThatFallsSilentBeforeItsSyncIsIdle() throws IOException {
    try (RawClient client = loggedIn()) {
      client.send('P', "", "count 1", NONE);
      assertThat(backend.awaitingClient).succeedsWithin(Duration.ofSeconds(30));
    }
  }

  @Test
  void aSilentClientIsDropped() throws IOException {
    restart(null, 10, Duration.ofMillis(50));
    try (RawClient client = new RawClient(server)) {
      assertThat(client.receive()).isEqualTo(".");
    }
  }

  @Test
  void silentConnectionsCannotKeepAClientOut() throws IOException {
    List<RawClient> silent = new ArrayList<>();
    try (RawClient earlier = loggedIn()) {
      for (int i = 0; i < PgServer.MAX_LOGINS + 20; i++) {
        silent.add(new RawClient(server));
      }
      assertThat(silent.getFirst().receive()).isEqualTo(".");
      loggedIn().close();
      assertThat(earlier.send('Q', "count 1").untilReady()).endsWith("Z(I)");
    } finally {
      for (RawClient client : silent) {
        client.close();
      }
    }
  }

  @Test
  void largeMessagesThatNeverEndCannotFillTheMemory() throws IOException {
    int fitting =
        (int) Math.max(1, Runtime.getRuntime().maxMemory() / 8 / PgServer.MAX_MESSAGE_BYTES);
    restart(null, fitting + 2, Duration.ofMinutes(1));
    byte[] header =
        ByteBuffer.allocate(5).put((byte) 'Q').putInt(PgServer.MAX_MESSAGE_BYTES).array();
    List<RawClient> slow = new ArrayList<>();
    try {
      for (int i = 0; i <= fitting; i++) {
        slow.add(loggedIn().write(header));
      }
      assertThat(slow.getFirst().untilReady()).isEqualTo("E(53200) Z(I)");
      slow.getFirst().write(new byte[PgServer.MAX_MESSAGE_BYTES - Integer.BYTES]);
      assertThat(slow.getFirst().send('Q', "count 1").untilReady()).endsWith("C(SELECT 1) Z(I)");
      slow.add(loggedIn().send('Q', "count 1" + " ".repeat(1 << 20)));
      assertThat(slow.getLast().untilReady()).endsWith("Z(I)");
    } finally {
      for (RawClient client : slow) {
        client.close();
      }
    }
  }

  @Test
  void damagedLoginsNeverStopTheServer() throws IOException {
    long seed = System.nanoTime();
    System.out.println("seed " + seed);
    Random random = new Random(seed);
    for (int i = 0; i < 500; i++) {
      byte[][] parts = {
        "\0\3\0\0user\0ada\0options\0-c a=b --c=d\\ e\0_pq_.x\0y\0\0".getBytes(UTF_8),
        "SCRAM-SHA-256\0\0\0\0\13n,,n=,r=abc".getBytes(UTF_8),
        ("c=biws,r=abc,p=" + "A".repeat(43) + "=").getBytes(UTF_8)
      };
      int damaged = random.nextInt(parts.length);
      for (int edit = random.nextInt(3); edit >= 0; edit--) {
        parts[damaged][random.nextInt(parts[damaged].length)] =
            (byte) (random.nextBoolean() ? random.nextInt() : 0);
      }
      try (RawClient client = new RawClient(server)) {
        String answer = "R";
        for (int part = 0; part < parts.length && answer.equals("R"); part++) {
          answer = client.send(part == 0 ? Message.UNTYPED : 'p', parts[part]).receive();
          answer = answer.equals("v") ? client.receive() : answer;
        }
        assertThat(answer).startsWith("E(");
      }
    }
  }

  @Test
  void anOversizedMessageIsRefusedByItsHeader() throws IOException {
    try (RawClient client = loggedIn()) {
      client.write(new byte[] {'Q', 0x7F, 0, 0, 0});
      assertThat(client.untilReady()).isEqualTo("E(08P01) .");
    }
  }

  @Test
  void aStatementOverTheLimitFailsAndItsSessionGoesOn() throws IOException {
    try (RawClient client = loggedIn()) {
      client.send('Q', new byte[PgServer.MAX_MESSAGE_BYTES + 1]);
      assertThat(client.untilReady()).isEqualTo("E(54000) Z(I)");
      client.send('P', new byte[PgServer.MAX_MESSAGE_BYTES + 1]).send('S');
      assertThat(client.untilReady()).isEqualTo("E(54000) Z(I)");
      assertThat(client.send('Q', "count 1").untilReady()).endsWith("C(SELECT 1) Z(I)");
    }
  }

  @Test
  void aSimpleQueryStopsAtItsFirstError() throws IOException {
    try (RawClient client = loggedIn()) {
      assertThat(client.send('Q', " ").untilReady()).isEqualTo("I Z(I)");
      assertThat(client.send('Q', "BEGIN; count 2; fail; count 1").untilReady())
          .isEqualTo("C(BEGIN) T D D C(SELECT 2) E(22012) Z(E)");
      assertThat(client.send('Q', new byte[] {(byte) 0xC0, 0}).untilReady())
          .isEqualTo("E(22021) Z(E)");
    }
  }

  @Test
  void aFailedImplicitCommitIsReportedBeforeTheClientMayGoOn() throws IOException {
    try (RawClient client = loggedIn()) {
      assertThat(client.send('Q', "doom").untilReady()).isEqualTo("E(40001) Z(I)");
      assertThat(client.extended("doom", 0).send('S').untilReady())
          .isEqualTo("1 2 C(doom) E(40001) Z(I)");
    }
  }

  @Test
  void aPipelineSkipsFromAnErrorToTheNextSync() throws IOException {
    try (RawClient client = loggedIn()) {
      client.extended("one", 0).extended("fail", 0).extended("two", 0).send('S');
      client.extended("", 0).send('S');

      assertThat(client.untilReady()).isEqualTo("1 2 C(one) 1 2 E(22012) Z(I)");
      assertThat(client.untilReady()).isEqualTo("1 2 I Z(I)");
    }
  }

  @Test
  void aPortalSuspendsAtItsLimitAndDiesWithItsTransaction() throws IOException {
    try (RawClient client = loggedIn()) {
      client.extended("count 3", 2).send('D', 'P', "").send('E', "", 2).send('E', "", 2).send('S');
      assertThat(client.untilReady()).isEqualTo("1 2 D D s T D C(SELECT 1) C(SELECT 0) Z(I)");
      assertThat(client.send('E', "", 0).send('S').untilReady()).isEqualTo("E(34000) Z(I)");
    }
  }

  @Test
  void aNamedStatementLastsUntilItIsClosed() throws IOException {
    try (RawClient client = loggedIn()) {
      client.send('P', "s", "x", NONE).send('D', 'S', "s").send('P', "s", "x", NONE).send('S');
      assertThat(client.untilReady()).isEqualTo("1 t n E(42P05) Z(I)");
      client.send('C', 'S', "s").send('C', 'S', "s").send('D', 'S', "s").send('S');
      assertThat(client.untilReady()).isEqualTo("3 3 E(26000) Z(I)");
    }
  }

  @Test
  void copyIgnoresSyncAndEndsOnEitherSidesError() throws IOException {
    byte[] row = "abc".getBytes(UTF_8);
    try (RawClient client = loggedIn()) {
      client.extended("load", 0).send('S').send('d', row).send('H').send('c').send('S');
      assertThat(client.untilReady()).isEqualTo("1 2 G C(COPY 3) Z(I)");

      client.send('Q', "load").send('d', row).send('f', "changed my mind");
      assertThat(client.untilReady()).isEqualTo("G E(57014) Z(I)");

      assertThat(client.send('Q', "load").send('d', '!').untilReady()).isEqualTo("G E(22P04) Z(I)");
      assertThat(client.send('d', row).send('c').send('Q', "next").untilReady())
          .isEqualTo("C(next) Z(I)");
    }
  }

  @Test
  void aStalledLoadHoldsItsClientBack() throws Exception {
    byte[] megabyte = new byte[1 << 20];
    AtomicInteger sent = new AtomicInteger();
    try (RawClient client = loggedIn();
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      client.send('Q', "stall");
      var sender =
          threads.submit(
              () -> {
                while (sent.incrementAndGet() <= 200) {
                  client.send('d', megabyte);
                }
                return client.send('c').untilReady();
              });
      long whileStalled = settled(sent::get);
      backend.unstall.complete(Done.DONE);

      assertThat(whileStalled).isLessThan(64);
      assertThat(sender.get()).isEqualTo("G C(COPY " + 200 * megabyte.length + ") Z(I)");
    }
  }

  @Test
  void aClientThatDoesNotReadHoldsItsQueryBackAndFreesItByLeaving() throws Exception {
    try (RawClient client = loggedIn()) {
      assertThat(client.send('Q', "count 1000000000").receive()).isEqualTo("T");
      assertThat(settled(backend.rowsMade::get)).isLessThan(4_000_000);
    }
    backend.sourceClosed.join();
    backend.closed.join();
  }

  @Test
  void randomMessagesNeverStopTheServer() throws IOException {
    long seed = System.nanoTime();
    System.out.println("seed " + seed);
    Random random = new Random(seed);
    try (RawClient client = loggedIn()) {
      for (int i = 0; i < 3000; i++) {
        byte[] body = new byte[random.nextInt(14)];
        for (int at = 0; at < body.length; at++) {
          body[at] = (byte) (random.nextInt(4) == 0 ? random.nextInt() : 0);
        }
        client.send("PPBBDECHdcf".charAt(random.nextInt(11)), body).send('S');
        assertThat(client.untilReady()).endsWith("Z(I)");
      }
    }
  }

  /** A counter's value once it has stopped rising. */
  private static long settled(LongSupplier counter) throws InterruptedException {
    long before;
    do {
      before = counter.getAsLong();
      Thread.sleep(200);
    } while (counter.getAsLong() != before);
    return before;
  }
}
