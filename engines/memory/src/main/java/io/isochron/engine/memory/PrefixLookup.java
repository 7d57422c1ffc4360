package io.isochron.engine.memory;

import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.KeyedRow;
import io.isochron.core.batch.StoredRow;
import io.isochron.engine.MappedCopy;
import io.isochron.engine.rows.packing.FlatFrame;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the rows of a range whose keys share their first column. In each run that column's hash
 * leads to the first of them, and the others follow it. One thread, and one use.
 */
final class PrefixLookup {
  /** More are left to the node, which finds its place by pages and does not hold up a loop. */
  static final int MOST_ENTRIES = 256;

  /** Packed and unpacked together. */
  private static final int MOST_BYTES = 128 << 10;

  private final MappedCopy.Prefix prefix;
  private final KeyRange keys;
  private final long delta;
  private final RowReader reader = new RowReader();
  private final Map<byte[], StoredRow> newest = new TreeMap<>(Arrays::compareUnsigned);
  private int entries;
  private int bytes;

  PrefixLookup(MappedCopy.Prefix prefix, long delta) {
    this.prefix = prefix;
    this.delta = delta;
    keys = prefix.keys();
  }

  List<KeyedRow> in(List<MappedRun> oldestFirst) {
    for (MappedRun run : oldestFirst) {
      if (run.index().minFrom() <= delta) {
        read(run);
      }
    }
    if (newest.isEmpty()) {
      return List.of();
    }
    List<KeyedRow> rows = new ArrayList<>(newest.size());
    newest.forEach(
        (key, row) -> {
          if (row.exists()) {
            rows.add(new KeyedRow(key, row));
          }
        });
    return rows;
  }

  private void read(MappedRun run) {
    RunIndex all = run.index();
    if (!all.hasFirstColumns()) {
      throw new MappedRun.Unreadable();
    }
    int number = all.numberOf(keys.from(), RunIndex.prefix(keys.from()), 0);
    do {
      HashIndex index = all.indexes().get(number);
      readFrom(run, index, firstRow(run, index));
    } while (++number < all.indexes().size() && !isPast(all.ranges().key(number)));
  }

  /** A whole key's slot may have the same tag, so only the least of the offsets is the first. */
  private int firstRow(MappedRun run, HashIndex index) {
    int[] first = {index.rowBytes()};
    index.search(
        run,
        prefix.hash(),
        offset -> {
          if (offset < first[0]) {
            reader.load(run, index, run.frame(index, index.frameOf(offset)), offset);
            first[0] = prefix.begins(reader.key()) ? offset : first[0];
          }
          return false;
        });
    return first[0];
  }

  /** Later entries replace earlier ones, within a run as among runs. */
  private void readFrom(MappedRun run, HashIndex index, int first) {
    for (int offset = first; offset < index.rowBytes(); ) {
      int number = index.frameOf(offset);
      FlatFrame frame = run.frame(index, number);
      while (offset < index.endOfRows(number)) {
        int size = reader.load(run, index, frame, offset);
        byte[] key = reader.key();
        if (isPast(key)) {
          return;
        }
        if (reader.sysFrom() <= delta && Arrays.compareUnsigned(key, keys.from()) >= 0) {
          StoredRow row = reader.stored();
          newest.put(key, row);
          bytes += row.values().length;
        }
        offset += size;
        bytes += size;
        if (++entries > MOST_ENTRIES || bytes > MOST_BYTES) {
          throw new MappedRun.Unreadable();
        }
      }
    }
  }

  private boolean isPast(byte[] key) {
    byte[] to = keys.to();
    return to != null && Arrays.compareUnsigned(key, to) >= 0;
  }
}
