package io.isochron.executor.aggregate;

import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import java.util.List;

/** Chooses the accumulator for an aggregate call. */
public final class Accumulators {
  private Accumulators() {}

  /** Whether the call's accumulator is {@link Accumulator.Mergeable}. */
  public static boolean isMergeable(AggregateCall call) {
    return create(call) instanceof Accumulator.Mergeable;
  }

  /** What the accumulator is given. A row that fails the filter is NULL, which it then skips. */
  public static List<Expr> arguments(AggregateCall call) {
    if (call.filter().equals(Expr.Literal.TRUE)) {
      return call.values();
    }
    return ExprTrees.map(
        call.arguments().isEmpty() ? List.of(Expr.Literal.TRUE) : call.values(),
        it ->
            new Expr.Case(List.of(call.filter()), List.of(it), new Expr.Literal(it.type(), null)));
  }

  public static Accumulator create(AggregateCall call) {
    List<DataType> types = ExprTrees.types(call.arguments());
    boolean mean = call.name().equals("avg");
    Accumulator plain =
        switch (call.name()) {
          case "count" -> new Count();
          case "sum", "avg" ->
              switch (types.getFirst().kind()) {
                case DOUBLE -> new DoubleSum(mean, call.type().equals(DataType.REAL));
                case INTERVAL -> new SpanSum(mean);
                default -> new ExactSum(types.getFirst(), call.type(), mean);
              };
          case "min", "bool_and", "every" -> Extreme.least(call.type());
          case "max", "bool_or" -> Extreme.greatest(call.type());
          case "variance", "var_samp" -> new Spread(types.getFirst(), true, false);
          case "var_pop" -> new Spread(types.getFirst(), false, false);
          case "stddev", "stddev_samp" -> new Spread(types.getFirst(), true, true);
          case "stddev_pop" -> new Spread(types.getFirst(), false, true);
          case "corr", "covar_pop", "covar_samp", "regr_slope", "regr_intercept" ->
              new Covariance(call.name());
          case "string_agg" -> new Joined();
          case "json_agg", "jsonb_agg", "json_object_agg", "jsonb_object_agg" ->
              new JoinedJson(call);
          case "array_agg" -> new Gathered();
          case "percentile_cont" -> new Percentile(types.getFirst(), true);
          case "percentile_disc" -> new Percentile(types.getFirst(), false);
          case "single_value" -> new SingleValue(call.type());
          case "sys_checksum" -> new Checksum(types);
          default ->
              throw SqlState.UNDEFINED_FUNCTION.error(
                  "aggregate " + call.name() + " does not exist");
        };
    Accumulator once = call.distinct() ? new Distinct(plain, types) : plain;
    return call.order().isEmpty() ? once : new Ordered(once, call);
  }
}
