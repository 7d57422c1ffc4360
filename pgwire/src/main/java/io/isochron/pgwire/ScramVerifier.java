package io.isochron.pgwire;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.StringPreparation;
import io.isochron.core.error.SqlState;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a server keeps of a password (RFC 5802): enough to check it, and not enough to log in. */
public record ScramVerifier(byte[] salt, int iterations, byte[] storedKey, byte[] serverKey) {
  private static final int SALT_BYTES = 16;

  /** PostgreSQL's default. */
  private static final int ITERATIONS = 4096;

  /** A client works through them all at each login. */
  private static final int MOST_ITERATIONS = 100_000;

  private static final String PREFIX = "SCRAM-SHA-256$";

  private static final Pattern TEXT =
      Pattern.compile(
          Pattern.quote(PREFIX)
              + "(\\d{1,9}):((?:[A-Za-z0-9+/]{4}){2,16}(?:[A-Za-z0-9+/]{3}=|[A-Za-z0-9+/]{2}==)?)"
              + "\\$([A-Za-z0-9+/]{43}=):([A-Za-z0-9+/]{43}=)");

  /** Derives a verifier under a new salt. The password must not be empty. */
  public static ScramVerifier of(String password) {
    byte[] salt = ScramFunctions.salt(SALT_BYTES, new SecureRandom());
    byte[] salted =
        ScramFunctions.saltedPassword(
            SCRAM_SHA_256,
            StringPreparation.POSTGRESQL_PREPARATION,
            password.toCharArray(),
            salt,
            ITERATIONS);
    return new ScramVerifier(
        salt,
        ITERATIONS,
        ScramFunctions.storedKey(SCRAM_SHA_256, ScramFunctions.clientKey(SCRAM_SHA_256, salted)),
        ScramFunctions.serverKey(SCRAM_SHA_256, salted));
  }

  /** Whether a client's password is meant as a verifier that the client has derived itself. */
  public static boolean isVerifier(String text) {
    return text.startsWith(PREFIX);
  }

  /** Reads what {@link #text} writes, which is also PostgreSQL's form. */
  public static ScramVerifier parse(String text) {
    Matcher parts = TEXT.matcher(text);
    int iterations = parts.matches() ? Integer.parseInt(parts.group(1)) : 0;
    if (iterations < ITERATIONS || iterations > MOST_ITERATIONS) {
      throw SqlState.INVALID_PARAMETER.error(
          "a password that begins with %s must be a verifier of %d to %d iterations"
              .formatted(PREFIX, ITERATIONS, MOST_ITERATIONS));
    }
    Base64.Decoder base64 = Base64.getDecoder();
    return new ScramVerifier(
        base64.decode(parts.group(2)),
        iterations,
        base64.decode(parts.group(3)),
        base64.decode(parts.group(4)));
  }

  public String text() {
    Base64.Encoder base64 = Base64.getEncoder();
    return "%s%d:%s$%s:%s"
        .formatted(
            PREFIX,
            iterations,
            base64.encodeToString(salt),
            base64.encodeToString(storedKey),
            base64.encodeToString(serverKey));
  }

  /**
   * A verifier that no password meets, with a steady salt, so that an unknown user looks like a
   * wrong password.
   */
  public static ScramVerifier decoy(String user, String secret) {
    byte[] key = ScramFunctions.hmac(SCRAM_SHA_256, secret.getBytes(UTF_8), "key".getBytes(UTF_8));
    byte[] salt = ScramFunctions.hmac(SCRAM_SHA_256, key, ("user " + user).getBytes(UTF_8));
    return new ScramVerifier(Arrays.copyOf(salt, SALT_BYTES), ITERATIONS, key, key);
  }
}
