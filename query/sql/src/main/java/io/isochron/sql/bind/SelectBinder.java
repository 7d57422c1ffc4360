package io.isochron.sql.bind;

import io.isochron.core.error.SqlState;
import io.isochron.executor.SequenceCalls;
import io.isochron.executor.function.Functions;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.plan.Types;
import io.isochron.executor.plan.WindowCall;
import io.isochron.sql.VolatileFunction;
import io.isochron.sql.bind.FromBinder.From;
import io.isochron.sql.lex.Token;
import io.isochron.sql.logical.Definition;
import io.isochron.sql.logical.Node;
import io.isochron.sql.logical.Nodes;
import io.isochron.sql.logical.Relation;
import io.isochron.sql.logical.Volatility;
import io.isochron.sql.logical.Workspace;
import io.isochron.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.jspecify.annotations.Nullable;

/** Binds one SELECT, with the ORDER BY that follows it. */
final class SelectBinder {
  /** An item of the select list, after {@code *} is expanded: an expression or a column. */
  private record Item(String name, Function<ExprBinder, Expr> binder) {}

  private final QueryBinder queries;
  private final Syntax syntax;
  private final SqlSelect select;
  private final From from;
  private final Scope scope;
  private final List<Item> items = new ArrayList<>();

  /** By their places, the volatile items that GROUP BY names. To bind one again would draw anew. */
  private final Map<Integer, Expr> groupedBy = new HashMap<>();

  SelectBinder(QueryBinder queries, SqlSelect select, Scope outer) {
    this(
        queries,
        select,
        outer,
        select.getFrom() == null
            ? From.NOTHING
            : new FromBinder(queries, outer).bind(select.getFrom()));
  }

  private SelectBinder(QueryBinder queries, SqlSelect select, Scope outer, From from) {
    this.queries = queries;
    this.select = select;
    syntax = queries.syntax;
    this.from = from;
    scope = outer.inner(from.ranges(), from.columns());
    Syntax.items(select).forEach(this::addItems);
  }

  /** The list of a RETURNING, which was parsed as a SELECT, over the rows that are written. */
  static Relation returning(QueryBinder queries, From rows) {
    if (!(queries.syntax.root() instanceof SqlSelect select)
        || select.isDistinct()
        || Stream.of(select.getFrom(), select.getWhere(), select.getGroup(), select.getHaving())
            .anyMatch(Objects::nonNull)) {
      throw queries.syntax.syntaxError(queries.syntax.root());
    }
    SelectBinder list = new SelectBinder(queries, select, queries.binding.changeScope, rows);
    ExprBinder binder = new ExprBinder(queries, list.scope, "RETURNING");
    return ObjectIds.shown(
        new Relation(
            rows.node(),
            list.items.stream().map(Item::name).toList(),
            list.items.stream().map(it -> Constants.typed(it.binder().apply(binder))).toList()));
  }

