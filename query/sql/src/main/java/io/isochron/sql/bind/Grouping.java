package io.isochron.sql.bind;

import static java.util.Objects.requireNonNullElse;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.sql.VolatileFunction;
import io.isochron.sql.logical.Definition;
import io.isochron.sql.logical.Node;
import io.isochron.sql.logical.Nodes;
import io.isochron.sql.logical.Relation;
import io.isochron.sql.logical.Volatility;
import io.isochron.sql.logical.Workspace;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The keys and the aggregates of one SELECT, gathered while its expressions are bound. */
final class Grouping {
  private final Workspace workspace;
  private final FromBinder.From from;
  private final BitSet inputColumns;
  private final Map<Expr, Expr.Input> keys = new LinkedHashMap<>();

  /** The keys that are not plain columns, by the columns that hold them. */
  private final Map<Expr.Input, Expr> computed = new HashMap<>();

  /** The first key of each {@link KeyShape}, which stands for the others. */
  private final Map<Expr, Expr> byShape = new HashMap<>();

  private final Map<AggregateCall, Expr.Input> calls = new LinkedHashMap<>();

  /** The volatile values that an aggregate both takes and sorts by. */
  private final List<Definition<Expr>> drawn = new ArrayList<>();

  /** The columns that a primary key in every set determines, and so are keys of every set. */
  private final List<Expr> dependents = new ArrayList<>();

  /** None if the keys are not known yet, and the result is not going to be used. */
  private final List<List<Expr>> sets;

  /** The calls of {@code grouping}, by their arguments. */
  private final Map<List<Expr>, Expr.Input> flags = new LinkedHashMap<>();

  Grouping(Workspace workspace, FromBinder.From from, List<List<Expr>> sets) {
    this.sets = sets.stream().map(set -> set.stream().map(this::firstOfShape).toList()).toList();
    this.workspace = workspace;
    this.from = from;
    inputColumns = Nodes.columns(from.node());
    for (Expr key : this.sets.stream().flatMap(List::stream).toList()) {
      if (sets.size() > 1
          && !VolatileFunction.isCalledBy(key)
          && !Nodes.uses(List.of(key)).intersects(inputColumns)) {
        throw SqlState.NOT_SUPPORTED.error("a constant among grouping sets is not supported");
      }
      if (key instanceof Expr.Input column && inputColumns.get(column.index())) {
        keys.put(key, column);
      } else {
        computed.put(keys.computeIfAbsent(key, it -> workspace.newColumn(it.type())), key);
      }
    }
  }

  private Expr firstOfShape(Expr key) {
    return byShape.computeIfAbsent(KeyShape.of(key), _ -> key);
  }

  /** Whether some key is more than a column, so that the shape of expressions matters. */
  boolean computesKeys() {
    return !computed.isEmpty();
  }

  /** The column of the key that an expression spells out, or else the expression. */
  Expr asKey(Expr expr) {
    if (!computesKeys()
        || Nodes.uses(List.of(expr)).isEmpty() && !VolatileFunction.isCalledBy(expr)) {
      return expr;
    }
    Expr whole = spelledOut(expr);
    Expr key = column(KeyShape.of(whole), expr);
    return key != null
        ? key
        : ExprTrees.mapOperands(
            expr,
            operand ->
                requireNonNullElse(
                    column(KeyShape.ofOperand(whole, spelledOut(operand)), operand), operand));
  }

  /** The column of the key that has a shape, in the type of the expression that it replaces. */
  private @Nullable Expr column(Expr shape, Expr replaced) {
    Expr.Input key = keys.get(byShape.get(shape));
    return key == null ? null : Exprs.coerce(key, replaced.type());
  }

  /** An expression as it would have been bound if no part of it had been taken for a key. */
  private Expr spelledOut(Expr expr) {
    return switch (ExprTrees.mapOperands(expr, this::spelledOut)) {
      case Expr.Input column -> computed.getOrDefault(column, column);
      case Expr.And and -> Exprs.and(and.operands());
      case Expr.Or or -> Exprs.or(or.operands());
      case Expr other -> other;
    };
  }

  /** The column that will hold a value, drawn once for each row that passes a filter. */
  Expr draw(Expr value, Expr filter) {
    drawn.add(
        workspace.define(
            filter.equals(Expr.Literal.TRUE)
                ? value
                : new Expr.Case(
                    List.of(filter), List.of(value), new Expr.Literal(value.type(), null))));
    return drawn.getLast().column();
  }

  /** The column that will hold an aggregate. */
  Expr add(AggregateCall call) {
    return calls.computeIfAbsent(call, it -> workspace.newColumn(it.type()));
  }

