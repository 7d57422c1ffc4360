package io.isochron.engine.memory;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.FoundRows;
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
    IntPredicate isOfKey =
        offset -> {
          reader.load(run, index, run.frame(index, index.frameOf(offset)), offset);
          return reader.hasKey(key);
        };
    if (!index.search(run, hash, isOfKey)) {
      return null;
    }
    // A search meets the key's newest entry first.
    return reader.sysFrom() <= delta ? reader.stored() : run.search(key, delta);
  }
}
