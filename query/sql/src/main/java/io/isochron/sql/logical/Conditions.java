package io.isochron.sql.logical;

import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What can be read from the conditions of a filter or a join. */
public final class Conditions {
  /** The sides of an equality: one that reads only certain columns, and one that reads none. */
  record Equality(Expr own, Expr other) {}

  /** A condition that holds a column to one constant or a few. */
  public record Pin(Expr.Input column, List<Expr> constants) {}

  /** Deriving conditions compares each with each, so very many are left as they are. */
  private static final int MAX_DERIVING = 200;

  private Conditions() {}

  /** Null unless the condition equates a value of just these columns with one of none of them. */
  static @Nullable Equality equality(Expr condition, BitSet columns) {
    if (condition instanceof Expr.Compare(Comparison comparison, Expr left, Expr right)
        && comparison == Comparison.EQUAL) {
      if (isOver(left, columns) && Nodes.avoids(right, columns)) {
        return new Equality(left, right);
      }
      if (isOver(right, columns) && Nodes.avoids(left, columns)) {
        return new Equality(right, left);
      }
    }
    return null;
  }

  private static boolean isOver(Expr expr, BitSet columns) {
    BitSet used = Nodes.uses(List.of(expr));
    return !used.isEmpty() && used.stream().allMatch(columns::get);
  }

  /** The same conditions, with what every branch of an OR demands taken out in front of it. */
  static List<Expr> factor(List<Expr> conditions) {
    List<Expr> factored = new ArrayList<>();
    for (Expr condition : conditions) {
      if (!(condition instanceof Expr.Or or)) {
        factored.add(condition);
        continue;
      }
      List<List<Expr>> branches = or.operands().stream().map(Exprs::conjuncts).toList();
      Set<Expr> common = new LinkedHashSet<>(branches.getFirst());
      branches.forEach(branch -> common.retainAll(new HashSet<>(branch)));
      factored.addAll(common);
      List<Expr> rests =
          branches.stream()
              .map(it -> Exprs.and(it.stream().filter(part -> !common.contains(part)).toList()))
              .toList();
      if (!rests.contains(Expr.Literal.TRUE)) {
        factored.add(Exprs.or(rests));
      }
    }
    return factored;
  }

  /** For each OR whose every branch demands something without certain columns, that weaker OR. */
  static List<Expr> weaken(List<Expr> conditions, BitSet missing) {
    List<Expr> weaker = new ArrayList<>();
    for (Expr condition : conditions) {
      if (condition instanceof Expr.Or or && !Nodes.hasSubquery(or) && !Nodes.acts(or)) {
        List<Expr> branches =
            ExprTrees.map(
                or.operands(),
                branch ->
                    Exprs.and(
                        Exprs.conjuncts(branch).stream()
                            .filter(it -> Nodes.avoids(it, missing))
                            .toList()));
        if (!branches.contains(Expr.Literal.TRUE)) {
          weaker.add(Exprs.or(branches));
        }
      }
    }
    return weaker;
  }

  /**
   * The conditions that follow from {@code a = b} and a constant for {@code a}, and are not among
   * the given ones. With them, a join of two rows by key is two lookups.
   */
  static List<Expr> derive(List<Expr> conditions) {
    if (conditions.size() > MAX_DERIVING) {
      return List.of();
    }
    List<Pin> pins = new ArrayList<>();
    conditions.forEach(it -> pin(it).ifPresent(pins::add));
    List<Expr> derived = new ArrayList<>();
    for (int i = 0; i < pins.size(); i++) {
      List<Expr> constants = pins.get(i).constants();
      for (Expr condition : conditions) {
        Expr.Input equal = partner(pins.get(i).column(), condition);
        if (equal != null && pins.stream().noneMatch(it -> it.column().equals(equal))) {
          pins.add(new Pin(equal, constants));
          derived.add(
              constants.size() == 1
                  ? Exprs.compare(Comparison.EQUAL, equal, constants.getFirst())
                  : Exprs.in(equal, constants));
        }
      }
    }
    return derived;
  }

  /** The column that a condition makes equal to this one. */
  private static Expr.@Nullable Input partner(Expr.Input column, Expr condition) {
    if (condition instanceof Expr.Compare(Comparison how, Expr left, Expr right)
        && how == Comparison.EQUAL
        && unwidened(left) instanceof Expr.Input one
        && unwidened(right) instanceof Expr.Input other) {
      return one.equals(column) ? other : other.equals(column) ? one : null;
    }
    return null;
  }

  public static Optional<Pin> pin(Expr condition) {
    return switch (condition) {
      case Expr.In(Expr operand, List<Expr> candidates) -> pin(operand, candidates);
      case Expr.Compare(Comparison how, Expr left, Expr right) when how == Comparison.EQUAL ->
          pin(left, List.of(right)).or(() -> pin(right, List.of(left)));
      default -> Optional.empty();
    };
  }

  private static Optional<Pin> pin(Expr operand, List<Expr> values) {
    return unwidened(operand) instanceof Expr.Input column
            && values.stream().allMatch(Conditions::isConstant)
        ? Optional.of(new Pin(column, values))
        : Optional.empty();
  }

  /** A value without the conversion that a comparison added, if that kept unequal values apart. */
  private static Expr unwidened(Expr value) {
    return value instanceof Expr.Cast(Expr operand, DataType type, boolean explicit)
            && !explicit
            && (Types.isExact(type.kind()) || Types.isText(type.kind()))
        ? operand
        : value;
  }

  private static boolean isConstant(Expr expr) {
    return !Nodes.acts(expr)
        && ExprTrees.walk(expr)
            .noneMatch(it -> it instanceof Expr.Input || it instanceof Expr.Subquery);
  }
}
