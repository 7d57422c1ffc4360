package io.isochron.catalog.state;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the transaction that began a shared write works from. It holds in every stream of the write,
 * and for a connection that resumes it.
 *
 * @param zone the id of the time zone in which its defaults and constraints are computed
 * @param readDelta null unless it has fixed the delta of its reads
 * @param readTables those on whose rows its changes depended before it was shared
 */
public record WriteBasis(
    Instant startedAt, String zone, @Nullable Long readDelta, List<Integer> readTables) {
  public WriteBasis readingAt(long delta) {
    return new WriteBasis(startedAt, zone, delta, readTables);
  }
}
