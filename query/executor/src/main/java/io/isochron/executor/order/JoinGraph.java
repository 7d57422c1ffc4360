package io.isochron.executor.order;

import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.scan.Pipeline;
import io.isochron.executor.scan.TableRead;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Inner joins as their tables and the conditions between those. Columns are numbered through all
 * the tables in turn.
 */
public final class JoinGraph {
  /** Estimates are rough, so another order must be so many times cheaper than the planner's. */
  private static final int LEAST_GAIN = 2;

  private static final int MOST_TABLES = 16;

  /** The equalities between two tables. Each side's keys are over its own table's columns. */
  private static final class Edge {
    final List<List<Expr>> keys = List.of(new ArrayList<>(), new ArrayList<>());
    double distinct = 1;
  }

  private final List<Plan> tables = new ArrayList<>();
  private final List<Integer> firstColumns = new ArrayList<>();
  private final List<Integer> tableOfColumn = new ArrayList<>();
  private final List<Expr> conditions = new ArrayList<>();
  private final List<Expr> outputs;

  /** By the two tables, the earlier one first. */
  private final Map<List<Integer>, Edge> edges = new LinkedHashMap<>();

  private final double[] rows;

  private JoinGraph(Plan joins) {
    outputs = flatten(joins);
    conditions.forEach(this::addEdge);
    rows = new double[tables.size()];
  }

  /** The same rows by a much better order of the joins; or null, if none is known. */
  public static @Nullable Plan reorder(Plan joins, Statistics statistics) {
    JoinGraph graph = new JoinGraph(joins);
    if (graph.tables.size() > MOST_TABLES || !graph.estimate(statistics)) {
      return null;
    }
    List<Integer> given = IntStream.range(0, graph.tables.size()).boxed().toList();
    List<Integer> best =
        Collections.min(
            given.stream().map(graph::greedyFrom).toList(),
            Comparator.comparingDouble(graph::cost));
    return LEAST_GAIN * graph.cost(best) < graph.cost(given) ? graph.join(best) : null;
  }

  /** Returns the plan's columns. */
  private List<Expr> flatten(Plan plan) {
    if (plan instanceof Plan.Join join && join.kind() == Plan.JoinKind.INNER) {
      List<Expr> both = new ArrayList<>(flatten(join.left()));
      both.addAll(flatten(join.right()));
      conditions.addAll(
          Exprs.conjuncts(ExprTrees.mapInputs(join.condition(), it -> both.get(it.index()))));
      return both;
    }
    if (plan instanceof Plan.Project project
        && Pipeline.of(plan) == null
        && project.columns().stream().allMatch(Expr.Input.class::isInstance)) {
      List<Expr> below = flatten(project.input());
      return ExprTrees.map(project.columns(), it -> below.get(((Expr.Input) it).index()));
    }
    int first = tableOfColumn.size();
    tableOfColumn.addAll(Collections.nCopies(plan.types().size(), tables.size()));
    firstColumns.add(first);
    tables.add(plan);
    return ExprTrees.map(ExprTrees.columns(plan.types()), it -> ExprTrees.shift(it, first));
  }

  private List<Integer> tablesOf(Expr expr) {
    return ExprTrees.inputs(expr).stream().mapToObj(tableOfColumn::get).distinct().toList();
  }

  private void addEdge(Expr condition) {
    List<Integer> pair = tablesOf(condition);
    if (condition instanceof Expr.Compare(Comparison how, Expr left, Expr right)
        && how == Comparison.EQUAL
        && pair.size() == 2
        && tablesOf(left).size() == 1
        && tablesOf(right).size() == 1) {
      Edge edge = edges.computeIfAbsent(pair, _ -> new Edge());
      for (Expr side : List.of(left, right)) {
        int table = tablesOf(side).getFirst();
        edge.keys.get(pair.indexOf(table)).add(ExprTrees.shift(side, -firstColumns.get(table)));
      }
    }
  }

