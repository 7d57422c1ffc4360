package io.isochron.engine.server;

import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Aggregation;
import io.isochron.engine.Copy;
import io.isochron.engine.Scan;
import io.isochron.engine.Snapshot;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The versions of one copy in a server, together with their {@link Mark}.
 *
 * <p>The server may be emptied or set back at any moment. So the mark must share the fate of the
 * rows, and every request reads it in the same atomic step in which it reads or changes them.
 *
 * <p>One {@link #apply}, one {@link #purge} and any number of reads may run at once.
 */
public interface Store {
  Mark mark();

  /**
   * A store to use in place of this new one, each of whose reads reports what {@link Server#writer}
   * was in the very step that read the mark, or null. A server that keeps a token must do so.
   *
   * @param seen does not block or throw
   */
  default Store reportingWriter(Consumer<@Nullable String> seen) {
    return this;
  }

  /**
   * A store to use in place of this new one, which saves the writer's token in the very step that
   * raises its applied delta. One in a server that keeps a token must do so.
   */
  default Store signingWith(Supplier<String> token) {
    return this;
  }

  /** The token that was saved with the applied delta, if any was. */
  default Optional<String> signature() {
    return Optional.empty();
  }

  /**
   * Applies changes as {@link Copy#apply} does, but durably, if the server can.
   *
   * @param previous the delta that the mark must have; if not, throws {@link Mark#moved}
   */
  void apply(long previous, long delta, Schema schema, BatchCursor changes);

  /**
   * The same for small deltas, oldest first.
   *
   * @param schema that of the last. Earlier ones may have narrower types, fewer columns, or columns
   *     that it has dropped
   */
  default void applyAll(long previous, Schema schema, List<Copy.Delta> deltas) {
    for (Copy.Delta next : deltas) {
      apply(previous, next.delta(), schema, BatchCursor.of(List.of(next.changes())));
      previous = next.delta();
    }
  }

  /** Its columns; null in a server that types none. */
  default @Nullable Layout layout() {
    return null;
  }

  /** Fills a new store, with what {@link Engine#restore} is given. */
  void fill(Snapshot snapshot, BatchCursor versions);

  /** For each key, its version valid at a delta that is at most {@code needed.applied()}. */
  List<StoredRow> lookup(Mark needed, long delta, BytesVector keys);

  /**
   * At least the versions that a scan asks for, ordered by key and then by SYS_FROM, with both of
   * those and an unclipped SYS_TO. Between two batches the cursor holds nothing in the server.
   */
  BatchCursor scan(Mark needed, Scan scan);

  /** As {@link Copy#aggregate}, at a delta that is at most {@code needed.applied()}. */
  default Aggregation.@Nullable Totals aggregate(Mark needed, long delta, Aggregation wanted) {
    return null;
  }

  /**
   * Raises the mark's floor, and removes some of the versions that ended by it.
   *
   * @param from empty at first, and then what the last call returned
   * @return null when all are gone
   */
  byte @Nullable [] purge(long floor, byte[] from);
}
