package io.isochron.sql.bind;

import static java.util.Objects.requireNonNull;

import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.executor.function.ArrayFunctions;
import io.isochron.executor.function.Functions;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.sql.logical.Node;
import io.isochron.sql.logical.Nodes;
import io.isochron.sql.logical.Relation;
import io.isochron.sql.logical.Volatility;
import io.isochron.sql.logical.Workspace;
import io.isochron.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.fun.SqlBetweenOperator;
import org.apache.calcite.sql.fun.SqlLikeOperator;
import org.apache.calcite.sql.fun.SqlQuantifyOperator;

/** Binds comparisons of values, of rows and with subqueries, and the other tests. */
final class Predicates {
  private static final Expr UNKNOWN = new Expr.Literal(DataType.BOOLEAN, null);

  private final ExprBinder binder;
  private final Workspace workspace;
  private final Syntax syntax;
  private final ParameterTypes parameters;

  Predicates(ExprBinder binder) {
    this.binder = binder;
    workspace = binder.queries.workspace;
    syntax = binder.queries.syntax;
    parameters = binder.queries.binding.parameters();
  }

  /** The values of {@code (a, b)}, or just the one that a node is. */
  static List<SqlNode> row(SqlNode node) {
    return node.getKind() == SqlKind.ROW ? ((SqlCall) node).getOperandList() : List.of(node);
  }

  /** Whether a node compares with the rows of a subquery. */
  static boolean isQuantified(SqlNode node) {
    return node.isA(Set.of(SqlKind.IN, SqlKind.NOT_IN, SqlKind.SOME, SqlKind.ALL))
        && ((SqlCall) node).operand(1).isA(SqlKind.QUERY);
  }

  Expr bind(SqlCall call) {
    if (isQuantified(call)) {
      return quantified(call, Quantified::value);
    }
    SqlKind kind = call.getKind();
    return switch (kind) {
      case EQUALS, NOT_EQUALS, LESS_THAN, LESS_THAN_OR_EQUAL, GREATER_THAN, GREATER_THAN_OR_EQUAL ->
          compare(comparison(kind), call);
      case OTHER -> {
        boolean same = call.getOperator().getName().contains("not");
        yield compare(
            same ? Comparison.NOT_DISTINCT : Comparison.DISTINCT, values(call, 0), values(call, 1));
      }
      case IN -> in(call);
      case NOT_IN -> Exprs.not(in(call));
      case BETWEEN -> between(call, (SqlBetweenOperator) call.getOperator());
      case LIKE -> {
        SqlLikeOperator operator = (SqlLikeOperator) call.getOperator();
        String name = operator.isCaseSensitive() ? "like" : "ilike";
        Expr like = Functions.call(name, binder.bindAll(call.getOperandList()));
        yield operator.isNegated() ? Exprs.not(like) : like;
      }
      case IS_NULL, IS_NOT_NULL -> {
        Expr operand = binder.bind(call.operand(0));
        boolean ofTruth = call.getOperator().getName().endsWith("UNKNOWN");
        Expr isNull = new Expr.IsNull(ofTruth ? Exprs.condition(operand, "IS UNKNOWN") : operand);
        yield kind == SqlKind.IS_NULL ? isNull : Exprs.not(isNull);
      }
      case IS_TRUE -> truth(call, Comparison.NOT_DISTINCT, Expr.Literal.TRUE);
      case IS_NOT_TRUE -> truth(call, Comparison.DISTINCT, Expr.Literal.TRUE);
      case IS_FALSE -> truth(call, Comparison.NOT_DISTINCT, Expr.Literal.FALSE);
      case IS_NOT_FALSE -> truth(call, Comparison.DISTINCT, Expr.Literal.FALSE);
      case EXISTS -> workspace.exists(binder.queries.bind(call.operand(0), binder.scope).node());
      case SOME, ALL -> overArray(call);
      case ROW -> throw syntax.unsupported("a row outside a comparison", call);
      default -> throw syntax.unsupported("this expression", call);
    };
  }

  /** Whether a comparison with a subquery is true, where false and NULL need not be told apart. */
  Expr holds(SqlCall call) {
    return quantified(call, Quantified::holds);
  }

