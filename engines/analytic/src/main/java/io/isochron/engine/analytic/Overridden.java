package io.isochron.engine.analytic;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyMerge;
import io.isochron.core.batch.KeyRange;
import io.isochron.engine.Scan;
import io.isochron.engine.columns.HeldBytes;
import io.isochron.engine.columns.KeyChunks;
import io.isochron.engine.columns.KeyProbe;
import io.isochron.engine.columns.Run;
import io.isochron.engine.columns.Versions;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Which rows of some parts a newer one overrides, a bit for each. A sweep of the latest delta works
 * that out. Later scans of the same parts then need no keys, and after a delta only its own.
 */
final class Overridden {
  private static final int[] KEY_ONLY = {ColumnIds.KEY};

  private final List<Part> parts;
  private final long delta;

  /** By part and by chunk. No bitmap changes once it is here. */
  private final long[][][] bits;

  /** Knows nothing yet of the parts at this delta. */
  Overridden(List<Part> parts, long delta) {
    this(parts, delta, new long[parts.size()][][]);
    for (int part = 0; part < bits.length; part++) {
      bits[part] = new long[parts.get(part).run().chunks().size()][];
    }
  }

  private Overridden(List<Part> parts, long delta, long[][][] bits) {
    this.parts = parts;
    this.delta = delta;
    this.bits = bits;
  }

  static long memoryBytes(Run run) {
    return run.rows() / Byte.SIZE;
  }

  boolean describes(List<Part> others, long applied) {
    return delta <= applied && parts.equals(others);
  }

  /** How many of the oldest parts at a delta it has something to say about. */
  int knows(List<Part> others, long applied) {
    int count = 0;
    int most = delta <= applied ? Math.min(parts.size(), others.size()) : 0;
    while (count < most && parts.get(count).equals(others.get(count))) {
      count++;
    }
    return count;
  }

  /** Without a part and those after it. */
  Overridden before(Part part) {
    int count = parts.indexOf(part);
    return count < 0
        ? this
        : new Overridden(List.copyOf(parts.subList(0, count)), delta, Arrays.copyOf(bits, count));
  }

  void note(int part, int chunk, long[] overridden) {
    bits[part][chunk] = overridden;
  }

  /** Notes the oldest parts, from what was known of them and the keys of all the others. */
  void update(int count, Overridden known, LongConsumer memory) {
    for (int part = 0; part < count; part++) {
      bits[part] = known.bits[part].clone();
    }
    List<KeyChunks> older = parts.stream().limit(count).map(it -> new KeyChunks(it.run())).toList();
    BatchCursor keys =
        KeyMerge.lastOfEachKey(
            parts.stream().skip(count).map(it -> it.read(KeyRange.ALL, KEY_ONLY, memory)).toList());
    KeyProbe probe = new KeyProbe();
    HeldBytes held = new HeldBytes(memory);
    for (Batch batch = keys.next(); batch != null; batch = keys.next()) {
      probe.beginDistinct(batch.keys());
      // The newest row of a key has overridden the others already.
      for (int part = count - 1; part >= 0; part--) {
        long[][] chunks = bits[part];
        probe.locate(
            older.get(part),
            (index, found, rows, size) -> {
              chunks[index] = with(chunks[index], rows, size);
              Arrays.stream(found, 0, size).forEach(probe::settle);
            });
      }
      held.set(older.stream().mapToLong(KeyChunks::heldBytes).sum());
    }
    held.set(0);
  }

  private static long[] with(long[] before, int[] rows, int count) {
    long[] after = before.clone();
    for (int i = 0; i < count; i++) {
      after[rows[i] >>> 6] |= 1L << rows[i];
    }
    return after;
  }

  /** Scans the oldest parts, every chunk of which must have been noted. */
  BatchCursor scan(int count, Scan scan, LongConsumer memory) {
    return BatchCursor.chain(
        IntStream.range(0, count)
            .<Supplier<BatchCursor>>mapToObj(part -> () -> scanPart(part, scan, memory))
            .toList());
  }

  private BatchCursor scanPart(int part, Scan scan, LongConsumer memory) {
    return parts
        .get(part)
        .run()
        .read(
            scan.keys(),
            memory,
            (index, chunk) ->
                Versions.mayMatter(chunk, scan)
                    ? Versions.readExcept(chunk, scan, bits[part][index])
                    : null);
  }
}
