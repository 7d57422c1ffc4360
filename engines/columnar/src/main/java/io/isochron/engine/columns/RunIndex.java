package io.isochron.engine.columns;

import io.isochron.core.bytes.Codec;
import java.util.List;

/**
 * A run's footer.
 *
 * @param ids the columns that any chunk has, ascending
 * @param firstDelta the least value in SYS_FROM or {@link Layout#OWN_DELTA}
 */
record RunIndex(int[] ids, long firstDelta, List<ChunkSummary> chunks) {
  static final Codec<RunIndex> CODEC = Codec.of(RunIndex.class);
}
