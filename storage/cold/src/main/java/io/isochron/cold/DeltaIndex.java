package io.isochron.cold;

import io.isochron.catalog.state.ColdFile;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Says which row groups of a file have a version that began or ended at each delta. A file is in
 * key order, so without this the changes of one delta could be in any of them.
 */
final class DeltaIndex {
  /** An entry is a delta's low bits, and then a group's number in this many bits. */
  private static final int GROUP_BITS = 20;

  /** The other bits of a delta, which are the same in all of a page. */
  private static final long HIGH_BITS = -1L << (Long.SIZE - 1 - GROUP_BITS);

  private static final int PAGE_ENTRIES = 4096;
  private static final int RECENT = 1024;

  /** Some entries in order, each stored as its distance from the one before. */
  record Page(long firstDelta, long lastDelta, ColdFile.Extent entries) {}

  /** By the high bits of their deltas. */
  private final Map<Long, LongVector> entries = new TreeMap<>();

  /** What was just added, by the deltas' low bits. It spares the sort nearly all repeats. */
  private final long[] recentDeltas = new long[RECENT];

  private final int[] recentGroups = new int[RECENT];

  void add(int group, LongVector deltas) {
    for (int row = 0; row < deltas.size(); row++) {
      long delta = deltas.get(row);
      int slot = (int) delta & RECENT - 1;
      if (delta != ColumnIds.CURRENT
          && (recentDeltas[slot] != delta || recentGroups[slot] != group)) {
        recentDeltas[slot] = delta;
        recentGroups[slot] = group;
        entries
            .computeIfAbsent(delta & HIGH_BITS, _ -> new LongVector(0))
            .append((delta & ~HIGH_BITS) << GROUP_BITS | group);
      }
    }
  }

  List<Page> write(ByteSink file) {
    List<Page> pages = new ArrayList<>();
    entries.forEach((high, some) -> write(high, some, file, pages));
    return pages;
  }

  private static void write(long high, LongVector some, ByteSink file, List<Page> pages) {
    long[] sorted = some.values();
    Arrays.sort(sorted, 0, some.size());
    for (int from = 0; from < some.size(); from += PAGE_ENTRIES) {
      int to = Math.min(some.size(), from + PAGE_ENTRIES);
      int at = file.size();
      for (int i = from; i < to; i++) {
        file.writeUnsigned(i == from ? sorted[i] : sorted[i] - sorted[i - 1]);
      }
      pages.add(
          new Page(
              high | sorted[from] >>> GROUP_BITS,
              high | sorted[to - 1] >>> GROUP_BITS,
              Extents.since(at, file)));
    }
  }

  /** The numbers of the groups that the deltas after one and up to another changed. */
  static BitSet changedGroups(List<Page> pages, Extents extents, long after, long through) {
    BitSet groups = new BitSet();
    for (Page page : pages) {
      if (page.lastDelta > after && page.firstDelta <= through) {
        ByteSource in = extents.read(page.entries, 0);
        for (long entry = 0; in.remaining() > 0; ) {
          entry += in.readUnsigned();
          long delta = page.firstDelta & HIGH_BITS | entry >>> GROUP_BITS;
          if (after < delta && delta <= through) {
            groups.set((int) entry & (1 << GROUP_BITS) - 1);
          }
        }
      }
    }
    return groups;
  }
}