  Relation bind(SqlNodeList order) {
    if (select.getGroup() != null && queries.binding.parameters().dependOnOrder(syntax)) {
      typeParametersBeforeKeys();
    }
    Grouping grouping = new Grouping(queries.workspace, from, groupingSets());
    Windows windows = new Windows(queries, select.getWindowList());
    Expansion expansion = new Expansion(queries.workspace);
    ExprBinder binder = new ExprBinder(queries, scope, "SELECT", grouping, windows, expansion);
    List<String> names = items.stream().map(Item::name).toList();
    List<Expr> values =
        IntStream.range(0, items.size())
            .mapToObj(
                i ->
                    groupedBy.containsKey(i)
                        ? grouping.asKey(groupedBy.get(i))
                        : items.get(i).binder().apply(binder))
            .toList();
    windows.endSelectList();
    Node node = Node.filter(from.node(), where());
    List<Expr> having =
        new ExprBinder(queries, scope, "HAVING", grouping, null).conjuncts(select.getHaving());
    List<SortKey> keys = sortKeys(syntax, order, names, values, binder::bind);

    List<Expr> distinctOn =
        sortKeys(syntax, Syntax.distinctOn(select), names, values, binder::bind).stream()
            .map(SortKey::value)
            .toList();

    boolean grouped =
        select.getGroup() != null || select.getHaving() != null || grouping.aggregates();
    if (!expansion.isEmpty() && (grouped || !distinctOn.isEmpty())) {
      throw syntax.unsupported(
          "unnest in the select list of a query with groups or DISTINCT ON", select);
    }
    if (grouped) {
      List<Expr> above = new ArrayList<>(values);
      above.addAll(having);
      above.addAll(distinctOn);
      above.addAll(windows.expressions());
      keys.forEach(key -> above.add(key.value()));
      node = Node.filter(grouping.over(node, above), having);
    }
    DrawnKeys drawn =
        new DrawnKeys(
            queries.workspace, values, Stream.concat(windows.keys().stream(), distinctOn.stream()));
    List<SortKey> sortedBy = keys.stream().map(it -> it.map(drawn)).toList();
    node =
        firstOfEach(
            windows.over(drawn.over(node), drawn),
            distinctOn.stream().map(drawn).toList(),
            sortedBy);
    return finish(new Relation(expansion.over(node), names, drawn.selected()), sortedBy, order);
  }

  private Relation finish(Relation rows, List<SortKey> keys, SqlNodeList order) {
    if (select.isDistinct()) {
      return distinct(rows, keys, order);
    }
    // A volatile key is drawn before the sort, and stands for all that is written like it.
    List<Definition<Expr>> drawn =
        Stream.concat(rows.values().stream(), keys.stream().map(SortKey::value))
            .filter(VolatileFunction::isCalledBy)
            .filter(it -> keys.stream().map(SortKey::value).anyMatch(it::equals))
            .distinct()
            .map(queries.workspace::define)
            .toList();
    UnaryOperator<Expr> reading = it -> VolatileCalls.reading(drawn, it);
    Relation keyed =
        new Relation(
            Node.extend(rows.node(), drawn), rows.names(), ExprTrees.map(rows.values(), reading));
    // With no sort, a subquery keeps its turn after a call that draws, whose number it may read.
    boolean takeTurns = keys.isEmpty() && Volatility.affects(rows.values());
    List<SortKey> sortedBy = keys.stream().map(it -> it.map(reading)).toList();
    Relation computed =
        queries.workspace.materialize(keyed, it -> !takeTurns && comesBeforeSort(it, sortedBy));
    return sorted(computed, keyed.values(), sortedBy);
  }

  /**
   * Subqueries may become joins, which keep no order, so they go below the sort. A volatile value
   * is computed in the sorted order. PostgreSQL does not see a sequence in a subquery as one, but
   * needs no sort to follow a primary key.
   */
  private boolean comesBeforeSort(Expr value, List<SortKey> keys) {
    if (!Nodes.hasSubquery(value) || VolatileCalls.isMadeDirectlyBy(value)) {
      return false;
    }
    if (keys.isEmpty() || SequenceCalls.in(List.of(value)).isEmpty()) {
      return !VolatileFunction.isCalledBy(value);
    }
    return from.ranges().size() != 1
        || from.ranges().getFirst().key().stream()
            .limit(1)
            .noneMatch(keys.getFirst().value()::equals);
  }

  private List<Expr> where() {
    return new ExprBinder(queries, scope, "WHERE").conjuncts(select.getWhere());
  }

  /** PostgreSQL reads GROUP BY after the select list and WHERE, but here those need its keys. */
  private void typeParametersBeforeKeys() {
    ExprBinder binder =
        new ExprBinder(
            queries,
            scope,
            "SELECT",
            new Grouping(queries.workspace, from, List.of()),
            new Windows(queries, select.getWindowList()),
            new Expansion(queries.workspace));
    for (Item item : items) {
      Expr _ = item.binder().apply(binder);
    }
    List<Expr> _ = where();
  }

