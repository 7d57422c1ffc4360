package io.isochron.executor;

import io.isochron.executor.context.SequenceCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Plan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** Finds the calls of sequences' functions, also in subqueries. */
public final class SequenceCalls {
  private final List<SequenceCall> found = new ArrayList<>();
  private final Set<Plan> seen = Collections.newSetFromMap(new IdentityHashMap<>(0));
  private final Set<Integer> sidesOfWindows = new HashSet<>();
  private int places;

  private SequenceCalls() {}

  public static List<SequenceCall> in(Plan plan) {
    SequenceCalls calls = new SequenceCalls();
    calls.visit(plan, 0, 0);
    return List.copyOf(calls.found);
  }

  public static List<SequenceCall> in(List<Expr> exprs) {
    SequenceCalls calls = new SequenceCalls();
    exprs.forEach(it -> calls.visit(it, 0, 0));
    return List.copyOf(calls.found);
  }

  private void visit(Plan plan, int outerStage, int outerSide) {
    if (!seen.add(plan)) {
      return;
    }
    int stage = plan instanceof Plan.Sort || plan instanceof Plan.Aggregate ? ++places : outerStage;
    int side = plan instanceof Plan.Window ? ++places : outerSide;
    PlanParts parts = PlanParts.of(plan);
    if (side != outerSide) {
      sidesOfWindows.add(side);
    }
    parts.exprs().forEach(it -> visit(it, stage, side));
    int sideOfAll = readsAhead(plan) ? ++places : side;
    parts
        .inputs()
        .forEach(
            it -> visit(it, stage, readsAhead(plan) && !readsInTurn(plan) ? ++places : sideOfAll));
  }

  private static boolean readsAhead(Plan plan) {
    return switch (plan) {
      case Plan.Join it -> !JoinSteps.canTakeTurns(it);
      case Plan.Once _, Plan.Recursive _ -> true;
      case Plan.SetOperation it -> it.operator() != Plan.SetOperator.UNION || !it.all();
      default -> false;
    };
  }

  /** Whether it finishes each input before it begins the next. */
  private static boolean readsInTurn(Plan plan) {
    return plan instanceof Plan.Recursive
        || plan instanceof Plan.SetOperation it && it.operator() == Plan.SetOperator.UNION;
  }

  private void visit(Expr expr, int stage, int side) {
    if (expr instanceof Expr.Literal) {
      return;
    } else if (expr instanceof Expr.Subquery query) {
      visit(query.plan(), stage, side);
    } else if (expr instanceof Expr.SessionCall call && SequenceCall.is(call)) {
      found.add(new SequenceCall(call, stage, side, sidesOfWindows.contains(side)));
    }
    ExprTrees.operands(expr).forEach(it -> visit(it, stage, side));
  }
}
