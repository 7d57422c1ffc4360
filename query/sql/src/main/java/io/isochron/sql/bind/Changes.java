package io.isochron.sql.bind;

import static java.util.Objects.requireNonNull;

import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.ComputedDefault;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.TableRef;
import io.isochron.sql.Planned;
import io.isochron.sql.Tables;
import io.isochron.sql.VolatileFunction;
import io.isochron.sql.lex.Tokens;
import io.isochron.sql.logical.Node;
import io.isochron.sql.logical.Nodes;
import io.isochron.sql.logical.Relation;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.Statements;
import io.isochron.sql.statement.TableStatements;
import io.isochron.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDelete;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUpdate;
import org.apache.calcite.sql.SqlWith;
import org.jspecify.annotations.Nullable;

/** Plans INSERT, UPSERT, UPDATE, DELETE and MERGE as queries for the rows or keys to write. */
public final class Changes {
  /** Whose value an INSERT sets aside in an identity column. */
  private enum Overriding {
    NOTHING,
    SYSTEM_VALUE,
    USER_VALUE
  }

  private final Statement.Change change;
  private final Binding binding;
  private final Tables.Stored table;
  private final ChangeText text;
  private final Assignments assignments;
  private String alias;
  private Planned.Arbiters arbiters = Planned.Arbiters.KEY;
  private List<Column> assigned = List.of();
  private List<Statement.Verb> actions = List.of();
  private Set<Integer> drawnRows = Set.of();

  /** The tables after FROM or USING. */
  private FromBinder.From others = FromBinder.From.NOTHING;

  private Overriding overriding = Overriding.NOTHING;
  private Planned.Conflict conflict = Planned.Conflict.REFUSE;
  private List<String> returning = List.of();
  private @Nullable Plan returned;

  private Changes(Statement.Change change, Binding binding) {
    this.change = change;
    this.binding = binding;
    if (!(binding.resolve(Tables.Reference.written(change.table()))
        instanceof Tables.Stored stored)) {
      throw SqlState.WRONG_OBJECT_TYPE.error("cannot change view \"" + change.table() + '"');
    }
    table = stored;
    assignments = new Assignments(table, binding);
    alias = change.table().name();
    text = ChangeText.of(change);
    if (text.hasConflict() && change.verb() != Statement.Verb.INSERT) {
      throw text.conflict().syntaxError();
    }
    if (text.hasReturning()) {
      showsRows();
    }
  }

  /** What the statement does depends on values in its table, so it names that as read too. */
  private void showsRows() {
    var _ = binding.resolve(Tables.Reference.current(change.table()));
  }

  public static Planned.Change plan(Statement.Change change, Binding binding) {
    Changes changes = new Changes(change, binding);
    if (!changes.text.hasWith()) {
      return changes.plan(Scope.EMPTY);
    }
    QueryBinder queries = new QueryBinder(binding, binding.parse(changes.text.with()));
    return queries.under((SqlWith) queries.syntax.root(), Scope.EMPTY, changes::plan);
  }

  private Planned.Change plan(Scope scope) {
    binding.changeScope = scope;
    // The plan records its names and parameters, so a query that it leaves unused is bound first.
    for (Scope each = scope; each != null; each = each.outer()) {
      each.queries().values().forEach(QueryBinder::use);
    }
    return switch (change.verb()) {
      case INSERT, UPSERT -> insert();
      case UPDATE -> update();
      case DELETE -> delete();
      case MERGE -> merge();
    };
  }

  private Planned.Change merge() {
    if (text.hasReturning()) {
      throw SqlState.NOT_SUPPORTED.error("RETURNING in a MERGE is not supported");
    }
    showsRows();
    Merge merge = new Merge(text.head(), table, assignments, binding);
    Plan plan = binding.plan(binding.workspace().materialize(merge.rows(), Nodes::hasSubquery));
    actions = merge.actions();
    return planned(table.schema().columns(), plan, null);
  }

  private Planned.Change planned(List<Column> columns, Plan plan, @Nullable Plan namedKeys) {
    return new Planned.Change(
        change.verb(),
        table,
        columns,
        plan,
        conflict,
        arbiters,
        assigned,
        actions,
        drawnRows,
        returning,
        returned,
        namedKeys,
        binding.uses().currentReads(),
        binding.parameterTypes(),
        binding.resolved());
  }

