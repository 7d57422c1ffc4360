package io.isochron.sql.bind;

import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.executor.function.Functions;
import io.isochron.executor.function.JsonReads;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.plan.Types;
import io.isochron.sql.CatalogFunction;
import io.isochron.sql.LockFunction;
import io.isochron.sql.SessionFunction;
import io.isochron.sql.VolatileFunction;
import io.isochron.sql.lex.TypeNames;
import io.isochron.sql.logical.Nodes;
import io.isochron.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelectKeyword;
import org.jspecify.annotations.Nullable;

/** Binds calls of scalar functions, aggregates and window functions. */
final class CallBinder {
  private final ExprBinder binder;
  private final Syntax syntax;

  CallBinder(ExprBinder binder) {
    this.binder = binder;
    syntax = binder.queries.syntax;
  }

  static boolean isCall(SqlCall call) {
    return call.getOperator() instanceof SqlFunction
        || call.getKind() == SqlKind.FILTER
        || call.getKind() == SqlKind.WITHIN_GROUP
        || call.getKind() == SqlKind.OVER;
  }

  /** A function's name, with its schema unless that is PostgreSQL's own. */
  static String name(SqlCall call) {
    SqlIdentifier name = call.getOperator().getNameAsId();
    if (name.isStar()) {
      throw SqlState.SYNTAX_ERROR.error("a function cannot be named \"*\"");
    }
    List<String> path = name.names;
    return String.join(
        ".", path.getFirst().equals("pg_catalog") && path.size() == 2 ? path.subList(1, 2) : path);
  }

  Expr bind(SqlCall whole) {
    SqlNode over = whole.getKind() == SqlKind.OVER ? whole.operand(1) : null;
    SqlCall filtered = over == null ? whole : whole.operand(0);
    SqlNode filter = filtered.getKind() == SqlKind.FILTER ? filtered.operand(1) : null;
    SqlCall sorted = filter == null ? filtered : filtered.operand(0);
    SqlNodeList order =
        sorted.getKind() == SqlKind.WITHIN_GROUP ? sorted.operand(1) : SqlNodeList.EMPTY;
    SqlCall call = order.isEmpty() ? sorted : sorted.operand(0);
    String name = name(call);
    SqlLiteral quantifier = call.getFunctionQuantifier();
    boolean distinct = quantifier != null && quantifier.getValue() == SqlSelectKeyword.DISTINCT;
    List<SqlNode> arguments = call.getOperandList();
    if (name.equals("count")
        && arguments.size() == 1
        && arguments.getFirst() instanceof SqlIdentifier id
        && id.isStar()
        && id.names.size() == 1) {
      arguments = List.of();
    }
    if (name.equals(Syntax.ARRAY_OF_QUERY) && arguments.size() == 1) {
      return new ArrayBinder(binder).ofQuery(arguments.getFirst());
    }
    if (over != null) {
      if (binder.windows == null) {
        throw SqlState.WINDOWING_ERROR.error(
            "window functions are not allowed in " + binder.clause);
      }
      if (distinct || !order.isEmpty() || name.startsWith("percentile_")) {
        throw syntax.unsupported("DISTINCT or ORDER BY in the call of a window function", call);
      }
      ExprBinder inner =
          new ExprBinder(binder.queries, binder.scope, "window functions", binder.grouping, null);
      return binder.windows.add(
          name, inner.bindAll(arguments), Exprs.and(inner.conjuncts(filter)), over, inner);
    }
    if (Functions.isAggregate(name)) {
      return aggregate(name, arguments, distinct, filter, order);
    }
    if (!order.isEmpty()) {
      throw syntax.unsupported("function " + name + " with an order", call);
    }
    if (Set.of("unnest", "generate_subscripts", ArrayBinder.EXPAND).contains(name)) {
      return new ArrayBinder(binder).element(name, arguments);
    }
    if (JsonReads.returnsSet(name)) {
      return new ArrayBinder(binder).partOfJson(name, arguments);
    }
    if (name.equals("generate_series") && binder.expansion != null) {
      return new ArrayBinder(binder).term(arguments, binder.expansion);
    }
    if (name.equals("grouping")) {
      List<Expr> keys = new ExprBinder(binder.queries, binder.scope, "GROUPING").bindAll(arguments);
      requireOwnColumns(Nodes.uses(keys), "GROUPING");
      return grouping().flags(keys);
    }
    if (distinct || filter != null) {
      throw SqlState.WRONG_OBJECT_TYPE.error(
          "DISTINCT or FILTER specified, but " + name + " is not an aggregate function");
    }
    return scalar(name, binder.bindAll(trimmed(arguments)));
  }

