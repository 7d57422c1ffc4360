package io.isochron.catalog.state;

import io.isochron.core.bytes.Since;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code sys.events}.
 *
 * @param number counts from 1, with no gaps
 * @param latestDelta the latest delta once it had happened
 * @param user null if a policy did it
 * @param actors as in a {@link DeltaRecord}
 */
public record EventRecord(
    long number,
    Instant happenedAt,
    long latestDelta,
    @Nullable String user,
    AuditEvent action,
    @Since(5) List<Actor> actors) {
  public EventRecord(
      long number, Instant happenedAt, long latestDelta, @Nullable String user, AuditEvent action) {
    this(number, happenedAt, latestDelta, user, action, List.of());
  }
}
