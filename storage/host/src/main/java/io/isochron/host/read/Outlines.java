package io.isochron.host.read;

import io.isochron.core.error.SqlState;
import io.isochron.engine.Copy;
import io.isochron.nodeapi.ReadCalls;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Cuts a copy into ranges of like size, without reading it. */
final class Outlines {
  /** Bounds the reply. A larger copy gets longer ranges. */
  private static final int MOST_CUT_BYTES = 256 << 10;

  private Outlines() {}

  static ReadCalls.Outline of(Copy copy, long versionsEach) {
    List<Copy.Extent> extents = new ArrayList<>(copy.extents());
    if (extents.isEmpty()) {
      throw SqlState.UNAVAILABLE.error("it cannot tell where its versions lie");
    }
    extents.sort(Comparator.comparing(Copy.Extent::firstKey, Arrays::compareUnsigned));
    long versions = extents.stream().mapToLong(Copy.Extent::versions).sum();
    double keyBytes = extents.stream().mapToInt(it -> it.firstKey().length).average().orElse(0);
    long each = Math.max(versionsEach, (long) (versions * (keyBytes + 4) / MOST_CUT_BYTES));

    List<byte[]> cuts = new ArrayList<>();
    byte[] last = extents.getFirst().firstKey();
    long sinceLast = 0;
    for (Copy.Extent extent : extents) {
      if (sinceLast >= each && !Arrays.equals(extent.firstKey(), last)) {
        last = extent.firstKey();
        cuts.add(last);
        sinceLast = 0;
      }
      sinceLast += extent.versions();
    }
    return new ReadCalls.Outline(versions, cuts);
  }
}
