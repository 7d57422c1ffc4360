package io.isochron.sql.bind;

import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.Schema;
import io.isochron.core.schema.StoredExpression;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.TableRef;
import io.isochron.sql.Planned;
import io.isochron.sql.Tables;
import io.isochron.sql.bind.FromBinder.From;
import io.isochron.sql.lex.Lexer;
import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Tokens;
import io.isochron.sql.logical.Definition;
import io.isochron.sql.logical.Node;
import io.isochron.sql.logical.Nodes;
import io.isochron.sql.logical.Relation;
import io.isochron.sql.statement.IndexNames;
import io.isochron.sql.statement.Source;
import io.isochron.sql.syntax.Syntax;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlUpdate;
import org.jspecify.annotations.Nullable;

/** Binds the ON CONFLICT of an INSERT. */
final class OnConflict {
  private final Tokens tokens;
  private final Tables.Stored table;
  private final Assignments assignments;
  private boolean onKey = true;
  private List<Constraint.Unique> uniques;
  private @Nullable Plan merge;

  /** Reads the clause up to its action. */
  OnConflict(Tokens tokens, Tables.Stored table, String bareName, Assignments assignments) {
    this.tokens = tokens;
    this.table = table;
    this.assignments = assignments;
    uniques = table.schema().constraints(Constraint.Unique.class);
    tokens.expect("on", "conflict");
    if (tokens.accept("on", "constraint")) {
      chooseNamed(tokens.name(), bareName);
    } else if (tokens.at("(")) {
      chooseByColumns(bareName);
    } else if (tokens.at("do", "update")) {
      throw tokens.error(
          SqlState.SYNTAX_ERROR,
          "ON CONFLICT DO UPDATE requires inference specification or constraint name");
    }
    if (uniques.stream().anyMatch(it -> it.timing() != Constraint.Timing.NOT_DEFERRABLE)) {
      throw SqlState.UNAVAILABLE.error(
          "ON CONFLICT does not support deferrable unique constraints as arbiters");
    }
    tokens.expect("do");
  }

  private void chooseNamed(String name, String bareName) {
    Schema schema = table.schema();
    boolean keyHasNoName =
        !schema.hasHiddenKey() && schema.constraints(Constraint.PrimaryKey.class).isEmpty();
    Constraint named =
        keyHasNoName && name.equals(IndexNames.ofKey(bareName))
            ? new Constraint.PrimaryKey(name, schema.keyIds())
            : schema
                .constraint(name)
                .orElseThrow(
                    () ->
                        SqlState.UNDEFINED_OBJECT.error(
                            "constraint \"%s\" for table \"%s\" does not exist"
                                .formatted(name, bareName)));
    onKey = named instanceof Constraint.PrimaryKey;
    uniques = uniques.stream().filter(named::equals).toList();
    if (!onKey && uniques.isEmpty()) {
      throw SqlState.WRONG_OBJECT_TYPE.error(
          "constraint in ON CONFLICT clause has no associated index");
    }
  }

  private void chooseByColumns(String bareName) {
    Set<Integer> ids =
        Set.copyOf(tokens.enclosedList(() -> assignments.column(tokens.name()).id()));
    Set<Expr> promised = new HashSet<>();
    if (tokens.accept("where")) {
      Source where = Source.ofExpression(tokens, Set.of("do"));
      promised.addAll(
          conjuncts(
              StoredExpressions.defineCondition(
                  where, bareName, table.schema(), ZoneOffset.UTC, tokens.userTypes())));
    }
    onKey = ids.equals(Set.copyOf(table.schema().keyIds()));
    // Of several that fit, one over all the rows meets every conflict that the others do.
    uniques =
        uniques.stream()
            .filter(it -> !onKey && ids.equals(Set.copyOf(it.columns())))
            .filter(it -> it.where() == null || promised.containsAll(conjuncts(it.where())))
            .sorted(Comparator.comparing(it -> it.where() != null))
            .toList();
    if (!onKey && uniques.isEmpty()) {
      throw SqlState.INVALID_COLUMN_REFERENCE.error(
          "there is no unique or exclusion constraint matching the ON CONFLICT specification");
    }
  }

  /** The parts of a condition, in which a column's id stands for it. */
  private List<Expr> conjuncts(StoredExpression where) {
    List<Expr> columns =
        where.columns().values().stream()
            .<Expr>map(id -> new Expr.Input(id, table.schema().column(id).type()))
            .toList();
    Expr condition = StoredExpressions.condition(where, ExprTrees.types(columns));
    return Exprs.conjuncts(ExprTrees.mapInputs(condition, it -> columns.get(it.index())));
  }

  Planned.Arbiters arbiters() {
    return new Planned.Arbiters(onKey, uniques, merge);
  }