  private Expr quantified(SqlCall call, Function<Quantified, Expr> form) {
    Volatility volatility = workspace.volatility();
    Relation bound = binder.queries.bindTyped(call.operand(1), binder.scope);
    Relation query = workspace.isCorrelated(bound) ? bound : volatility.once(bound);
    return volatility.sharing(
        values(call, 0), left -> form.apply(new Quantified(call, left, query)));
  }

  private Expr overArray(SqlCall call) {
    if (!(call.operand(1) instanceof SqlNodeList enclosed)) {
      throw syntax.unsupported(
          "an operator right after ANY (...) or ALL (...); put the comparison in parentheses",
          call);
    }
    if (enclosed.size() != 1) {
      throw syntax.syntaxError(enclosed.getLast());
    }
    Expr any =
        ArrayFunctions.any(
            comparisonForAny(call),
            binder.bind(call.operand(0)),
            new ArrayBinder(binder).operand(enclosed.getFirst()));
    return call.getKind() == SqlKind.ALL ? Exprs.not(any) : any;
  }

  /** ALL holds if the opposite comparison does not hold for ANY. */
  private static Comparison comparisonForAny(SqlCall call) {
    SqlKind kind =
        call.getOperator() instanceof SqlQuantifyOperator it ? it.comparisonKind : SqlKind.EQUALS;
    return comparison(call.getKind() == SqlKind.ALL ? kind.negateNullSafe() : kind);
  }

  private List<Expr> values(SqlCall call, int operand) {
    return binder.bindAll(row(call.operand(operand)));
  }

  private List<Expr> again(List<Expr> values) {
    return ExprTrees.map(values, it -> parameters.again(workspace.again(it)));
  }

  private Expr truth(SqlCall call, Comparison comparison, Expr value) {
    Expr operand = Exprs.condition(binder.bind(call.operand(0)), call.getOperator().getName());
    return Exprs.compare(comparison, operand, value);
  }

  private static Comparison comparison(SqlKind kind) {
    return switch (kind) {
      case EQUALS -> Comparison.EQUAL;
      case LESS_THAN -> Comparison.LESS;
      case LESS_THAN_OR_EQUAL -> Comparison.LESS_OR_EQUAL;
      case GREATER_THAN -> Comparison.GREATER;
      case GREATER_THAN_OR_EQUAL -> Comparison.GREATER_OR_EQUAL;
      default -> Comparison.NOT_EQUAL;
    };
  }

  /** A comparison that came as an operator of this name. */
  Expr compare(String symbol, SqlCall call) {
    Comparison comparison =
        Stream.of(Comparison.values())
            .filter(it -> it.symbol().equals(symbol))
            .findFirst()
            .orElseThrow();
    return compare(comparison, call);
  }

  private Expr compare(Comparison comparison, SqlCall call) {
    List<Expr> left = values(call, 0);
    List<Expr> right = FunctionColumns.rightSide(call, syntax, left, values(call, 1));
    return compare(comparison, left, right);
  }

  Expr compare(Comparison comparison, Expr left, Expr right) {
    return parameters.learn(Constants.foldOperands(Exprs.compare(comparison, left, right)));
  }

  /** Rows are ordered by the first pair of values that differ. */
  private Expr compare(Comparison comparison, List<Expr> left, List<Expr> right) {
    int size = left.size();
    if (size != right.size()) {
      throw SqlState.SYNTAX_ERROR.error("unequal number of entries in row expressions");
    }
    Supplier<List<Expr>> pairs =
        () ->
            IntStream.range(0, size)
                .mapToObj(i -> binder.asKey(compare(comparison, left.get(i), right.get(i))))
                .toList();
    if (size == 1 || comparison == Comparison.EQUAL || comparison == Comparison.NOT_DISTINCT) {
      return Exprs.and(pairs.get());
    }
    if (comparison == Comparison.NOT_EQUAL || comparison == Comparison.DISTINCT) {
      return Exprs.or(pairs.get());
    }
    Expr rest =
        binder.queries.binding.nested(
            () -> compare(comparison, left.subList(1, size), right.subList(1, size)));
    return workspace
        .volatility()
        .sharing(
            List.of(workspace.again(left.getFirst()), workspace.again(right.getFirst())),
            first -> ordered(comparison.holds(-1), first.getFirst(), first.getLast(), rest));
  }