  private void addItems(SqlNode item) {
    if (item instanceof SqlIdentifier star && star.isStar()) {
      if (star.names.size() == 1 && from.ranges().isEmpty()) {
        throw syntax.error(
            SqlState.SYNTAX_ERROR, "SELECT * with no tables specified is not valid", item);
      }
      queries.binding.places().ifPresent(it -> it.name(syntax, star, scope));
      int parts = star.names.size();
      for (Scope.Field field : parts == 1 ? from.columns() : scope.range(star.names).columns()) {
        queries.workspace.spend(Workspace.RELATION_STEPS / 10);
        Expr.Input column = queries.binding.uses().note(field.column());
        items.add(new Item(field.name(), _ -> column));
      }
    } else {
      SqlNode value = item.getKind() == SqlKind.AS ? ((SqlCall) item).operand(0) : item;
      items.add(new Item(ColumnNames.of(item, syntax), binder -> binder.bind(value)));
    }
  }

  /** A bare name means an input column if there is one, and only otherwise an output column. */
  private List<List<Expr>> groupingSets() {
    ExprBinder binder = new ExprBinder(queries, scope, "GROUP BY");
    List<String> names = items.stream().map(Item::name).toList();
    IntFunction<Expr> output =
        i -> {
          Expr item =
              groupedBy.containsKey(i) ? groupedBy.get(i) : items.get(i).binder().apply(binder);
          if (VolatileFunction.isCalledBy(item)) {
            groupedBy.put(i, item);
          }
          return item;
        };
    Function<SqlNode, Expr> term =
        key -> {
          boolean isInput =
              key instanceof SqlIdentifier id
                  && id.isSimple()
                  && scope.ownColumn(id.getSimple()) != null;
          Expr named = isInput ? null : output(syntax, key, names, output, "GROUP BY");
          Expr value = Constants.typed(named == null ? binder.bind(key) : named);
          Types.requireEquality(value.type());
          return value;
        };
    return new GroupingSets(term)
        .of(select.getGroup() == null ? SqlNodeList.EMPTY : select.getGroup());
  }

  /** The output column that a term means by its position or its name, if it means one. */
  private static @Nullable Expr output(
      Syntax syntax, SqlNode term, List<String> names, IntFunction<Expr> values, String clause) {
    Token token = syntax.value(term);
    if (token != null && token.kind() != Token.Kind.PARAMETER) {
      long position =
          Constants.integer(token)
              .orElseThrow(
                  () ->
                      syntax.error(
                          SqlState.SYNTAX_ERROR, "non-integer constant in " + clause, term));
      if (position < 1 || position > names.size()) {
        throw syntax.error(
            SqlState.INVALID_COLUMN_REFERENCE,
            clause + " position " + position + " is not in select list",
            term);
      }
      return values.apply((int) position - 1);
    }
    if (!(term instanceof SqlIdentifier id) || !id.isSimple()) {
      return null;
    }
    List<Expr> named =
        IntStream.range(0, names.size())
            .filter(i -> names.get(i).equals(id.getSimple()))
            .mapToObj(values)
            .distinct()
            .toList();
    if (named.size() > 1) {
      throw syntax.error(
          SqlState.AMBIGUOUS_COLUMN, clause + " \"" + id.getSimple() + "\" is ambiguous", term);
    }
    return named.isEmpty() ? null : named.getFirst();
  }

  private static List<SortKey> sortKeys(
      Syntax syntax,
      List<SqlNode> order,
      List<String> names,
      List<Expr> values,
      Function<SqlNode, Expr> binder) {
    Function<SqlNode, Expr> term =
        node ->
            Objects.requireNonNullElseGet(
                output(syntax, node, names, values::get, "ORDER BY"),
                () -> VolatileCalls.among(values, binder.apply(node)));
    return order.stream().map(it -> sortKey(it, term)).toList();
  }