  private Expr aggregate(
      String name,
      List<SqlNode> given,
      boolean distinct,
      @Nullable SqlNode filter,
      SqlNodeList order) {
    ExprBinder inner = new ExprBinder(binder.queries, binder.scope, "aggregate functions");
    List<Expr> written = inner.bindAll(given);
    List<Expr> arguments = written;
    List<SortKey> keys =
        order.stream()
            .map(
                it ->
                    SelectBinder.sortKey(it, key -> VolatileCalls.among(written, inner.bind(key))))
            .toList();
    if (name.startsWith("percentile_")) {
      if (!Nodes.uses(arguments).isEmpty()
          || arguments.stream().anyMatch(it -> it.type().isArray())) {
        throw SqlState.NOT_SUPPORTED.error(
            name + " with anything but one constant fraction is not supported");
      }
      arguments = Stream.concat(keys.stream().map(SortKey::value), arguments.stream()).toList();
    }
    AggregateCall call =
        Functions.aggregate(name, arguments, distinct, Exprs.and(inner.conjuncts(filter)), keys);
    binder.queries.binding.parameters().learn(call.values());
    BitSet used = Nodes.uses(call.values());
    used.or(Nodes.uses(List.of(call.filter())));
    requireOwnColumns(used, "an aggregate");
    List<Expr> twice =
        keys.stream()
            .map(SortKey::value)
            .filter(arguments::contains)
            .filter(VolatileFunction::isCalledBy)
            .distinct()
            .toList();
    if (twice.isEmpty()) {
      return grouping().add(call);
    }
    Expr passes =
        VolatileFunction.isCalledBy(call.filter())
            ? grouping().draw(call.filter(), Expr.Literal.TRUE)
            : call.filter();
    List<Expr> drawn = ExprTrees.map(twice, it -> grouping().draw(it, passes));
    UnaryOperator<Expr> once = it -> twice.contains(it) ? drawn.get(twice.indexOf(it)) : it;
    return grouping()
        .add(
            Functions.aggregate(
                name,
                arguments.stream().map(once).toList(),
                distinct,
                passes,
                keys.stream().map(it -> it.map(once)).toList()));
  }

  private void requireOwnColumns(BitSet used, String what) {
    if (!used.isEmpty() && !used.intersects(binder.scope.ownColumns())) {
      throw SqlState.NOT_SUPPORTED.error(
          what + " of an enclosing query's columns alone is not supported");
    }
  }

  private Grouping grouping() {
    if (binder.grouping == null) {
      throw SqlState.GROUPING_ERROR.error(
          "aggregate functions are not allowed in " + binder.clause);
    }
    return binder.grouping;
  }

  /** The arguments of TRIM (characters FROM text) in the order of its function's. */
  private static List<SqlNode> trimmed(List<SqlNode> arguments) {
    return arguments.size() == 1
            && arguments.getFirst() instanceof SqlCall from
            && from.getKind() == SqlKind.OTHER
            && from.getOperator().getName().equals("from")
        ? from.getOperandList().reversed()
        : arguments;
  }

