package io.isochron.torture.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** A count of rows and their checksum, as {@code docs/checksum.md} defines it. */
public record Checksum(long rows, BigInteger sum) {
  public static final Checksum EMPTY = new Checksum(0, BigInteger.ZERO);
  private static final BigInteger MODULUS = BigInteger.ONE.shiftLeft(128);

  public Checksum plus(String line) {
    return new Checksum(rows + 1, sum.add(hash(line)).mod(MODULUS));
  }

  public Checksum plus(Checksum other) {
    return new Checksum(rows + other.rows, sum.add(other.sum).mod(MODULUS));
  }

  public Checksum minus(String line) {
    return new Checksum(rows - 1, sum.subtract(hash(line)).mod(MODULUS));
  }

  public String line() {
    return "%d\t%032x".formatted(rows, sum);
  }

  private static BigInteger hash(String line) {
    return new BigInteger(1, sha256().digest(line.getBytes(UTF_8)), 0, 16);
  }

  public static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
