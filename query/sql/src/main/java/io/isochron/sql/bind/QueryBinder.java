package io.isochron.sql.bind;

import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.Types;
import io.isochron.sql.Tables;
import io.isochron.sql.logical.Node;
import io.isochron.sql.logical.Relation;
import io.isochron.sql.logical.Volatility;
import io.isochron.sql.logical.Workspace;
import io.isochron.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlSetOperator;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.jspecify.annotations.Nullable;

/** Binds a whole query: WITH, set operations, VALUES, and the clauses that may end any query. */
final class QueryBinder {
  private static final int MAX_OUTPUT_COLUMNS = 1664;

  /** ORDER BY, OFFSET and LIMIT. Parentheses do not divide them from a query or from each other. */
  private record Ending(SqlNodeList order, @Nullable SqlNode offset, @Nullable SqlNode count) {
    static final Ending NONE = new Ending(SqlNodeList.EMPTY, null, null);

    Ending and(SqlOrderBy inner) {
      if ((!order.isEmpty() && !inner.orderList.isEmpty())
          || (offset != null && inner.offset != null)
          || (count != null && inner.fetch != null)) {
        throw SqlState.SYNTAX_ERROR.error("multiple ORDER BY, OFFSET or LIMIT clauses not allowed");
      }
      return new Ending(
          order.isEmpty() ? inner.orderList : order,
          offset == null ? inner.offset : offset,
          count == null ? inner.fetch : count);
    }
  }

  final Binding binding;
  final Workspace workspace;
  final Syntax syntax;

  /** In a view's query, {@link Tables.View#seen}. */
  final Map<String, Tables.Relation> seen;

  QueryBinder(Binding binding, Syntax syntax) {
    this(binding, syntax, Map.of());
  }

  QueryBinder(Binding binding, Syntax syntax, Map<String, Tables.Relation> seen) {
    this.seen = seen;
    this.binding = binding;
    this.syntax = syntax;
    workspace = binding.workspace();
  }

  Relation bind(SqlNode query, Scope outer) {
    Relation relation = bind(query, Ending.NONE, outer);
    // Changes have an old value beside each new one.
    boolean readsChanges =
        relation.values().size() > MAX_OUTPUT_COLUMNS
            && binding.resolved().keySet().stream().anyMatch(it -> it.period().isChanges());
    int most = readsChanges ? 2 * MAX_OUTPUT_COLUMNS : MAX_OUTPUT_COLUMNS;
    if (relation.values().size() > most) {
      throw SqlState.TOO_MANY_COLUMNS.error("target lists can have at most " + most + " entries");
    }
    return relation;
  }

  /** As {@link #bind}, with every value that nothing has typed taken as text. */
  Relation bindTyped(SqlNode query, Scope outer) {
    Relation relation = bind(query, outer);
    List<Expr> values = ExprTrees.map(relation.values(), Constants::typed);
    binding.parameters().learn(values);
    return relation.withValues(values);
  }

  private Relation bind(SqlNode query, Ending ending, Scope outer) {
    workspace.spend(Workspace.RELATION_STEPS);
    return binding.nested(
        () ->
            switch (query) {
              case SqlOrderBy inner -> bind(inner.query, ending.and(inner), outer);
              case SqlWith with -> with(with, ending, outer);
              default -> limited(sorted(query, ending.order(), outer), ending, outer);
            });
  }

  private Relation sorted(SqlNode query, SqlNodeList order, Scope outer) {
    return query instanceof SqlSelect select
        ? new SelectBinder(this, select, outer).bind(order)
        : SelectBinder.sortOutput(this, unordered(query, outer), order, outer);
  }

  private Relation limited(Relation rows, Ending ending, Scope outer) {
    Expr offset = count(ending.offset(), "OFFSET", outer);
    Expr count = count(ending.count(), "LIMIT", outer);
    if (offset == null && count == null) {
      return rows;
    }
    Relation input =
        offset == null ? rows : workspace.volatility().beforeOffset(rows, offset, count);
    return input.withNode(new Node.Limit(input.node(), offset, count));
  }