  static SortKey sortKey(SqlNode term, Function<SqlNode, Expr> binder) {
    SqlKind nulls = term.getKind();
    boolean placesNulls = nulls == SqlKind.NULLS_FIRST || nulls == SqlKind.NULLS_LAST;
    SqlNode directed = placesNulls ? ((SqlCall) term).operand(0) : term;
    boolean descending = directed.getKind() == SqlKind.DESCENDING;
    Expr value = binder.apply(descending ? ((SqlCall) directed).operand(0) : directed);
    Types.requireEquality(value.type());
    return new SortKey(value, descending, placesNulls ? nulls == SqlKind.NULLS_FIRST : descending);
  }

  /** DISTINCT ON, as the rows that a window numbers 1. */
  private Node firstOfEach(Node input, List<Expr> on, List<SortKey> order) {
    if (on.isEmpty()) {
      return input;
    }
    List<SortKey> rest = order.stream().dropWhile(key -> on.contains(key.value())).toList();
    List<Expr> leading =
        order.stream().limit((long) order.size() - rest.size()).map(SortKey::value).toList();
    if (!rest.isEmpty() && !leading.containsAll(on)) {
      throw SqlState.INVALID_COLUMN_REFERENCE.error(
          "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
    }
    return firstOfEach(queries.workspace, input, on, rest);
  }

  /** The first row, in some order, of each group. */
  static Node firstOfEach(Workspace workspace, Node input, List<Expr> on, List<SortKey> rest) {
    WindowCall call =
        Functions.window("row_number", List.of(), Expr.Literal.TRUE, WindowCall.Frame.DEFAULT);
    Expr.Input number = workspace.newColumn(call.type());
    return Node.filter(
        new Node.Window(input, on, rest, List.of(new Definition<>(number, call))),
        List.of(Exprs.compare(Comparison.EQUAL, number, Expr.Literal.of(call.type(), 1))));
  }

  private Relation distinct(Relation rows, List<SortKey> keys, SqlNodeList order) {
    for (int i = 0; i < keys.size(); i++) {
      if (!rows.values().contains(keys.get(i).value())) {
        throw syntax.error(
            SqlState.INVALID_COLUMN_REFERENCE,
            "for SELECT DISTINCT, ORDER BY expressions must appear in select list",
            order.get(i));
      }
    }
    Relation columns =
        queries.workspace.materialize(
            rows.withValues(ExprTrees.map(rows.values(), Constants::typed)));
    columns.values().forEach(it -> Types.requireEquality(it.type()));
    List<Definition<Expr>> distinct =
        columns.values().stream()
            .distinct()
            .map(it -> new Definition<>((Expr.Input) it, it))
            .toList();
    return sorted(
        columns.withNode(new Node.Group(columns.node(), distinct, List.of())), rows.values(), keys);
  }

  /** Sorts by keys that may be among {@code before}, the values that the relation's now replace. */
  private static Relation sorted(Relation rows, List<Expr> before, List<SortKey> keys) {
    UnaryOperator<Expr> current =
        value -> before.contains(value) ? rows.values().get(before.indexOf(value)) : value;
    return keys.isEmpty()
        ? rows
        : rows.withNode(
            new Node.Sort(rows.node(), keys.stream().map(key -> key.map(current)).toList()));
  }

  /** ORDER BY after anything but a SELECT, where only the output has names. */
  static Relation sortOutput(QueryBinder queries, Relation query, SqlNodeList order, Scope outer) {
    if (order.isEmpty()) {
      return query;
    }
    Relation rows = queries.workspace.materialize(query);
    From output = FromBinder.of("", rows);
    ExprBinder binder =
        new ExprBinder(queries, outer.inner(List.of(), output.columns()), "ORDER BY");
    return sorted(
        rows,
        List.of(),
        sortKeys(queries.syntax, order, rows.names(), rows.values(), binder::bind));
  }
}
