package io.isochron.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.StringJoiner;

/** Sends single messages, to check the sequences that the specification gives. */
final class RawClient implements AutoCloseable {
  static final int VERSION = 3 << 16;

  private final Socket socket;
  private final DataInputStream in;
  private byte[] last = {};

  RawClient(PgServer server) throws IOException {
    this(server.address());
  }

  RawClient(InetSocketAddress address) throws IOException {
    socket = new Socket(address.getAddress(), address.getPort());
    socket.setTcpNoDelay(true);
    in = new DataInputStream(socket.getInputStream());
  }

  RawClient logIn() throws IOException {
    send(Message.UNTYPED, VERSION, "user", FakeBackend.USER, "");
    assertThat(receive()).isEqualTo("R");
    byte[] first = "n,,n=,r=abc".getBytes(UTF_8);
    send('p', "SCRAM-SHA-256", first.length, first);
    assertThat(receive()).isEqualTo("R");
    String challenge = new String(last, 4, last.length - 4, UTF_8);
    String[] parts = challenge.split(",", -1);
    ScramMechanism sha = ScramMechanism.SCRAM_SHA_256;
    byte[] salted =
        ScramFunctions.saltedPassword(
            sha,
            StringPreparation.NO_PREPARATION,
            FakeBackend.PASSWORD.toCharArray(),
            Base64.getDecoder().decode(parts[1].substring(2)),
            Integer.parseInt(parts[2].substring(2)));
    byte[] key = ScramFunctions.clientKey(sha, salted);
    String signed = "c=biws," + parts[0];
    byte[] signature =
        ScramFunctions.clientSignature(
            sha, ScramFunctions.storedKey(sha, key), "n=,r=abc," + challenge + "," + signed);
    String proof = Base64.getEncoder().encodeToString(ScramFunctions.clientProof(key, signature));
    send('p', (signed + ",p=" + proof).getBytes(UTF_8));
    assertThat(untilReady()).endsWith("Z(I)");
    return this;
  }

  /** Strings get their ending zero; a character is one byte. */
  RawClient send(char type, Object... fields) throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    DataOutputStream out = new DataOutputStream(body);
    for (Object field : fields) {
      switch (field) {
        case String text -> out.write((text + "\0").getBytes(UTF_8));
        case Integer number -> out.writeInt(number);
        case Short number -> out.writeShort(number);
        case Character letter -> out.write(letter);
        default -> out.write((byte[]) field);
      }
    }
    ByteBuffer frame = ByteBuffer.allocate(body.size() + (type == Message.UNTYPED ? 4 : 5));
    if (type != Message.UNTYPED) {
      frame.put((byte) type);
    }
    return write(frame.putInt(body.size() + 4).put(body.toByteArray()).array());
  }

  RawClient write(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
    return this;
  }

  /** Parse, Bind and Execute of the unnamed statement and portal. */
  RawClient extended(String sql, int maxRows) throws IOException {
    short none = 0;
    return send('P', "", sql, none).send('B', "", "", none, none, none).send('E', "", maxRows);
  }

  int readByte() throws IOException {
    return in.read();
  }

  byte[] lastBody() {
    return last;
  }

  /** The next message's type, with an error's code, a tag or a status; "." at the end. */
  String receive() throws IOException {
    int type = in.read();
    if (type < 0) {
      return ".";
    }
    last = in.readNBytes(in.readInt() - 4);
    String text = new String(last, UTF_8);
    return switch (type) {
      case 'E' -> "E(" + text.substring(text.indexOf("\0C") + 2).substring(0, 5) + ")";
      case 'C', 'Z' -> (char) type + "(" + text.replace("\0", "") + ")";
      default -> Character.toString(type);
    };
  }

  String untilReady() throws IOException {
    StringJoiner all = new StringJoiner(" ");
    for (String next = ""; !next.startsWith("Z") && !next.equals("."); all.add(next)) {
      next = receive();
    }
    return all.toString();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
