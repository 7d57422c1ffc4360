package io.isochron.sql.bind;

import io.isochron.core.batch.ColumnIds;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Widening;
import io.isochron.executor.MaterializedViews;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.TableRef;
import io.isochron.sql.Tables;
import io.isochron.sql.bind.FromBinder.From;
import io.isochron.sql.logical.Barrier;
import io.isochron.sql.logical.Node;
import io.isochron.sql.logical.Nodes;
import io.isochron.sql.logical.Relation;
import io.isochron.sql.statement.Source;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds a view's query in place of its name. */
final class Views {
  private static final Set<DataType> MOMENTS =
      Set.of(DataType.DATE, DataType.TIMESTAMP, DataType.TIMESTAMPTZ);

  private Views() {}

  static Relation bind(Tables.View view, Binding binding) {
    binding.expand(view);
    QueryBinder queries =
        new QueryBinder(
            binding,
            binding.inView(view, () -> binding.parse(new Source(view.query(), 0).tokens())),
            view.seen());
    Relation query =
        binding.inView(view, () -> queries.bindTyped(queries.syntax.root(), Scope.EMPTY));
    if (view.materialized()) {
      Plan.Aggregate groups = MaterializedViews.groupsOf(binding.workspace().plan(query));
      query = query.withNode(through(new TableRef.Materialized(view.name(), groups), query.node()));
    }
    if (view.columns().isEmpty()) {
      return query;
    }
    query = withStoredColumns(query, view.columns());
    query = withTypesAsStored(query, view);
    if (query.values().size() != view.columns().size()) {
      throw SqlState.UNDEFINED_COLUMN.error(
          "view \"%s\" needs columns that its tables did not have at this delta"
              .formatted(view.name()));
    }
    // What it selects may fail on a value that it hides, so that belongs under the barrier too.
    Relation shown = view.barrier() ? binding.workspace().materialize(query) : query;
    return new Relation(
        view.barrier() ? Barrier.over(shown.node()) : shown.node(),
        view.columns().stream().map(Column::name).toList(),
        shown.values());
  }

  /** A view's query, whose scan names the view, however the planner then rewrites the rest. */
  private static Node through(TableRef.Materialized view, Node node) {
    return node instanceof Node.Leaf(Plan.TableScan scan, List<Expr.Input> columns)
        ? new Node.Leaf(new Plan.TableScan(scan.table().through(view), scan.columns()), columns)
        : Nodes.mapInputs(node, input -> through(view, input));
  }

  /**
   * At an older delta, a column may be narrower; one of another type keeps that. And in format 1,
   * NULLIF of a date or a timestamp had the wider type of its two arguments. Up to format 3, that
   * of an exact number and a REAL was a REAL.
   */
  private static Relation withTypesAsStored(Relation query, Tables.View view) {
    List<Column> columns = view.columns();
    List<Expr> values = new ArrayList<>(query.values());
    for (int i = 0; i < Math.min(values.size(), columns.size()); i++) {
      DataType stored = columns.get(i).type();
      DataType now = values.get(i).type();
      if (!now.equals(stored)
          && !now.scalar().isObjectId()
          && !now.scalar().isSameEnum(stored.scalar())
          && (Widening.keepsValues(now, stored)
              || stored.scalar().equals(DataType.REAL) && now.scalar().equals(DataType.DOUBLE)
              || view.zone() == null && MOMENTS.contains(stored) && MOMENTS.contains(now))) {
        values.set(i, Exprs.cast(values.get(i), stored));
      }
    }
    return new Relation(query.node(), query.names(), values);
  }

  /**
   * A table or a view with the columns that it had when the view over it was made, under the names
   * that they had then.
   */
  static From asSeen(
      From from, Tables.Relation now, Tables.@Nullable Relation then, Binding binding) {
    Scope.Range range = from.ranges().getFirst();
    List<Scope.Field> fields = new ArrayList<>();
    List<Column> seen;
    if (now instanceof Tables.Stored table
        && then instanceof Tables.Stored old
        && old.id() == table.id()) {
      List<Integer> places =
          table.schema().columns().stream().map(it -> ColumnIds.nth(it.id())).toList();
      seen = old.schema().visibleColumns();
      for (Column column : seen) {
        int position = places.indexOf(ColumnIds.nth(column.id()));
        // One that is gone keeps its place, which a list of aliases counts on.
        Expr.Input value =
            position >= 0
                ? range.columns().get(position).column()
                : binding
                    .uses()
                    .missing(binding.workspace().newColumn(column.type()), column.name());
        fields.add(new Scope.Field(column.name(), value));
      }
    } else if (now instanceof Tables.View && then instanceof Tables.View old) {
      seen = old.columns();
      range.columns().stream().limit(seen.size()).forEach(fields::add);
    } else if (now instanceof Tables.SystemView && then instanceof Tables.SystemView old) {
      seen = old.columns();
      range.columns().stream().limit(seen.size()).forEach(fields::add);
    } else {
      return from;
    }
    return withLabelsAsSeen(
        From.of(from.node(), new Scope.Range(range.name(), fields, range.hidden(), range.key())),
        seen,
        binding);
  }

  /** A view may name labels that an enum lacked at the delta that is read. */
  private static From withLabelsAsSeen(From from, List<Column> seen, Binding binding) {
    Relation all = from.everything();
    List<Expr> values = new ArrayList<>(all.values());
    for (int i = 0; i < values.size(); i++) {
      DataType now = values.get(i).type().scalar();
      DataType then = seen.get(i).type().scalar();
      if (now.isSameEnum(then)
          && now.labels().size() < then.labels().size()
          && Set.copyOf(then.labels()).containsAll(now.labels())) {
        values.set(
            i, Exprs.coerce(values.get(i), values.get(i).type().isArray() ? then.array() : then));
      }
    }
    if (values.equals(all.values())) {
      return from;
    }
    Relation widened =
        binding
            .workspace()
            .materialize(
                new Relation(all.node(), all.names(), values), Expr.Cast.class::isInstance);
    List<Expr.Input> columns = widened.values().stream().map(Expr.Input.class::cast).toList();
    Scope.Range range = from.ranges().getFirst();
    List<Expr.Input> key =
        range.key().stream()
            .map(it -> all.values().contains(it) ? columns.get(all.values().indexOf(it)) : it)
            .toList();
    return From.of(
        widened.node(),
        new Scope.Range(
            range.name(), FromBinder.fields(all.names(), columns), range.hidden(), key));
  }

  /** The views of {@code pg_catalog} select {@code tableoid} first, and {@code *} leaves it out. */
  static From hidingTableOid(Tables.View view, From from) {
    Scope.Range range = from.ranges().getFirst();
    List<Scope.Field> all = range.columns();
    return view.name().startsWith("pg_catalog.") && all.getFirst().name().equals("tableoid")
        ? From.of(
            from.node(),
            new Scope.Range(
                range.name(), all.subList(1, all.size()), all.subList(0, 1), range.key()))
        : from;
  }

  /** A {@code *} over a built-in view gives more columns than it did in an earlier release. */
  private static Relation withStoredColumns(Relation query, List<Column> columns) {
    List<String> names = columns.stream().map(Column::name).toList();
    return query.names().size() > names.size()
            && names.stream().allMatch(it -> Collections.frequency(query.names(), it) == 1)
        ? new Relation(
            query.node(),
            names,
            names.stream().map(it -> query.values().get(query.names().indexOf(it))).toList())
        : query;
  }
}
