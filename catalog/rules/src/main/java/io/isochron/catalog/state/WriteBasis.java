package io.isochron.catalog.state;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What the transaction that began a shared write works from. It holds in every stream of the write,
 * and for a connection that resumes it.
 *
 * @param zone the id of the time zone in which its defaults and constraints are computed
 * @param readDelta null unless it has fixed the delta of its reads
 */
public record WriteBasis(Instant startedAt, String zone, @Nullable Long readDelta) {
  public WriteBasis readingAt(long delta) {
    return new WriteBasis(startedAt, zone, delta);
  }
}
