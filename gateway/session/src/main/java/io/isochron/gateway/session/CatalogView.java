package io.isochron.gateway.session;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.Tag;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A state of the catalog, and the same state as one transaction sees it.
 *
 * @param committed what the engines and other connections have
 * @param state that, under the transaction's definitions. If they make a delta it is the last one
 *     here, and cannot be read.
 */
public record CatalogView(CatalogState committed, CatalogState state) {
  private static final Shard UNHELD = new Shard(List.of(), 0, List.of());

  /** For a transaction that has defined nothing. */
  public static CatalogView of(CatalogState state) {
    return new CatalogView(state, state);
  }

  @SuppressWarnings("ReferenceEquality") // Without definitions the two are one object.
  public boolean hasDefinitions() {
    return committed != state;
  }

  /** Whether the transaction creates or drops a table of this name, or changes its columns. */
  public boolean alters(String name) {
    return hasDefinitions() && !shape(committed, name).equals(shape(state, name));
  }

  private static Optional<List<Integer>> shape(CatalogState state, String name) {
    return state.table(name, state.lastDelta()).map(it -> List.of(it.id(), it.schemas().size()));
  }

  /** A table of {@link #state} as the engines have it; null if the transaction has created it. */
  public @Nullable Table stored(Table table) {
    return committed.tables().get(table.id());
  }

  /**
   * A table of {@link #state}, for reading a committed delta's rows under the transaction's name
   * and columns. A new table has no copies until it commits, and so no rows.
   */
  public Table readableAt(Table table, long delta) {
    Table stored = stored(table);
    if (stored != null && stored.schemas().size() == table.schemas().size()) {
      return stored;
    }
    Table.Columns columns =
        new Table.Columns(delta, table.schema(), table.schemas().getLast().backfills());
    if (stored != null && !stored.name().equals(table.name())) {
      stored = stored.renamedBy(delta, table.name());
    }
    return stored != null
        ? stored.withColumns(columns)
        : table
            .withOnlyColumns(columns)
            .withIndexes(List.of())
            .withShards(Collections.nCopies(table.shardCount(), UNHELD));
  }

  /**
   * Refuses if the transaction has rebuilt a table from rows that are newer than its reads. The
   * catalog makes that check as a write takes a table, but knows no generation before its commit.
   */
  public void requireBuiltFrom(@Nullable Long readDelta, Table table) {
    if (readDelta != null && stored(table) == null) {
      LogicalTable.of(state, table)
          .at(committed.lastDelta())
          .map(this::stored)
          .ifPresent(source -> source.requireUnchangedSince(readDelta));
    }
  }

  /** A tag's delta. That of the transaction itself is known only once it has committed. */
  public long taggedDelta(String tag) {
    long delta = state.tag(tag).delta();
    if (delta > committed.lastDelta()) {
      throw uncommitted("tag \"%s\" names the delta of this transaction".formatted(tag));
    }
    return delta;
  }

  /** The refusal of what needs the transaction's own work to have committed. */
  public static IsochronException uncommitted(String why) {
    return SqlState.ACTIVE_TRANSACTION
        .error(why + ", which has not committed yet")
        .with(IsochronException.Field.HINT, "Put COMMIT before it.");
  }

  /** Refuses a change that would show in a tag which the transaction has made before it. */
  public void requireUntagged(Table table) {
    for (Tag tag : hasDefinitions() ? state.tags().values() : List.<Tag>of()) {
      if (tag.delta() > committed.lastDelta() && tag.tables().contains(table.id())) {
        throw SqlState.ACTIVE_TRANSACTION.error(
            "\"%s\" cannot change after tag \"%s\", since the whole transaction is one delta; make the tag last, or COMMIT first"
                .formatted(table.name(), tag.name()));
      }
    }
  }
}