  /** Reads an INSERT up to its rows, and returns the columns that it names, if any. */
  private List<Column> readHead(Tokens tokens) {
    Statements.target(change.verb(), tokens);
    if (tokens.accept("as")) {
      alias = tokens.name();
    }
    boolean lists = tokens.at("(") && tokens.peek(1).isName() && !tokens.at("(", "values", "(");
    List<String> names = lists ? tokens.enclosedList(tokens::name) : List.of();
    TableStatements.requireDistinct(names);
    if (tokens.accept("overriding", "system", "value")) {
      overriding = Overriding.SYSTEM_VALUE;
    } else if (tokens.accept("overriding", "user", "value")) {
      overriding = Overriding.USER_VALUE;
    }
    return names.stream().map(assignments::column).toList();
  }

  /**
   * The places of those of some columns whose given values count. The caller computes the others'
   * defaults for many rows at once.
   */
  private List<Integer> counted(List<Column> columns, List<List<Expr>> rows) {
    List<Integer> places = new ArrayList<>();
    for (int i = 0; i < columns.size(); i++) {
      int place = i;
      Column column = columns.get(i);
      ComputedDefault computed = table.schema().defaults().get(column.id());
      boolean isOverridden =
          overriding == Overriding.USER_VALUE && computed != null && computed.isIdentity();
      boolean isDefault =
          rows.stream().allMatch(row -> assignments.isComputed(row.get(place), column));
      if (!isDefault && overriding == Overriding.NOTHING) {
        assignments.requireInsertable(column);
      }
      // To an UPSERT, leaving out a value means keeping it.
      if (!isOverridden && !(isDefault && (isInsert() || table.schema().isKey(column)))) {
        places.add(i);
      }
    }
    return places;
  }

  private static <T> List<T> pick(List<T> all, List<Integer> places) {
    return places.size() == all.size() ? all : places.stream().map(all::get).toList();
  }

  private Planned.Change insertValues(List<Column> targets, List<List<Expr>> given) {
    List<Integer> places = counted(targets, given);
    List<Column> counted = pick(targets, places);
    SharedNumbers numbers = new SharedNumbers(table.schema(), assignments, binding);
    List<List<Expr>> own = given.stream().map(row -> pick(row, places)).toList();
    List<Column> columns = isInsert() ? numbers.columnsOfValues(targets, counted, own) : counted;
    List<List<Expr>> rows = own.stream().map(row -> numbers.row(columns, counted, row)).toList();
    if (change.verb() == Statement.Verb.UPSERT) {
      drawnRows =
          IntStream.range(0, rows.size())
              .filter(i -> drawsKey(columns, rows.get(i)))
              .boxed()
              .collect(Collectors.toUnmodifiableSet());
    }
    if (text.hasConflict() || text.hasReturning()) {
      return inserting(columns, QueryBinder.values(binding.workspace(), rows));
    }
    if (binding.parameters().anyInferred()) {
      rows.forEach(row -> row.forEach(binding.parameters()::check));
      binding.workspace().visitSubqueries(binding.parameters()::check);
    }
    return planned(columns, new Plan.Values(ExprTrees.types(rows.getFirst()), rows), null);
  }

  private boolean drawsKey(List<Column> columns, List<Expr> row) {
    return !table.schema().defaults().isEmpty()
        && IntStream.range(0, columns.size())
            .anyMatch(
                i ->
                    table.schema().isKey(columns.get(i))
                        && assignments.isComputed(row.get(i), columns.get(i))
                        && VolatileFunction.isCalledBy(row.get(i)));
  }

  private Planned.Change insert() {
    Tokens tokens = text.head();
    List<Column> named = readHead(tokens);
    List<Column> all = named.isEmpty() ? table.schema().visibleColumns() : named;
    List<List<Expr>> rows =
        tokens.accept("default", "values") && tokens.atEnd()
            ? List.of(all.stream().map(assignments::defaultOf).toList())
            : new PlainRows(tokens, all, binding, assignments::defaultOf).read();
    if (rows != null) {
      return insertValues(assignments.targets(change.verb(), named, rows.getFirst().size()), rows);
    }
    tokens = text.head();
    readHead(tokens);
    return insertQuery(new QueryBinder(binding, binding.parse(tokens)), named);
  }

