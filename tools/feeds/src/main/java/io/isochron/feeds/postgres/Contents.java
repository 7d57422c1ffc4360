package io.isochron.feeds.postgres;

import io.isochron.client.Sql;
import io.isochron.client.wire.WireConnection;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.SQLException;
import java.util.List;

/** How many rows there are, and their checksum as {@code docs/checksum.md} defines it. */
record Contents(long rows, BigInteger checksum) {
  static final Contents NONE = new Contents(0, BigInteger.ZERO);

  private static final BigInteger MODULUS = BigInteger.ONE.shiftLeft(128);

  /** Those of a table in the cluster. */
  static Contents of(WireConnection cluster, String table) throws SQLException {
    String columns = Sql.identifiers(Ledger.columns(cluster, table));
    List<String> sums =
        cluster.run("SELECT count(*), sys_checksum(%s) FROM %s".formatted(columns, table));
    return new Contents(Long.parseLong(sums.get(0)), new BigInteger(sums.get(1), 16));
  }

  Contents plus(Contents other) {
    return new Contents(rows + other.rows, checksum.add(other.checksum).mod(MODULUS));
  }

  @Override
  public String toString() {
    return "%s rows, checksum %032x".formatted(rows, checksum);
  }

  /** Adds up rows as the source prints them. One thread. */
  static final class Sum {
    private final MessageDigest sha256;
    private long rows;
    private long high;
    private long low;

    Sum() {
      try {
        sha256 = MessageDigest.getInstance("SHA-256");
      } catch (NoSuchAlgorithmException e) {
        throw new IllegalStateException(e);
      }
    }

    void add(byte[] line) {
      sha256.update(line, 0, line.length - "\n".length());
      ByteBuffer hash = ByteBuffer.wrap(sha256.digest());
      long added = hash.getLong(Long.BYTES);
      low += added;
      high += hash.getLong(0) + (Long.compareUnsigned(low, added) < 0 ? 1 : 0);
      rows++;
    }

    Contents result() {
      return new Contents(
          rows, new BigInteger(1, ByteBuffer.allocate(16).putLong(high).putLong(low).array()));
    }
  }
}
