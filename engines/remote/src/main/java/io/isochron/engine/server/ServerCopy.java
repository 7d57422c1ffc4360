package io.isochron.engine.server;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Aggregation;
import io.isochron.engine.Copy;
import io.isochron.engine.Scan;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A copy in a server. Every read tells the store what it must still hold. */
final class ServerCopy implements Copy {
  private final Pins.Pin pin;
  private final Function<Schema, Store> storeForChanges;

  /** Null until the first change, so that an untouched shard costs the server nothing. */
  private volatile @Nullable Store store;

  private volatile long applied;

  /** Stands for the types that the server's columns have. Null while they are being widened. */
  private volatile @Nullable Object types = new Object();

  // Used by one upkeep call at a time.
  private long purged;
  private long purging;
  private byte[] purgedUpTo = Bytes.EMPTY;

  /** An empty copy, whose store is made by its first change. */
  ServerCopy(Pins.Pin pin, Function<Schema, Store> create) {
    this.pin = pin;
    storeForChanges = schema -> store != null ? store : create.apply(schema);
  }

  ServerCopy(Pins.Pin pin, Store store, long applied) {
    this(pin, _ -> store);
    this.store = store;
    this.applied = applied;
  }

  @Override
  public long applied() {
    return applied;
  }

  @Override
  public long durable() {
    return applied;
  }

  @Override
  public long historyFloor() {
    return pin.floor();
  }

  @Override
  public void apply(long delta, Schema schema, BatchCursor changes) {
    Store changed = storeForChanges.apply(schema);
    store = changed;
    change(schema, () -> changed.apply(applied, delta, schema, changes));
    applied = delta;
  }

  @Override
  public void applyAll(Schema schema, List<Delta> deltas) {
    Store changed = storeForChanges.apply(schema);
    store = changed;
    change(schema, () -> changed.applyAll(applied, schema, deltas));
    applied = deltas.getLast().delta();
  }

  /**
   * One step under the last schema, so a column that came and went meanwhile is never added to the
   * server's table. But one that the table has may need a wider type before it goes.
   */
  @Override
  public void applyAcross(LongFunction<Schema> schemas, List<Delta> deltas) {
    Schema before = null;
    for (int from = 0, at = 0; at < deltas.size(); at++) {
      Schema schema = schemas.apply(deltas.get(at).delta());
      if (at == deltas.size() - 1 || (!schema.equals(before) && isWidenedBy(schema))) {
        applyAll(worthTyping(schema, schemas.apply(Long.MAX_VALUE)), deltas.subList(from, at + 1));
        from = at + 1;
      }
      before = schema;
    }
  }

  /** A schema less the columns that have since been dropped, and that the server has yet to add. */
  private Schema worthTyping(Schema schema, Schema latest) {
    int[] ids = ColumnIds.union(latest.valueIds(), typedColumns());
    List<Column> kept =
        schema.columns().stream()
            .filter(it -> schema.isKey(it) || Arrays.binarySearch(ids, it.id()) >= 0)
            .toList();
    return kept.size() == schema.columns().size() ? schema : schema.withColumns(kept);
  }

  private boolean isWidenedBy(Schema schema) {
    Layout layout = layout();
    return layout != null && !layout.widenedBy(schema).isEmpty();
  }

  private @Nullable Layout layout() {
    Store made = store;
    return made == null ? null : made.layout();
  }

  private void change(Schema schema, Runnable change) {
    if (isWidenedBy(schema)) {
      types = null;
    }
    change.run();
    types = requireNonNullElseGet(types, Object::new);
  }

  /**
   * To a read that began under other types, the server seems damaged. Another copy must answer it.
   */
  private <T extends @Nullable Object> T reading(@Nullable Object typesAtStart, Supplier<T> read) {
    try {
      return read.get();
    } catch (IsochronException e) {
      if (e.state() == SqlState.DAMAGED && (typesAtStart == null || !typesAtStart.equals(types))) {
        throw SqlState.NODE_UNREACHABLE.error("its server is widening a column; try again", e);
      }
      throw e;
    }
  }

