package io.isochron.sql.bind;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan.JoinKind;
import io.isochron.sql.bind.Scope.Field;
import io.isochron.sql.bind.Scope.Range;
import io.isochron.sql.logical.Digits;
import io.isochron.sql.logical.Laterals;
import io.isochron.sql.logical.Node;
import io.isochron.sql.logical.Relation;
import io.isochron.sql.statement.TableStatements;
import io.isochron.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.jspecify.annotations.Nullable;

/** Binds a FROM clause. */
final class FromBinder {
  private static final int MAX_RANGES = 100;

  /** Some items of a FROM clause, joined. */
  record From(Node node, List<Range> ranges, List<Field> columns) {
    static final From NOTHING = new From(Node.ONE_ROW, List.of(), List.of());

    static From of(Node node, Range range) {
      return new From(node, List.of(range), range.columns());
    }

    /** One table or view, which may now be named with its schema too. */
    From inSchema(@Nullable String schema) {
      Range only = ranges.getFirst();
      return of(node, new Range(schema, only.name(), only.columns(), only.hidden(), only.key()));
    }

    /** {@code SELECT *}. */
    Relation everything() {
      return new Relation(
          node,
          columns.stream().map(Field::name).toList(),
          columns.stream().<Expr>map(Field::column).toList());
    }
  }

  private final QueryBinder queries;
  private final Syntax syntax;
  private final Scope outer;

  /** What LATERAL and the arguments of functions see: the items before theirs too. */
  private Scope lateral;

  private boolean hasLateral;

  FromBinder(QueryBinder queries, Scope outer) {
    this.queries = queries;
    this.outer = outer;
    lateral = outer;
    syntax = queries.syntax;
  }

  From bind(SqlNode from) {
    return items(from).stream()
        .reduce((left, right) -> join(JoinKind.INNER, left, right, List.of()))
        .orElseThrow();
  }

  /** What commas divide. Calcite ranks a comma with JOIN, but PostgreSQL ranks it lower. */
  private List<From> items(SqlNode from) {
    if (!(from instanceof SqlJoin join)) {
      return new ArrayList<>(List.of(item(from)));
    }
    List<From> items = queries.binding.nested(() -> items(join.getLeft()));
    Scope before = lateral;
    lateral =
        before.inner(
            items.stream().flatMap(it -> it.ranges().stream()).toList(),
            items.stream().flatMap(it -> it.columns().stream()).toList());
    From right = bind(join.getRight());
    lateral = before;
    items.add(join.getJoinType() == JoinType.COMMA ? right : join(join, items.removeLast(), right));
    return items;
  }

  private From item(SqlNode item) {
    if (item instanceof SqlCall call && call.getKind() == SqlKind.TABLESAMPLE) {
      return Sampling.bind(item(call.operand(0)), call, queries, outer);
    }
    boolean aliased = item.getKind() == SqlKind.AS;
    List<SqlNode> parts = aliased ? ((SqlCall) item).getOperandList() : List.of(item);
    From from;
    try {
      from = source(parts.getFirst());
    } catch (IsochronException e) {
      throw syntax.locate(e, item);
    }
    From named = aliased ? aliased(from, parts) : from;
    queries
        .binding
        .places()
        .ifPresent(it -> it.item(syntax, parts.getFirst(), from, named, aliased));
    return named;
  }

  /** The parts are a source, its alias and those of its columns. */
  private From aliased(From from, List<SqlNode> parts) {
    String alias = ((SqlIdentifier) parts.get(1)).getSimple();
    Range range = from.ranges().getFirst();
    List<String> names = from.everything().names();
    // A function that gives one column lends it its alias.
    boolean series = names.size() == 1 && parts.getFirst().getKind() == SqlKind.COLLECTION_TABLE;
    if (series && parts.size() == 2 && names.contains("value") && !alias.equals("value")) {
      // The elements of JSON keep their name, and answer to the alias as well.
      Field value = from.columns().getFirst();
      return From.of(
          from.node(),
          new Range(alias, List.of(value), List.of(new Field(alias, value.column())), List.of()));
    }
    names = queries.rename(series ? List.of(alias) : names, parts.subList(2, parts.size()));
    List<Field> columns = fields(names, from.columns().stream().map(Field::column).toList());
    return From.of(from.node(), new Range(alias, columns, range.hidden(), range.key()));
  }

  private From source(SqlNode source) {
    if (source.getKind() == SqlKind.LATERAL) {
      SqlNode query = ((SqlCall) source).operand(0);
      if (!query.isA(SqlKind.QUERY)) {
        throw syntax.syntaxError(query);
      }
      hasLateral = true;
      return derived("", queries.bindTyped(query, lateral));
    }
    if (source instanceof SqlIdentifier name && name.isSimple()) {
      Scope.With query = outer.query(name.getSimple());
      if (query != null) {
        return derived(name.getSimple(), QueryBinder.read(query, outer));
      }
    }
    if (source.isA(SqlKind.QUERY)) {
      return derived("", queries.bindTyped(source, outer));
    }
    boolean isFunction = source.getKind() == SqlKind.COLLECTION_TABLE;
    hasLateral |= isFunction;
    From table = new TableBinder(queries).bind(source, isFunction ? lateral : outer);
    queries.binding.parameters().learn(table.node());
    return table;
  }

  private From derived(String name, Relation query) {
    return of(name, queries.workspace.materialize(query));
  }

  /** A relation whose values are all columns, under a name. */
  static From of(String name, Relation relation) {
    List<Expr.Input> columns = relation.values().stream().map(Expr.Input.class::cast).toList();
    return From.of(
        relation.node(), new Range(name, fields(relation.names(), columns), List.of(), List.of()));
  }

