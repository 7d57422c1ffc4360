package io.isochron.engine.analytic;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Hash;
import java.util.Arrays;
import java.util.List;

/**
 * A hash table, small enough to stay in cache, of the keys that one window's newer parts have. For
 * each it holds the SINCE of the last part seen with it, which is the SYS_TO of the next.
 */
final class NewerKeys {
  /** Mostly empty slots keep probes short and their branches predictable. */
  private static final int SLOTS_A_KEY = 4;

  private static final int ROW_BITS = 16;

  /** What an empty slot holds as its delta, so that a miss needs no case of its own. */
  private static final long EMPTY = ColumnIds.CURRENT;

  private int slotBits;
  private long[] fingerprints = new long[0];
  private long[] since = new long[0];

  /** The part and the row of each slot's key, where fingerprints leave doubt. */
  private int[] places = new int[0];

  /** For each slot, one of eight bits for each string whose search begins there. */
  private byte[] filter = new byte[0];

  private int[] passed = new int[0];

  /** Gives each row in the window the SINCE of the nearest newer row of its key as its SYS_TO. */
  void match(List<PartReader> newestFirst) {
    int oldest = newestFirst.size() - 1;
    clear(newestFirst.stream().limit(oldest).mapToInt(it -> it.to - it.from).sum());
    boolean numbers = PartReader.commonNumberLength(newestFirst) > 0;
    for (int part = 0; part <= oldest; part++) {
      PartReader reader = newestFirst.get(part);
      if (!numbers && part < oldest) {
        exchangeStrings(newestFirst, part);
      } else if (!numbers) {
        probeStrings(newestFirst, reader);
      } else if (part < oldest) {
        exchangeNumbers(reader);
      } else {
        probeNumbers(reader);
      }
    }
  }

  private void exchangeNumbers(PartReader reader) {
    long[] keys = reader.keyNumbers();
    long[] begins = reader.since();
    long[] sysTo = reader.sysTo();
    for (int row = reader.from, to = reader.to; row < to; row++) {
      int slot = seek(keys[row], home(keys[row]));
      sysTo[row] = since[slot];
      fingerprints[slot] = keys[row];
      since[slot] = begins[row];
    }
  }

  private void probeNumbers(PartReader reader) {
    long[] keys = reader.keyNumbers();
    long[] sysTo = reader.sysTo();
    for (int row = reader.from, to = reader.to; row < to; row++) {
      sysTo[row] = since[seek(keys[row], home(keys[row]))];
    }
  }

  private void exchangeStrings(List<PartReader> readers, int part) {
    PartReader reader = readers.get(part);
    BytesVector keys = reader.chunk().keys();
    long[] begins = reader.since();
    long[] sysTo = reader.sysTo();
    for (int row = reader.from; row < reader.to; row++) {
      long hash = fingerprint(keys.data(), keys.start(row), keys.end(row));
      int slot = seekString(readers, hash, keys, row);
      sysTo[row] = since[slot];
      fingerprints[slot] = hash;
      since[slot] = begins[row];
      places[slot] = part << ROW_BITS | row;
      filter[home(hash)] |= (byte) (1 << (hash & 7));
    }
  }

  /** Most of these keys are in no newer part, and the filter passes over them with no branch. */
  private void probeStrings(List<PartReader> readers, PartReader reader) {
    BytesVector keys = reader.chunk().keys();
    byte[] data = keys.data();
    int[] offsets = keys.offsets();
    if (passed.length < keys.size()) {
      passed = new int[keys.size()];
    }
    int count = 0;
    for (int row = reader.from, to = reader.to; row < to; row++) {
      long hash = fingerprint(data, offsets[row], offsets[row + 1]);
      passed[count] = row;
      count += filter[home(hash)] >>> (hash & 7) & 1;
    }
    long[] sysTo = reader.sysTo();
    for (int i = 0; i < count; i++) {
      int row = passed[i];
      long hash = fingerprint(data, offsets[row], offsets[row + 1]);
      sysTo[row] = since[seekString(readers, hash, keys, row)];
    }
  }

  private int seekString(List<PartReader> readers, long hash, BytesVector keys, int row) {
    int slot = seek(hash, home(hash));
    while (since[slot] != EMPTY && !holds(readers, places[slot], keys, row)) {
      slot = seek(hash, after(slot));
    }
    return slot;
  }

  /** Two words cover a UUID, and mixing them here takes a fraction of a call to the hash. */
  private static long fingerprint(byte[] data, int from, int to) {
    if (to - from < Long.BYTES || to - from > 2 * Long.BYTES) {
      return Hash.of(data, from, to - from);
    }
    long first = Bytes.getLong(data, from) * 0xBF58476D1CE4E5B9L;
    long both = (first ^ first >>> 32) + Bytes.getLong(data, to - Long.BYTES);
    return both ^ both >>> 32;
  }

  private static boolean holds(List<PartReader> readers, int place, BytesVector keys, int row) {
    BytesVector other = readers.get(place >>> ROW_BITS).chunk().keys();
    return keys.compare(row, other, place & (1 << ROW_BITS) - 1) == 0;
  }

  /** The first slot from this one on that is empty or has the fingerprint. */
  private int seek(long fingerprint, int slot) {
    // One branch on both conditions, which is rarely taken; each alone is as good as random.
    for (; ; slot = after(slot)) {
      long differing = fingerprints[slot] ^ fingerprint;
      if (((differing | -differing) & since[slot] - EMPTY) >= 0) {
        return slot;
      }
    }
  }

  private int home(long fingerprint) {
    return (int) (fingerprint * 0x9E3779B97F4A7C15L >>> -slotBits);
  }

  private int after(int slot) {
    return slot + 1 & (1 << slotBits) - 1;
  }

  private void clear(int keys) {
    slotBits = Integer.SIZE - Integer.numberOfLeadingZeros(SLOTS_A_KEY * keys);
    if (since.length < 1 << slotBits) {
      since = new long[1 << slotBits];
      fingerprints = new long[since.length];
      places = new int[since.length];
      filter = new byte[since.length];
    }
    Arrays.fill(filter, 0, 1 << slotBits, (byte) 0);
    Arrays.fill(since, 0, 1 << slotBits, EMPTY);
  }
}
