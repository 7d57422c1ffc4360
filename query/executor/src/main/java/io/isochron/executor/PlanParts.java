package io.isochron.executor;

import io.isochron.executor.aggregate.Groups;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.window.Windows;
import java.util.List;
import java.util.stream.Stream;

/** What one operator of a plan evaluates, and the plans that it reads. */
record PlanParts(List<Expr> exprs, List<Plan> inputs) {
  private PlanParts(List<Expr> exprs, Plan... inputs) {
    this(exprs, List.of(inputs));
  }

  static PlanParts of(Plan plan) {
    return switch (plan) {
      case Plan.TableScan it -> new PlanParts(it.table().arguments());
      case Plan.Values it -> new PlanParts(it.rows().stream().flatMap(List::stream).toList());
      case Plan.Series it -> new PlanParts(List.of(it.start(), it.stop(), it.step()));
      case Plan.Filter it -> new PlanParts(List.of(it.condition()), it.input());
      case Plan.Project it -> new PlanParts(it.columns(), it.input());
      case Plan.Repeat it -> new PlanParts(List.of(it.times()), it.input());
      case Plan.Aggregate it -> new PlanParts(Groups.inputs(it.keys(), it.calls()), it.input());
      case Plan.Window it -> new PlanParts(new Windows(it).inputs(), it.input());
      case Plan.Sort it ->
          new PlanParts(it.keys().stream().map(SortKey::value).toList(), it.input());
      case Plan.Limit it ->
          new PlanParts(
              Stream.concat(Stream.ofNullable(it.offset()), Stream.ofNullable(it.count())).toList(),
              it.input());
      case Plan.Reorderable it -> new PlanParts(List.of(), it.input());
      case Plan.Join it -> new PlanParts(List.of(it.condition()), it.left(), it.right());
      case Plan.SetOperation it -> new PlanParts(List.of(), it.left(), it.right());
      case Plan.Lateral it -> new PlanParts(it.arguments(), it.left(), it.right());
      case Plan.Recursive it -> new PlanParts(List.of(), it.first(), it.next());
      case Plan.Once it -> new PlanParts(List.of(), it.input());
      case Plan.SystemView _, Plan.WorkTable _ -> new PlanParts(List.of());
    };
  }
}
