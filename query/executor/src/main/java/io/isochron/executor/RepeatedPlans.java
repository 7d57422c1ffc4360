package io.isochron.executor;

import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Plan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the common subplans of a query, such as a WITH query that is used twice. Only operators
 * that read all their input before they give a row count, so computing one whole wastes little.
 */
final class RepeatedPlans {
  /** Comparing nested operators takes time in the square of their number. */
  private static final int MOST_CANDIDATES = 512;

  /** An operator, and the position of the first candidate below it. */
  private record Candidate(Plan plan, int firstBelow) {}

  /** Each comes after those below it. */
  private final List<Candidate> candidates = new ArrayList<>(0);

  private final IdentityHashMap<Plan, Boolean> subqueries = new IdentityHashMap<>(0);

  private RepeatedPlans() {}

  static Set<Plan> of(Plan query) {
    RepeatedPlans search = new RepeatedPlans();
    var _ = search.visit(query);
    int count = search.candidates.size();
    return count < 2 || count > MOST_CANDIDATES ? Set.of() : search.repeated();
  }

  /** What lies below a second use is never run, so it is not counted. */
  private Set<Plan> repeated() {
    Map<Plan, Integer> uses = new HashMap<>();
    for (int end = candidates.size(); end > 0; ) {
      Candidate last = candidates.get(end - 1);
      end = uses.merge(last.plan, 1, Integer::sum) > 1 ? last.firstBelow : end - 1;
    }
    return uses.entrySet().stream()
        .filter(it -> it.getValue() > 1)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** Returns whether the plan gives the same rows wherever in the statement it runs. */
  private boolean visit(Plan plan) {
    int firstBelow = candidates.size();
    boolean isStable =
        switch (plan) {
          case Plan.SystemView _, Plan.WorkTable _, Plan.Recursive _, Plan.Lateral _, Plan.Once _ ->
              false;
          default -> {
            PlanParts parts = PlanParts.of(plan);
            yield visit(parts.exprs(), parts.inputs());
          }
        };
    if (isStable
        && (plan instanceof Plan.Aggregate
            || plan instanceof Plan.Window
            || plan instanceof Plan.SetOperation it
                && !(it.all() && it.operator() == Plan.SetOperator.UNION))) {
      candidates.add(new Candidate(plan, firstBelow));
    }
    return isStable;
  }

  private boolean visit(List<Expr> exprs, List<Plan> inputs) {
    boolean isStable = true;
    for (Plan input : inputs) {
      isStable &= visit(input);
    }
    for (Expr expr : exprs) {
      isStable &=
          switch (expr) {
            case Expr.Input _, Expr.Literal _, Expr.Parameter _ -> true;
            case Expr.Outer _ -> false;
            case Expr.SessionCall call -> call.arguments().isEmpty();
            case Expr.Subquery it -> visitOnce(it.plan()) && it.arguments().isEmpty();
            default -> visit(ExprTrees.operands(expr), List.of());
          };
    }
    return isStable;
  }

  private boolean visitOnce(Plan subquery) {
    Boolean isStable = subqueries.get(subquery);
    if (isStable == null) {
      isStable = visit(subquery);
      subqueries.put(subquery, isStable);
    }
    return isStable;
  }
}
