package io.isochron.engine.analytic;

import io.isochron.core.batch.BatchCursor;
import io.isochron.engine.Scan;
import io.isochron.engine.columns.Run;
import io.isochron.engine.columns.Versions;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Which rows of some parts a newer one overrides, a bit for each. A sweep of the latest delta works
 * that out, and later scans of the same parts then need no keys.
 */
final class Overridden {
  private final List<Part> parts;

  /** By part and by chunk. */
  private final long[][][] bits;

  Overridden(List<Part> parts) {
    this.parts = parts;
    bits = new long[parts.size()][][];
    for (int part = 0; part < bits.length; part++) {
      bits[part] = new long[parts.get(part).run().chunks().size()][];
    }
  }

  static long memoryBytes(Run run) {
    return run.rows() / Byte.SIZE;
  }

  boolean describes(List<Part> others) {
    return parts.equals(others);
  }

  void note(int part, int chunk, long[] overridden) {
    bits[part][chunk] = overridden;
  }

  /** Needs every chunk to have been noted. */
  BatchCursor scan(Scan scan, LongConsumer memory) {
    return BatchCursor.chain(
        IntStream.range(0, bits.length)
            .<Supplier<BatchCursor>>mapToObj(part -> () -> scan(part, scan, memory))
            .toList());
  }

  private BatchCursor scan(int part, Scan scan, LongConsumer memory) {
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
