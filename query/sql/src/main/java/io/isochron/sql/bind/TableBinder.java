package io.isochron.sql.bind;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.executor.function.Functions;
import io.isochron.executor.function.JsonReads;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.ScanColumn;
import io.isochron.executor.plan.ScanColumn.Hidden;
import io.isochron.executor.plan.TableRef;
import io.isochron.executor.plan.TableRef.Period;
import io.isochron.executor.plan.Types;
import io.isochron.pgvalues.ValueFormats;
import io.isochron.sql.SessionFunction;
import io.isochron.sql.Tables;
import io.isochron.sql.bind.FromBinder.From;
import io.isochron.sql.bind.Scope.Field;
import io.isochron.sql.lex.Lexer;
import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Tokens;
import io.isochron.sql.logical.Node;
import io.isochron.sql.logical.Nodes;
import io.isochron.sql.logical.Relation;
import io.isochron.sql.statement.Operand;
import io.isochron.sql.statement.Statements;
import io.isochron.sql.statement.TableName;
import io.isochron.sql.syntax.Syntax;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSnapshot;
import org.jspecify.annotations.Nullable;

/** Binds a table, at whatever period it names, or a function that stands for one. */
final class TableBinder {
  private final QueryBinder queries;
  private final Syntax syntax;

  TableBinder(QueryBinder queries) {
    this.queries = queries;
    syntax = queries.syntax;
  }

  From bind(SqlNode source, Scope outer) {
    if (source instanceof SqlIdentifier name) {
      return table(name(name), Period.CURRENT, List.of());
    }
    if (source instanceof SqlSnapshot snapshot
        && snapshot.getTableRef() instanceof SqlIdentifier name) {
      if (name.isSimple() && outer.query(name.getSimple()) != null) {
        throw syntax.unsupported("FOR SYSTEM_TIME on a WITH query", source);
      }
      if (snapshot.getPeriod() instanceof SqlCall delta
          && delta.getKind() == SqlKind.OTHER
          && delta.getOperator().getName().equals("DELTA")) {
        Period period = delta.operandCount() == 0 ? Period.HISTORY : Period.AS_OF_DELTA;
        return table(name(name), period, delta.getOperandList());
      }
      return table(name(name), Period.AS_OF_TIME, List.of(snapshot.getPeriod()));
    }
    if (source.getKind() != SqlKind.COLLECTION_TABLE) {
      throw syntax.unsupported("this item of a FROM clause", source);
    }
    SqlCall call = ((SqlCall) source).operand(0);
    List<SqlNode> arguments = call.getOperandList();
    boolean numbered =
        !arguments.isEmpty()
            && arguments.getLast() instanceof SqlIdentifier last
            && last.names.equals(List.of(Syntax.WITH_ORDINALITY));
    From rows =
        function(
            CallBinder.name(call),
            arguments.subList(0, arguments.size() - (numbered ? 1 : 0)),
            source,
            outer);
    return numbered ? withOrdinality(rows, source) : rows;
  }

  /** Every function in FROM counts through a series, but for one that has no rows. */
  private From withOrdinality(From rows, SqlNode source) {
    Node leaf = rows.node();
    while (!(leaf instanceof Node.Leaf)) {
      leaf = Nodes.inputs(leaf).getFirst();
    }
    String name = rows.ranges().getFirst().name();
    Expr number = Expr.Literal.of(DataType.BIGINT, 1);
    if (leaf instanceof Node.Leaf(Plan.Series series, List<Expr.Input> counter)
        && Types.isInteger(series.step().type().kind())) {
      Expr distance =
          Functions.call(
              "-",
              Exprs.cast(counter.getFirst(), DataType.BIGINT),
              queries.workspace.again(series.start()));
      number =
          Functions.call(
              "+", number, Functions.call("/", distance, queries.workspace.again(series.step())));
    } else if (!name.equals("pg_partition_ancestors")) {
      throw syntax.unsupported("WITH ORDINALITY after this function", source);
    }
    Relation all = rows.everything();
    return FromBinder.of(
        name,
        queries.workspace.materialize(
            new Relation(
                rows.node(),
                Stream.concat(all.names().stream(), Stream.of("ordinality")).toList(),
                Stream.concat(all.values().stream(), Stream.of(number)).toList())));
  }