  private Planned.Change insertQuery(QueryBinder queries, List<Column> named) {
    SqlNode source = queries.syntax.root();
    if (source.getKind() == SqlKind.VALUES) {
      List<List<SqlNode>> cells = queries.cells((SqlCall) source);
      List<Column> columns = assignments.targets(change.verb(), named, cells.getFirst().size());
      ExprBinder binder = new ExprBinder(queries, binding.changeScope, "VALUES");
      List<List<Expr>> rows = new ArrayList<>();
      for (List<SqlNode> row : cells) {
        rows.add(zip(row, columns, (cell, column) -> assignments.assign(binder, cell, column)));
        binding.parameters().learn(rows.getLast());
      }
      return insertValues(columns, rows);
    }
    Relation query = queries.bind(source, binding.changeScope);
    List<Column> columns = assignments.targets(change.verb(), named, query.values().size());
    List<Expr> values = zip(query.values(), columns, Constants::assign);
    binding.parameters().learn(values);
    List<Integer> places = counted(columns, List.of(values));
    // A row's own calls come before those of its defaults, whatever the order of the columns.
    Relation given = query.withValues(pick(values, places));
    return inserting(
        pick(columns, places),
        text.hasConflict() || text.hasReturning()
            ? binding.workspace().materialize(given, VolatileFunction::isCalledBy)
            : given);
  }

  /** An UPSERT's defaults are computed only once its rows are known to be new. */
  private boolean isInsert() {
    return change.verb() == Statement.Verb.INSERT;
  }

  /** ON CONFLICT and RETURNING see whole rows, so for them the plan fills in the defaults. */
  private Planned.Change inserting(List<Column> named, Relation given) {
    if (!text.hasConflict() && !text.hasReturning()) {
      return planned(named, binding.plan(given), null);
    }
    List<Column> columns = table.schema().columns();
    if (change.verb() == Statement.Verb.UPSERT
        && named.size() < table.schema().visibleColumns().size()) {
      throw SqlState.NOT_SUPPORTED.error(
          "RETURNING in an UPSERT of only some columns is not supported; use INSERT with ON CONFLICT");
    }
    List<Expr> whole =
        columns.stream()
            .map(
                it ->
                    named.contains(it)
                        ? given.values().get(named.indexOf(it))
                        : assignments.defaultOf(it))
            .toList();
    Relation rows = new Relation(given.node(), columns.stream().map(Column::name).toList(), whole);
    if (!text.hasConflict()) {
      return planned(columns, plan(rows, columns, List.of()), null);
    }
    OnConflict clause =
        new OnConflict(
            text.conflict().knowing(binding::type), table, change.table().name(), assignments);
    conflict = clause.doesNothing() ? Planned.Conflict.SKIP : Planned.Conflict.UPDATE;
    if (conflict == Planned.Conflict.UPDATE) {
      showsRows();
      rows = clause.update(rows, alias, binding);
    }
    arbiters = clause.arbiters();
    Plan plan = binding.plan(binding.workspace().materialize(rows, Nodes::hasSubquery));
    if (text.hasReturning()) {
      returned = binding.plan(returning(given(Planned.Change.WRITTEN, columns, binding)));
    }
    return planned(columns, plan, null);
  }

  /** Rows that the plan's caller gives it, as the system view of a name. */
  static Relation given(String view, List<Column> columns, Binding binding) {
    List<DataType> types = columns.stream().map(Column::type).toList();
    List<Expr.Input> inputs = types.stream().map(binding.workspace()::newColumn).toList();
    return new Relation(
        new Node.Leaf(new Plan.SystemView(view, types), inputs),
        columns.stream().map(Column::name).toList(),
        List.copyOf(inputs));
  }

  /** The list of RETURNING, over whole rows whose values are all columns. */
  private Relation returning(Relation rows) {
    QueryBinder queries = new QueryBinder(binding, binding.parse(text.returning()));
    FromBinder.From all =
        withOthers(queries, named(FromBinder.of(alias, visible(rows, table.schema()))));
    Relation list =
        SelectBinder.returning(
            queries, new FromBinder.From(rows.node(), all.ranges(), all.columns()));
    returning = list.names();
    return list;
  }

  /**
   * The plan of some columns of whole rows, of further values, and then of the list of RETURNING.
   */
  private Plan plan(Relation whole, List<Column> columns, List<Expr> further) {
    Relation rows =
        binding.workspace().materialize(whole, it -> text.hasReturning() || Nodes.hasSubquery(it));
    List<Expr> values = new ArrayList<>();
    columns.forEach(it -> values.add(rows.values().get(table.schema().columns().indexOf(it))));
    values.addAll(further);
    if (text.hasReturning()) {
      values.addAll(returning(rows).values());
    }
    return binding.plan(rows.withValues(values));
  }

  private static <T> List<Expr> zip(
      List<T> values, List<Column> columns, BiFunction<T, Column, Expr> f) {
    return IntStream.range(0, values.size())
        .mapToObj(i -> f.apply(values.get(i), columns.get(i)))
        .toList();
  }

  /** The table's rows that pass a WHERE clause, and the scope in which they have names. */
  private record Target(Relation rows, Scope scope) {}

