package io.isochron.client.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.client.ConnectionSettings;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.rpc.Address;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Whatever a server answers, the loader's client gives a result or an SQLSTATE. */
@Timeout(120)
class WireFuzzTest {
  private static final long SEED = Long.getLong("seed", System.nanoTime());
  private static final int ROUNDS = Integer.getInteger("rounds", 2000);

  private final Random random = new Random(SEED);

  private static byte[] message(char type, String body) {
    byte[] bytes = body.getBytes(UTF_8);
    return ByteBuffer.allocate(5 + bytes.length)
        .put((byte) type)
        .putInt(4 + bytes.length)
        .put(bytes)
        .array();
  }

  /** Mostly with a length that fits, so that the damage is met by what reads the body. */
  private byte[] damaged(char type, String body) {
    byte[] bytes =
        message(
            type, random.nextInt(4) == 0 ? body.substring(0, random.nextInt(body.length())) : body);
    for (int edits = random.nextInt(3); edits > 0; edits--) {
      bytes[random.nextInt(bytes.length)] =
          (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(128));
    }
    return bytes;
  }

  private byte[] anyAnswer() {
    return switch (random.nextInt(7)) {
      case 0 -> damaged('D', "\0\2\0\0\0\3abc\0\0\0\0");
      case 1 -> damaged('T', "\0\1id\0\0\0\0\0\0\0\0\0\4\023\0\0\0\0\0\11\0\0");
      case 2 -> damaged('S', "stream_order\00012\0");
      case 3 -> damaged('E', "C22P02\0Mbad\0WCOPY t, line 7, column n\0\0");
      case 4 -> damaged('d', "1,2\n");
      case 5 -> damaged('G', "\0\0\0");
      default -> damaged('Z', "I");
    };
  }

  private static ServerSocketChannel listen() throws IOException {
    return ServerSocketChannel.open()
        .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
  }

  @Test
  void damagedAnswersGiveAResultOrAnSqlState() throws IOException {
    System.out.println("seed " + SEED);
    try (ServerSocketChannel listener = listen()) {
      for (int round = 0; round < ROUNDS; round++) {
        try (SocketChannel near = SocketChannel.open(listener.getLocalAddress());
            SocketChannel far = listener.accept();
            WireConnection client =
                new WireConnection(new Address("server", 1), near, new Messages(near))) {
          for (int i = 0; i < 4; i++) {
            far.write(ByteBuffer.wrap(anyAnswer()));
          }
          far.shutdownOutput();
          switch (round % 4) {
            case 0 -> client.run("q");
            case 1 -> client.describe("q");
            case 2 -> client.beginCopy("q");
            default -> client.copyOut("q", _ -> {});
          }
        } catch (ServerError e) {
          assertThat(e.line("t")).isNotNegative();
        } catch (SQLException e) {
          assertThat(e.getSQLState()).isEqualTo(SqlState.NODE_UNREACHABLE.code());
        } catch (IsochronException e) {
          assertThat(e.state()).isNotEqualTo(SqlState.INTERNAL);
        }
      }
    }
  }

  @Test
  void aServerThatDoesNotKnowThePasswordIsNeverTrusted() throws Exception {
    System.out.println("seed " + SEED);
    try (ServerSocketChannel listener = listen();
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      InetSocketAddress bound = (InetSocketAddress) listener.getLocalAddress();
      Address address = new Address(bound.getAddress().getHostAddress(), bound.getPort());
      Login login =
          new Login(
              ConnectionSettings.of(
                  Map.of("PGUSER", "ada", "PGPASSWORD", "secret", "PGSSLMODE", "disable")));
      for (int round = 0; round < ROUNDS / 4; round++) {
        Future<WireConnection> opening =
            threads.submit(() -> WireConnection.open(address, login, Duration.ZERO));
        try (SocketChannel far = listener.accept()) {
          DataInputStream in = new DataInputStream(far.socket().getInputStream());
          OutputStream out = far.socket().getOutputStream();
          in.readNBytes(in.readInt() - 4);
          out.write(message('R', "\0\0\0\12SCRAM-SHA-256\0\0"));
          in.skipNBytes(1);
          String first = new String(in.readNBytes(in.readInt() - 4), UTF_8);
          String nonce = first.substring(first.indexOf("r="));
          byte[] challenge = damaged('R', "\0\0\0\13" + nonce + "x,s=c2FsdHNhbHRzYWx0c2FsdA==,i=2");
          byte[] proof = damaged('R', "\0\0\0\14v=AAAA");
          out.write(
              ByteBuffer.allocate(challenge.length + proof.length)
                  .put(challenge)
                  .put(proof)
                  .array());
          far.shutdownOutput();
          assertThatThrownBy(opening::get)
              .cause()
              .isInstanceOfAny(SQLException.class, IsochronException.class);
        }
      }
    }
  }
}
