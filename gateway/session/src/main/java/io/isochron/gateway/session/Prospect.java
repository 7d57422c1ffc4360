package io.isochron.gateway.session;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import io.isochron.catalog.state.Tag;
import io.isochron.catalog.state.View;
import io.isochron.core.batch.Shards;
import io.isochron.core.schema.Backfill;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A state of the catalog, and the same with a transaction's pending definitions.
 *
 * @param real what the engines and other connections have
 * @param state what names mean to the transaction. Its deltas after the real ones cannot be read.
 */
public record Prospect(CatalogState real, CatalogState state) {
  private static final List<Shard> UNHELD =
      Collections.nCopies(Shards.COUNT, new Shard(List.of(), 0, List.of()));

  /** With nothing pending. */
  public static Prospect of(CatalogState state) {
    return new Prospect(state, state);
  }

  /** Carries a rehearsal over from its base to a later state that has no other definitions. */
  static Prospect of(CatalogState real, CatalogState base, CatalogState rehearsed) {
    LongUnaryOperator moved =
        delta -> delta > base.lastDelta() ? delta - base.lastDelta() + real.lastDelta() : delta;
    Map<Integer, Table> tables = new TreeMap<>();
    rehearsed
        .tables()
        .forEach(
            (id, table) ->
                tables.put(id, carried(table, real.tables().getOrDefault(id, table), moved, base)));
    Map<String, Tag> tags = new TreeMap<>(rehearsed.tags());
    tags.replaceAll(
        (name, tag) ->
            new Tag(
                name, moved.applyAsLong(tag.delta()), tag.tables(), tag.user(), tag.createdAt()));
    Map<String, View> views = new TreeMap<>(rehearsed.views());
    views.replaceAll((_, view) -> view.renumbered(moved));
    long lastDelta = real.lastDelta() + rehearsed.lastDelta() - base.lastDelta();
    return new Prospect(real, real.withDefinitions(lastDelta, tables, tags, views, rehearsed));
  }

  private static Table carried(Table table, Table now, LongUnaryOperator moved, CatalogState base) {
    return new Table(
        table.id(),
        table.name(),
        table.schemas().stream().map(columns -> carried(columns, moved)).toList(),
        table.copies(),
        moved.applyAsLong(table.droppedAt()),
        table.lastDelta() > base.lastDelta()
            ? moved.applyAsLong(table.lastDelta())
            : now.lastDelta(),
        now.lockedBy(),
        now.history()
            .raisedTo(table.floor(), 0)
            .withPolicies(table.history().hotFor(), table.history().retainFor()),
        now.shards(),
        table.indexes());
  }

  private static Table.Columns carried(Table.Columns columns, LongUnaryOperator moved) {
    return new Table.Columns(
        moved.applyAsLong(columns.since()),
        columns.schema(),
        columns.backfills().stream()
            .map(it -> new Backfill(it.column(), moved.applyAsLong(it.since()), it.value()))
            .toList());
  }

  @SuppressWarnings("ReferenceEquality") // Without pending definitions the two are one object.
  public boolean isReal() {
    return real == state;
  }

  /** Whether the definitions create or drop a table of this name, or change its columns. */
  public boolean alters(String name) {
    return !isReal() && !shape(real, name).equals(shape(state, name));
  }

  private static Optional<List<Integer>> shape(CatalogState state, String name) {
    return state.table(name, state.lastDelta()).map(it -> List.of(it.id(), it.schemas().size()));
  }

  /** A table of {@link #state} as the engines have it; null if it is yet to be created. */
  public @Nullable Table stored(Table table) {
    return real.tables().get(table.id());
  }

  /**
   * A table of {@link #state} for reading a real delta's rows under the columns that it will have.
   * A new one has no holders, and so no rows.
   */
  public Table readableAt(Table table, long delta) {
    Table stored = stored(table);
    if (stored != null && stored.schemas().size() == table.schemas().size()) {
      return stored;
    }
    Table.Columns columns =
        new Table.Columns(delta, table.schema(), table.schemas().getLast().backfills());
    return stored != null
        ? stored.withColumns(columns)
        : new Table(
            table.id(),
            table.name(),
            List.of(columns),
            table.copies(),
            0,
            delta,
            0,
            TableHistory.whole(null, null),
            UNHELD);
  }
}