  private Target target(QueryBinder queries, @Nullable SqlIdentifier as, @Nullable SqlNode where) {
    alias = as == null ? alias : as.getSimple();
    FromBinder.From from =
        named(
            new TableBinder(queries)
                .stored(alias, TableRef.current(table.id(), table.name(), table.schema())));
    if (text.hasOthers()) {
      if (where != null) {
        throw text.others().error(SqlState.SYNTAX_ERROR, "WHERE must follow the other tables");
      }
      return joined(from);
    }
    Scope scope = binding.changeScope.inner(from.ranges(), from.columns());
    List<Expr> conditions = new ExprBinder(queries, scope, "WHERE").conjuncts(where);
    if (where != null) {
      showsRows();
    }
    return new Target(
        whole(from, table.schema()).withNode(Node.filter(from.node(), conditions)), scope);
  }

  /** A row that several others match is changed once, by any one of them. */
  private Target joined(FromBinder.From target) {
    QueryBinder queries = new QueryBinder(binding, binding.parse(text.others()));
    SqlSelect select = Merge.plainSelect(queries.syntax);
    others = new FromBinder(queries, binding.changeScope).bind(requireNonNull(select.getFrom()));
    FromBinder.From all = withOthers(queries, target);
    Scope scope = binding.changeScope.inner(all.ranges(), all.columns());
    Node matches =
        Node.filter(
            all.node(), new ExprBinder(queries, scope, "WHERE").conjuncts(select.getWhere()));
    showsRows();
    List<Expr> key = List.copyOf(target.ranges().getFirst().key());
    Node once = SelectBinder.firstOfEach(queries.workspace, matches, key, List.of());
    return new Target(whole(target, table.schema()).withNode(once), scope);
  }

  private FromBinder.From withOthers(QueryBinder queries, FromBinder.From target) {
    return new FromBinder(queries, Scope.EMPTY)
        .join(Plan.JoinKind.INNER, target, others, List.of());
  }

  private FromBinder.From named(FromBinder.From rows) {
    return rows.inSchema(table.schemaAs(alias));
  }

  private Planned.Change update() {
    QueryBinder queries = new QueryBinder(binding, binding.parse(text.head()));
    SqlUpdate update = (SqlUpdate) queries.syntax.root();
    Target target = target(queries, update.getAlias(), update.getCondition());
    if (text.hasReturning()
        && binding.parameters().dependOnOrder(queries.syntax, new Syntax(text.returning()))) {
      Relation _ = returning(target.rows()); // PostgreSQL types parameters by it before SET.
    }
    ExprBinder binder = new ExprBinder(queries, target.scope(), "UPDATE");
    List<Column> columns = table.schema().columns();
    List<Expr> before = target.rows().values();
    List<Expr> values = assignments.set(update, before, binder);
    assigned = assignments.changed(before, values);
    if (IntStream.range(0, values.size())
        .anyMatch(
            i ->
                !values.get(i).equals(before.get(i))
                    && !ExprTrees.inputs(values.get(i)).isEmpty())) {
      showsRows();
    }
    List<Expr> oldKey =
        assigned.stream().anyMatch(table.schema()::isKey)
            ? table.schema().keyColumns().stream()
                .map(it -> before.get(columns.indexOf(it)))
                .toList()
            : List.of();
    return planned(columns, plan(target.rows().withValues(values), columns, oldKey), null);
  }

  /** All the columns of a table's rows, even a hidden key. */
  static Relation whole(FromBinder.From rows, Schema schema) {
    List<Expr> values = new ArrayList<>(rows.everything().values());
    if (schema.hasHiddenKey()) {
      values.addAll(rows.ranges().getFirst().key());
    }
    return new Relation(rows.node(), schema.columns().stream().map(Column::name).toList(), values);
  }

  /** Whole rows, without a hidden key. */
  static Relation visible(Relation whole, Schema schema) {
    int width = schema.visibleColumns().size();
    return new Relation(
        whole.node(), whole.names().subList(0, width), whole.values().subList(0, width));
  }

  private Planned.Change delete() {
    QueryBinder queries = new QueryBinder(binding, binding.parse(text.head()));
    SqlDelete delete = (SqlDelete) queries.syntax.root();
    Relation rows = target(queries, delete.getAlias(), delete.getCondition()).rows();
    Schema schema = table.schema();
    Plan plan = plan(rows, schema.keyColumns(), List.of());
    List<List<Expr>> named =
        text.hasReturning() || text.hasOthers()
            ? null
            : KeyValues.of(plan instanceof Plan.Project project ? project.input() : plan);
    return planned(schema.keyColumns(), plan, named == null ? null : KeyValues.plan(named, schema));
  }
}
