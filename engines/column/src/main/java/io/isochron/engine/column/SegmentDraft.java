package io.isochron.engine.column;

import io.isochron.core.batch.LongVector;
import io.isochron.engine.columns.ColumnChunk;
import io.isochron.engine.columns.KeyProbe;
import io.isochron.engine.columns.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A segment that is getting more stamps, which nobody else sees yet. One thread. */
final class SegmentDraft {
  /** Keys that fall in chunks this close together are quicker sought by reading all between. */
  private static final int NEAR_CHUNKS = 8;

  private final Run run;
  private final Stamps[] stamps;
  private final Stamp.Packer packer;
  private long ended;
  private long memoryBytes;

  // Neighbouring batches of keys often fall in the same chunk.
  private int lastIndex = -1;
  private @Nullable ColumnChunk lastChunk;
  private int prefetchedTo;

  SegmentDraft(Segment original, Stamp.Packer packer) {
    this.packer = packer;
    run = original.run();
    stamps = original.stamps().clone();
    ended = original.ended();
    memoryBytes = original.memoryBytes();
  }

  /** Ends the rows of a probe's keys, and settles the keys that it finds. */
  void stamp(long delta, KeyProbe probe) {
    probe.seek(
        run,
        this::chunk,
        (index, _, keys, rows, count) -> {
          for (int i = 0; i < count; i++) {
            probe.settle(keys[i]);
          }
          stamp(delta, index, rows, count);
        });
  }

  /** The same, with a delta for each of the probe's keys. */
  void stamp(LongVector deltas, KeyProbe probe) {
    probe.seek(
        run,
        this::chunk,
        (index, _, keys, rows, count) -> {
          Map<Long, List<Integer>> byDelta = new TreeMap<>();
          for (int i = 0; i < count; i++) {
            probe.settle(keys[i]);
            byDelta.computeIfAbsent(deltas.get(keys[i]), _ -> new ArrayList<>()).add(rows[i]);
          }
          byDelta.forEach(
              (delta, ended) ->
                  stamp(delta, index, ended.stream().mapToInt(row -> row).toArray(), ended.size()));
        });
  }

  /** Ends the first {@code count} of these rows of a chunk, and overwrites {@code rows}. */
  void stamp(long delta, int index, int[] rows, int count) {
    Stamps before = stamps[index];
    stamps[index] = before.with(delta, rows, count, packer);
    ended += stamps[index].count() - before.count();
    memoryBytes += stamps[index].memoryBytes() - before.memoryBytes();
  }

  Segment segment() {
    return new Segment(run, stamps, ended, memoryBytes);
  }

  private @Nullable ColumnChunk chunk(int index) {
    if (index != lastIndex) {
      if (lastIndex >= 0 && index - lastIndex <= NEAR_CHUNKS && index >= prefetchedTo) {
        prefetchedTo = run.prefetchKeys(index);
      }
      lastIndex = index;
      lastChunk = run.chunk(index, lastChunk);
    }
    return lastChunk;
  }
}
