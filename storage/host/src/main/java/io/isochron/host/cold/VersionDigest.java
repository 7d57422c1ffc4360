package io.isochron.host.cold;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.Hash;

/** Sums up some versions, with their keys, lives and values, in whatever order they come. */
public record VersionDigest(long count, long sum) {
  public static VersionDigest of(BatchCursor versions) {
    long count = 0;
    long sum = 0;
    long[] hashes = new long[0];
    for (Batch batch = versions.next(); batch != null; batch = versions.next()) {
      hashes = hashes.length < batch.rows() ? new long[batch.rows()] : hashes;
      for (int i = 0; i < batch.ids().length; i++) {
        mixIn(batch.ids()[i], batch.vectors()[i], hashes);
      }
      for (int row = 0; row < batch.rows(); row++) {
        sum += hashes[row];
        hashes[row] = 0;
      }
      count += batch.rows();
    }
    return new VersionDigest(count, sum);
  }

  /** A NULL leaves its row's hash alone, as does a column that the batch leaves out. */
  private static void mixIn(int id, Vector column, long[] hashes) {
    switch (column) {
      case LongVector longs -> {
        for (int row = 0; row < longs.size(); row++) {
          long mixed = Hash.of(hashes[row], id, longs.get(row));
          hashes[row] = longs.isNull(row) ? hashes[row] : mixed;
        }
      }
      case BytesVector strings -> {
        for (int row = 0; row < strings.size(); row++) {
          if (!strings.isNull(row)) {
            hashes[row] = Hash.of(hashes[row], id, strings.hash(row));
          }
        }
      }
    }
  }
}
