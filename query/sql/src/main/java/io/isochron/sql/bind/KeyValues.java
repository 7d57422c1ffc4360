package io.isochron.sql.bind;

import static java.util.Objects.requireNonNull;

import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.ScanColumn;
import io.isochron.executor.plan.Types;
import io.isochron.sql.logical.Conditions;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the whole keys that a filter over a table asks for, if it asks for nothing else. */
final class KeyValues {
  /** Several IN lists multiply. */
  private static final int MAX_KEYS = 1 << 20;

  private final Plan.TableScan scan;

  private KeyValues(Plan.TableScan scan) {
    this.scan = scan;
  }

  /**
   * For each key, the constants that its columns must equal, in the key's order and in the types in
   * which they are compared. Null if the filter is of any other form.
   */
  static @Nullable List<List<Expr>> of(Plan plan) {
    if (!(plan instanceof Plan.Filter(Plan.TableScan scan, Expr condition))) {
      return null;
    }
    List<Map<Integer, Expr>> choices = new KeyValues(scan).choices(condition);
    List<Integer> ids = scan.table().schema().keyIds();
    if (choices == null || !choices.stream().allMatch(it -> it.keySet().equals(Set.copyOf(ids)))) {
      return null;
    }
    return choices.stream()
        .map(it -> ids.stream().map(id -> requireNonNull(it.get(id))).toList())
        .toList();
  }

  /** The ways to satisfy a condition, each as a value for some column ids. */
  private @Nullable List<Map<Integer, Expr>> choices(Expr condition) {
    return switch (condition) {
      case Expr.Or or -> anyOf(or.operands());
      case Expr.And and -> allOf(and.operands());
      default -> Conditions.pin(condition).map(this::among).orElse(null);
    };
  }

  private @Nullable List<Map<Integer, Expr>> among(Conditions.Pin pin) {
    return scan.columns().get(pin.column().index()) instanceof ScanColumn.Stored stored
        ? pin.constants().stream().map(value -> Map.of(stored.id(), value)).toList()
        : null;
  }

  private @Nullable List<Map<Integer, Expr>> anyOf(List<Expr> conditions) {
    List<Map<Integer, Expr>> all = new ArrayList<>();
    for (Expr condition : conditions) {
      List<Map<Integer, Expr>> some = choices(condition);
      if (some == null || all.size() + some.size() > MAX_KEYS) {
        return null;
      }
      all.addAll(some);
    }
    return all;
  }

  private @Nullable List<Map<Integer, Expr>> allOf(List<Expr> conditions) {
    List<Map<Integer, Expr>> product = List.of(Map.of());
    for (Expr condition : conditions) {
      List<Map<Integer, Expr>> factor = choices(condition);
      if (factor == null || (long) product.size() * factor.size() > MAX_KEYS) {
        return null;
      }
      List<Map<Integer, Expr>> next = new ArrayList<>();
      for (Map<Integer, Expr> one : product) {
        for (Map<Integer, Expr> other : factor) {
          if (!Collections.disjoint(one.keySet(), other.keySet())) {
            return null;
          }
          next.add(new HashMap<>(one));
          next.getLast().putAll(other);
        }
      }
      product = next;
    }
    return product;
  }

  /** A plan that gives such keys in the types of their columns, less those that no row can have. */
  static Plan plan(List<List<Expr>> keys, Schema schema) {
    List<List<Expr>> rows = QueryBinder.unify(keys, "IN");
    Plan values = new Plan.Values(ExprTrees.types(rows.getFirst()), rows);
    List<Expr> conditions = new ArrayList<>();
    List<Expr> columns = new ArrayList<>();
    for (Expr value : ExprTrees.columns(values.types())) {
      DataType type = schema.keyColumns().get(columns.size()).type();
      if (Types.isExact(type.kind()) && !type.equals(value.type())) {
        BigDecimal max = greatest(type);
        BigDecimal min =
            Types.isInteger(type.kind()) ? max.negate().subtract(BigDecimal.ONE) : max.negate();
        conditions.add(
            Exprs.compare(Comparison.GREATER_OR_EQUAL, value, Expr.Literal.decimal(min)));
        conditions.add(Exprs.compare(Comparison.LESS_OR_EQUAL, value, Expr.Literal.decimal(max)));
      }
      columns.add(Exprs.cast(value, type));
      conditions.add(Exprs.compare(Comparison.EQUAL, value, columns.getLast()));
    }
    return new Plan.Project(new Plan.Filter(values, Exprs.and(conditions)), columns);
  }

  private static BigDecimal greatest(DataType type) {
    return switch (type.kind()) {
      case SMALLINT -> BigDecimal.valueOf(Short.MAX_VALUE);
      case INTEGER -> BigDecimal.valueOf(Integer.MAX_VALUE);
      case BIGINT -> BigDecimal.valueOf(Long.MAX_VALUE);
      default -> new BigDecimal("9".repeat(type.precision())).movePointLeft(type.scale());
    };
  }
}
