package io.isochron.sql.bind;

import static java.util.Objects.requireNonNull;

import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.TableRef;
import io.isochron.sql.Tables;
import io.isochron.sql.bind.FromBinder.From;
import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Tokens;
import io.isochron.sql.logical.Definition;
import io.isochron.sql.logical.Node;
import io.isochron.sql.logical.Relation;
import io.isochron.sql.statement.Statement.Verb;
import io.isochron.sql.statement.Statements;
import io.isochron.sql.statement.TableStatements;
import io.isochron.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUpdate;

/** Binds a MERGE as one join of its source and its table, whose rows each choose a clause. */
final class Merge {
  /** Which of the two a joined row comes from. */
  private enum Match {
    BOTH,
    ONLY_SOURCE,
    ONLY_TARGET
  }

  private static final Expr NO_ACTION = Expr.Literal.of(DataType.INTEGER, -1);

  private final Tokens tokens;
  private final Tables.Stored table;
  private final Assignments assignments;
  private final Binding binding;
  private final FromBinder joins;
  private final From source;
  private final From target;
  private final List<Expr> before;
  private final List<Expr> on;
  private final Expr lacksSource;

  /** For each clause, when it is chosen and its place among the actions. */
  private final List<Expr> conditions = new ArrayList<>();

  private final List<Expr> choices = new ArrayList<>();
  private final List<Verb> actions = new ArrayList<>();
  private final List<List<Expr>> results = new ArrayList<>();
  private final Set<Match> handled = EnumSet.noneOf(Match.class);
  private final Set<Match> exhausted = EnumSet.noneOf(Match.class);

  Merge(Tokens tokens, Tables.Stored table, Assignments assignments, Binding binding) {
    this.tokens = tokens;
    this.table = table;
    this.assignments = assignments;
    this.binding = binding;
    String name = Statements.target(Verb.MERGE, tokens).name();
    String alias = tokens.accept("as") || !tokens.at("using") ? tokens.name() : name;
    tokens.expect("using");

    // The source may be a join, so the statement's own ON is the last.
    int sourceAt = tokens.peek().start();
    Token lastOn = null;
    int end = ChangeText.skipTo(tokens, () -> tokens.at("on") || tokens.at("when"));
    while (tokens.at("on")) {
      lastOn = tokens.next();
      end = ChangeText.skipTo(tokens, () -> tokens.at("on") || tokens.at("when"));
    }
    if (lastOn == null) {
      throw tokens.syntaxError();
    }
    QueryBinder queries = part("select 1 from ", sourceAt, lastOn.start());
    SqlSelect select = plainSelect(queries.syntax);
    if (select.getWhere() != null) {
      throw queries.syntax.syntaxError(select.getWhere());
    }
    From given =
        new FromBinder(queries, binding.changeScope).bind(requireNonNull(select.getFrom()));
    Definition<Expr> mark = binding.workspace().define(Expr.Literal.TRUE);
    source = new From(Node.extend(given.node(), List.of(mark)), given.ranges(), given.columns());
    lacksSource = new Expr.IsNull(mark.column());
    target =
        new TableBinder(queries)
            .stored(alias, TableRef.current(table.id(), table.name(), table.schema()))
            .inSchema(table.schemaAs(alias));
    before = Changes.whole(target, table.schema()).values();
    joins = new FromBinder(queries, binding.changeScope);
    on = conjuncts(lastOn.end(), end, Match.BOTH);
    do {
      clause();
    } while (!tokens.atEnd());
  }

  /** A parsed SELECT that has nothing after its WHERE. */
  static SqlSelect plainSelect(Syntax syntax) {
    if (syntax.root() instanceof SqlSelect select
        && select.getGroup() == null
        && select.getHaving() == null
        && select.getWindowList().isEmpty()) {
      return select;
    }
    throw syntax.error(
        SqlState.SYNTAX_ERROR,
        "a change takes no groups, order or limit; use a subquery",
        syntax.root());
  }

  private QueryBinder part(String prefix, int from, int to) {
    return new QueryBinder(
        binding, binding.parse(new Tokens(tokens.lexer().part(prefix, from, to))));
  }

  /** The text up to the next clause. */
  private QueryBinder rest(String prefix) {
    return part(prefix, tokens.peek().start(), ChangeText.skipTo(tokens, () -> tokens.at("when")));
  }

  private ExprBinder binder(QueryBinder queries, Match match) {
    From seen =
        switch (match) {
          case BOTH -> joins.join(Plan.JoinKind.INNER, source, target, List.of());
          case ONLY_SOURCE -> source;
          case ONLY_TARGET -> target;
        };
    return new ExprBinder(
        queries, binding.changeScope.inner(seen.ranges(), seen.columns()), "MERGE");
  }

  private List<Expr> conjuncts(int from, int to, Match match) {
    QueryBinder queries = part("select 1 where ", from, to);
    return binder(queries, match).conjuncts(plainSelect(queries.syntax).getWhere());
  }

