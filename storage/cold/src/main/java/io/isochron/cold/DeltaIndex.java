package io.isochron.cold;

import io.isochron.catalog.state.ColdFile;
import io.isochron.core.batch.LongVector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Says which row groups of a file have a version that began or ended at each delta. A file is in
 * key order, so without this the changes of one delta could be in any of them.
 */
final class DeltaIndex {
  /** An entry is a delta, and then a group's number in this many bits. */
  private static final int GROUP_BITS = 20;

  private static final int PAGE_ENTRIES = 4096;

  /** Some entries in order, each stored as its distance from the one before. */
  record Page(long firstDelta, long lastDelta, ColdFile.Extent entries) {}

  private final LongVector entries = new LongVector(0);

  /** Entries just added, by their deltas' low bits. It spares the sort nearly all repeats. */
  private final long[] recent = new long[1024];

  void add(int group, LongVector deltas) {
    for (int row = 0; row < deltas.size(); row++) {
      long delta = deltas.get(row);
      long entry = delta << GROUP_BITS | group;
      int slot = (int) delta & recent.length - 1;
      if (recent[slot] != entry) {
        recent[slot] = entry;
        entries.append(entry);
      }
    }
  }

  List<Page> write(ByteSink file) {
    long[] sorted = entries.values();
    Arrays.sort(sorted, 0, entries.size());
    List<Page> pages = new ArrayList<>();
    for (int from = 0; from < entries.size(); from += PAGE_ENTRIES) {
      int to = Math.min(entries.size(), from + PAGE_ENTRIES);
      int at = file.size();
      for (int i = from; i < to; i++) {
        file.writeUnsigned(i == from ? sorted[i] : sorted[i] - sorted[i - 1]);
      }
      pages.add(
          new Page(
              sorted[from] >>> GROUP_BITS, sorted[to - 1] >>> GROUP_BITS, Extents.since(at, file)));
    }
    return pages;
  }

  /** The numbers of the groups that the deltas after one and up to another changed. */
  static BitSet changedGroups(List<Page> pages, Extents extents, long after, long through) {
    BitSet groups = new BitSet();
    for (Page page : pages) {
      if (page.lastDelta > after && page.firstDelta <= through) {
        ByteSource in = extents.read(page.entries, 0);
        for (long entry = 0; in.remaining() > 0; ) {
          entry += in.readUnsigned();
          long delta = entry >>> GROUP_BITS;
          if (after < delta && delta <= through) {
            groups.set((int) entry & (1 << GROUP_BITS) - 1);
          }
        }
      }
    }
    return groups;
  }
}