  static List<Field> fields(List<String> names, List<Expr.Input> columns) {
    return IntStream.range(0, names.size())
        .mapToObj(i -> new Field(names.get(i), columns.get(i)))
        .toList();
  }

  private From join(SqlJoin join, From left, From right) {
    JoinKind kind =
        switch (join.getJoinType()) {
          case INNER, CROSS -> JoinKind.INNER;
          case LEFT -> JoinKind.LEFT;
          case RIGHT -> JoinKind.RIGHT;
          case FULL -> JoinKind.FULL;
          default -> throw syntax.unsupported("this kind of join", join);
        };
    SqlNode condition = join.getCondition();
    if ((condition == null) != (join.isNatural() || join.getJoinType() == JoinType.CROSS)) {
      throw syntax.error(
          SqlState.SYNTAX_ERROR,
          "a join needs ON or USING, unless it is NATURAL or CROSS",
          join.getRight());
    }
    if (join.isNatural()) {
      List<String> shared = new ArrayList<>(left.everything().names());
      shared.retainAll(right.everything().names());
      return using(kind, left, right, shared);
    }
    if (condition instanceof SqlNodeList names
        && join.getConditionType() == JoinConditionType.USING) {
      return using(kind, left, right, SqlIdentifier.simpleNames(names));
    }
    From both = join(kind, left, right, List.of());
    if (condition == null) {
      return both;
    }
    Scope scope = outer.inner(both.ranges(), both.columns());
    return join(kind, left, right, new ExprBinder(queries, scope, "JOIN/ON").conjuncts(condition));
  }

  From join(JoinKind kind, From left, From right, List<Expr> conditions) {
    List<Range> ranges = new ArrayList<>(left.ranges());
    for (Range range : right.ranges()) {
      String name = range.name();
      if (!name.isEmpty() && ranges.stream().anyMatch(range::clashesWith)) {
        throw SqlState.DUPLICATE_ALIAS.error(
            "table name \"" + name + "\" specified more than once");
      }
      ranges.add(range);
    }
    if (ranges.size() > MAX_RANGES) {
      throw SqlState.TOO_COMPLEX.error("a FROM clause can have at most " + MAX_RANGES + " tables");
    }
    return new From(
        joined(kind, left.node(), right, conditions),
        ranges,
        Stream.concat(left.columns().stream(), right.columns().stream()).toList());
  }

  private Node joined(JoinKind kind, Node left, From right, List<Expr> conditions) {
    if (!hasLateral || !Laterals.reads(right.node(), left)) {
      return kind == JoinKind.INNER
          ? Node.filter(new Node.Join(kind, left, right.node(), List.of()), conditions)
          : new Node.Join(kind, left, right.node(), conditions);
    }
    if (kind.keepsUnmatchedRight()) {
      throw SqlState.INVALID_COLUMN_REFERENCE.error(
          "the combining JOIN type must be INNER or LEFT for a LATERAL reference");
    }
    List<Expr.Input> columns =
        Stream.concat(right.columns().stream(), right.ranges().stream().flatMap(Range::all))
            .map(Field::column)
            .distinct()
            .toList();
    return Laterals.join(queries.workspace, kind, left, right.node(), columns, conditions);
  }

  /** The named columns are compared, and each pair becomes one column, ahead of the others. */
  private From using(JoinKind kind, From left, From right, List<String> names) {
    TableStatements.requireDistinct(names);
    List<Expr> conditions = new ArrayList<>();
    List<Expr> merged = new ArrayList<>();
    for (String name : names) {
      List<Expr> pair = List.of(shared(left, name, "left"), shared(right, name, "right"));
      List<Expr> unified = Exprs.unify(pair, "JOIN/USING");
      conditions.add(Exprs.compare(Comparison.EQUAL, pair.getFirst(), pair.getLast()));
      // PostgreSQL takes the side that needs no cast, not even one that drops declared digits.
      boolean rightAsIs =
          unified.getFirst().type().kind() == DataType.Kind.DECIMAL
              ? !isPlainNumeric(pair.getFirst(), left) && isPlainNumeric(pair.getLast(), right)
              : !(unified.getFirst() instanceof Expr.Input)
                  && unified.getLast() instanceof Expr.Input;
      merged.add(
          switch (kind) {
            case FULL -> Exprs.coalesce(unified);
            case RIGHT -> unified.getLast();
            case INNER -> rightAsIs ? unified.getLast() : unified.getFirst();
            default -> unified.getFirst();
          });
    }
    From joined = join(kind, left, right, conditions);
    From front = derived("", new Relation(joined.node(), names, merged));
    for (int i = 0; i < names.size(); i++) {
      Field column = front.columns().get(i);
      NamePlaces.Merged sides =
          new NamePlaces.Merged(
              kind, shared(left, column.name(), "left"), shared(right, column.name(), "right"));
      if (!List.of(sides.left(), sides.right()).contains(column.column())) {
        queries.binding.places().ifPresent(it -> it.merged.put(column.column(), sides));
      }
    }
    List<Field> columns = new ArrayList<>(front.columns());
    joined.columns().stream().filter(it -> !names.contains(it.name())).forEach(columns::add);
    return new From(front.node(), joined.ranges(), columns);
  }

  private boolean isPlainNumeric(Expr column, From from) {
    return column.type().kind() == DataType.Kind.DECIMAL
        && !new Digits(queries.workspace).areDeclared(column, from.node());
  }

  private Expr.Input shared(From from, String name, String side) {
    Expr.Input column = Scope.only(from.columns().stream(), name);
    if (column == null) {
      throw SqlState.UNDEFINED_COLUMN.error(
          "column \"%s\" specified in USING clause does not exist in %s table"
              .formatted(name, side));
    }
    return queries.binding.uses().note(column);
  }
}
