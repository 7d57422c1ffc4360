package io.isochron.engine.column;

import io.isochron.core.batch.LongVector;
import io.isochron.engine.columns.KeyChunks;
import io.isochron.engine.columns.KeyProbe;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The stamps that ascending keys put on a segment, which nobody else sees yet. One thread. */
final class SegmentDraft {
  private final Segment original;
  private final KeyChunks chunks;
  private final Stamp.Packer packer;
  private final Sheet.Builder sheet = new Sheet.Builder();
  private final long locatedRows;
  private long ended;

  SegmentDraft(Segment original, Stamp.Packer packer) {
    this.original = original;
    this.packer = packer;
    locatedRows = original.run().hasLocator() ? original.weight() : 0;
    chunks = new KeyChunks(original.run());
  }

  /** Ends the current rows of a probe's keys, and settles the keys that had one. */
  void stamp(long delta, KeyProbe probe) {
    findLive(probe, (index, _, rows, count) -> sheet.add(index, packer.pack(delta, rows, count)));
  }

  /** The same, with a delta for each of the probe's keys. */
  void stamp(LongVector deltas, KeyProbe probe) {
    findLive(
        probe,
        (index, keys, rows, count) -> {
          Map<Long, List<Integer>> byDelta = new TreeMap<>();
          for (int i = 0; i < count; i++) {
            byDelta.computeIfAbsent(deltas.get(keys[i]), _ -> new ArrayList<>()).add(rows[i]);
          }
          byDelta.forEach(
              (delta, its) ->
                  sheet.add(
                      index,
                      packer.pack(delta, its.stream().mapToInt(row -> row).toArray(), its.size())));
        });
  }

  private void findLive(KeyProbe probe, KeyProbe.RowVisitor ender) {
    probe.locate(
        chunks,
        (index, keys, rows, count) -> {
          int live = original.stamps().keepLive(index, keys, rows, count);
          for (int i = 0; i < live; i++) {
            probe.settle(keys[i]);
          }
          if (live > 0) {
            ender.visit(index, keys, rows, live);
            ended += live;
          }
        });
  }

  /** Of a segment with a locator, the rows that are current; else 0. */
  long locatedRows() {
    return locatedRows;
  }

  /** Adds the stamps to the segment's. Only those who are given the result will heed them. */
  Segment finish() {
    if (sheet.isEmpty()) {
      return original;
    }
    Sheet added = sheet.onHeap();
    original.stamps().add(added, ended);
    return original.with(added, ended);
  }
}
