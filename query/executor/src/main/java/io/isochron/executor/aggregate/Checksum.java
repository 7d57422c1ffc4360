package io.isochron.executor.aggregate;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.schema.DataType;
import io.isochron.executor.function.Digests;
import io.isochron.executor.rows.Rows;
import io.isochron.pgvalues.CopyOptions;
import io.isochron.pgvalues.CopyWriter;
import java.security.MessageDigest;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * The checksum of {@code docs/checksum.md}: the sum modulo 2^128 of the first sixteen bytes of the
 * SHA-256 of each row's line in COPY's text format.
 */
final class Checksum implements Accumulator.Mergeable {
  private final CopyWriter writer;
  private final MessageDigest sha256 = Digests.named("SHA-256");
  private final ByteSink line = new ByteSink();
  private long[] highs = new long[0];
  private long[] lows = new long[0];

  Checksum(List<DataType> types) {
    List<String> names = Collections.nCopies(types.size(), "");
    writer = new CopyWriter(CopyOptions.of(Map.of()), names, types, ZoneOffset.UTC);
  }

  @Override
  public void grow(int groups) {
    highs = Arrays.copyOf(highs, groups);
    lows = Arrays.copyOf(lows, groups);
  }

  @Override
  public void add(int[] groups, Rows arguments, int from, int to) {
    for (int row = from; row < to; row++) {
      line.truncate(0);
      writer.row(arguments.columns(), row, line);
      sha256.update(line.array(), 0, line.size() - "\n".length());
      byte[] hash = sha256.digest();
      add(groups[row], Bytes.getBigEndian(hash, 0), Bytes.getBigEndian(hash, Long.BYTES));
    }
  }

  private void add(int group, long high, long low) {
    lows[group] += low;
    highs[group] += high + (Long.compareUnsigned(lows[group], low) < 0 ? 1 : 0);
  }

  @Override
  public void appendResult(int group, Vector out) {
    ((BytesVector) out).append("%016x%016x".formatted(highs[group], lows[group]).getBytes(UTF_8));
  }

  @Override
  public void save(int group, ByteSink out) {
    out.writeLong(highs[group]);
    out.writeLong(lows[group]);
  }

  @Override
  public void merge(int group, ByteSource in) {
    add(group, in.readLong(), in.readLong());
  }

  @Override
  public long byteSize() {
    return 2L * Long.BYTES * highs.length;
  }
}
