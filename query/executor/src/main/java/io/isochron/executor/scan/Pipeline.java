package io.isochron.executor.scan;

import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.executor.eval.Evaluators;
import io.isochron.executor.function.Casts;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.ScanColumn;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.value.ValueOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A scan with the filters and projections over it, all of which engine nodes can run.
 *
 * @param conditions over the scan's columns
 * @param columns the output, also over the scan's columns
 */
public record Pipeline(Plan.TableScan scan, List<Expr> conditions, List<Expr> columns) {
  /** Writing projections into each other can multiply their size, so it stops here. */
  private static final int MAX_INLINED_PARTS = 10_000;

  /** The pipeline that gives the rows of a plan, if there is one. */
  public static @Nullable Pipeline of(Plan plan) {
    return switch (plan) {
      case Plan.TableScan scan -> new Pipeline(scan, List.of(), ExprTrees.columns(scan.types()));
      case Plan.Filter filter -> {
        Pipeline input = of(filter.input());
        yield input == null || !input.canRun(List.of(filter.condition()))
            ? null
            : input.filter(filter.condition());
      }
      case Plan.Project project -> {
        Pipeline input = of(project.input());
        yield input == null || !input.canRun(project.columns())
            ? null
            : new Pipeline(
                input.scan, input.conditions, ExprTrees.map(project.columns(), input::inline));
      }
      default -> null;
    };
  }

  /** The rows that meet a condition on the output, which this pipeline {@link #canRun}. */
  public Pipeline filter(Expr condition) {
    List<Expr> more = Exprs.conjuncts(inline(condition));
    return new Pipeline(scan, Stream.concat(conditions.stream(), more.stream()).toList(), columns);
  }

  /** Whether engine nodes can evaluate these expressions over the output. */
  public boolean canRun(List<Expr> exprs) {
    long[] sizes = columns.stream().mapToLong(column -> ExprTrees.walk(column).count()).toArray();
    long added =
        exprs.stream()
            .flatMap(ExprTrees::walk)
            .mapToLong(part -> part instanceof Expr.Input input ? sizes[input.index()] - 1 : 0)
            .sum();
    return added <= MAX_INLINED_PARTS && exprs.stream().allMatch(it -> travels(it, false));
  }

  /** What only the gateway knows travels as a literal, so a subquery must be sure to be needed. */
  private static boolean travels(Expr expr, boolean inBranch) {
    return switch (expr) {
      case Expr.SessionCall call -> call.arguments().isEmpty();
      case Expr.Subquery subquery -> !inBranch && Evaluators.isConstant(subquery);
      default -> {
        boolean branches = inBranch || expr instanceof Expr.Case || expr instanceof Expr.Coalesce;
        yield ExprTrees.operands(expr).stream().allMatch(it -> travels(it, branches));
      }
    };
  }

  /** An expression over the output as one over the scan's columns. */
  public Expr inline(Expr expr) {
    return ExprTrees.mapInputs(expr, input -> columns.get(input.index()));
  }

  /** Whether the rows can be folded in any order. Net changes need each key's versions together. */
  public boolean allowsAnyOrder() {
    return !scan.table().period().isChanges();
  }

  /**
   * This pipeline over a scan that ends with two more columns, which tell any two rows apart: the
   * key and SYS_FROM. The output is the same.
   */
  public Pipeline withIdentity() {
    return new Pipeline(
        scanAlso(ScanColumn.Hidden.KEY, ScanColumn.Hidden.SYS_FROM), conditions, columns);
  }

  /** This pipeline with only the rows of the shards from one up to another. */
  public Pipeline inShards(int from, int to) {
    DataType type = ScanColumn.Hidden.SYS_SHARD.type();
    Expr shard = new Expr.Input(scan.columns().size(), type);
    Stream<Expr> isThere =
        Stream.of(
            Exprs.compare(Comparison.GREATER_OR_EQUAL, shard, Expr.Literal.of(type, from)),
            Exprs.compare(Comparison.LESS, shard, Expr.Literal.of(type, to)));
    return new Pipeline(
        scanAlso(ScanColumn.Hidden.SYS_SHARD),
        Stream.concat(conditions.stream(), isThere).toList(),
        columns);
  }

  public Plan toPlan() {
    return new Plan.Project(new Plan.Filter(scan, Exprs.and(conditions)), columns);
  }

  private Plan.TableScan scanAlso(ScanColumn... more) {
    return new Plan.TableScan(
        scan.table(), Stream.concat(scan.columns().stream(), Stream.of(more)).toList());
  }

  /**
   * Whether rows of two pipelines that agree on these pairs of expressions have the same bytes in
   * the columns that decide their shard, among as many shards.
   */
  public boolean sharesShard(List<Expr> mine, Pipeline other, List<Expr> theirs) {
    List<Column> key = scan.table().schema().shardColumns();
    List<Column> otherKey = other.scan.table().schema().shardColumns();
    return shardCount() == other.shardCount()
        && key.size() == otherKey.size()
        && IntStream.range(0, key.size())
            .allMatch(
                part ->
                    key.get(part).type().equals(otherKey.get(part).type())
                        && IntStream.range(0, mine.size())
                            .anyMatch(
                                i ->
                                    gives(mine.get(i), ScanColumn.of(key.get(part)))
                                        && other.gives(
                                            theirs.get(i), ScanColumn.of(otherKey.get(part)))));
  }

  public int shardCount() {
    return scan.table().schema().shards();
  }

  private boolean gives(Expr expr, ScanColumn column) {
    return Casts.widened(inline(expr)) instanceof Expr.Input input
        && scan.columns().get(input.index()).equals(column);
  }

  /** Whether rows in the order of the primary key, and then of SYS_FROM, are in this order. */
  public boolean followsKey(List<SortKey> order) {
    List<ScanColumn> natural = new ArrayList<>();
    scan.table().schema().keyColumns().forEach(column -> natural.add(ScanColumn.of(column)));
    natural.add(ScanColumn.Hidden.SYS_FROM);
    return order.size() <= natural.size()
        && IntStream.range(0, order.size())
            .allMatch(
                i ->
                    !order.get(i).descending()
                        && ValueOrder.sortsAsStored(order.get(i).value().type())
                        && gives(order.get(i).value(), natural.get(i)));
  }
}
