package io.isochron.nodeapi;

import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.Manifest.StreamRange;
import java.util.List;

/**
 * The ids of the streams for what a COMMIT derives from its write's statements. They come after
 * every other stream. Each owner of a write has one, numbered by its epoch: the index of the log
 * entry that gave it the write. The catalog hears of such a stream only in that owner's commit.
 */
public final class DerivedStreams {
  public static final long FIRST = 1L << 62;

  /** A gateway of format 4 or less takes this one, unless it has resumed the write. */
  private static final long WITHOUT_EPOCH = Long.MAX_VALUE;

  private DerivedStreams() {}

  public static long of(long epoch) {
    return FIRST + epoch;
  }

  public static boolean isDerived(long stream) {
    return stream >= FIRST;
  }

  public static long epochOf(long stream) {
    return stream == WITHOUT_EPOCH ? 0 : stream - FIRST;
  }

  /** Discards whatever the owners before an epoch have derived, or will yet. */
  public static Manifest discardingBefore(long epoch) {
    return Manifest.discarding(
        List.of(
            new StreamRange(FIRST, of(epoch) - 1), new StreamRange(WITHOUT_EPOCH, WITHOUT_EPOCH)));
  }
}