  private Relation unordered(SqlNode query, Scope outer) {
    return switch (query.getKind()) {
      case UNION, INTERSECT, EXCEPT -> combine((SqlCall) query, outer);
      case VALUES -> values(workspace, rows((SqlCall) query, outer));
      case EXPLICIT_TABLE -> {
        FromBinder.From from = new FromBinder(this, outer).bind(((SqlCall) query).operand(0));
        from.columns().forEach(field -> binding.uses().note(field.column()));
        yield from.everything();
      }
      default -> throw syntax.syntaxError(query);
    };
  }

  private @Nullable Expr count(@Nullable SqlNode count, String clause, Scope outer) {
    if (count == null) {
      return null;
    }
    Syntax inner = syntax.expression(count);
    Expr value =
        inner == null
            ? new ExprBinder(this, outer, clause).bind(count)
            : setAside(inner, clause, outer);
    return binding
        .parameters()
        .learn(Constants.fold(Exprs.assign(value, DataType.BIGINT, "argument of " + clause)));
  }

  /** Binds an expression that was parsed apart, as a SELECT of its own. */
  Expr setAside(Syntax select, String clause, Scope outer) {
    return new ExprBinder(new QueryBinder(binding, select, seen), outer, clause)
        .bind(((SqlSelect) select.root()).getSelectList().getFirst());
  }

  private Relation with(SqlWith with, Ending ending, Scope outer) {
    return under(with, outer, scope -> bind(with.body, ending, scope));
  }

  /** Binds something in the scope of a WITH clause's queries. */
  <T> T under(SqlWith with, Scope outer, Function<Scope, T> binder) {
    Map<String, Scope.With> queries = new LinkedHashMap<>();
    boolean recursive = ((SqlWithItem) with.withList.getFirst()).recursive.booleanValue();
    Scope scope = recursive ? new Scope(outer, List.of(), List.of(), queries) : outer;
    for (SqlNode node : with.withList) {
      workspace.spend(Workspace.RELATION_STEPS);
      SqlWithItem item = (SqlWithItem) node;
      String name = item.name.getSimple();
      Scope.With query = new Scope.With(this, item, scope);
      query.mayRecur = recursive;
      if (queries.put(name, query) != null) {
        throw syntax.error(
            SqlState.DUPLICATE_ALIAS,
            "WITH query name \"" + name + "\" specified more than once",
            item.name);
      }
      scope = recursive ? scope : new Scope(scope, List.of(), List.of(), Map.of(name, query));
    }
    for (Scope.With query : queries.values()) {
      if (binding.parameters().dependOnOrder(syntax)) {
        Relation _ =
            use(query); // PostgreSQL types parameters by it before the query that reads it.
      }
    }
    T body = binder.apply(scope);
    for (Scope.With query : List.copyOf(queries.values()).reversed()) {
      if (!query.used) {
        Relation _ = use(query);
      }
    }
    return body;
  }

  /** A new copy of a WITH query. */
  static Relation use(Scope.With query) {
    query.used = true;
    Relation relation;
    if (query.recursion != null) {
      relation = query.recursion.workTable();
    } else if (query.mayRecur) {
      query.recursion = new Recursion(query);
      relation = query.recursion.bind();
      query.recursion = null;
    } else {
      relation = query.binder.bindTyped(query.item.query, query.scope);
    }
    List<SqlNode> aliases = query.item.columnList == null ? List.of() : query.item.columnList;
    return new Relation(
        relation.node(), query.binder.rename(relation.names(), aliases), relation.values());
  }

  /** As {@link #use}, in a FROM. Each use runs by itself, so all must be sure to give the same. */
  static Relation read(Scope.With query, Scope reader) {
    Binding binding = query.binder.binding;
    int before = binding.volatileCalls();
    Relation relation = use(query);
    if (query.hasDrawn) {
      throw query.binder.syntax.unsupported(
          "a second use of a WITH query that calls nextval, random or the like", query.item.name);
    }
    query.hasDrawn = binding.volatileCalls() > before;
    if (!query.hasDrawn) {
      return relation;
    }
    Volatility volatility = query.binder.workspace.volatility();
    return reader.mayRunAgainWithin(query.scope)
        ? volatility.once(relation)
        : volatility.fenced(relation);
  }