  private void clause() {
    tokens.expect("when");
    Match match = match();
    if (exhausted.contains(match)) {
      throw tokens.error(
          SqlState.SYNTAX_ERROR,
          "unreachable WHEN clause specified after unconditional WHEN clause");
    }
    Expr lacksTarget = new Expr.IsNull(target.ranges().getFirst().key().getFirst());
    Expr condition =
        switch (match) {
          case BOTH -> Exprs.and(List.of(new Expr.Not(lacksSource), new Expr.Not(lacksTarget)));
          case ONLY_SOURCE -> lacksTarget;
          case ONLY_TARGET -> lacksSource;
        };
    if (tokens.accept("and")) {
      List<Expr> further =
          conjuncts(
              tokens.peek().start(), ChangeText.skipTo(tokens, () -> tokens.at("then")), match);
      condition =
          new Expr.Case(List.of(condition), List.of(Exprs.and(further)), Expr.Literal.FALSE);
    } else {
      exhausted.add(match);
    }
    tokens.expect("then");
    conditions.add(condition);
    if (tokens.accept("do", "nothing")) {
      choices.add(NO_ACTION);
      return;
    }
    choices.add(Expr.Literal.of(DataType.INTEGER, actions.size()));
    handled.add(match);
    if (match == Match.ONLY_SOURCE) {
      tokens.expect("insert");
      act(Verb.INSERT, inserted());
    } else if (tokens.accept("delete")) {
      act(Verb.DELETE, before);
    } else {
      tokens.expect("update");
      act(Verb.UPDATE, updated(match));
    }
  }

  private Match match() {
    if (tokens.accept("matched")) {
      return Match.BOTH;
    }
    tokens.expect("not", "matched");
    return tokens.accept("by", "target") || !tokens.accept("by", "source")
        ? Match.ONLY_SOURCE
        : Match.ONLY_TARGET;
  }

  private void act(Verb verb, List<Expr> row) {
    actions.add(verb);
    results.add(row);
  }

  private List<Expr> updated(Match match) {
    if (!tokens.at("set")) {
      throw tokens.syntaxError();
    }
    QueryBinder queries = rest("update t ");
    SqlUpdate update = (SqlUpdate) queries.syntax.root();
    if (update.getCondition() != null) {
      throw queries.syntax.syntaxError(update.getCondition());
    }
    return assignments.set(update, before, binder(queries, match));
  }

  private List<Expr> inserted() {
    List<String> names = tokens.at("(") ? tokens.enclosedList(tokens::name) : List.of();
    TableStatements.requireDistinct(names);
    boolean overrides = tokens.accept("overriding", "system", "value");
    List<Column> all = table.schema().columns();
    List<Expr> row = new ArrayList<>(all.stream().map(assignments::defaultOf).toList());
    if (names.isEmpty() && tokens.accept("default", "values")) {
      return row;
    } else if (!tokens.at("values")) {
      throw tokens.syntaxError();
    }
    QueryBinder queries = rest("");
    SqlNode values = queries.syntax.root();
    if (values.getKind() != SqlKind.VALUES || ((SqlCall) values).operandCount() > 1) {
      throw queries.syntax.syntaxError(values);
    }
    List<SqlNode> cells = queries.cells((SqlCall) values).getFirst();
    List<Column> columns =
        assignments.targets(
            Verb.INSERT, names.stream().map(assignments::column).toList(), cells.size());
    ExprBinder binder = binder(queries, Match.ONLY_SOURCE);
    for (int i = 0; i < cells.size(); i++) {
      Column column = columns.get(i);
      Expr value = assignments.assign(binder, cells.get(i), column);
      if (!overrides && !assignments.isComputed(value, column)) {
        assignments.requireInsertable(column);
      }
      row.set(all.indexOf(column), value);
    }
    binding.parameters().learn(row);
    return row;
  }

  List<Verb> actions() {
    return List.copyOf(actions);
  }

  /** As {@link io.isochron.sql.Planned.Change#actions} describes them. */
  Relation rows() {
    boolean inserts = handled.contains(Match.ONLY_SOURCE);
    Plan.JoinKind kind =
        handled.contains(Match.ONLY_TARGET)
            ? inserts ? Plan.JoinKind.FULL : Plan.JoinKind.RIGHT
            : inserts ? Plan.JoinKind.LEFT : Plan.JoinKind.INNER;
    Definition<Expr> choice =
        binding.workspace().define(new Expr.Case(conditions, choices, NO_ACTION));
    Node chosen =
        Node.filter(
            Node.extend(joins.join(kind, source, target, on).node(), List.of(choice)),
            List.of(Exprs.compare(Comparison.GREATER, choice.column(), NO_ACTION)));
    List<Expr> isChosen =
        IntStream.range(0, actions.size())
            .mapToObj(
                it ->
                    Exprs.compare(
                        Comparison.EQUAL, choice.column(), Expr.Literal.of(DataType.INTEGER, it)))
            .toList();
    List<Expr> values = new ArrayList<>();
    for (Expr old : before) {
      List<Expr> offered = results.stream().map(row -> row.get(values.size())).toList();
      values.add(
          offered.stream().allMatch(old::equals) ? old : new Expr.Case(isChosen, offered, old));
    }
    values.addAll(target.ranges().getFirst().key());
    values.add(choice.column());
    return new Relation(chosen, List.of(), values);
  }
}
