package io.isochron.nodeapi;

import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.Manifest.StreamRange;
import java.util.List;
import java.util.function.Function;

/**
 * The ids of the streams for what a COMMIT derives from its write's statements. They come after
 * every other stream. Each owner of a write has one, numbered by its epoch: the index of the log
 * entry that gave it the write. The catalog hears of such a stream only in that owner's commit.
 */
public final class DerivedStreams {
  public static final long FIRST = 1L << 62;

  /**
   * A derived stream's chunks are numbered from 0 for folded rows, and from here for a shard that
   * is stated anew. Such a shard's chunks from the statements are in its manifest, but count for
   * nothing.
   */
  public static final int FIRST_RESTATED = 1 << 29;

  /** From here on, its chunks are those of foreign keys' actions. */
  public static final int FIRST_OF_ACTIONS = 1 << 30;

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

  /** Those of a shard's chunks, which are in the order of their places, that take effect. */
  public static <T> List<T> inEffect(List<T> chunks, Function<T, StagedChunk.Place> places) {
    for (int i = chunks.size() - 1, first = -1; ; i--) {
      StagedChunk.Place place = i < 0 ? null : places.apply(chunks.get(i));
      if (place == null || !isDerived(place.stream())) {
        return first < 0
            ? chunks.stream().filter(it -> !places.apply(it).isSuperseded()).toList()
            : chunks.subList(first, chunks.size());
      }
      first = place.sequence() >= FIRST_RESTATED && place.sequence() < FIRST_OF_ACTIONS ? i : first;
    }
  }
}