  /** Reads DO NOTHING, if that is the action. */
  boolean doesNothing() {
    boolean nothing = tokens.accept("nothing");
    if (nothing) {
      tokens.expect(Token.Kind.END);
    }
    return nothing;
  }

  /**
   * The rows for DO UPDATE: each proposed row, or its key's present row as SET changes it. The
   * proposed row follows, and a last value says whether to write the first. The unwanted are needed
   * too, since their keys may be repeats.
   */
  Relation update(Relation proposed, String alias, Binding binding) {
    tokens.expect("update");
    if (!tokens.at("set")) {
      throw tokens.syntaxError();
    }
    Lexer rest =
        tokens.lexer().part("update t ", tokens.peek().start(), tokens.lexer().text().length());
    QueryBinder queries = new QueryBinder(binding, new Syntax(new Tokens(rest)));
    SqlUpdate update = (SqlUpdate) queries.syntax.root();
    if (!onKey) {
      merge =
          binding.plan(
              queries.workspace.materialize(merged(update, alias, queries), Nodes::hasSubquery));
      return proposed;
    }
    From excluded = FromBinder.of("excluded", queries.workspace.materialize(proposed));
    From present =
        new TableBinder(queries)
            .stored(alias, TableRef.current(table.id(), table.name(), table.schema()));
    present = present.inSchema(table.schemaAs(alias));
    List<Expr> offered = excluded.everything().values();
    List<Expr> held = Changes.whole(present, table.schema()).values();
    List<Column> columns = table.schema().columns();
    List<Expr> sameKey = new ArrayList<>();
    // Under the join, the key of the proposed row is that of the present one.
    List<Expr> before = new ArrayList<>(held);
    for (Column column : table.schema().keyColumns()) {
      int at = columns.indexOf(column);
      sameKey.add(Exprs.compare(Comparison.EQUAL, offered.get(at), held.get(at)));
      before.set(at, offered.get(at));
    }
    From both =
        new FromBinder(queries, Scope.EMPTY).join(Plan.JoinKind.LEFT, excluded, present, sameKey);
    Scope scope = binding.changeScope.inner(both.ranges(), both.columns());
    Expr isNew = new Expr.IsNull(present.ranges().getFirst().key().getFirst());
    return outcome(
        update, queries, scope, proposed.withNode(both.node()).withValues(offered), before, isNew);
  }

  /** The same, of the proposed rows and those that the caller has found them to meet. */
  private Relation merged(SqlUpdate update, String alias, QueryBinder queries) {
    List<Column> columns = table.schema().columns();
    int width = columns.size();
    Relation both =
        Changes.given(
            Planned.Arbiters.MET,
            Collections.nCopies(2, columns).stream().flatMap(List::stream).toList(),
            queries.binding);
    Relation offered =
        new Relation(both.node(), both.names().subList(0, width), both.values().subList(0, width));
    List<Expr> held = both.values().subList(width, 2 * width);
    List<From> sides =
        List.of(FromBinder.of("excluded", offered), FromBinder.of(alias, offered.withValues(held)));
    Scope scope =
        queries.binding.changeScope.inner(
            sides.stream().flatMap(it -> it.ranges().stream()).toList(),
            sides.stream().flatMap(it -> it.columns().stream()).toList());
    Expr isNew = new Expr.IsNull(held.get(columns.indexOf(table.schema().keyColumns().getFirst())));
    return outcome(update, queries, scope, offered, held, isNew);
  }

  private Relation outcome(
      SqlUpdate update,
      QueryBinder queries,
      Scope scope,
      Relation offered,
      List<Expr> before,
      Expr isNew) {
    // A DEFAULT here is another call than that of the proposed row.
    Assignments own = new Assignments(table, queries.binding);
    List<Expr> after = own.set(update, before, new ExprBinder(queries, scope, "UPDATE"));
    if (own.changed(before, after).stream().anyMatch(table.schema()::isKey)) {
      throw SqlState.NOT_SUPPORTED.error(
          "ON CONFLICT cannot change a primary key; use UPDATE for that");
    }
    Expr wanted =
        Exprs.and(new ExprBinder(queries, scope, "WHERE").conjuncts(update.getCondition()));
    Definition<Expr> written =
        queries.workspace.define(new Expr.Case(List.of(isNew), List.of(Expr.Literal.TRUE), wanted));
    List<Expr> values = new ArrayList<>();
    for (int i = 0; i < before.size(); i++) {
      values.add(
          new Expr.Case(
              List.of(isNew, written.column()),
              List.of(offered.values().get(i), after.get(i)),
              before.get(i)));
    }
    values.addAll(offered.values());
    values.add(written.column());
    return new Relation(Node.extend(offered.node(), List.of(written)), offered.names(), values);
  }
}
