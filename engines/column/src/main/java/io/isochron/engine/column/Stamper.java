package io.isochron.engine.column;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.engine.columns.KeyProbe;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Ends keys' current rows in a list of segments, oldest first. The keys ascend. One thread. */
final class Stamper {
  private final List<SegmentDraft> drafts;

  /**
   * A key has one current row at most, so any order will do. A locator costs by the key, so the
   * segments that have one go by size. The others go from the newest, where the busy keys are.
   */
  private final List<SegmentDraft> likeliestFirst;

  private final KeyProbe probe = new KeyProbe();

  Stamper(List<Segment> segments) {
    Stamp.Packer packer = new Stamp.Packer();
    drafts = segments.stream().map(segment -> new SegmentDraft(segment, packer)).toList();
    likeliestFirst =
        drafts.reversed().stream()
            .sorted(Comparator.comparingLong(SegmentDraft::locatedRows).reversed())
            .toList();
  }

  /** Ends the current rows of some sorted keys. */
  void stamp(long delta, BytesVector keys) {
    if (!drafts.isEmpty()) {
      probe.beginDistinct(keys);
      likeliestFirst.forEach(draft -> draft.stamp(delta, probe));
    }
  }

  /** The same for a few keys, each at a delta of its own. */
  void stamp(LongVector deltas, BytesVector keys) {
    probe.beginDistinct(keys);
    likeliestFirst.forEach(draft -> draft.stamp(deltas, probe));
  }

  /** Repeats on some segments, by key, the stamps later than a delta of one that was merged. */
  static List<Segment> carryOver(Segment merged, long delta, List<Segment> segments) {
    if (merged.lastDelta() <= delta) {
      return segments;
    }
    Stamper stamper = new Stamper(segments);
    EndReader reader = new EndReader(merged, delta, merged.lastDelta());
    for (int index = 0; index < merged.run().chunks().size(); index++) {
      long[] sysTo = reader.of(index).sysTo();
      if (sysTo != null) {
        int[] rows =
            IntStream.range(0, merged.run().chunks().get(index).rows())
                .filter(row -> sysTo[row] != ColumnIds.CURRENT)
                .toArray();
        long[] deltas = IntStream.of(rows).mapToLong(row -> sysTo[row]).toArray();
        stamper.stamp(
            new LongVector(deltas, rows.length),
            (BytesVector) merged.run().chunk(index).packedKeys().select(rows, rows.length));
      }
    }
    return stamper.finish();
  }

  List<Segment> finish() {
    return drafts.stream().map(SegmentDraft::finish).toList();
  }
}
