package io.isochron.executor.plan;

import io.isochron.core.schema.DataType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Walks and rewrites expressions. A subquery's plan is not entered; its arguments are. */
public final class ExprTrees {
  private ExprTrees() {}

  /** The expression with each direct operand replaced. */
  public static Expr mapOperands(Expr expr, UnaryOperator<Expr> f) {
    return switch (expr) {
      case Expr.Input _, Expr.Literal _, Expr.Parameter _, Expr.Outer _, Expr.Raise _ -> expr;
      case Expr.Untyped e -> new Expr.Untyped(f.apply(e.text()), e.zone(), e.zoneInDoubt());
      case Expr.Cast e -> new Expr.Cast(f.apply(e.operand()), e.type(), e.explicit());
      case Expr.Call e -> new Expr.Call(e.name(), map(e.arguments(), f), e.type());
      case Expr.Compare e ->
          new Expr.Compare(e.comparison(), f.apply(e.left()), f.apply(e.right()));
      case Expr.In e -> new Expr.In(f.apply(e.operand()), map(e.candidates(), f));
      case Expr.MayBeIn e -> new Expr.MayBeIn(f.apply(e.operand()), e.filter());
      case Expr.InBuckets e ->
          new Expr.InBuckets(f.apply(e.operand()), e.asKey(), e.from(), e.to());
      case Expr.Mapped e -> new Expr.Mapped(map(e.keys(), f), e.entries(), e.type());
      case Expr.IsNull e -> new Expr.IsNull(f.apply(e.operand()));
      case Expr.Fails e -> new Expr.Fails(f.apply(e.operand()));
      case Expr.Not e -> new Expr.Not(f.apply(e.operand()));
      case Expr.And e -> new Expr.And(map(e.operands(), f));
      case Expr.Or e -> new Expr.Or(map(e.operands(), f));
      case Expr.Case e ->
          new Expr.Case(map(e.conditions(), f), map(e.results(), f), f.apply(e.otherwise()));
      case Expr.Coalesce e -> new Expr.Coalesce(map(e.operands(), f));
      case Expr.SessionCall e -> new Expr.SessionCall(e.name(), map(e.arguments(), f), e.type());
      case Expr.Subquery e -> new Expr.Subquery(e.plan(), map(e.arguments(), f));
    };
  }

  public static List<Expr> map(List<Expr> exprs, UnaryOperator<Expr> f) {
    return exprs.stream().map(f).toList();
  }

  public static List<Expr> operands(Expr expr) {
    List<Expr> operands = new ArrayList<>();
    Expr _ =
        mapOperands(
            expr,
            operand -> {
              operands.add(operand);
              return operand;
            });
    return operands;
  }

  /** The expression and everything in it, parents first. */
  public static Stream<Expr> walk(Expr expr) {
    return Stream.concat(Stream.of(expr), operands(expr).stream().flatMap(ExprTrees::walk));
  }

  /** The expression with each input column replaced. */
  public static Expr mapInputs(Expr expr, Function<Expr.Input, Expr> f) {
    return expr instanceof Expr.Input input
        ? f.apply(input)
        : mapOperands(expr, operand -> mapInputs(operand, f));
  }

  /** The expression for an input whose columns lie {@code distance} further to the right. */
  public static Expr shift(Expr expr, int distance) {
    return mapInputs(expr, input -> new Expr.Input(input.index() + distance, input.type()));
  }

  /** The input columns that an expression reads. */
  public static BitSet inputs(Expr expr) {
    BitSet used = new BitSet();
    walk(expr)
        .forEach(
            part -> {
              if (part instanceof Expr.Input input) {
                used.set(input.index());
              }
            });
    return used;
  }

  /** Every column of an input with these types, in order. */
  public static List<Expr> columns(List<DataType> types) {
    return IntStream.range(0, types.size())
        .<Expr>mapToObj(i -> new Expr.Input(i, types.get(i)))
        .toList();
  }

  public static List<DataType> types(List<Expr> exprs) {
    return exprs.stream().map(Expr::type).toList();
  }
}
