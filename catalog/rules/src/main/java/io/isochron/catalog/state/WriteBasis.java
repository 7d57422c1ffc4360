package io.isochron.catalog.state;

import io.isochron.core.bytes.Since;
import io.isochron.core.schema.Schema;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the transaction that began a shared write works from. It holds in every stream of the write,
 * and for a connection that resumes it.
 *
 * @param zone the id of the time zone in which its defaults and constraints are computed
 * @param readDelta null unless it has fixed the delta of its reads
 * @param readTables those on whose rows its changes depended before it was shared
 * @param filled by id, its streams until then that named only some columns
 * @param leftOut how many upserts {@code newer_by} had left out by then
 */
public record WriteBasis(
    Instant startedAt,
    String zone,
    @Nullable Long readDelta,
    List<Integer> readTables,
    Map<Long, Filled> filled,
    @Since(5) long leftOut) {
  /**
   * Changes to a table that were made whole from its rows, before any part could change those.
   *
   * @param given the ids of the columns that they named
   */
  public record Filled(int table, List<Integer> given) {
    /** It also keeps the columns that have been added since. */
    public Patch asPatchOf(Schema schema) {
      return new Patch(
          table,
          IntStream.of(schema.valueIds())
              .filter(id -> !given.contains(id))
              .sorted()
              .boxed()
              .toList());
    }
  }

  public WriteBasis readingAt(long delta) {
    return new WriteBasis(startedAt, zone, delta, readTables, filled, leftOut);
  }
}
