package io.isochron.executor.fragment;

import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.engine.Aggregation;
import io.isochron.engine.fragment.Fragments;
import io.isochron.engine.fragment.Page;
import io.isochron.executor.aggregate.SavedTotals;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ScanColumn;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.value.ValueOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the programs that an engine can compute: counts, and exact sums and means, of plain columns
 * by plain columns. Nothing in those can fail before the gateway has merged the shards.
 */
public final class Pushdowns {
  private static final int MOST_KEYS = 4;
  private static final Set<DataType.Kind> EXACT =
      Set.of(
          DataType.Kind.SMALLINT,
          DataType.Kind.INTEGER,
          DataType.Kind.BIGINT,
          DataType.Kind.DECIMAL);

  private Pushdowns() {}

  public static Optional<Fragments.Pushdown> of(byte[] bytes) {
    Program program = Program.decode(bytes);
    if (!(program.work() instanceof Work.Group group)
        || !program.conditions().isEmpty()
        || program.changesAfter() != null
        || group.keys().size() > MOST_KEYS) {
      return Optional.empty();
    }
    Layout layout = program.layout();
    // Equal values of a loose type can differ, as 0 and -0 do, and arrays can be long.
    List<ScanColumn.Stored> keys =
        group.keys().stream()
            .flatMap(key -> stored(key, layout).stream())
            .filter(column -> !ValueOrder.isLoose(column.type()) && !column.type().isArray())
            .filter(column -> !column.type().equals(DataType.JSON))
            .toList();
    List<Aggregation.Measure> measures =
        group.calls().stream().flatMap(call -> measure(call, layout).stream()).toList();
    if (keys.size() < group.keys().size()
        || measures.size() < group.calls().size()
        || keys.containsAll(layout.keyColumns())) {
      return Optional.empty();
    }
    Aggregation wanted =
        new Aggregation(keys.stream().map(ScanColumn.Stored::id).toList(), measures);
    return Optional.of(new Fragments.Pushdown(wanted, totals -> page(measures, totals)));
  }

  private static Optional<ScanColumn.Stored> stored(Expr value, Layout layout) {
    return value instanceof Expr.Input input
            && layout.columns().get(input.index()) instanceof ScanColumn.Stored column
            && column.type().equals(input.type())
        ? Optional.of(column)
        : Optional.empty();
  }

  private static Optional<Aggregation.Measure> measure(AggregateCall call, Layout layout) {
    boolean summed = call.name().equals("sum") || call.name().equals("avg");
    if (!call.equals(call.plain()) || !summed && !call.name().equals("count")) {
      return Optional.empty();
    }
    return call.arguments().isEmpty()
        ? Optional.of(new Aggregation.Measure(ColumnIds.KEY, false))
        : stored(call.arguments().getFirst(), layout)
            .filter(column -> !summed || EXACT.contains(column.type().kind()))
            .filter(column -> !summed || !ValueOrder.isLoose(column.type()))
            .map(column -> new Aggregation.Measure(column.id(), summed));
  }

  private static Page page(List<Aggregation.Measure> measures, Aggregation.Totals totals) {
    List<Vector> columns = new ArrayList<>(totals.keys());
    for (int i = 0; i < measures.size(); i++) {
      columns.add(
          SavedTotals.of(totals.counts().get(i), totals.sums().get(i), measures.get(i).summed()));
    }
    return new Page(
        Pages.encode(new Rows(totals.groups(), columns.toArray(Vector[]::new)), null), null);
  }
}