  private From function(String function, List<SqlNode> arguments, SqlNode source, Scope outer) {
    if (function.equals("changes") && arguments.size() == 3) {
      return table(name(arguments.getFirst()), Period.CHANGES, arguments.subList(1, 3));
    }
    if (function.equals("each_change") && arguments.size() == 3) {
      return table(name(arguments.getFirst()), Period.EACH_CHANGE, arguments.subList(1, 3));
    }
    if (function.equals("each_version") && arguments.size() == 3) {
      // It needs what each change in those deltas needs, and scans the versions as they are.
      TableName name = name(arguments.getFirst());
      return table(name, when(Period.EACH_CHANGE, arguments.subList(1, 3)), Period.HISTORY);
    }
    if (function.equals("generate_series") && arguments.size() >= 2 && arguments.size() <= 3) {
      return series(new ExprBinder(queries, outer, "functions in FROM").bindAll(arguments), source);
    }
    if (function.equals("unnest") && !arguments.isEmpty()) {
      Relation rows =
          new ArrayBinder(new ExprBinder(queries, outer, "functions in FROM")).unnest(arguments);
      return FromBinder.of(function, queries.workspace.materialize(rows));
    }
    if (JsonReads.returnsSet(function)) {
      Relation rows =
          new ArrayBinder(new ExprBinder(queries, outer, "functions in FROM"))
              .partsOfJson(function, arguments);
      return FromBinder.of(function, queries.workspace.materialize(rows));
    }

    if (function.equals("pg_options_to_table") && arguments.size() == 1) {
      Relation rows =
          new ArrayBinder(new ExprBinder(queries, outer, "functions in FROM")).unnest(arguments);
      Expr option = rows.values().getFirst();
      List<Expr> parts =
          Stream.of("^[^=]*", "=(.*)")
              .map(
                  part ->
                      Functions.call(
                          "substring", queries.workspace.again(option), Expr.Literal.text(part)))
              .toList();
      return FromBinder.of(
          function,
          queries.workspace.materialize(
              new Relation(rows.node(), List.of("option_name", "option_value"), parts)));
    }
    if ((function.equals("pg_get_keywords") || function.equals("pg_available_extensions"))
            && arguments.isEmpty()
        || function.equals("pg_partition_ancestors")) {
      return table(new TableName("pg_catalog", function), Period.CURRENT, List.of());
    }
    if (Set.of("changes", "each_change", "each_version", "generate_series").contains(function)) {
      throw syntax.unsupported("function " + function + " with these arguments in FROM", source);
    }
    // Any other gives what it would in a select list.
    Expansion expansion = new Expansion(queries.workspace);
    Expr value =
        new ExprBinder(queries, outer, "functions in FROM", null, null, expansion)
            .bind(((SqlCall) source).operand(0));
    return FromBinder.of(
        function,
        queries.workspace.materialize(
            new Relation(
                expansion.over(Node.ONE_ROW), List.of(function), List.of(Constants.typed(value)))));
  }

  /** A table's name, written as one or, for {@code changes()}, as a string. */
  private TableName name(SqlNode node) {
    if (node instanceof SqlIdentifier id && !id.isStar()) {
      return TableName.of(id.names);
    }
    Token string = syntax.value(node);
    if (string != null && string.kind() == Token.Kind.STRING) {
      Tokens tokens = new Tokens(new Lexer(string.text(), 0));
      TableName name = Statements.tableName(tokens);
      tokens.expect(Token.Kind.END);
      return name;
    }
    throw syntax.unsupported("this way of naming a table", node);
  }

  private From table(TableName name, Period period, List<SqlNode> arguments) {
    When when = when(period, arguments);
    return table(name, when, when.period);
  }

  private When when(Period period, List<SqlNode> arguments) {
    DataType type = period == Period.AS_OF_TIME ? DataType.TIMESTAMPTZ : DataType.BIGINT;
    ExprBinder binder = new ExprBinder(queries, Scope.EMPTY, "FOR SYSTEM_TIME");
    List<Operand> operands =
        new ArrayList<>(
            arguments.stream()
                .map(
                    it ->
                        period == Period.AS_OF_DELTA && isReadDelta(it)
                            ? new Operand.ReadDelta()
                            : operand(it, type))
                .toList());
    List<Expr> values = new ArrayList<>();
    for (int i = 0; i < operands.size(); i++) {
      // A plan outlives a tag, which may then be made anew for another delta.
      values.add(
          operands.get(i) instanceof Operand.Tag(String tag)
              ? new Expr.SessionCall(
                  SessionFunction.TAGGED_DELTA.sqlName(),
                  List.of(Constants.typed(Exprs.untyped(tag))),
                  type)
              : Constants.fold(
                  Exprs.assign(
                      binder.bind(arguments.get(i)), type, "argument of FOR SYSTEM_TIME")));
      if (period == Period.AS_OF_TIME
          && operands.get(i) instanceof Operand.Literal
          && values.getLast() instanceof Expr.Literal instant) {
        operands.set(i, withOffset(instant));
      }
    }
    When inherited = queries.binding.whenOfView;
    return period == Period.CURRENT && inherited != null
        ? inherited
        : new When(period, List.copyOf(operands), values);
  }

