package io.isochron.pgwire;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.ongres.scram.common.ScramFunctions;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.SqlState;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The server's half of one SCRAM-SHA-256 login (RFC 5802, 7677). Messages are handled as ISO 8859-1
 * and kept as they came, because the proof signs their exact bytes.
 */
final class ScramExchange {
  private static final String PLAIN = "SCRAM-SHA-256";
  private static final String BOUND = "SCRAM-SHA-256-PLUS";
  private static final int NONCE_LENGTH = 24;

  /** PostgreSQL ignores the name in this message, and uses that of the startup packet. */
  private static final Pattern FIRST =
      Pattern.compile("(?<header>[^,]+,,)(?<bare>n=[^,]*,r=(?<nonce>[!-+\\--~]+)(,.*)?)");

  private static final Pattern LAST =
      Pattern.compile(
          "(?<signed>c=(?<binding>[^,]+),r=(?<nonce>[^,]+)(,.*)?),p=(?<proof>[A-Za-z0-9+/]{43}=)");

  private final ScramVerifier verifier;
  private final byte @Nullable [] certificateHash;
  private String nonce = "";
  private String binding = "";
  private String transcript = "";

  /** With the hash of the server's certificate, a client may bind its login to the TLS channel. */
  ScramExchange(ScramVerifier verifier, byte @Nullable [] certificateHash) {
    this.verifier = verifier;
    this.certificateHash = certificateHash;
  }

  ScramVerifier verifier() {
    return verifier;
  }

  List<String> mechanisms() {
    return certificateHash == null ? List.of(PLAIN) : List.of(BOUND, PLAIN);
  }

  boolean hasChallenged() {
    return !transcript.isEmpty();
  }

  /** Answers the client's first message. */
  byte[] challenge(String mechanism, byte[] message, SecureRandom random) {
    if (!mechanisms().contains(mechanism)) {
      throw SqlState.PROTOCOL_VIOLATION.error("client selected an invalid SASL mechanism");
    }
    Matcher first = match(FIRST, message);
    binding = expectedBinding(mechanism.equals(BOUND), first.group("header"));
    nonce = first.group("nonce") + ScramFunctions.nonce(NONCE_LENGTH, random);
    String challenge =
        "r=" + nonce + ",s=" + base64(verifier.salt()) + ",i=" + verifier.iterations();
    transcript = first.group("bare") + "," + challenge;
    return challenge.getBytes(ISO_8859_1);
  }

  private String expectedBinding(boolean bound, String header) {
    ByteSink expected = new ByteSink();
    expected.write(header.getBytes(ISO_8859_1));
    // "y" says that the client could bind and thinks we cannot. If we can, our offer was altered.
    boolean unbound = header.equals("n,,") || header.equals("y,,") && certificateHash == null;
    if (bound && header.equals("p=tls-server-end-point,,")) {
      expected.write(requireNonNull(certificateHash));
    } else if (bound || !unbound) {
      throw SqlState.INVALID_AUTHORIZATION.error("SCRAM channel binding negotiation error");
    }
    return base64(expected.toArray());
  }

  /** The server's signature, or empty if the client's last message proves nothing. */
  Optional<byte[]> verify(byte[] message) {
    Matcher last = match(LAST, message);
    String signed =
        new String((transcript + "," + last.group("signed")).getBytes(ISO_8859_1), UTF_8);
    byte[] proof = Base64.getDecoder().decode(last.group("proof"));
    if (!last.group("binding").equals(binding)
        || !last.group("nonce").equals(nonce)
        || !ScramFunctions.verifyClientProof(SCRAM_SHA_256, proof, verifier.storedKey(), signed)) {
      return Optional.empty();
    }
    byte[] signature = ScramFunctions.serverSignature(SCRAM_SHA_256, verifier.serverKey(), signed);
    return Optional.of(("v=" + base64(signature)).getBytes(ISO_8859_1));
  }

  private static Matcher match(Pattern pattern, byte[] message) {
    Matcher matcher = pattern.matcher(new String(message, ISO_8859_1));
    if (!matcher.matches()) {
      throw SqlState.PROTOCOL_VIOLATION.error("malformed SCRAM message");
    }
    return matcher;
  }

  private static String base64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }
}
