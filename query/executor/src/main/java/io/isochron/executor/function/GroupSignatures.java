package io.isochron.executor.function;

import static io.isochron.core.schema.DataType.Kind.BIGINT;
import static io.isochron.core.schema.DataType.Kind.BOOLEAN;
import static io.isochron.core.schema.DataType.Kind.DECIMAL;
import static io.isochron.core.schema.DataType.Kind.DOUBLE;
import static io.isochron.core.schema.DataType.Kind.INTEGER;
import static io.isochron.core.schema.DataType.Kind.INTERVAL;
import static io.isochron.core.schema.DataType.Kind.SMALLINT;
import static io.isochron.core.schema.DataType.Kind.TEXT;
import static io.isochron.core.schema.DataType.Kind.VARCHAR;

import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.DataType.Kind;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Types;
import java.util.List;
import java.util.stream.Stream;

/** The types of the functions that see many rows: aggregates and window functions. */
final class GroupSignatures {
  private GroupSignatures() {}

  static boolean isAggregate(String name) {
    return !aggregates(name, List.of()).isEmpty();
  }

  static Signature aggregate(String name, List<Expr> arguments) {
    return Signature.best(name, aggregates(name, arguments), arguments);
  }

  private static List<Signature> aggregates(String name, List<Expr> arguments) {
    List<Kind> given = arguments.stream().map(it -> it.type().kind()).toList();
    Kind any = given.isEmpty() ? TEXT : given.getFirst();
    return switch (name) {
      case "count" -> List.of(Signature.of(DataType.BIGINT), Signature.of(DataType.BIGINT, any));
      case "sum" ->
          List.of(
              Signature.of(DataType.BIGINT, SMALLINT),
              Signature.of(DataType.BIGINT, INTEGER),
              Signature.of(Types.decimal(DataType.MAX_DIGITS, 0), BIGINT),
              new Signature(List.of(DECIMAL), it -> sumOf(it.getFirst().type())),
              new Signature(List.of(DOUBLE), GroupSignatures::likeFirst),
              Signature.of(DataType.INTERVAL, INTERVAL));
      case "avg" ->
          Stream.concat(statistic(), Stream.of(Signature.of(DataType.INTERVAL, INTERVAL))).toList();
      case "variance", "var_samp", "var_pop", "stddev", "stddev_samp", "stddev_pop" ->
          statistic().toList();
      case "corr", "covar_pop", "covar_samp", "regr_slope", "regr_intercept" ->
          List.of(Signature.of(DataType.DOUBLE, DOUBLE, DOUBLE));
      case "min", "max" ->
          List.of(
              new Signature(
                  List.of(any == VARCHAR || Types.isJson(any) ? TEXT : any),
                  GroupSignatures::likeFirst));
      case "single_value" -> List.of(new Signature(List.of(any), GroupSignatures::likeFirst));
      case "bool_and", "bool_or", "every" -> List.of(Signature.of(DataType.BOOLEAN, BOOLEAN));
      case "string_agg" -> List.of(Signature.of(DataType.TEXT, TEXT, TEXT));
      case "array_agg" ->
          List.of(new Signature(List.of(any), it -> DataType.arrayOf(likeFirst(it))));
      case "percentile_cont" ->
          List.of(
              Signature.of(DataType.DOUBLE, DOUBLE, DOUBLE),
              new Signature(
                  List.of(INTERVAL, DOUBLE),
                  _ -> {
                    throw SqlState.NOT_SUPPORTED.error(
                        "percentile_cont of intervals is not supported");
                  }));
      case "percentile_disc" ->
          List.of(new Signature(List.of(any, DOUBLE), GroupSignatures::likeFirst));
      case "sys_checksum" -> List.of(new Signature(given, _ -> DataType.TEXT));
      default ->
          JsonBuilders.isAggregate(name)
              ? List.of(Signature.of(JsonBuilders.typeOf(name), TEXT, TEXT))
              : List.of();
    };
  }

  private static DataType likeFirst(List<Expr> arguments) {
    return arguments.getFirst().type();
  }

  /** No count of rows has more than nineteen digits. */
  private static DataType sumOf(DataType type) {
    return Types.decimal(
        Types.wholeDigits(type) + Types.wholeDigits(DataType.BIGINT), type.scale());
  }

  private static Stream<Signature> statistic() {
    return Stream.of(SMALLINT, INTEGER, BIGINT, DECIMAL, DOUBLE)
        .map(kind -> Signature.of(kind == DOUBLE ? DataType.DOUBLE : DataType.NUMERIC, kind));
  }

  static Signature positional(String name, List<Expr> arguments) {
    Kind any = arguments.isEmpty() ? TEXT : arguments.getFirst().type().kind();
    List<Signature> candidates =
        switch (name) {
          case "row_number", "rank", "dense_rank" -> List.of(Signature.of(DataType.BIGINT));
          case "percent_rank", "cume_dist" -> List.of(Signature.of(DataType.DOUBLE));
          case "ntile" -> List.of(Signature.of(DataType.INTEGER, INTEGER));
          case "first_value", "last_value" ->
              List.of(new Signature(List.of(any), GroupSignatures::likeFirst));
          case "nth_value" ->
              List.of(new Signature(List.of(any, INTEGER), GroupSignatures::likeFirst));
          case "lag", "lead" ->
              Stream.of(List.of(any), List.of(any, INTEGER), List.of(any, INTEGER, any))
                  .map(kinds -> new Signature(kinds, GroupSignatures::likeFirst))
                  .toList();
          default -> List.of();
        };
    MissingFunctions.refuse(name);
    return Signature.best(name, candidates, arguments);
  }
}
