package io.isochron.engine.column;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.engine.columns.ColumnChunk;
import io.isochron.engine.columns.KeyProbe;
import java.util.List;

/** Ends keys' current rows in a list of segments, oldest first. One thread. */
final class Stamper {
  private final List<SegmentDraft> drafts;
  private final KeyProbe probe = new KeyProbe();

  Stamper(List<Segment> segments) {
    Stamp.Packer packer = new Stamp.Packer();
    drafts = segments.stream().map(segment -> new SegmentDraft(segment, packer)).toList();
  }

  /** Ends the current rows of some sorted keys. Only a key's newest row can be current. */
  void stamp(long delta, BytesVector keys) {
    if (!drafts.isEmpty()) {
      probe.beginDistinct(keys);
      drafts.reversed().forEach(draft -> draft.stamp(delta, probe));
    }
  }

  /** The same for a few keys, each at a delta of its own. */
  void stamp(LongVector deltas, BytesVector keys) {
    probe.beginDistinct(keys);
    drafts.reversed().forEach(draft -> draft.stamp(deltas, probe));
  }

  /** Repeats here, by key, the stamps later than {@code delta} of a segment that was merged. */
  void carryOver(Segment merged, long delta) {
    for (int index = 0; index < merged.stamps().length; index++) {
      ColumnChunk chunk = merged.run().chunk(index);
      for (Stamp stamp : merged.stamps()[index].after(delta)) {
        stamp(stamp.delta(), (BytesVector) chunk.packedKeys().select(stamp.rows(), stamp.count()));
      }
    }
  }

  List<Segment> segments() {
    return drafts.stream().map(SegmentDraft::segment).toList();
  }
}
