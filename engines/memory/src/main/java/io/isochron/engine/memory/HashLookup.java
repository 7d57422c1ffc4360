package io.isochron.engine.memory;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.FoundRows;
import io.isochron.core.batch.RowGatherer;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.bytes.Hash;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Looks up keys by their hashes in a copy's resident runs, newest first. One thread. */
final class HashLookup {
  private final long delta;
  private final RowReader reader = new RowReader();
  private final int runCount;
  private final IntFunction<HashedRun> runs;

  HashLookup(int runCount, IntFunction<HashedRun> oldestFirst, long delta) {
    this.delta = delta;
    this.runCount = runCount;
    runs = oldestFirst;
  }

  List<StoredRow> of(BytesVector keys) {
    return FoundRows.inTurn(keys.size(), key -> find(keys.get(key)));
  }

  /** Fills a gatherer with the rows of the first of some keys. */
  Batch gather(BytesVector keys, RowGatherer out) {
    while (out.room() > 0) {
      StoredRow found = seek(keys.get(out.rows()));
      if (found == null) {
        reader.addTo(out);
      } else {
        out.add(found);
      }
    }
    return out.finish();
  }

  StoredRow find(byte[] key) {
    StoredRow found = seek(key);
    return found != null ? found : reader.stored();
  }

  /** Null if the answer is the entry that the reader holds. */
  private @Nullable StoredRow seek(byte[] key) {
    long hash = Hash.of(key);
    long prefix = RunIndex.prefix(key);
    for (int i = runCount - 1; i >= 0; i--) {
      HashedRun run = runs.apply(i);
      RunIndex index = run.index();
      if (index.minFrom() > delta || !load(run, index.indexOf(key, prefix, delta), key, hash)) {
        continue;
      }
      // A search meets the key's newest entry first.
      if (reader.sysFrom() <= delta) {
        return null;
      }
      StoredRow older = run.search(key, delta);
      if (older != null) {
        return older;
      }
    }
    return StoredRow.ABSENT;
  }

  private boolean load(HashedRun run, HashIndex index, byte[] key, long hash) {
    IntPredicate isOfKey =
        offset -> {
          reader.load(run, index, run.frame(index, index.frameOf(offset)), offset);
          return reader.hasKey(key);
        };
    return index.search(run, hash, isOfKey);
  }
}