  /** A period, with its arguments as they are written and as they are computed. */
  record When(Period period, List<Operand> operands, List<Expr> values) {}

  private From table(TableName name, When when, Period scanned) {
    Period period = when.period;
    Tables.Reference reference =
        new Tables.Reference(name, period, when.operands, false, queries.binding.view());
    Tables.Relation relation = queries.binding.resolve(reference);
    From from =
        switch (relation) {
          case Tables.Stored table when !table.generations().isEmpty() -> {
            RebuiltHistory history = new RebuiltHistory(queries.workspace, table);
            Function<List<ScanColumn>, Relation> rows =
                period == Period.HISTORY ? history::versions : history::changes;
            yield stored(
                name.name(),
                new TableRef(table.id(), table.name(), table.schema(), period, when.values),
                rows.andThen(queries.workspace::materialize));
          }
          case Tables.Stored table ->
              stored(
                  name.name(),
                  new TableRef(table.id(), table.name(), table.schema(), scanned, when.values));
          case Tables.SystemView view when period == Period.CURRENT -> {
            List<DataType> types = view.columns().stream().map(Column::type).toList();
            List<String> names = view.columns().stream().map(Column::name).toList();
            yield leaf(name.name(), new Plan.SystemView(view.name(), types), names);
          }
          case Tables.View view when period == Period.CURRENT ->
              Views.hidingTableOid(
                  view,
                  FromBinder.of(
                      name.name(),
                      queries.workspace.materialize(Views.bind(view, queries.binding))));
          case Tables.View view when view.materialized() -> materializedAt(name, view, when);
          case Tables.Type _ -> throw new IllegalStateException("a table's name has meant a type");
          case Tables.SystemView _, Tables.View _ ->
              throw SqlState.NOT_SUPPORTED.error(
                  "view "
                      + name
                      + " has no history of its own; SET delta reads a view's tables at an older one");
        };
    if (reference.isLatest()
        && reference.view() == null
        && relation instanceof Tables.Stored table) {
      queries.binding.uses().watch(table, from.columns());
    }
    Tables.Relation seen =
        reference.isLatest() || queries.binding.whenOfView != null ? seenAs(relation) : null;
    From named =
        Views.asSeen(from, relation, seen, queries.binding)
            .inSchema((seen != null ? seen : relation).schemaAs(name.name()));
    queries
        .binding
        .places()
        .ifPresent(
            it -> it.found(named, new NamePlaces.Found(reference, relation, from.columns())));
    return named;
  }

  /** What the writer of the view that is being bound saw. A table may have had another name. */
  private Tables.@Nullable Relation seenAs(Tables.Relation relation) {
    return relation instanceof Tables.Stored table
        ? queries.seen.values().stream()
            .filter(it -> it instanceof Tables.Stored seen && seen.id() == table.id())
            .findAny()
            .orElse(null)
        : queries.seen.get(relation.name());
  }

  /** A materialized view at a delta is its query over its table at that delta. */
  private From materializedAt(TableName name, Tables.View view, When when) {
    if (when.period == Period.HISTORY || when.period.isChanges()) {
      throw SqlState.NOT_SUPPORTED.error(
          "the rows of materialized view %s have no versions; read it AS OF one delta at a time"
              .formatted(name));
    }
    queries.binding.whenOfView = when;
    try {
      return FromBinder.of(
          name.name(), queries.workspace.materialize(Views.bind(view, queries.binding)));
    } finally {
      queries.binding.whenOfView = null;
    }
  }

  /** An instant in a form that means the same to every reader. */
  private static Operand withOffset(Expr.Literal instant) {
    ByteSink text = new ByteSink();
    ValueFormats.text(instant.type(), ZoneOffset.UTC).write(instant.toVector(), 0, text);
    return new Operand.Literal(new String(text.toArray(), UTF_8));
  }

  private static boolean isReadDelta(SqlNode node) {
    return node instanceof SqlCall call
        && call.operandCount() == 0
        && call.getOperator().getName().equals(SessionFunction.READ_DELTA.sqlName());
  }

  /** Columns are resolved at this delta, so it must be known without running anything. */
  private Operand operand(SqlNode node, DataType type) {
    Token token = syntax.value(node);
    if (token == null && node instanceof SqlCall cast && ExprBinder.isCast(cast)) {
      DataType stated = syntax.type(cast.operand(1));
      if (stated.equals(type)
          || stated.equals(type.equals(DataType.BIGINT) ? DataType.INTEGER : type)) {
        return operand(cast.operand(0), type);
      }
    }
    if (token == null || token.kind() == Token.Kind.WORD) {
      throw syntax.unsupported(
          "a delta or a time other than a literal or a parameter of type " + type, node);
    }
    return token.kind() == Token.Kind.PARAMETER
        ? new Operand.Parameter(token.parameterIndex())
        : type.equals(DataType.BIGINT) ? Operand.delta(token) : new Operand.Literal(token.text());
  }