  /** Written so that the first value gives a range of keys to scan. */
  private Expr ordered(boolean below, Expr a, Expr b, Expr rest) {
    Expr decided = compare(below ? Comparison.LESS : Comparison.GREATER, a, b);
    Expr possible = compare(below ? Comparison.LESS_OR_EQUAL : Comparison.GREATER_OR_EQUAL, a, b);
    Expr tied = Exprs.and(List.of(compare(Comparison.EQUAL, a, b), rest));
    return Exprs.and(List.of(possible, Exprs.or(List.of(decided, tied))));
  }

  private Expr in(SqlCall call) {
    List<Expr> left = values(call, 0);
    if (!(call.operand(1) instanceof SqlNodeList candidates)) {
      throw binder.queries.syntax.unsupported(
          "an operator right after IN (...); put the IN in parentheses", call);
    }
    if (left.size() == 1) {
      return in(left.getFirst(), binder.bindAll(candidates));
    }
    return Exprs.or(
        candidates.stream()
            .map(it -> compare(Comparison.EQUAL, again(left), binder.bindAll(row(it))))
            .toList());
  }

  /**
   * As in PostgreSQL, only the constants share a type. Each of the others is compared by itself.
   */
  private Expr in(Expr value, List<Expr> candidates) {
    Map<Boolean, List<Expr>> constant =
        candidates.stream()
            .collect(Collectors.partitioningBy(it -> Nodes.uses(List.of(it)).isEmpty()));
    List<Expr> tests = new ArrayList<>();
    List<Expr> constants = requireNonNull(constant.get(true));
    if (!constants.isEmpty()) {
      tests.add(parameters.learn(Constants.foldOperands(Exprs.in(value, constants))));
    }
    for (Expr candidate : requireNonNull(constant.get(false))) {
      tests.add(compare(Comparison.EQUAL, workspace.again(value), candidate));
    }
    return Exprs.or(tests);
  }

  private Expr between(SqlCall call, SqlBetweenOperator operator) {
    List<Expr> value = values(call, 0);
    List<Expr> low = values(call, 1);
    List<Expr> high = values(call, 2);
    Expr within = within(value, low, high);
    if (operator.flag == SqlBetweenOperator.Flag.SYMMETRIC) {
      within = Exprs.or(List.of(within, within(again(value), again(high), again(low))));
    }
    return operator.isNegated() ? Exprs.not(within) : within;
  }

  private Expr within(List<Expr> value, List<Expr> low, List<Expr> high) {
    return Exprs.and(
        List.of(
            compare(Comparison.GREATER_OR_EQUAL, value, low),
            compare(Comparison.LESS_OR_EQUAL, again(value), high)));
  }

  /** IN, ANY or ALL with a subquery, as ANY or its negation, said with EXISTS. */
  private final class Quantified {
    final boolean negated;
    private final List<Expr> left;
    private final Relation query;
    private final Expr test;

    Quantified(SqlCall call, List<Expr> left, Relation query) {
      negated = call.getKind() == SqlKind.NOT_IN || call.getKind() == SqlKind.ALL;
      this.query = query;
      this.left = left;
      if (left.size() != query.values().size()) {
        throw SqlState.SYNTAX_ERROR.error(
            "subquery has too "
                + (left.size() < query.values().size() ? "many" : "few")
                + " columns");
      }
      test = compare(comparisonForAny(call), left, query.values());
    }

    Expr value() {
      Expr any =
          Exprs.when(
              List.of(someTrue(), someUnknown()),
              List.of(Expr.Literal.TRUE, UNKNOWN),
              Expr.Literal.FALSE);
      return negated ? Exprs.not(any) : any;
    }

    Expr holds() {
      return negated
          ? Exprs.and(List.of(Exprs.not(someTrue()), Exprs.not(someUnknown())))
          : someTrue();
    }

    private Expr someTrue() {
      return exists(test);
    }

    /**
     * For one value and a subquery that reads no outer column, this runs the subquery only twice.
     */
    private Expr someUnknown() {
      if (left.size() > 1 || workspace.isCorrelated(query)) {
        return exists(new Expr.IsNull(test));
      }
      Expr leftIsNull = new Expr.IsNull(((Expr.Compare) test).left());
      return Exprs.or(
          List.of(
              exists(new Expr.IsNull(query.values().getFirst())),
              Exprs.and(List.of(workspace.again(leftIsNull), exists(Expr.Literal.TRUE)))));
    }

    private Expr exists(Expr condition) {
      return workspace.exists(Node.filter(query.node(), Exprs.conjuncts(condition)));
    }
  }
}