  /** The column that will have a bit for each of these keys, set where a row's set lacks it. */
  Expr flags(List<Expr> given) {
    List<Expr> arguments =
        given.stream().map(it -> byShape.getOrDefault(KeyShape.of(it), it)).toList();
    if (arguments.isEmpty()
        || arguments.size() >= Integer.SIZE
        || !sets.isEmpty() && !keys.keySet().containsAll(arguments)) {
      throw SqlState.GROUPING_ERROR.error(
          "arguments to GROUPING must be grouping expressions of the associated query level");
    }
    return flags.computeIfAbsent(arguments, _ -> workspace.newColumn(DataType.INTEGER));
  }

  boolean aggregates() {
    return !calls.isEmpty();
  }

  /** Groups the input, after checking that each group has one value for everything above. */
  Node over(Node rows, List<Expr> above) {
    Node input = Node.extend(rows, drawn);
    BitSet used = Nodes.uses(above);
    used.and(inputColumns);
    keys.values().forEach(key -> used.clear(key.index()));
    for (Scope.Range range : from.ranges()) {
      boolean determined =
          !sets.isEmpty()
              && !range.key().isEmpty()
              && sets.stream().allMatch(set -> set.containsAll(range.key()));
      for (Scope.Field field : range.all().filter(it -> used.get(it.column().index())).toList()) {
        if (!determined) {
          throw ungrouped(
              range.name().isEmpty() ? field.name() : range.name() + "." + field.name());
        }
        keys.put(field.column(), field.column());
        dependents.add(field.column());
        used.clear(field.column().index());
      }
    }
    for (Scope.Field field : from.columns()) {
      if (used.get(field.column().index())) {
        throw ungrouped(field.name());
      }
    }
    if (sets.size() == 1) {
      return Node.extend(
          group(input, keys),
          flags.values().stream()
              .map(it -> new Definition<Expr>(it, Expr.Literal.of(DataType.INTEGER, 0)))
              .toList());
    }
    List<Expr.Input> columns =
        Stream.of(keys.values(), calls.values(), flags.values())
            .flatMap(Collection::stream)
            .toList();
    Function<Map<Expr, Expr.Input>, Node> groups = grouper(input);
    return sets.stream()
        .map(set -> groupsOf(Stream.concat(set.stream(), dependents.stream()).toList(), groups))
        .reduce(
            (left, right) ->
                new Relation(
                    new Node.Combine(Plan.SetOperator.UNION, true, left, right, columns),
                    List.of(),
                    List.copyOf(columns)))
        .orElseThrow()
        .node();
  }

  /** Makes the groups of one set: from those of the set that has every key, if it can. */
  private Function<Map<Expr, Expr.Input>, Node> grouper(Node input) {
    if (Volatility.affects(group(input, keys))) {
      return new DrawnRows(workspace, input, keys, calls)::groupedBy;
    }
    List<Expr> all = sets.stream().flatMap(List::stream).distinct().toList();
    if (keys.isEmpty()
        || calls.isEmpty()
        || sets.stream().noneMatch(set -> set.containsAll(all))
        || !calls.keySet().stream().allMatch(Subtotals::suits)) {
      return by -> group(input, by);
    }
    Subtotals subtotals = new Subtotals(workspace, input, keys, calls);
    return by -> subtotals.by(by.values());
  }

  private Node group(Node input, Map<Expr, Expr.Input> by) {
    return by.isEmpty() && calls.isEmpty()
        ? Node.ONE_ROW
        : new Node.Group(input, definitions(by), definitions(calls));
  }

  /** One set's rows, with NULL for the keys that it lacks. */
  private Relation groupsOf(List<Expr> set, Function<Map<Expr, Expr.Input>, Node> groups) {
    Map<Expr, Expr.Input> own = new LinkedHashMap<>(keys);
    own.keySet().retainAll(set);
    List<Expr> values = new ArrayList<>();
    keys.forEach(
        (key, column) ->
            values.add(set.contains(key) ? column : new Expr.Literal(column.type(), null)));
    values.addAll(calls.values());
    for (List<Expr> arguments : flags.keySet()) {
      int bits =
          arguments.stream()
              .mapToInt(it -> set.contains(it) ? 0 : 1)
              .reduce(0, (high, low) -> 2 * high + low);
      values.add(Expr.Literal.of(DataType.INTEGER, bits));
    }
    return new Relation(groups.apply(own), List.of(), values);
  }

  private static IsochronException ungrouped(String column) {
    return SqlState.GROUPING_ERROR.error(
        "column \"%s\" must appear in the GROUP BY clause or be used in an aggregate function"
            .formatted(column));
  }

  static <T> List<Definition<T>> definitions(Map<T, Expr.Input> columns) {
    return columns.entrySet().stream()
        .map(it -> new Definition<>(it.getValue(), it.getKey()))
        .toList();
  }
}
