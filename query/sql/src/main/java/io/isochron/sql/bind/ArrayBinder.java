package io.isochron.sql.bind;

import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.executor.function.ArrayFunctions;
import io.isochron.executor.function.Functions;
import io.isochron.executor.function.JsonReads;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.Types;
import io.isochron.sql.logical.Definition;
import io.isochron.sql.logical.Node;
import io.isochron.sql.logical.Relation;
import io.isochron.sql.logical.Workspace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlNode;

/** Binds the making of arrays, and the functions that give a row for each element. */
final class ArrayBinder {
  static final String EXPAND = "information_schema._pg_expandarray";

  private static final Expr ONE = Expr.Literal.of(DataType.INTEGER, 1);

  private final ExprBinder binder;
  private final Workspace workspace;

  ArrayBinder(ExprBinder binder) {
    this.binder = binder;
    workspace = binder.queries.workspace;
  }

  /** An array that is only taken apart. */
  Expr operand(SqlNode node) {
    return Int2Vectors.asArray(arrayOrVector(node));
  }

  private Expr arrayOrVector(SqlNode node) {
    return binder.queries.binding.nested(
        () ->
            ExprBinder.isCast(node)
                    && binder.queries.syntax.type(((SqlCall) node).operand(1)).isArray()
                ? cast((SqlCall) node)
                : binder.asKey(binder.value(node)));
  }

  /** A cast to an array's type, which also gives the elements of {@code ARRAY[...]} theirs. */
  Expr cast(SqlCall cast) {
    DataType type = binder.queries.syntax.type(cast.operand(1));
    if (!(cast.operand(0) instanceof SqlCall call && isCall(call, "array"))) {
      return Exprs.cast(operand(cast.operand(0)), type);
    }
    List<Expr> elements =
        ExprTrees.map(binder.bindAll(call.getOperandList()), it -> Exprs.cast(it, type.element()));
    return elements.isEmpty() ? empty(type) : Exprs.cast(Functions.call("array", elements), type);
  }

  /** {@code ARRAY(query)}. */
  Expr ofQuery(SqlNode query) {
    Relation rows = binder.column(query);
    AggregateCall all = Functions.aggregate("array_agg", rows.values(), false, Expr.Literal.TRUE);
    Expr.Input array = workspace.newColumn(all.type());
    Node group = new Node.Group(rows.node(), List.of(), List.of(new Definition<>(array, all)));
    return Exprs.coalesce(
        List.of(
            workspace.scalar(new Relation(group, rows.names(), List.of(array))),
            empty(all.type())));
  }

  private static Expr empty(DataType type) {
    return new Expr.Literal(type, Bytes.EMPTY);
  }

  /** {@code unnest(array, ...)} in FROM, in which shorter arrays are filled up with NULLs. */
  Relation unnest(List<SqlNode> nodes) {
    return unnest(
        Collections.nCopies(nodes.size(), "unnest"), nodes.stream().map(this::operand).toList());
  }

  /** {@code jsonb_each(value)} or the like in FROM. */
  Relation partsOfJson(String name, List<SqlNode> arguments) {
    Map<String, Expr> columns = JsonReads.columns(name, binder.bindAll(arguments));
    return unnest(
        List.copyOf(columns.keySet()), columns.values().stream().map(workspace::again).toList());
  }

  /** The same in a select list. */
  Expr partOfJson(String name, List<SqlNode> arguments) {
    ExprBinder inner =
        new ExprBinder(binder.queries, binder.scope, name, binder.grouping, binder.windows);
    SequencedMap<String, Expr> columns = JsonReads.columns(name, inner.bindAll(arguments));
    if (binder.expansion == null || columns.size() > 1) {
      throw SqlState.NOT_SUPPORTED.error(name + " is not supported here; put it in FROM");
    }
    return binder.expansion.elementOf(columns.sequencedValues().getFirst());
  }

  private Relation unnest(List<String> names, List<Expr> arrays) {
    List<Expr> sizes =
        ExprTrees.map(arrays, it -> Functions.call("cardinality", workspace.again(it)));
    Expr.Input index = workspace.newColumn(DataType.INTEGER);
    return new Relation(
        countTo(Functions.call("greatest", sizes), index),
        names,
        ExprTrees.map(arrays, it -> ArrayFunctions.subscript(it, index)));
  }

  private static Node countTo(Expr last, Expr.Input index) {
    return new Node.Leaf(new Plan.Series(ONE, last, ONE), List.of(index));
  }

  /**
   * One element of a function that gives a row for each, in a select list. That of {@link #EXPAND},
   * which pgJDBC calls, is the pair of an element and its index, whose fields are subscripts.
   */
  Expr element(String name, List<SqlNode> arguments) {
    boolean subscripts = name.equals("generate_subscripts");
    if (binder.expansion == null || arguments.size() != (subscripts ? 2 : 1)) {
      throw SqlState.NOT_SUPPORTED.error(
          name + " is supported only over one array, in a select list");
    }
    Expr given =
        new ArrayBinder(
                new ExprBinder(binder.queries, binder.scope, name, binder.grouping, binder.windows))
            .arrayOrVector(arguments.getFirst());
    Expr array = Int2Vectors.asArray(given);
    Expr size =
        Functions.call(
            "array_length",
            workspace.again(array),
            subscripts ? binder.bind(arguments.getLast()) : ONE);
    if (name.equals("unnest")) {
      return binder.expansion.elementOf(array);
    }
    Expr index = binder.expansion.upTo(size);
    if (subscripts) {
      return Exprs.when(
          List.of(Exprs.compare(Comparison.LESS_OR_EQUAL, index, size)),
          List.of(Int2Vectors.subscript(given, index)),
          Exprs.untyped(null));
    }
    Expr element = ArrayFunctions.subscript(array, index);
    return name.equals(EXPAND) ? Functions.call("array", element, index) : element;
  }

  /** One term of {@code generate_series} over integers, in a select list. */
  Expr term(List<SqlNode> arguments, Expansion expansion) {
    List<Expr> all =
        new ArrayList<>(
            new ExprBinder(
                    binder.queries,
                    binder.scope,
                    "generate_series",
                    binder.grouping,
                    binder.windows)
                .bindAll(arguments));
    if (all.size() == 2) {
      all.add(ONE);
    }
    if (all.size() != 3
        || !all.stream()
            .allMatch(it -> it instanceof Expr.Untyped || Types.isInteger(it.type().kind()))) {
      throw SqlState.NOT_SUPPORTED.error(
          "generate_series over anything but integers is supported only in FROM");
    }
    List<Expr> ends = Exprs.unify(all, "generate_series");
    Expr span = Functions.call("-", Exprs.cast(ends.get(1), DataType.BIGINT), ends.get(0));
    Expr count =
        Exprs.cast(
            Functions.call(
                "/", Functions.call("+", span, ends.get(2)), workspace.again(ends.get(2))),
            DataType.INTEGER);
    Expr index = expansion.upTo(workspace.again(count));
    Expr offset =
        Functions.call(
            "*",
            Exprs.cast(Functions.call("-", index, ONE), DataType.BIGINT),
            workspace.again(ends.get(2)));
    Expr term =
        Exprs.cast(Functions.call("+", workspace.again(ends.get(0)), offset), ends.get(0).type());
    return Exprs.when(
        List.of(Exprs.compare(Comparison.LESS_OR_EQUAL, index, count)),
        List.of(term),
        Exprs.untyped(null));
  }

  private static boolean isCall(SqlCall call, String name) {
    return call.getOperator() instanceof SqlFunction && CallBinder.name(call).equals(name);
  }
}
