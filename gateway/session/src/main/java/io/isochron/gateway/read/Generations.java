package io.isochron.gateway.read;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Backfill;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Filling;
import io.isochron.core.schema.Schema;
import io.isochron.executor.plan.Expr;
import io.isochron.sql.Tables.Generation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Finds the generations that a read of a table's versions or changes must cross. */
final class Generations {
  /** Up to the generation that the read ends in, which has the read's columns as its last. */
  private final LogicalTable whole;

  private final Snapshot.Span span;

  Generations(CatalogState state, Snapshot.Span span) {
    this.span = span;
    Table last = span.table();
    List<Table> all =
        new ArrayList<>(
            LogicalTable.ofGeneration(state, last.id()).stream()
                .flatMap(it -> it.generations().stream())
                .takeWhile(it -> it.id() != last.id())
                .toList());
    all.add(last.withColumnsUpTo(span.last()));
    whole = new LogicalTable(all);
  }

  /** Those that hold a retained delta; none if only the last does. */
  List<Generation> ofHistory() {
    List<Table> crossed = crossedFrom(whole.oldestDelta());
    crossed.forEach(this::requireOnlyCast);
    return parts(crossed, Generation.OLDEST, Generation.STATEMENTS);
  }

  /**
   * Those from the span's first delta on; none if that is in the last. Changes since before the
   * table was made are just its rows, which need no earlier generation.
   */
  List<Generation> ofChanges() {
    List<Table> crossed = crossedFrom(span.first());
    if (span.first() < whole.createdAt()
        && crossed.stream().anyMatch(it -> converted(it).isPresent())) {
      return List.of();
    }
    crossed.forEach(this::requireOnlyCast);
    return parts(crossed, span.first(), span.last());
  }

  private List<Table> crossedFrom(long delta) {
    return whole.superseded().stream().filter(it -> it.droppedAt() > delta).toList();
  }

  private List<Generation> parts(List<Table> crossed, long first, long last) {
    if (crossed.isEmpty()) {
      return List.of();
    }
    List<Generation> parts = new ArrayList<>();
    long createdAt = 0;
    for (Table old : crossed) {
      parts.add(part(old, createdAt, first, lastOf(old), lastOf(old)));
      createdAt = old.droppedAt();
    }
    parts.add(part(whole.latest(), createdAt, first, last, span.last()));
    return List.copyOf(parts);
  }

  private long lastOf(Table old) {
    return Math.min(old.droppedAt() - 1, span.last());
  }

  private Generation part(Table table, long createdAt, long first, long last, long columnsAt) {
    Schema then = table.schemaAt(columnsAt);
    List<Expr> values = new ArrayList<>();
    for (Column column : whole.latest().schema().columns()) {
      Column old = OldValues.counterpart(column, then).orElse(null);
      if (old == null) {
        values.add(filling(column));
      } else {
        Expr stored = new Expr.Input(then.columns().indexOf(old), old.type());
        values.add(OldValues.inLatestType(whole, columnsAt, stored, column));
      }
    }
    return new Generation(table.id(), then, createdAt, first, last, values, nextKey(table, then));
  }

  private SortedMap<Integer, Expr> nextKey(Table table, Schema then) {
    SortedMap<Integer, Expr> key = new TreeMap<>();
    for (Column column :
        whole.at(table.droppedAt()).map(it -> it.schema().keyColumns()).orElse(List.of())) {
      Column old = OldValues.counterpart(column, then).orElse(null);
      if (old != null && OldValues.counterpart(column, whole.latest().schema()).isEmpty()) {
        Expr stored = new Expr.Input(then.columns().indexOf(old), old.type());
        key.put(column.id(), OldValues.converted(stored, column.type()));
      }
    }
    return key;
  }

  /** What versions show that are older than a column. Before format 5, only a backfill says. */
  private Expr filling(Column column) {
    Filling recorded = whole.latest().schema().fillings().get(column.id());
    if (recorded != null) {
      return Expr.Literal.of(column.type(), recorded.vector(column), 0);
    }
    for (Table generation : whole.generations()) {
      Table.Columns last = generation.schemas().getLast();
      Column added = OldValues.counterpart(column, last.schema()).orElse(null);
      for (Backfill backfill : last.backfills()) {
        if (added != null && backfill.column() == added.id()) {
          Expr value = Expr.Literal.of(added.type(), backfill.vector(), 0);
          return OldValues.inLatestType(whole, generation.createdAt(), value, column);
        }
      }
    }
    return new Expr.Literal(column.type(), null);
  }

  /** One of the read's columns that came from a generation's by more than a cast, if any did. */
  private Optional<Column> converted(Table old) {
    return old.schemaAt(lastOf(old)).columns().stream()
        .flatMap(it -> OldValues.convertedHeir(whole, old, it).stream())
        .findFirst();
  }

  private void requireOnlyCast(Table old) {
    Column column = converted(old).orElse(null);
    if (column != null) {
      long since =
          whole.superseded().stream()
              .filter(it -> converted(it).isPresent())
              .mapToLong(Table::droppedAt)
              .max()
              .orElseThrow();
      throw SqlState.NOT_SUPPORTED
          .error(
              "column \"%s\" of \"%s\" has been converted by more than a cast, so its history cannot be read across delta %d"
                  .formatted(column.name(), span.table().name(), since))
          .with(
              IsochronException.Field.HINT,
              "Read the earlier versions under SET delta = %d, and the later ones with each_change() from delta %d."
                  .formatted(since - 1, since));
    }
  }
}