  /** False if an input is no plain table, or is looked up, and so makes its joins cheap anyway. */
  private boolean estimate(Statistics statistics) {
    List<Pipeline> pipelines = new ArrayList<>();
    for (Plan table : tables) {
      Pipeline pipeline = Pipeline.of(table);
      if (pipeline == null || TableRead.whole(pipeline).isLookup()) {
        return false;
      }
      pipelines.add(pipeline);
    }
    for (int table = 0; table < rows.length; table++) {
      List<Edge> own = new ArrayList<>();
      List<List<Expr>> keys = new ArrayList<>();
      for (Map.Entry<List<Integer>, Edge> edge : edges.entrySet()) {
        if (edge.getKey().contains(table)) {
          own.add(edge.getValue());
          keys.add(edge.getValue().keys.get(edge.getKey().indexOf(table)));
        }
      }
      Statistics.Estimate estimate = statistics.of(pipelines.get(table), keys);
      rows[table] = estimate.rows();
      for (int i = 0; i < own.size(); i++) {
        own.get(i).distinct = Math.max(own.get(i).distinct, estimate.distinct().get(i));
      }
    }
    return true;
  }

  /** The rows of the join of some tables, if their keys are independent and evenly spread. */
  private double size(List<Integer> some) {
    double size = some.stream().mapToDouble(table -> rows[table]).reduce(1, (a, b) -> a * b);
    for (Map.Entry<List<Integer>, Edge> edge : edges.entrySet()) {
      size /= some.containsAll(edge.getKey()) ? edge.getValue().distinct : 1;
    }
    return size;
  }

  /** The rows that are read, and those that each join but the last gives. */
  private double cost(List<Integer> order) {
    return Arrays.stream(rows).sum()
        + IntStream.range(2, order.size()).mapToDouble(n -> size(order.subList(0, n))).sum();
  }

  private List<Integer> greedyFrom(int first) {
    List<Integer> order = List.of(first);
    while (order.size() < rows.length) {
      List<Integer> before = order;
      order =
          IntStream.range(0, rows.length)
              .filter(table -> !before.contains(table))
              .mapToObj(table -> Stream.concat(before.stream(), Stream.of(table)).toList())
              .min(Comparator.comparingDouble(this::size))
              .orElseThrow();
    }
    return order;
  }

  /**
   * Each condition is tested as soon as it can be, and each column dropped once it is not needed.
   */
  private Plan join(List<Integer> order) {
    List<Expr> waiting = new ArrayList<>(conditions);
    Plan joined = tables.get(order.getFirst());
    List<Expr> columns = columnsOf(order.getFirst());
    for (int count = 2; count <= order.size(); count++) {
      List<Integer> present = order.subList(0, count);
      List<Expr> both =
          Stream.concat(columns.stream(), columnsOf(present.getLast()).stream()).toList();
      UnaryOperator<Expr> placed =
          expr -> ExprTrees.mapInputs(expr, it -> new Expr.Input(both.indexOf(it), it.type()));
      List<Expr> ready = waiting.stream().filter(it -> present.containsAll(tablesOf(it))).toList();
      waiting.removeAll(ready);
      BitSet needed = new BitSet();
      Stream.concat(waiting.stream(), outputs.stream())
          .forEach(it -> needed.or(ExprTrees.inputs(it)));
      columns =
          count == order.size()
              ? outputs
              : both.stream().filter(it -> needed.intersects(ExprTrees.inputs(it))).toList();
      Plan next = tables.get(present.getLast());
      Expr condition = Exprs.and(ExprTrees.map(ready, placed));
      joined =
          new Plan.Project(
              new Plan.Join(Plan.JoinKind.INNER, joined, next, condition),
              ExprTrees.map(columns, placed));
    }
    return joined;
  }

  private List<Expr> columnsOf(int table) {
    return ExprTrees.map(
        ExprTrees.columns(tables.get(table).types()),
        it -> ExprTrees.shift(it, firstColumns.get(table)));
  }
}