  /** A scan of the table's columns, in their order, and then of the hidden ones. */
  From stored(String alias, TableRef table) {
    return stored(
        alias,
        table,
        scanned -> {
          Plan scan = new Plan.TableScan(table, scanned);
          List<Expr.Input> columns = queries.newColumns(scan.types());
          return new Relation(new Node.Leaf(scan, columns), List.of(), List.copyOf(columns));
        });
  }

  /** The same from a source that gives a column of its own for each that a scan would have. */
  private From stored(String alias, TableRef table, Function<List<ScanColumn>, Relation> source) {
    List<ScanColumn> scanned = new ArrayList<>();
    List<String> names = new ArrayList<>();
    for (Column column : table.schema().visibleColumns()) {
      scanned.add(ScanColumn.of(column));
      names.add(column.name());
    }
    int visible =
        names.size()
            + (table.period() == Period.EACH_CHANGE ? 2 : table.period() == Period.CHANGES ? 1 : 0);
    List<Hidden> hidden =
        switch (table.period()) {
          case HISTORY -> List.of(Hidden.SYS_FROM, Hidden.SYS_TO, Hidden.SYS_SHARD);
          case CHANGES, EACH_CHANGE ->
              List.of(Hidden.SYS_OP, Hidden.SYS_FROM, Hidden.SYS_SHARD, Hidden.SYS_REPLACED);
          default -> List.of(Hidden.SYS_FROM, Hidden.SYS_SHARD);
        };
    scanned.addAll(hidden);
    hidden.forEach(it -> names.add(it.name().toLowerCase(Locale.ROOT)));
    for (Column column :
        table.period().isChanges() ? table.schema().columns() : List.<Column>of()) {
      if (!table.schema().isKey(column)) {
        scanned.add(new ScanColumn.Old(column.id(), column.type()));
        names.add(Tables.oldName(column));
      }
    }
    if (table.schema().hasHiddenKey()) {
      scanned.add(ScanColumn.of(table.schema().columns().getLast()));
      names.add(Schema.HIDDEN_KEY);
    }
    Relation rows = source.apply(scanned);
    List<Expr.Input> columns = rows.values().stream().map(Expr.Input.class::cast).toList();
    if (table.period() == Period.CURRENT) {
      queries
          .binding
          .uses()
          .watchSysFrom(columns.get(scanned.indexOf(Hidden.SYS_FROM)), table.id());
    }
    List<Field> fields = FromBinder.fields(names, columns);
    List<Expr.Input> key =
        table.period().repeatsKeys()
            ? List.of()
            : table.schema().keyColumns().stream()
                .map(it -> columns.get(names.indexOf(it.name())))
                .toList();
    return From.of(
        rows.node(),
        new Scope.Range(
            alias, fields.subList(0, visible), fields.subList(visible, fields.size()), key));
  }

  private From series(List<Expr> arguments, SqlNode source) {
    List<Expr> ends = Exprs.unify(arguments.subList(0, 2), "generate_series");
    DataType.Kind kind = ends.getFirst().type().kind();
    List<Expr> all = new ArrayList<>(arguments);
    if (arguments.size() == 3
        && (Set.of(DataType.Kind.DATE, DataType.Kind.TIMESTAMP, DataType.Kind.TIMESTAMPTZ)
                .contains(kind)
            || arguments.getLast().type().equals(DataType.INTERVAL))) {
      DataType type = kind == DataType.Kind.TIMESTAMP ? DataType.TIMESTAMP : DataType.TIMESTAMPTZ;
      all =
          CallBinder.coerced("generate_series", arguments, List.of(type, type, DataType.INTERVAL));
    } else {
      all.add(Expr.Literal.of(DataType.INTEGER, 1));
      all = Exprs.unify(all, "generate_series");
      if (!Types.isInteger(all.getFirst().type().kind())) {
        throw syntax.unsupported("generate_series over anything but integers and times", source);
      }
    }
    Plan plan = new Plan.Series(all.get(0), all.get(1), all.get(2));
    return leaf("generate_series", plan, List.of("generate_series"));
  }

  private From leaf(String alias, Plan plan, List<String> names) {
    List<Expr.Input> columns = queries.newColumns(plan.types());
    return FromBinder.of(
        alias, new Relation(new Node.Leaf(plan, columns), names, List.copyOf(columns)));
  }
}
