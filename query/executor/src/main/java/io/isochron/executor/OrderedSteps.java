package io.isochron.executor;

import io.isochron.core.batch.LongVector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.executor.exchange.Parts;
import io.isochron.executor.fragment.Work;
import io.isochron.executor.operator.ExternalSort;
import io.isochron.executor.plan.Columns;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Narrowing;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.rows.Cursors;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.RowErrors;
import io.isochron.executor.scan.Pipeline;
import io.isochron.executor.scan.TableRead;
import io.isochron.executor.slice.Portability;
import io.isochron.executor.value.ValueOrder;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The steps of ORDER BY and LIMIT. Ties break by primary key, or else by the columns. */
final class OrderedSteps {
  /** The most rows that each shard sorts for the gateway; for more, it streams them all. */
  private static final long MAX_TOP_ROWS = 20_000;

  /** Opens rows in order, from place {@code offset} up to {@code wanted}. */
  @FunctionalInterface
  private interface FirstRows {
    RowCursor open(Run run, long offset, long wanted);
  }

  private OrderedSteps() {}

  /** A limit with neither offset nor count is a view's barrier. */
  static Step of(Plan.Limit limit) {
    Step step = of(limit.input(), limit);
    return limit.offset() != null || limit.count() != null
        ? step
        : Step.serial(
            step.label(),
            step.inputs(),
            run -> discreet(Parts.lazy(() -> step.start().apply(run)).gather(run)));
  }

  /** The rows of a plan, which may be a sort, under a limit if there is one. */
  static Step of(Plan plan, Plan.@Nullable Limit limit) {

    Plan input = plan instanceof Plan.Sort sort ? sort.input() : plan;
    List<SortKey> order = plan instanceof Plan.Sort sort ? sort.keys() : List.of();
    Pipeline pipeline = Pipeline.of(input);
    if (pipeline != null && pipeline.canRun(order.stream().map(SortKey::value).toList())) {
      return ofScan(pipeline, order, limit);
    }
    if (plan instanceof Plan.Project project) {
      return Steps.project(of(project.input(), limit), project.columns());
    }
    Step rows = Steps.of(input);
    if (order.isEmpty()) {
      return limited(
          "Limit", rows, limit, (run, offset, wanted) -> between(run.open(rows), offset, wanted));
    }
    List<DataType> types = input.types();
    List<SortKey> total = thenBy(order, ExprTrees.columns(types));
    FirstRows sort = sorting(types, total, _ -> rows);
    // Rows that are equal but look different would come in the order of their slices.
    boolean maySlice =
        limit != null
            && !types.isEmpty()
            && types.stream().noneMatch(ValueOrder::isLoose)
            && Portability.travel(order.stream().map(SortKey::value).toList())
            && Portability.allowsSlices(input);
    return limited("Sort", rows, limit, maySlice ? sliced(input, total, sort) : sort);
  }

  /** The first rows of all are among the first of each slice. */
  private static FirstRows sliced(Plan input, List<SortKey> order, FirstRows alone) {
    return (run, offset, wanted) -> {
      if (wanted > MAX_TOP_ROWS) {
        return alone.open(run, offset, wanted);
      }
      Expr count = Expr.Literal.of(DataType.BIGINT, wanted);
      return run.slices()
          .run(
              run,
              new Slices.Operator(
                  input, slice -> new Plan.Limit(new Plan.Sort(slice, order), null, count), false),
              () -> alone.open(run, offset, wanted),
              tops ->
                  sorting(input.types(), order, _ -> new Step("All slices", List.of(), _ -> tops))
                      .open(run, offset, wanted));
    };
  }

  private static RowCursor between(RowCursor rows, long offset, long wanted) {
    return Cursors.limit(rows, offset, wanted - offset);
  }

  /** Sorts the rows of a step, which may depend on how many are wanted. */
  private static FirstRows sorting(
      List<DataType> types, List<SortKey> order, LongFunction<Step> input) {
    Columns keyed = new Columns(types, order.stream().map(SortKey::value).toList());
    List<SortKey> keys = keyed.over(order);
    Externals externals = Externals.of(keyed.exprs());
    return (run, offset, wanted) -> {
      Parts given = run.wholeInput(input.apply(wanted));
      Parts rows =
          keyed.size() == types.size()
              ? given
              : run.evaluating(
                  externals,
                  _ -> run.inputOf(externals, given).map(it -> it.projection(keyed.exprs())));
      return ExternalSort.sort(run, rows, keyed.types(), keys, offset, wanted)
          .map(it -> it.columnRange(0, types.size()));
    };
  }

