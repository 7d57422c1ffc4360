package io.isochron.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NettyNetworkTest {
  private static final Duration LONG = Duration.ofMinutes(5);
  private static final Method<String, String> ECHO = text("echo", Lane.CONTROL);
  private static final Method<String, String> NEVER = text("never", Lane.CONTROL);
  private static final Method<String, String> LOOKUP = text("lookup", Lane.LOOKUP);
  private static final Method<String, String> THREAD = text("thread", Lane.BULK);
  private static final Method<byte[], byte[]> ROWS =
      Method.of("rows", Lane.BULK, byte[].class, byte[].class);

  private final List<NettyNetwork> networks = new ArrayList<>();
  private final CompletableFuture<Throwable> halted = new CompletableFuture<>();
  private final NettyNetwork server = network("secret");
  private final NettyNetwork client = network("secret");
  private final int port = serve(server, 0);
  private final String address = "127.0.0.1:" + port;

  private static Method<String, String> text(String name, Lane lane) {
    return Method.of(name, lane, String.class, String.class);
  }

  private NettyNetwork network(String secret) {
    return network(secret, 2);
  }

  private NettyNetwork network(String secret, int bulkThreads) {
    NettyNetwork network =
        new NettyNetwork(
            new Credentials("node", secret.getBytes(UTF_8), null),
            2,
            bulkThreads,
            halted::complete);
    networks.add(network);
    return network;
  }

  private static int serve(NettyNetwork network, int port) {
    network.serve(ECHO, CompletableFuture::completedFuture);
    network.serve(LOOKUP, CompletableFuture::completedFuture);
    network.serve(ROWS, rows -> CompletableFuture.supplyAsync(() -> rows));
    network.serve(NEVER, _ -> new CompletableFuture<>());
    network.serve(THREAD, _ -> completedFuture(Thread.currentThread().getName()));
    return network.listen(new Address("127.0.0.1", port));
  }

  private static IsochronException failure(CompletableFuture<?> call) {
    return catchThrowableOfType(IsochronException.class, () -> Futures.join(call));
  }

  private static ServerSocket silentServer() throws IOException {
    return new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  }

  @AfterEach
  void close() {
    networks.forEach(NettyNetwork::close);
  }

  @Test
  void eachCallGetsItsOwnReply() {
    var calls =
        IntStream.range(0, 10_000)
            .mapToObj(i -> client.call(address, LOOKUP, "k" + i, LONG))
            .toList();
    for (int i = 0; i < calls.size(); i++) {
      assertThat(calls.get(i).join()).isEqualTo("k" + i);
    }
    assertThat(server.call(address, ECHO, "myself", LONG).join()).isEqualTo("myself");
    assertThat(halted).isNotDone();
  }

  @Test
  void messagesOfEverySizeArriveWhole() {
    long seed = System.nanoTime();
    System.out.println("seed " + seed);
    Random random = new Random(seed);
    List<CompletableFuture<Boolean>> calls = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      byte[] rows = new byte[i == 0 ? 20 << 20 : random.nextInt(1 << random.nextInt(22))];
      random.nextBytes(rows);
      calls.add(
          client.call(address, ROWS, rows, LONG).thenApply(back -> Arrays.equals(back, rows)));
    }
    assertThat(calls).allMatch(CompletableFuture::join);
    assertThat(
            failure(client.call(address, ROWS, new byte[Method.MAX_MESSAGE_BYTES], LONG)).state())
        .isEqualTo(SqlState.LIMIT_EXCEEDED);
  }

  record Lent(List<byte[]> arrays, String last) implements LendsArrays {}

  @Test
  void arraysThatAreLentArriveInTheirPlacesAndCountTowardTheLimit() {
    Method<Lent, Lent> echo = Method.of("lent", Lane.BULK, Lent.class, Lent.class);
    server.serve(echo, CompletableFuture::completedFuture);
    Random random = new Random(1);
    for (int count = 0; count < 30; count++) {
      List<byte[]> arrays =
          random.ints(count, 0, 21).mapToObj(bits -> new byte[random.nextInt(1 << bits)]).toList();
      arrays.forEach(random::nextBytes);
      Lent back = client.call(address, echo, new Lent(arrays, "end"), LONG).join();
      assertThat(Arrays.deepEquals(back.arrays.toArray(), arrays.toArray())).isTrue();
      assertThat(back.last).isEqualTo("end");
    }
    Lent large = new Lent(List.of(new byte[Method.MAX_MESSAGE_BYTES]), "");
    assertThat(failure(client.call(address, echo, large, LONG)).state())
        .isEqualTo(SqlState.LIMIT_EXCEEDED);
  }

  @Test
  void rowsAreServedOnTheirOwnThreads() {
    assertThat(client.call(address, THREAD, "", LONG).join()).startsWith("bulk");
  }

  @Test
  void aLookupNeverLeavesItsEventLoop() {
    for (var loop : client.lookupLoops().group()) {
      var stayed =
          completedFuture("")
              .thenComposeAsync(
                  key -> client.call(address, LOOKUP, key, LONG).thenApply(_ -> loop.inEventLoop()),
                  loop);
      assertThat(stayed.join()).isTrue();
    }
  }

  @Test
  void aStalledLoopHoldsUpOnlyItsOwnConnection() {
    CompletableFuture<String> stalled = new CompletableFuture<>();
    CompletableFuture<String> released = new CompletableFuture<>();
    server.serve(
        LOOKUP, key -> completedFuture(stalled.complete(key) ? released.join() : "at once"));
    List<CompletableFuture<String>> replies = new ArrayList<>();
    for (var loop : client.lookupLoops().group()) {
      replies.add(
          completedFuture("").thenComposeAsync(it -> client.call(address, LOOKUP, it, LONG), loop));
      stalled.join();
    }

    try {
      assertThat(replies.getLast().join()).isEqualTo("at once");
    } finally {
      released.complete("late");
    }
    assertThat(replies.getFirst().join()).isEqualTo("late");
  }

  @Test
  void anExpectedErrorReachesTheCallerAndAnyOtherHaltsTheNode() {
    server.serve(ECHO, why -> CompletableFuture.failedFuture(SqlState.TABLE_BUSY.error(why)));
    assertThat(failure(client.call(address, ECHO, "held", LONG)))
        .hasMessage("held")
        .matches(error -> error.state() == SqlState.TABLE_BUSY);
    assertThat(halted).isNotDone();

    server.serve(ECHO, bug -> CompletableFuture.failedFuture(new IllegalStateException(bug)));
    var _ = client.call(address, ECHO, "bug", LONG);
    assertThat(halted.join()).hasMessage("bug");
  }

  @Test
  void anUnknownMethodOrVersionIsRefused() {
    assertThat(failure(client.call(address, text("other", Lane.CONTROL), "", LONG)).state())
        .isEqualTo(SqlState.NODE_UNREACHABLE);
    var newer = new Method<>("echo", 2, Lane.CONTROL, ECHO.request(), ECHO.reply());
    assertThat(failure(client.call(address, newer, "", LONG)))
        .hasMessageContaining("not version 2");
  }

  @Test
  void aCallWithinOneEraIsNotAnsweredInAnother() {
    Network same = server.enter(7);
    assertThat(same.call(address, LOOKUP, "rows", LONG).join()).isEqualTo("rows");
    assertThat(failure(client.enter(8).call(address, LOOKUP, "rows", LONG)).state())
        .isEqualTo(SqlState.NODE_UNREACHABLE);
    assertThat(client.call(address, ECHO, "of no era", LONG).join()).isEqualTo("of no era");
  }

  @Test
  void aNodeWithNoAddressIsUnreachable() {
    assertThat(failure(client.call("", ECHO, "", LONG)).state())
        .isEqualTo(SqlState.NODE_UNREACHABLE);
  }

  @Test
  void aCallTimesOutWithoutDisturbingOthers() {
    var patient = client.call(address, NEVER, "", LONG);
    assertThat(failure(client.call(address, NEVER, "", Duration.ofMillis(20))))
        .hasMessageContaining("no reply in time");
    assertThat(client.call(address, ECHO, "on", LONG).join()).isEqualTo("on");
    assertThat(patient).isNotDone();
  }

  @Test
  void aDeadPeerFailsItsCallsAndIsFoundAgain() {
    var pending = client.call(address, NEVER, "", LONG);
    client.call(address, ECHO, "", LONG).join();
    server.close();
    assertThat(failure(pending).state()).isEqualTo(SqlState.NODE_UNREACHABLE);
    assertThat(failure(client.call(address, LOOKUP, "", LONG)).state())
        .isEqualTo(SqlState.NODE_UNREACHABLE);

    serve(network("secret"), port);
    String reply = "";
    while (reply.isEmpty()) {
      reply = client.call(address, ECHO, "back", LONG).exceptionally(_ -> "").join();
    }
    assertThat(reply).isEqualTo("back");
  }

  @Test
  void aSilentPeerIsGivenUpButASlowHandlerIsNot() throws IOException {
    var slow = client.call(address, NEVER, "", LONG);
    client.call(address, ECHO, "", LONG).join();
    try (ServerSocket silent = silentServer()) {
      assertThat(failure(client.call("127.0.0.1:" + silent.getLocalPort(), ECHO, "", LONG)))
          .hasMessageContaining("silent");
    }
    assertThat(slow).isNotDone();
  }

  @Test
  void callsToAPausedPeerFailRatherThanPileUp() throws IOException {
    try (ServerSocket silent = silentServer()) {
      NettyNetwork caller = network("secret", 1);
      String paused = "127.0.0.1:" + silent.getLocalPort();
      byte[] rows = new byte[16 << 20];
      // In one task of the only bulk loop, so that no tick finds the peer silent in between.
      List<CompletableFuture<byte[]>> calls =
          CompletableFuture.supplyAsync(
                  () ->
                      Stream.generate(() -> caller.call(paused, ROWS, rows, LONG))
                          .limit(20)
                          .toList(),
                  caller.bulkLoops())
              .join();
      assertThat(failure(calls.getLast())).hasMessageContaining("too much is already waiting");
    }
  }

  @Test
  void aNodeWithAnotherSecretIsRefused() {
    assertThat(failure(network("other").call(address, ECHO, "", LONG)))
        .hasMessageContaining("same cluster secret");
  }

  @Test
  void aNodeOfAnotherClusterIsRefusedEvenOnAnOpenConnection() {
    client.belongTo(new UUID(0, 1));
    assertThat(client.call(address, ECHO, "yet", LONG).join()).isEqualTo("yet");
    server.belongTo(new UUID(0, 2));
    assertThat(failure(client.call(address, ECHO, "", LONG)))
        .hasMessageContaining("different clusters");
    assertThat(failure(client.call(address, LOOKUP, "", LONG)))
        .hasMessageContaining("different clusters");
  }

  @Test
  void badInputBeforeTheHandshakeClosesTheConnection() throws IOException {
    byte[] huge = new byte[Frame.HEADER_BYTES];
    Bytes.setInt(huge, 0, 1 << 20);
    assertThat(answerTo(huge)).isEmpty();

    byte[] flipped =
        new Handshake.Hello("a", Lane.CONTROL, null, Handshake.nonce())
            .toFrame(Format.CURRENT)
            .bytes()
            .toArray();
    flipped[flipped.length - 1] ^= 1;
    assertThat(answerTo(flipped)).isEmpty();

    Frame newer = new Frame(Frame.Kind.HELLO);
    newer.bytes().writeString("isochron-rpc");
    newer.bytes().writeUnsigned(Format.CURRENT + 1);
    newer.bytes().writeUnsigned(Format.CURRENT + 2);
    assertThat(answerTo(newer.finish().bytes().toArray()))
        .contains("speaks versions " + (Format.CURRENT + 1));
    assertThat(answerTo(new Frame(Frame.Kind.REQUEST).finish().bytes().toArray()))
        .contains("out of turn");
    assertThat(halted).isNotDone();
  }

  @Test
  void damagedFramesWithGoodChecksumsNeverStopANode() throws IOException {
    long seed = System.nanoTime();
    System.out.println("seed " + seed);
    Random random = new Random(seed);
    for (int i = 0; i < 1000; i++) {
      Frame frame =
          new Handshake.Hello("a", Lane.BULK, UUID.randomUUID(), Handshake.nonce())
              .toFrame(Format.CURRENT);
      ByteSink bytes = frame.bytes();
      bytes.truncate(
          random.nextBoolean() ? bytes.size() : random.nextInt(Frame.HEADER_BYTES, bytes.size()));
      for (int edit = random.nextInt(4); edit > 0 && bytes.size() > Frame.HEADER_BYTES; edit--) {
        bytes.array()[random.nextInt(Frame.HEADER_BYTES, bytes.size())] = (byte) random.nextInt();
      }
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
        socket.getOutputStream().write(frame.finish().bytes().toArray());
        socket.shutdownOutput();
        socket.getInputStream().readAllBytes();
      }
      assertThat(halted).isNotDone();
    }
  }

  private String answerTo(byte[] bytes) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write(bytes);
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  @Test
  void aReplyThatIsArrivingOverASlowLinkIsNotLate() throws Exception {
    client.awaitArrivingReplies();
    Duration limit = Duration.ofSeconds(3);
    byte[] rows = new byte[50_000];
    new Random(1).nextBytes(rows);
    try (ServerSocket proxy = silentServer()) {
      var reply = client.call("127.0.0.1:" + proxy.getLocalPort(), ROWS, rows, limit);
      try (Socket caller = proxy.accept();
          Socket called = new Socket(InetAddress.getLoopbackAddress(), port)) {
        Thread.startVirtualThread(
            new FutureTask<>(() -> caller.getInputStream().transferTo(called.getOutputStream())));
        byte[] some = new byte[rows.length / 50];
        while (!reply.isDone()) {
          if (called.getInputStream().available() > 0) {
            caller.getOutputStream().write(some, 0, called.getInputStream().read(some));
          }
          Thread.sleep(limit.dividedBy(40));
        }
      }
      assertThat(reply.join()).isEqualTo(rows);
    }
    assertThat(failure(client.call(address, NEVER, "", Duration.ofMillis(100))))
        .hasMessageContaining("no reply in time");
  }
}
