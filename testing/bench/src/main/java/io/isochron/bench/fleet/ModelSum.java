package io.isochron.bench.fleet;

import io.isochron.cli.kestrel.Csv;
import io.isochron.cli.kestrel.Workload;
import io.isochron.torture.history.Checksum;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/**
 * By how much some lines of a version change the table's {@link Checksum}. These add up, in any
 * order, to the checksum of the last version, so no row need be kept.
 */
final class ModelSum {
  private final MessageDigest sha256 = Checksum.sha256();
  private final Csv row = new Csv();
  private final ByteBuffer line = ByteBuffer.allocate(1 << 14);

  /** The digests' four 32-bit words are summed apart, and carried only at the end. */
  private final long[] words = new long[4];

  private long rows;

  private ModelSum() {}

  /** There must be fewer than 2^31 lines. */
  static Checksum of(Workload workload, int version, Lines lines) {
    ModelSum sum = new ModelSum();
    for (long line = lines.from(); line < lines.to(); line++) {
      long id = workload.idOnLine(version, line);
      sum.count(workload, id, version, 1);
      if (version > 0) {
        sum.count(workload, id, version - 1, -1);
      }
    }
    BigInteger total = BigInteger.ZERO;
    for (long word : sum.words) {
      total = total.shiftLeft(Integer.SIZE).add(BigInteger.valueOf(word));
    }
    return Checksum.EMPTY.plus(new Checksum(sum.rows, total));
  }

  private void count(Workload workload, long id, int version, int sign) {
    if (workload.row(id, version, row)) {
      sha256.update(asCopyText());
      ByteBuffer digest = ByteBuffer.wrap(sha256.digest());
      for (int word = 0; word < words.length; word++) {
        words[word] += sign * Integer.toUnsignedLong(digest.getInt());
      }
      rows += sign;
    }
  }

  /** No generated value needs quoting or escaping, and an empty one is NULL. */
  private ByteBuffer asCopyText() {
    line.clear();
    byte[] csv = row.bytes();
    for (int at = 0; at < row.length(); at++) {
      if (csv[at] != ',') {
        line.put(csv[at]);
      } else if (at + 1 < row.length() && csv[at + 1] != ',') {
        line.put((byte) '\t');
      } else {
        line.put((byte) '\t').put((byte) '\\').put((byte) 'N');
      }
    }
    return line.flip();
  }
}
