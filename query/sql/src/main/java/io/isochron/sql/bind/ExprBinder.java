package io.isochron.sql.bind;

import static java.util.Objects.requireNonNull;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.executor.function.ArrayFunctions;
import io.isochron.executor.function.Functions;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.sql.lex.Token;
import io.isochron.sql.logical.Digits;
import io.isochron.sql.logical.Relation;
import io.isochron.sql.logical.Workspace;
import io.isochron.sql.syntax.Syntax;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlBinaryOperator;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.fun.SqlCase;
import org.jspecify.annotations.Nullable;

/** Binds the expressions of one clause. */
final class ExprBinder {
  final QueryBinder queries;
  final Scope scope;

  /** The clause's name, for errors. */
  final String clause;

  /** Null where aggregates are not allowed. */
  final @Nullable Grouping grouping;

  /** Null where window functions are not allowed. */
  final @Nullable Windows windows;

  /** Null where functions that give several rows are not allowed. */
  final @Nullable Expansion expansion;

  private final Syntax syntax;

  ExprBinder(QueryBinder queries, Scope scope, String clause) {
    this(queries, scope, clause, null, null);
  }

  ExprBinder(
      QueryBinder queries,
      Scope scope,
      String clause,
      @Nullable Grouping grouping,
      @Nullable Windows windows) {
    this(queries, scope, clause, grouping, windows, null);
  }

  ExprBinder(
      QueryBinder queries,
      Scope scope,
      String clause,
      @Nullable Grouping grouping,
      @Nullable Windows windows,
      @Nullable Expansion expansion) {
    this.expansion = expansion;
    this.queries = queries;
    this.scope = scope;
    this.clause = clause;
    this.grouping = grouping;
    this.windows = windows;
    syntax = queries.syntax;
  }

  Expr bind(SqlNode node) {
    return finish(node, () -> value(node));
  }

  List<Expr> bindAll(List<SqlNode> nodes) {
    return nodes.stream().map(this::bind).toList();
  }

  /** The conditions of a clause that keeps only the rows for which they are all true. */
  List<Expr> conjuncts(@Nullable SqlNode condition) {
    if (condition != null && matchesKeys()) {
      return Exprs.conjuncts(finish(condition, () -> Exprs.condition(value(condition), clause)));
    }
    List<Expr> conjuncts = new ArrayList<>();
    for (SqlNode node : condition == null ? List.<SqlNode>of() : chain(condition, SqlKind.AND)) {
      Supplier<Expr> test =
          () ->
              Predicates.isQuantified(node)
                  ? new Predicates(this).holds((SqlCall) node)
                  : value(node);
      conjuncts.addAll(Exprs.conjuncts(finish(node, () -> Exprs.condition(test.get(), clause))));
    }
    return conjuncts;
  }

  private Expr finish(SqlNode node, Supplier<Expr> binder) {
    try {
      queries.workspace.spend(Workspace.EXPRESSION_STEPS);
      Expr bound = queries.binding.parameters().learn(queries.binding.nested(binder));
      return asKey(Constants.foldOperands(bound));
    } catch (IsochronException e) {
      throw syntax.locate(e, node);
    }
  }

  private boolean matchesKeys() {
    return grouping != null && grouping.computesKeys();
  }

  /** See {@link Grouping#asKey}. */
  Expr asKey(Expr expr) {
    return grouping == null ? expr : grouping.asKey(expr);
  }

  /** A node as it is, with nothing folded or matched with a group's keys. */
  Expr value(SqlNode node) {
    Syntax.Slot slot = syntax.slot(node);
    if (slot != null && slot.type() == null) {
      return Constants.of(slot.token(), queries.binding);
    }
    return switch (node) {
      case SqlIdentifier id when !id.isStar() -> {
        queries.binding.places().ifPresent(it -> it.name(syntax, id, scope));
        yield queries.binding.uses().note(scope.column(id.names), syntax.tokenOf(id));
      }
      case SqlLiteral _ when SqlUtil.isNullLiteral(node, false) -> Exprs.untyped(null);
      case SqlCase choice -> choice(choice);
      case SqlCall call when call.isA(SqlKind.QUERY) -> queries.workspace.scalar(column(call));
      case SqlCall call when CallBinder.isCall(call) -> new CallBinder(this).bind(call);
      case SqlCall call -> operator(call);
      default -> throw syntax.unsupported("this expression", node);
    };
  }

  private Expr choice(SqlCase choice) {
    SqlNode operand = operandOf(choice);
    int calls = queries.binding.volatileCalls();
    List<Expr> value = operand == null ? List.of() : List.of(bind(operand));
    if (queries.binding.volatileCalls() == calls) {
      return choice(choice, this::bind);
    }
    return queries
        .workspace
        .volatility()
        .sharing(
            value,
            shared ->
                choice(
                    choice,
                    when ->
                        new Predicates(this)
                            .compare(
                                Comparison.EQUAL,
                                shared.getFirst(),
                                bind(((SqlCall) when).operand(1)))));
  }