  private Expr scalar(String name, List<Expr> arguments) {
    DataType type = TypeNames.plain(name);
    if (type != null && arguments.size() == 1) {
      return Exprs.cast(arguments.getFirst(), type);
    }
    Optional<VolatileFunction> volatileFunction = VolatileFunction.named(name);
    if (volatileFunction.isPresent()) {
      return VolatileCalls.bind(volatileFunction.get(), arguments, binder.queries.binding);
    }
    return switch (name) {
      case "coalesce" -> arguments.isEmpty() ? Functions.call(name) : Exprs.coalesce(arguments);
      case "position" -> Functions.call("strpos", arguments.reversed());
      case "transaction_timestamp" -> scalar("now", arguments);
      case "current_timestamp" -> now(DataType.TIMESTAMPTZ, arguments);
      case "localtime" -> now(DataType.TIME, arguments);
      case "current_date" -> Exprs.cast(scalar("now", arguments), DataType.DATE);
      case "localtimestamp" -> now(DataType.TIMESTAMP, arguments);
      case "user", "current_role" -> scalar("current_user", arguments);
      case "uuid_generate_v4", "public.uuid_generate_v4", "public.gen_random_uuid" ->
          scalar("gen_random_uuid", arguments);
      case "pg_export_snapshot" -> Exprs.cast(scalar("read_delta", arguments), DataType.TEXT);
      case "current_catalog" -> scalar("current_database", arguments);
      case "current_schemas" -> schemas(arguments);

      case "generate_series", "changes" ->
          throw SqlState.NOT_SUPPORTED.error(
              "function " + name + " is not supported here; put it in FROM");
      default ->
          SessionFunction.named(name)
              .map(function -> session(function, arguments))
              .or(
                  () ->
                      CatalogFunction.named(name)
                          .map(
                              it ->
                                  ofGateway(
                                      name,
                                      ObjectIds.arguments(it, arguments),
                                      it.arguments(arguments.size()),
                                      it.type())))
              .or(
                  () ->
                      LockFunction.named(name)
                          .map(
                              it ->
                                  ofGateway(
                                      name,
                                      arguments,
                                      LockFunction.arguments(arguments.size()),
                                      it.type())))
              .orElseGet(() -> Int2Vectors.call(name, arguments));
    };
  }

  /** The transaction's time, with as many digits of a second as an argument says. */
  private Expr now(DataType type, List<Expr> digits) {
    if (digits.size() == 1
        && digits.getFirst() instanceof Expr.Literal(DataType given, byte[] count)
        && given.equals(DataType.INTEGER)
        && count != null) {
      return now(
          type.withSecondDigits(Math.clamp(Bytes.getLong(count, 0), 0, DataType.MAX_SECOND_DIGITS)),
          List.of());
    }
    return Exprs.cast(scalar("now", digits), type);
  }

  private static Expr schemas(List<Expr> withImplicit) {
    if (withImplicit.size() != 1) {
      return Functions.call("current_schemas", withImplicit);
    }
    Expr names = session(SessionFunction.CURRENT_SCHEMAS, withImplicit);
    return Exprs.cast(names, DataType.arrayOf(DataType.TEXT));
  }

  private static Expr session(SessionFunction function, List<Expr> given) {
    List<Expr> arguments = new ArrayList<>(given);
    if (function == SessionFunction.CURRENT_SETTING && arguments.size() == 1) {
      arguments.add(Expr.Literal.FALSE);
    }
    return ofGateway(function.sqlName(), arguments, function.arguments(), function.type());
  }

  private static Expr ofGateway(
      String name, List<Expr> given, List<DataType> types, DataType result) {
    // The gateway gives an array as its text.
    return result.isArray()
        ? Exprs.cast(ofGateway(name, given, types, DataType.TEXT), result)
        : new Expr.SessionCall(name, coerced(name, given, types), result);
  }

  /** The arguments of a function that has one signature, in its types. */
  static List<Expr> coerced(String name, List<Expr> given, List<DataType> types) {
    List<Expr> arguments = new ArrayList<>(given);
    boolean fits = arguments.size() == types.size();
    for (int i = 0; fits && i < types.size(); i++) {
      Expr argument = arguments.get(i);
      // A write's id is written as a string, so drivers may well send it as text.
      fits =
          argument instanceof Expr.Untyped
              || Types.convertsImplicitly(argument.type().kind(), types.get(i).kind())
              || (name.equals(SessionFunction.CANCEL_WRITE.sqlName())
                  && Types.isText(argument.type().kind()));
      arguments.set(i, Exprs.coerce(argument, types.get(i)));
    }
    if (!fits) {
      String shown =
          given.stream().map(it -> it.type().toString()).collect(Collectors.joining(", "));
      throw SqlState.UNDEFINED_FUNCTION.error(
          "function " + name + "(" + shown + ") does not exist");
    }
    return List.copyOf(arguments);
  }
}
