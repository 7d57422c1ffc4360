package io.isochron.catalog.state;

import java.time.Instant;
import java.util.List;

/**
 * A name for a delta, which keeps it readable.
 *
 * @param tables the ids of those that it keeps, none of which can be purged meanwhile
 */
public record Tag(String name, long delta, List<Integer> tables, String user, Instant createdAt) {}
