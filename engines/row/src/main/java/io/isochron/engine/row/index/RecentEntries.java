package io.isochron.engine.row.index;

import io.isochron.core.batch.BytesVector;
import java.util.concurrent.atomic.AtomicLongArray;

/** The entries that wait on the heap for a segment. One thread adds, and any number read. */
final class RecentEntries {
  /** Lets about one hash in twenty through when the entries are due to be written. */
  private static final int FILTER_WORDS = 128;

  /** In the order in which they came. Guarded by this. */
  private final BytesVector entries = new BytesVector(0);

  /** A lookup asks every shard, and a search of each one's entries would be most of its cost. */
  private final AtomicLongArray filter = new AtomicLongArray(FILTER_WORDS);

  synchronized void add(BytesVector added) {
    entries.appendRange(added, 0, added.size());
    for (int row = 0; row < added.size(); row++) {
      int hash = Entries.hash(added, row);
      filter.accumulateAndGet(
          Entries.filterWord(hash, FILTER_WORDS), Entries.filterBits(hash), (a, b) -> a | b);
    }
  }

  synchronized long bytes() {
    return entries.byteSize();
  }

  /** Appends the entries of a hash, some perhaps more than once. */
  void find(int hash, BytesVector found) {
    if ((~filter.get(Entries.filterWord(hash, FILTER_WORDS)) & Entries.filterBits(hash)) == 0) {
      synchronized (this) {
        for (int row = 0; row < entries.size(); row++) {
          if (Entries.hash(entries, row) == hash) {
            found.append(entries, row);
          }
        }
      }
    }
  }

  synchronized BytesVector all() {
    BytesVector all = new BytesVector(entries.size());
    all.appendRange(entries, 0, entries.size());
    return all;
  }
}
