package io.isochron.sql.logical;

import io.isochron.executor.function.Casts;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Plan;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps a reader's conditions away from the rows that a view leaves out, since an error such as a
 * failed cast would show their values. It is a limit with no count: nothing moves below a limit.
 */
public final class Barrier {
  private Barrier() {}

  /** A node with the same rows. One that leaves none out and cannot fail needs no barrier. */
  public static Node over(Node node) {
    return hidesNothing(node) ? node : new Node.Limit(node, null, null);
  }

  private static boolean hidesNothing(Node node) {
    return node instanceof Node.Leaf leaf && computed(leaf.plan()).allMatch(Barrier::lets)
        || node instanceof Node.Extend extend
            && extend.definitions().stream().map(Definition::value).allMatch(Barrier::lets)
            && hidesNothing(extend.input());
  }

  private static Stream<Expr> computed(Plan leaf) {
    return switch (leaf) {
      case Plan.Values values -> values.rows().stream().flatMap(List::stream);
      case Plan.Series series -> Stream.of(series.start(), series.stop(), series.step());
      default -> Stream.empty();
    };
  }

  static boolean is(Node.Limit limit) {
    return limit.offset() == null && limit.count() == null;
  }

  /** Whether a condition cannot fail, and so may pass: a lookup by key stays a lookup. */
  static boolean lets(Expr condition) {
    return ExprTrees.walk(condition)
        .allMatch(
            it ->
                switch (it) {
                  case Expr.Input _,
                      Expr.Literal _,
                      Expr.Parameter _,
                      Expr.Compare _,
                      Expr.In _,
                      Expr.IsNull _,
                      Expr.Not _,
                      Expr.And _,
                      Expr.Or _ ->
                      true;
                  case Expr.Cast cast -> Casts.cannotFail(cast);
                  default -> false;
                });
  }
}
