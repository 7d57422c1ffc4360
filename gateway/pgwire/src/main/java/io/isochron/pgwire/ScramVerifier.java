package io.isochron.pgwire;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.StringPreparation;
import com.ongres.stringprep.Tables;
import io.isochron.core.error.SqlState;
import java.security.SecureRandom;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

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

  /** Derives a verifier under a new salt. */
  public static ScramVerifier of(String password) {
    return of(password, ScramFunctions.salt(SALT_BYTES, new SecureRandom()));
  }

  public static ScramVerifier of(String password, byte[] salt) {
    if (password.codePoints().allMatch(Tables::mapToNothing)) {
      throw SqlState.INVALID_PARAMETER.error(
          "the password has only invisible characters, which clients leave out; choose another");
    }
    if (!asLibpqSends(password)
        .equals(
            new String(
                StringPreparation.POSTGRESQL_PREPARATION.normalize(password.toCharArray())))) {
      throw SqlState.INVALID_PARAMETER.error(
          "the password has a rare or invisible character on which clients disagree, so some could not log in; choose another");
    }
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

  /** SASLprep as libpq does it, which looks for forbidden characters before it normalizes. */
  private static String asLibpqSends(String password) {
    int[] mapped =
        password
            .codePoints()
            .map(it -> Tables.prohibitionNonAsciiSpace(it) ? ' ' : it)
            .filter(it -> !Tables.mapToNothing(it))
            .toArray();
    boolean mixesDirections =
        IntStream.of(mapped).anyMatch(Tables::bidirectionalPropertyRorAL)
            && (IntStream.of(mapped).anyMatch(Tables::bidirectionalPropertyL)
                || !Tables.bidirectionalPropertyRorAL(mapped[0])
                || !Tables.bidirectionalPropertyRorAL(mapped[mapped.length - 1]));
    return mixesDirections || IntStream.of(mapped).anyMatch(ScramVerifier::isForbidden)
        ? password
        : Normalizer.normalize(new String(mapped, 0, mapped.length), Normalizer.Form.NFKC);
  }

  private static boolean isForbidden(int character) {
    return Tables.unassignedCodePoints(character)
        || Tables.prohibitionAsciiControl(character)
        || Tables.prohibitionNonAsciiControl(character)
        || Tables.prohibitionPrivateUse(character)
        || Tables.prohibitionNonCharacterCodePoints(character)
        || Tables.prohibitionSurrogateCodes(character)
        || Tables.prohibitionInappropriatePlainText(character)
        || Tables.prohibitionInappropriateCanonicalRepresentation(character)
        || Tables.prohibitionChangeDisplayProperties(character)
        || Tables.prohibitionTaggingCharacters(character);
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
