package io.isochron.engine.memory;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Hash;
import io.isochron.engine.rows.packing.FlatFrame;
import io.isochron.engine.rows.packing.Frame;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Looks up keys by their hashes in a copy's resident runs, newest first. One thread. */
final class HashLookup {
  /** Enough for any head, and for most whole rows. */
  private static final int GLANCE_BYTES = 64;

  private final long delta;
  private final ByteSink buffer = new ByteSink(192);
  private byte[] row = new byte[GLANCE_BYTES + Frame.SLACK];

  private final int runCount;
  private final IntFunction<HashedRun> runs;

  HashLookup(int runCount, IntFunction<HashedRun> oldestFirst, long delta) {
    this.delta = delta;
    this.runCount = runCount;
    runs = oldestFirst;
  }

  List<StoredRow> of(BytesVector keys) {
    StoredRow[] rows = new StoredRow[keys.size()];
    for (int i = 0; i < rows.length; i++) {
      rows[i] = find(keys.get(i));
    }
    return Arrays.asList(rows);
  }

  StoredRow find(byte[] key) {
    long hash = Hash.of(key);
    long prefix = RunIndex.prefix(key);
    for (int i = runCount - 1; i >= 0; i--) {
      HashedRun run = runs.apply(i);
      RunIndex index = run.index();
      StoredRow found =
          index.minFrom() > delta ? null : find(run, index.indexOf(key, prefix, delta), key, hash);
      if (found != null) {
        return found;
      }
    }
    return StoredRow.ABSENT;
  }

  private @Nullable StoredRow find(HashedRun run, HashIndex index, byte[] key, long hash) {
    for (long bucket = index.firstBucket(hash); ; bucket = index.nextBucket(bucket)) {
      long low = run.word(bucket);
      long high = run.word(bucket + Long.BYTES);
      for (int slots = HashIndex.candidates(low, high, hash); slots != 0; slots &= slots - 1) {
        int offset = HashIndex.offset(run, bucket, Integer.numberOfTrailingZeros(slots), hash);
        if (offset >= 0) {
          FlatFrame frame = load(run, index, offset);
          int body = frame.bodyIfKey(row, key, buffer);
          if (body >= 0) {
            // The index has only the key's newest entry.
            return frame.sysFrom(row) <= delta ? stored(frame, body) : run.search(key, delta);
          }
        }
      }
      if (!HashIndex.isFull(high)) {
        return null;
      }
    }
  }

  /** Reads into {@link #row}. The buckets follow the rows, so there is always enough to read. */
  private FlatFrame load(HashedRun run, HashIndex index, int offset) {
    run.read(index.rowsAt() + offset, row, GLANCE_BYTES);
    FlatFrame frame = run.frame(index, index.frameOf(offset));
    int size = frame.rowBytes(row);
    if (size > GLANCE_BYTES) {
      row = row.length >= size + Frame.SLACK ? row : new byte[size + Frame.SLACK];
      run.read(index.rowsAt() + offset, row, size);
    }
    return frame;
  }

  private StoredRow stored(FlatFrame frame, int body) {
    return frame.isDeletion(row)
        ? StoredRow.ABSENT
        : new StoredRow(frame.sysFrom(row), frame.values(row, body, buffer));
  }
}