  /** The parser makes each WHEN of a simple CASE an equality with a copy of its operand. */
  private static @Nullable SqlNode operandOf(SqlCase choice) {
    List<SqlNode> whens = choice.getWhenOperands();
    if (whens.size() < 2 || !whens.stream().allMatch(it -> it.getKind() == SqlKind.EQUALS)) {
      return null;
    }
    SqlNode first = ((SqlCall) whens.getFirst()).operand(0);
    SqlNode last = ((SqlCall) whens.getLast()).operand(0);
    return first instanceof SqlCall
            && first.getKind() != SqlKind.ROW
            && first.getParserPosition().equals(last.getParserPosition())
        ? first
        : null;
  }

  private Expr choice(SqlCase choice, Function<SqlNode, Expr> condition) {
    List<Expr> conditions = new ArrayList<>();
    List<Expr> results = new ArrayList<>();
    for (SqlNode when : choice.getWhenOperands()) {
      conditions.add(condition.apply(when));
      results.add(bind(choice.getThenOperands().get(results.size())));
    }
    return Exprs.when(conditions, results, bind(requireNonNull(choice.getElseOperand())));
  }

  static boolean isCast(SqlNode node) {
    return node instanceof SqlCall call
        && call.getOperator() instanceof SqlBinaryOperator operator
        && operator.getName().equals("::");
  }

  private Expr operator(SqlCall call) {
    List<SqlNode> operands = call.getOperandList();
    String name = call.getOperator().getName().replace(Syntax.QUALIFIED, "");
    return switch (call.getKind()) {
      case AND -> Exprs.and(bindAll(chain(call, SqlKind.AND)));
      case OR -> Exprs.or(bindAll(chain(call, SqlKind.OR)));
      case NOT -> Exprs.not(bind(operands.getFirst()));
      case MINUS_PREFIX -> negate(operands.getFirst());
      case PLUS, MINUS, TIMES, DIVIDE, PLUS_PREFIX -> Functions.call(name, bindAll(operands));
      case OTHER ->
          switch (name) {
            case "::" -> cast(call);
            case ArrayFunctions.SUBSCRIPT ->
                subscript(operands.getFirst(), bind(operands.getLast()));
            case "~~", "~~*", "!~~", "!~~*" -> {
              Expr like = Functions.call(name.endsWith("*") ? "ilike" : "like", bindAll(operands));
              yield name.startsWith("!") ? Exprs.not(like) : like;
            }
            case "at time zone" -> Functions.call("timezone", bindAll(operands).reversed());
            case "is distinct from", "is not distinct from" -> new Predicates(this).bind(call);
            case "=", "<>", "<", "<=", ">", ">=" -> new Predicates(this).compare(name, call);
            case Syntax.COLLATE -> bind(operands.getFirst());
            case "from" -> throw syntax.syntaxError(call);
            default -> Functions.call(name, bindAll(operands));
          };
      default -> new Predicates(this).bind(call);
    };
  }

  /** PostgreSQL's type {@code name} is text here, and pg_dump takes a character of one. */
  private Expr subscript(SqlNode operand, Expr index) {
    return operand instanceof SqlIdentifier id && id.names.getLast().equals("typname")
        ? Functions.call(
            "substr",
            bind(operand),
            Functions.call("+", index, Constants.number("1")),
            Constants.number("1"))
        : ArrayFunctions.subscript(bind(operand), index);
  }

  private Expr cast(SqlCall call) {
    DataType type = syntax.type(call.operand(1));
    if (type.isArray()) {
      return new ArrayBinder(this).cast(call);
    }
    Expr operand = bind(call.operand(0));
    String objectId = ObjectIds.castOf(call, syntax);
    if (objectId != null) {
      return ObjectIds.cast(operand, objectId);
    }
    Expr cast = Exprs.cast(ObjectIds.towards(operand, type), type);
    return type.kind() == DataType.Kind.DECIMAL ? Digits.declare(Constants.fold(cast)) : cast;
  }

  /** A sign is part of a number, so that the least INTEGER is one. */
  private Expr negate(SqlNode operand) {
    Token token = syntax.value(operand);
    return token != null && token.kind() == Token.Kind.NUMBER
        ? Constants.number("-" + token.text())
        : Functions.call("-", bind(operand));
  }

  /**
   * The operands of a run of one operator, found without recursion since runs can be long. As in
   * PostgreSQL, a run in parentheses may be a group's key, unless it comes first.
   */
  private List<SqlNode> chain(SqlNode root, SqlKind kind) {
    List<SqlNode> operands = new ArrayList<>();
    Deque<SqlNode> pending = new ArrayDeque<>(List.of(root));
    while (!pending.isEmpty()) {
      SqlNode node = pending.pop();
      if (node.getKind() == kind && (operands.isEmpty() || !matchesKeys())) {
        ((SqlCall) node).getOperandList().reversed().forEach(pending::push);
      } else {
        operands.add(node);
      }
    }
    return operands;
  }

  /** A subquery that must have one column. */
  Relation column(SqlNode query) {
    Relation relation = queries.bindTyped(query, scope);
    if (relation.values().size() != 1) {
      throw SqlState.SYNTAX_ERROR.error("subquery must return only one column");
    }
    return relation;
  }
}
