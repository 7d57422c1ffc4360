package io.isochron.client.wire;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ServerFirstMessage;
import com.ongres.scram.common.StringPreparation;
import com.ongres.scram.common.exception.ScramParseException;
import io.isochron.client.ConnectionSettings;
import io.isochron.core.error.SqlState;
import io.isochron.rpc.Address;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.security.SecureRandom;
import java.sql.SQLException;
import java.util.Base64;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLSocket;
import org.postgresql.jdbc.SslMode;
import org.postgresql.ssl.LibPQFactory;
import org.postgresql.ssl.PGjdbcHostnameVerifier;

/**
 * Logs connections in, with TLS as pgJDBC would set it up, and SCRAM. The password is stretched
 * once for all of them. Thread-safe.
 */
public final class Login {
  private static final int PROTOCOL_3 = 3 << 16;
  private static final int TLS_REQUEST = 80_877_103;
  private static final int NONCE_BYTES = 18;
  private static final int MOST_ITERATIONS = 100_000;
  private static final int AUTHENTICATED = 0;
  private static final int SASL = 10;
  private static final int SASL_CONTINUE = 11;
  private static final int SASL_FINAL = 12;

  private final Properties properties;
  private final String database;
  private final Map<String, byte[]> stretched = new ConcurrentHashMap<>();

  public Login(ConnectionSettings settings) {
    properties = settings.jdbcProperties();
    database = settings.database();
    if (properties.getProperty("sslmode", "").matches("require|verify-.*")) {
      TlsWarmUp.start();
    }
  }

  Messages perform(SocketChannel channel, Address gateway) throws IOException, SQLException {
    Messages messages = secure(channel, gateway);
    byte[] parameters =
        String.join(
                "\0",
                "user",
                properties.getProperty("user"),
                "database",
                database,
                "application_name",
                "isochron",
                "options",
                properties.getProperty("options", ""),
                "\0")
            .getBytes(UTF_8);
    int length = 2 * Integer.BYTES + parameters.length;
    messages.write(
        ByteBuffer.allocate(length).putInt(length).putInt(PROTOCOL_3).put(parameters).flip());
    prove(messages);
    while (messages.receive() != 'Z') {}
    return messages;
  }

  private Messages secure(SocketChannel channel, Address gateway) throws IOException, SQLException {
    Socket plain = channel.socket();
    SslMode mode = SslMode.of(properties);
    if (mode == SslMode.DISABLE) {
      return new Messages(channel);
    }
    plain.getOutputStream().write(ByteBuffer.allocate(8).putInt(8).putInt(TLS_REQUEST).array());
    int answer = plain.getInputStream().read();
    if (answer == 'N' && !mode.requireEncryption()) {
      return new Messages(channel);
    }
    if (answer != 'S') {
      throw new IOException(
          answer == 'N'
              ? "it offers no TLS, which PGSSLMODE asks for"
              : "it refused the connection");
    }
    RecordBatches under = new RecordBatches(channel);
    SSLSocket tls =
        (SSLSocket)
            new LibPQFactory(properties).createSocket(under, gateway.host(), gateway.port(), true);
    tls.startHandshake();
    if (mode.verifyPeerName()
        && !PGjdbcHostnameVerifier.INSTANCE.verify(gateway.host(), tls.getSession())) {
      throw new IOException("its certificate is for another host");
    }
    return new Messages(channel, tls, under);
  }

  /** RFC 5802. Each side proves that it knows the password. */
  private void prove(Messages messages) throws IOException, SQLException {
    byte[] random = new byte[NONCE_BYTES];
    new SecureRandom().nextBytes(random);
    String nonce = base64(random);
    String first = "n=,r=" + nonce;
    byte[] mechanism = "SCRAM-SHA-256\0".getBytes(UTF_8);
    byte[] opening = ("n,," + first).getBytes(UTF_8);
    expect(messages, SASL);
    messages.send(
        'p',
        ByteBuffer.allocate(mechanism.length + Integer.BYTES + opening.length)
            .put(mechanism)
            .putInt(opening.length)
            .put(opening)
            .array());

    String challenge = expect(messages, SASL_CONTINUE);
    // The library's parser fails an assertion on an attribute that has no value.
    if (!challenge.matches("r=[^,]+,s=[^,]+,i=[0-9]+")) {
      throw SqlState.PROTOCOL_VIOLATION.error("the server's SCRAM challenge is malformed");
    }
    ServerFirstMessage parsed;
    byte[] salted;
    try {
      parsed = ServerFirstMessage.parseFrom(challenge, nonce);
      salted =
          stretched.computeIfAbsent(
              parsed.getSalt() + " " + parsed.getIterationCount(), _ -> stretch(parsed));
    } catch (ScramParseException | IllegalArgumentException e) {
      throw SqlState.PROTOCOL_VIOLATION.error("the server's SCRAM challenge is malformed", e);
    }

    String last = "c=biws,r=" + parsed.getNonce(); // "biws" is "n,," in Base64.
    String signed = first + "," + challenge + "," + last;
    byte[] key = ScramFunctions.clientKey(SCRAM_SHA_256, salted);
    byte[] proof =
        ScramFunctions.clientProof(
            key,
            ScramFunctions.clientSignature(
                SCRAM_SHA_256, ScramFunctions.storedKey(SCRAM_SHA_256, key), signed));
    messages.send('p', (last + ",p=" + base64(proof)).getBytes(UTF_8));

    String due =
        "v="
            + base64(
                ScramFunctions.serverSignature(
                    SCRAM_SHA_256, ScramFunctions.serverKey(SCRAM_SHA_256, salted), signed));
    if (!expect(messages, SASL_FINAL).equals(due)) {
      throw SqlState.INVALID_AUTHORIZATION.error(
          "the server does not know the password; check PGHOST and PGPORT");
    }
    expect(messages, AUTHENTICATED);
  }

  private byte[] stretch(ServerFirstMessage challenge) {
    String password = properties.getProperty("password", "");
    if (password.isEmpty()) {
      throw SqlState.INVALID_PASSWORD.error("no password is given; use --dir, or set PGPASSWORD");
    }
    if (challenge.getIterationCount() > MOST_ITERATIONS) {
      throw SqlState.PROTOCOL_VIOLATION.error("the server asks for too many SCRAM iterations");
    }
    return ScramFunctions.saltedPassword(
        SCRAM_SHA_256,
        StringPreparation.POSTGRESQL_PREPARATION,
        password.toCharArray(),
        Base64.getDecoder().decode(challenge.getSalt()),
        challenge.getIterationCount());
  }

  private static String expect(Messages messages, int step) throws IOException, SQLException {
    if (messages.receive() != 'R' || messages.next(Integer.BYTES).getInt() != step) {
      throw SqlState.PROTOCOL_VIOLATION.error("the server does not log in with SCRAM-SHA-256");
    }
    return messages.string(messages.content().remaining());
  }

  private static String base64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }
}
