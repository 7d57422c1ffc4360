package io.isochron.engine.rows;

import io.isochron.core.batch.LongVector;
import io.isochron.engine.rows.packing.PackedRows;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The keys of a run that have the least hashes. All runs sample the same keys, so their samples
 * show how many of their entries are current without a read. A sample is ascending numbers: a hash,
 * whose lowest bit says that the key's last entry is a deletion.
 */
final class KeySample {
  /** A share that so many keys show is right to about two points in a hundred. */
  private static final int SIZE = 512;

  /** Shorter runs are not worth a sample, and count as garbage. */
  private static final int LEAST_ENTRIES = 1024;

  private final LongVector candidates = new LongVector(0);
  private long limit = Long.MAX_VALUE;

  void add(PackedRows rows) {
    long[] hashes = rows.hashes();
    for (int row = 0; row < rows.size(); row++) {
      // All keys of a shard share the top six bits.
      long rank = hashes[row] << 6 >>> 1;
      if (rank < limit && rows.endsKey(row)) {
        candidates.append(
            rank | (rows.frame().isDeletion(rows.data(), rows.starts()[row]) ? 1 : 0));
        if (candidates.size() == 2 * SIZE) {
          trim();
          limit = candidates.get(SIZE - 1);
        }
      }
    }
  }

  private void trim() {
    Arrays.sort(candidates.values(), 0, candidates.size());
    candidates.truncate(Math.min(SIZE, candidates.size()));
  }

  long[] finish(long entries) {
    if (entries < LEAST_ENTRIES) {
      return new long[0];
    }
    trim();
    return Arrays.copyOf(candidates.values(), candidates.size());
  }

  /** About how many rows are current in some runs, given oldest first. */
  static double currentRows(List<Run> runs) {
    List<Footer> sampled =
        runs.stream().map(Run::footer).filter(it -> it.sample().length > 0).toList();
    long limit =
        sampled.stream()
            .map(Footer::sample)
            .filter(it -> it.length == SIZE)
            .mapToLong(it -> it[SIZE - 1])
            .min()
            .orElse(Long.MAX_VALUE);
    Map<Long, Boolean> isCurrent = new HashMap<>();
    int seen = 0;
    for (Footer footer : sampled) {
      for (long rank : footer.sample()) {
        if (rank <= limit) {
          isCurrent.put(rank >>> 1, (rank & 1) == 0);
          seen++;
        }
      }
    }
    long current = isCurrent.values().stream().filter(it -> it).count();
    return (double) current / Math.max(1, seen) * sampled.stream().mapToLong(Footer::keys).sum();
  }
}