  /** The output is computed last, in the gateway, so that rows which are cut off raise no error. */
  private static Step ofScan(Pipeline plain, List<SortKey> order, Plan.@Nullable Limit limit) {
    Pipeline pipeline = plain.withIdentity();
    List<Expr> all = ExprTrees.columns(pipeline.scan().types());
    Expr key = all.get(all.size() - 2);
    boolean merged = pipeline.followsKey(order);
    boolean versions = pipeline.scan().table().period().repeatsKeys();
    List<SortKey> total =
        thenBy(
            order.stream().map(it -> it.map(pipeline::inline)).toList(),
            versions ? List.of(key, all.getLast()) : List.of(key));
    // The key comes first, where a merge expects it.
    Narrowing carried =
        new Narrowing(
            Stream.of(List.of(key), pipeline.columns(), total.stream().map(SortKey::value).toList())
                .flatMap(List::stream)
                .toList());
    List<Expr> columns = List.copyOf(carried.inputs());
    List<SortKey> keys = total.stream().map(it -> it.map(carried::apply)).toList();
    TableRead stream = new TableRead(pipeline, new Work.Pass(columns, Work.ALL));
    TableRead top =
        merged || limit == null || !pipeline.allowsAnyOrder()
            ? stream
            : new TableRead(pipeline, new Work.Top(columns, keys, Work.ALL));
    FirstRows first =
        merged
            ? (run, offset, wanted) ->
                between(run.open(Steps.read(stream, wanted, true)), offset, wanted)
            : sorting(
                ExprTrees.types(columns),
                keys,
                wanted ->
                    wanted <= MAX_TOP_ROWS && limit != null && pipeline.allowsAnyOrder()
                        ? Steps.read(top, wanted, false)
                        : Steps.read(stream, Work.ALL, false));
    Step shown = Steps.read(top, Work.ALL, false);
    return Steps.project(
        limited(merged ? "Merge by key" : "Sort", shown, limit, first),
        ExprTrees.map(pipeline.columns(), carried::apply));
  }

  private static List<SortKey> thenBy(List<SortKey> order, List<Expr> tieBreakers) {
    Set<Expr> used = order.stream().map(SortKey::value).collect(Collectors.toSet());
    return Stream.concat(
            order.stream(),
            tieBreakers.stream().filter(it -> !used.contains(it)).map(SortKey::ascending))
        .toList();
  }

  private static Step limited(
      String label, Step input, Plan.@Nullable Limit limit, FirstRows first) {
    if (limit == null) {
      return Step.serial(label, List.of(input), run -> first.open(run, 0, Work.ALL));
    }
    String limitedLabel = label.equals("Limit") ? label : label + " with limit";
    return Step.serial(
        limitedLabel,
        List.of(input),
        run -> {
          long offset = count(limit.offset(), 0, run, SqlState.INVALID_OFFSET, "OFFSET");
          long count = count(limit.count(), Work.ALL, run, SqlState.INVALID_LIMIT, "LIMIT");
          long wanted = offset + Math.min(count, Work.ALL - offset);
          // Even for no rows the table is opened, so that a delta that cannot be read is refused.
          return count == 0
              ? Cursors.limit(first.open(run, 0, 1), 0, 0)
              : first.open(run, offset, wanted);
        });
  }

  /** Under a view's barrier an error may come from a hidden row, so it must quote no value. */
  private static RowCursor discreet(RowCursor rows) {
    RowCursor guarded =
        () -> {
          try {
            return rows.next();
          } catch (IsochronException e) {
            throw RowErrors.mayQuoteValue(e)
                ? e.state()
                    .error("a view's query has failed on a row; the view's owner can see why")
                : e;
          }
        };
    return guarded.onClose(rows::close);
  }

  private static long count(
      @Nullable Expr expr, long none, Run run, SqlState invalid, String clause) {
    LongVector value = expr == null ? null : (LongVector) run.evaluators().value(expr);
    if (value == null || value.isNull(0)) {
      return none;
    }
    if (value.get(0) < 0) {
      throw invalid.error(clause + " must not be negative");
    }
    return value.get(0);
  }
}
