package io.isochron.catalog.state;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code sys.events}.
 *
 * @param number counts from 1, with no gaps
 * @param latestDelta the latest delta once it had happened
 * @param user null if a policy did it
 */
public record EventRecord(
    long number, Instant happenedAt, long latestDelta, @Nullable String user, AuditEvent action) {}