  @Override
  public List<StoredRow> lookup(long delta, BytesVector keys) {
    long known = applied;
    if (known == 0) {
      return Collections.nCopies(keys.size(), StoredRow.ABSENT);
    }
    try (Pins.Pin reading = pin.copy()) {
      return reading(
          types,
          () ->
              requireNonNull(store)
                  .lookup(new Mark(known, reading.floor()), Math.min(delta, known), keys));
    }
  }

  @Override
  public BatchCursor scan(Scan scan) {
    long known = applied;
    if (known == 0) {
      return BatchCursor.of(List.of());
    }
    // The server may hold part or all of a later delta.
    Scan capped =
        new Scan(
            Math.min(scan.first(), known),
            Math.min(scan.last(), known),
            scan.changedOnly(),
            scan.columns(),
            scan.keys(),
            scan.bounds(),
            scan.ordered());
    Pins.Pin reading = pin.copy();
    Object typesAtStart = types;
    BatchCursor stored = requireNonNull(store).scan(new Mark(known, reading.floor()), capped);
    BatchCursor guarded = () -> this.<@Nullable Batch>reading(typesAtStart, stored::next);
    return guarded
        .onClose(stored::close)
        .map(versions -> exactly(capped, versions))
        .onClose(reading::close);
  }

  @Override
  public boolean aggregates() {
    return applied > 0;
  }

  @Override
  public Aggregation.@Nullable Totals aggregate(long delta, Aggregation wanted) {
    long known = applied;
    if (known == 0) {
      return null;
    }
    try (Pins.Pin reading = pin.copy()) {
      Aggregation.Totals totals =
          this.<Aggregation.@Nullable Totals>reading(
              types,
              () ->
                  requireNonNull(store)
                      .aggregate(new Mark(known, reading.floor()), Math.min(delta, known), wanted));
      return totals != null && totals.areWithinLimits() ? totals : null;
    }
  }

  private static Batch exactly(Scan scan, Batch versions) {
    BytesVector keys = versions.keys();
    LongVector from = versions.longs(ColumnIds.SYS_FROM);
    LongVector to = versions.longs(ColumnIds.SYS_TO);
    long[] clipped = new long[versions.rows()];
    Arrays.setAll(clipped, row -> scan.clip(to.get(row)));
    return versions
        .with(ColumnIds.SYS_TO, new LongVector(clipped, clipped.length))
        .project(scan.columns())
        .filter(row -> scan.wants(from.get(row), to.get(row)) && scan.keys().contains(keys, row));
  }

  @Override
  public int[] typedColumns() {
    Layout layout = layout();
    return layout == null ? new int[0] : layout.typedIds();
  }

  /** Its part in a view that needs a delta of it. Empty if that is 0, so that it adds no row. */
  Optional<TableView.Part> part(long needed) {
    return needed == 0
        ? Optional.empty()
        : Optional.of(new TableView.Part(pin.generation(), requireNonNull(store).layout(), needed));
  }

  @Override
  public void checkpoint() {}

  @Override
  public boolean maintain() {
    if (purging == purged) {
      purging = Math.max(purged, Math.min(pin.lowest(), applied));
      purgedUpTo = Bytes.EMPTY;
    }
    if (purging == purged) {
      return false;
    }
    byte[] next = requireNonNull(store).purge(purging, purgedUpTo);
    if (next == null) {
      purged = purging;
    } else {
      purgedUpTo = next;
    }
    return true;
  }

  @Override
  public void dropHistory(long floor) {
    pin.raise(floor);
  }

  /** Checks only the mark, so it is cheap and may run beside any other call. */
  @Override
  public void verify() {
    long known = applied;
    if (known > 0) {
      try (Pins.Pin reading = pin.copy()) {
        reading(types, requireNonNull(store)::mark).require(new Mark(known, reading.floor()));
      }
    }
  }

  @Override
  public void close() {
    pin.close();
  }
}
