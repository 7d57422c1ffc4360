package io.isochron.executor;

import io.isochron.core.batch.KeyedRow;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.schema.DataType;
import io.isochron.executor.aggregate.Groups;
import io.isochron.executor.context.FewRows;
import io.isochron.executor.context.QueryContext;
import io.isochron.executor.eval.Evaluators;
import io.isochron.executor.exchange.Resources;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.plan.TableRef;
import io.isochron.executor.plan.Types;
import io.isochron.executor.scan.Pipeline;
import io.isochron.executor.scan.TableRead;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A query of a few rows of one table, which does little with each. Once those rows are at hand, a
 * network thread can afford to run it. Thread-safe.
 */
public final class LightQuery {
  /** What one run reads, and the values of the table's {@link TableRef#arguments}. */
  public sealed interface Input {
    long[] arguments();
  }

  /** The row of one key. */
  public record ByKey(byte[] key, long[] arguments) implements Input {}

  /** Those of a key's first columns, or of an index. */
  public record ByValues(FewRows rows, long[] arguments) implements Input {}

  private static final int MOST_PARTS = 200;

  /** Grouping and sorting count no steps, and take more than linear time in a NUMERIC's size. */
  private static final int MOST_BYTES_WITH_NUMERICS = 4 << 10;

  private final boolean readsNumerics;
  private final TableRef table;
  private final TableRead read;
  private final boolean callsSession;

  private LightQuery(Pipeline pipeline, boolean callsSession) {
    this.callsSession = callsSession;
    readsNumerics =
        pipeline.scan().types().stream()
            .anyMatch(it -> (it.isArray() ? it.element() : it).equals(DataType.NUMERIC));
    table = pipeline.scan().table();
    read =
        TableRead.whole(
            new Pipeline(
                pipeline.scan(),
                pipeline.conditions(),
                ExprTrees.columns(pipeline.scan().types())));
  }

  /**
   * Null if a plan is not light. Only some calls of the session can be answered without waiting.
   */
  public static @Nullable LightQuery of(Plan plan, Predicate<String> quickSessionCalls) {
    LightQuery plain = of(plan, _ -> false, false);
    return plain != null ? plain : of(plan, quickSessionCalls, true);
  }

  public boolean callsSession() {
    return callsSession;
  }

  private static @Nullable LightQuery of(
      Plan plan, Predicate<String> quickSessionCalls, boolean callsSession) {
    Pipeline pipeline = Pipeline.of(plan);
    if (pipeline != null) {
      TableRef table = pipeline.scan().table();
      boolean light =
          (table.period() == TableRef.Period.CURRENT
                  || table.period() == TableRef.Period.AS_OF_DELTA)
              && areCheap(pipeline.columns(), quickSessionCalls)
              && areCheap(pipeline.conditions(), _ -> false)
              && areCheap(table.arguments(), _ -> false);
      LightQuery query = light ? new LightQuery(pipeline, callsSession) : null;
      return query != null && (query.read.mayFindFew() || query.read.isOfOneKey()) ? query : null;
    }
    return switch (plan) {
      case Plan.Project it when areCheap(it.columns(), quickSessionCalls) ->
          of(it.input(), quickSessionCalls, callsSession);
      case Plan.Filter it when areCheap(List.of(it.condition()), quickSessionCalls) ->
          of(it.input(), quickSessionCalls, callsSession);
      case Plan.Sort it
          when areCheap(it.keys().stream().map(SortKey::value).toList(), quickSessionCalls) ->
          of(it.input(), quickSessionCalls, callsSession);
      case Plan.Limit it
          when areCheap(
              Stream.concat(Stream.ofNullable(it.offset()), Stream.ofNullable(it.count())).toList(),
              quickSessionCalls) ->
          of(it.input(), quickSessionCalls, callsSession);
      case Plan.Aggregate it
          when it.calls().stream().map(AggregateCall::type).allMatch(LightQuery::hasFixedSize)
              && areCheap(Groups.inputs(it.keys(), it.calls()), quickSessionCalls) ->
          of(it.input(), quickSessionCalls, callsSession);
      default -> null;
    };
  }

  private static boolean areCheap(List<Expr> exprs, Predicate<String> quickSessionCalls) {
    List<Expr> parts =
        exprs.stream()
            .flatMap(ExprTrees::walk)
            .filter(part -> !(part instanceof Expr.Input))
            .limit(MOST_PARTS)
            .toList();
    return parts.size() < MOST_PARTS
        && parts.stream()
            .allMatch(
                part ->
                    switch (part) {
                      case Expr.Subquery _ -> false;
                      case Expr.SessionCall call -> quickSessionCalls.test(call.name());
                      case Expr.Call call ->
                          hasFixedSize(call.type())
                              && !call.type().equals(DataType.NUMERIC)
                              && call.arguments().stream().allMatch(it -> hasFixedSize(it.type()));
                      default -> true;
                    });
  }

  private static boolean hasFixedSize(DataType type) {
    return !Types.isText(type.kind())
        && !Types.isJson(type.kind())
        && type.kind() != DataType.Kind.BYTEA
        && !type.isArray();
  }

  /** Whether it is light over these rows. */
  public boolean affords(List<KeyedRow> rows) {
    return !readsNumerics
        || rows.stream()
            .map(KeyedRow::row)
            .noneMatch(it -> it.exists() && it.values().length > MOST_BYTES_WITH_NUMERICS);
  }

  public TableRef table() {
    return table;
  }

  /** What a run will read, at a delta that is yet to be chosen; null if it needs a scan. */
  public @Nullable Input input(QueryContext context) {
    Evaluators evaluators =
        new Run(
                context,
                Resources.NONE,
                null,
                MemoryBudget.unlimited().hold(""),
                new SharedResults(Set.of()),
                false)
            .evaluators();
    byte[] key = read.soleKey(evaluators);
    if (key != null) {
      return new ByKey(key, read.arguments(evaluators));
    }
    FewRows rows = read.fewRows(evaluators);
    return rows == null ? null : new ByValues(rows, read.arguments(evaluators));
  }
}
