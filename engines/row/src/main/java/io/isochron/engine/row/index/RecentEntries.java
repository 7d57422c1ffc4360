package io.isochron.engine.row.index;

import io.isochron.core.batch.BytesVector;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLongArray;

/** The entries that wait on the heap for a segment. One thread adds, and any number read. */
final class RecentEntries {
  /** Lets about one hash in twenty through when the entries are due to be written. */
  private static final int FILTER_WORDS = 128;

  private final NavigableSet<byte[]> entries = new ConcurrentSkipListSet<>(Arrays::compareUnsigned);

  /** A lookup asks every shard, and a search of each one's set would be most of its cost. */
  private final AtomicLongArray filter = new AtomicLongArray(FILTER_WORDS);

  private long bytes;

  void add(BytesVector added) {
    for (int row = 0; row < added.size(); row++) {
      int hash = Entries.hash(added, row);
      entries.add(added.get(row));
      filter.accumulateAndGet(
          Entries.filterWord(hash, FILTER_WORDS), Entries.filterBits(hash), (a, b) -> a | b);
    }
    bytes += added.byteSize();
  }

  /** Only for the thread that adds. */
  long bytes() {
    return bytes;
  }

  /** Appends the entries of a hash. */
  void find(int hash, BytesVector found) {
    if ((~filter.get(Entries.filterWord(hash, FILTER_WORDS)) & Entries.filterBits(hash)) == 0) {
      entries.subSet(Entries.first(hash), Entries.first(hash + 1)).forEach(found::append);
    }
  }

  BytesVector all() {
    BytesVector all = new BytesVector(0);
    entries.forEach(all::append);
    return all;
  }
}
