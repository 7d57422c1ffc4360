package io.isochron.loader.load;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.StringPreparation;
import io.isochron.core.error.SqlState;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;

/** Logs clients in on a loopback port, and answers their statements as a test says. */
final class ScriptedGateway implements AutoCloseable {
  static final String PASSWORD = "secret";
  private static final int PROBE_BYTES = 4;

  /** What becomes of a statement. */
  sealed interface Reply {}

  record Done() implements Reply {}

  record Refusal(SqlState state) implements Reply {}

  record HangUp() implements Reply {}

  /** It is still running when the client leaves. */
  record Never() implements Reply {}

  final List<String> statements = new CopyOnWriteArrayList<>();
  volatile Function<String, Reply> script = _ -> new Done();
  volatile boolean ignoresProbes;
  private final ServerSocket port = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

  ScriptedGateway() throws IOException {
    Thread.ofPlatform().daemon().start(this::accept);
  }

  int port() {
    return port.getLocalPort();
  }

  private void accept() {
    try {
      while (true) {
        Socket client = port.accept();
        Thread.ofPlatform().daemon().start(() -> serve(client));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void serve(Socket client) {
    try (client) {
      DataInputStream in = new DataInputStream(client.getInputStream());
      OutputStream out = client.getOutputStream();
      if (in.readNBytes(in.readInt() - Integer.BYTES).length == PROBE_BYTES) {
        if (!ignoresProbes) {
          out.write('N');
        }
        var _ = in.read();
        return;
      }
      logIn(in, out);
      while (true) {
        String statement = receive(in);
        statements.add(statement);
        switch (script.apply(statement)) {
          case Done _ -> send(out, 'Z', "I");
          case Refusal(SqlState state) ->
              send(out, 'E', "SERROR\0C" + state.code() + "\0Mrefused\0\0");
          case Never _ -> {}
          case HangUp _ -> {
            return;
          }
        }
      }
    } catch (IOException gone) {
      // The client has left.
    }
  }

  private static void logIn(DataInputStream in, OutputStream out) throws IOException {
    send(out, 'R', "\0\0\0\nSCRAM-SHA-256\0\0");
    String opening = receive(in);
    String first = opening.substring(opening.indexOf("n=,r="));
    String challenge = first.substring("n=,".length()) + "x,s=AAAA,i=1";
    send(out, 'R', "\0\0\0\13" + challenge);
    String signed = first + "," + challenge + "," + receive(in).replaceAll(",p=.*", "");
    byte[] salted =
        ScramFunctions.saltedPassword(
            SCRAM_SHA_256,
            StringPreparation.POSTGRESQL_PREPARATION,
            PASSWORD.toCharArray(),
            new byte[3],
            1);
    byte[] signature =
        ScramFunctions.serverSignature(
            SCRAM_SHA_256, ScramFunctions.serverKey(SCRAM_SHA_256, salted), signed);
    send(out, 'R', "\0\0\0\fv=" + Base64.getEncoder().encodeToString(signature));
    send(out, 'R', "\0\0\0\0");
    send(out, 'Z', "I");
  }

  private static String receive(DataInputStream in) throws IOException {
    var _ = in.readByte();
    return new String(in.readNBytes(in.readInt() - Integer.BYTES), UTF_8);
  }

  private static void send(OutputStream out, char type, String body) throws IOException {
    byte[] bytes = body.getBytes(UTF_8);
    out.write(
        ByteBuffer.allocate(1 + Integer.BYTES + bytes.length)
            .put((byte) type)
            .putInt(Integer.BYTES + bytes.length)
            .put(bytes)
            .array());
  }

  @Override
  public void close() throws IOException {
    port.close();
  }
}
