package io.isochron.coordinator.read;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What a session asks of its reads.
 *
 * @param engine the only engine that may answer, or null for any
 * @param maxWait how long to wait while no copy can answer
 */
public record ReadOptions(@Nullable String engine, Duration maxWait) {}