  /** The names with the first few replaced. */
  List<String> rename(List<String> names, List<SqlNode> aliases) {
    if (aliases.size() > names.size()) {
      throw syntax.error(
          SqlState.INVALID_COLUMN_REFERENCE,
          "%d columns are available but %d are named".formatted(names.size(), aliases.size()),
          aliases.getFirst());
    }
    List<String> renamed = new ArrayList<>(names);
    for (int i = 0; i < aliases.size(); i++) {
      renamed.set(i, ((SqlIdentifier) aliases.get(i)).getSimple());
    }
    return renamed;
  }

  private Relation combine(SqlCall call, Scope outer) {
    return combine(call, bind(call.operand(0), outer), bind(call.operand(1), outer));
  }

  void requireSameWidth(SqlCall call, Relation left, Relation right) {
    if (left.values().size() != right.values().size()) {
      throw syntax.error(
          SqlState.SYNTAX_ERROR,
          "each " + call.getKind() + " query must have the same number of columns",
          call.operand(1));
    }
  }

  Relation combine(SqlCall call, Relation left, Relation right) {
    Plan.SetOperator operator = Plan.SetOperator.valueOf(call.getKind().name());
    requireSameWidth(call, left, right);
    List<List<Expr>> rows = unify(List.of(left.values(), right.values()), operator.name());
    rows.forEach(binding.parameters()::learn);
    List<Expr.Input> columns = newColumns(ExprTrees.types(rows.getFirst()));
    if (operator != Plan.SetOperator.UNION || !((SqlSetOperator) call.getOperator()).isAll()) {
      columns.forEach(it -> Types.requireEquality(it.type()));
    }
    Node node =
        new Node.Combine(
            operator,
            ((SqlSetOperator) call.getOperator()).isAll(),
            left.withValues(rows.getFirst()),
            right.withValues(rows.getLast()),
            columns);
    return new Relation(node, left.names(), List.copyOf(columns));
  }

  private List<List<Expr>> rows(SqlCall values, Scope outer) {
    ExprBinder binder = new ExprBinder(this, outer, "VALUES");
    List<List<Expr>> rows = unify(cells(values).stream().map(binder::bindAll).toList(), "VALUES");
    rows.forEach(binding.parameters()::learn);
    return rows;
  }

  /** The rows of a VALUES, which all have one length. */
  List<List<SqlNode>> cells(SqlCall values) {
    List<List<SqlNode>> rows = new ArrayList<>();
    for (SqlNode row : values.getOperandList()) {
      rows.add(((SqlCall) row).getOperandList());
      if (rows.getLast().size() != rows.getFirst().size()) {
        throw syntax.error(SqlState.SYNTAX_ERROR, "VALUES lists must all be the same length", row);
      }
    }
    return rows;
  }

  /** A relation of rows whose values have the same types in each. */
  static Relation values(Workspace workspace, List<List<Expr>> rows) {
    List<DataType> types = ExprTrees.types(rows.getFirst());
    List<Expr.Input> columns = types.stream().map(workspace::newColumn).toList();
    return new Relation(
        new Node.Leaf(new Plan.Values(types, rows), columns),
        IntStream.rangeClosed(1, types.size()).mapToObj(i -> "column" + i).toList(),
        List.copyOf(columns));
  }

  List<Expr.Input> newColumns(List<DataType> types) {
    return types.stream().map(workspace::newColumn).toList();
  }

  /** The rows with each column converted to its common type. */
  static List<List<Expr>> unify(List<List<Expr>> rows, String construct) {
    List<List<Expr>> columns =
        IntStream.range(0, rows.getFirst().size())
            .mapToObj(i -> Exprs.unify(rows.stream().map(row -> row.get(i)).toList(), construct))
            .toList();
    return IntStream.range(0, rows.size())
        .mapToObj(i -> columns.stream().map(column -> Constants.fold(column.get(i))).toList())
        .toList();
  }
}
