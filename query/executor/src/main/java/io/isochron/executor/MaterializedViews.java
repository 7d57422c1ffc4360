package io.isochron.executor;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.executor.aggregate.GroupSummary;
import io.isochron.executor.aggregate.Groups;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.plan.WindowCall;
import io.isochron.executor.scan.Pipeline;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Decides which queries a materialized view can have. */
public final class MaterializedViews {
  private MaterializedViews() {}

  /** The GROUP BY that engine nodes keep for a query. Refuses any other form by name. */
  public static Plan.Aggregate groupsOf(Plan query) {
    Plan.Aggregate lowest = null;
    for (Plan step = query; !(step instanceof Plan.TableScan); step = inputOf(step)) {
      lowest = step instanceof Plan.Aggregate groups ? groups : lowest;
    }

    if (lowest == null) {
      throw unsupported("without GROUP BY, DISTINCT or an aggregate");
    }
    for (AggregateCall call : lowest.calls()) {
      if (!GroupSummary.supports(call)) {
        String how =
            call.distinct() ? "DISTINCT ..." : call.order().isEmpty() ? "" : "... ORDER BY ...";
        throw unsupported("with %s(%s)".formatted(call.name(), how));
      }
    }
    Pipeline rows = Pipeline.of(lowest.input());
    if (rows == null || !rows.canRun(Groups.inputs(lowest.keys(), lowest.calls()))) {
      throw unsupported(
          "with ORDER BY, LIMIT, a window or very long expressions under its GROUP BY");
    }
    return lowest;
  }

  private static Plan inputOf(Plan plan) {
    return switch (plan) {
      case Plan.Filter it -> after(it.input(), Stream.of(it.condition()));
      case Plan.Project it -> after(it.input(), it.columns().stream());
      case Plan.Aggregate it -> after(it.input(), Groups.inputs(it.keys(), it.calls()).stream());
      case Plan.Sort it -> after(it.input(), it.keys().stream().map(SortKey::value));
      case Plan.Limit it ->
          after(
              it.input(),
              Stream.concat(Stream.ofNullable(it.offset()), Stream.ofNullable(it.count())));
      case Plan.Window it -> after(it.input(), computedBy(it));
      case Plan.Join _, Plan.Reorderable _, Plan.Lateral _ ->
          throw unsupported("with a join or a subquery");
      case Plan.SetOperation _ ->
          throw unsupported("with UNION, INTERSECT, EXCEPT or grouping sets");
      case Plan.Repeat _ ->
          throw unsupported("with grouping sets or a function that returns a set");
      case Plan.Recursive _ -> throw unsupported("with WITH RECURSIVE");
      default -> throw unsupported("that reads no table");
    };
  }

  private static Stream<Expr> computedBy(Plan.Window window) {
    List<Expr> all = new ArrayList<>(window.partition());
    window.order().forEach(key -> all.add(key.value()));
    for (WindowCall call : window.calls()) {
      WindowCall _ =
          call.map(
              it -> {
                all.add(it);
                return it;
              });
    }
    return all.stream();
  }

  private static Plan after(Plan input, Stream<Expr> computed) {
    for (Expr part : computed.flatMap(ExprTrees::walk).toList()) {
      if (part instanceof Expr.Subquery) {
        throw unsupported("with a subquery");
      } else if (part instanceof Expr.SessionCall call) {
        throw unsupported(
            "with %s(), whose value does not follow from the rows,".formatted(call.name()));
      }
    }
    return input;
  }

  /** The refusal of a form, such as "with a join". */
  public static IsochronException unsupported(String form) {
    return SqlState.NOT_SUPPORTED
        .error("a materialized view " + form + " is not supported")
        .with(
            IsochronException.Field.HINT,
            "It can filter and group one table, with count, sum, avg, min and max. CREATE VIEW takes any query, also over a materialized view; CREATE TABLE AS stores a result.");
  }
}
