package io.isochron.sql.bind;

import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.TableRef;
import io.isochron.sql.Tables;
import io.isochron.sql.bind.FromBinder.From;
import io.isochron.sql.lex.Lexer;
import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Tokens;
import io.isochron.sql.logical.Definition;
import io.isochron.sql.logical.Node;
import io.isochron.sql.logical.Relation;
import io.isochron.sql.statement.IndexNames;
import io.isochron.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlUpdate;

/** Binds the ON CONFLICT of an INSERT. The only conflict that there can be is on the key. */
final class OnConflict {
  private final Tokens tokens;
  private final Tables.Stored table;

  /** Reads the clause up to its action. */
  OnConflict(Tokens tokens, Tables.Stored table) {
    this.tokens = tokens;
    this.table = table;
    tokens.expect("on", "conflict");
    if (tokens.accept("on", "constraint")) {
      String name = tokens.name();
      if (!name.equals(IndexNames.ofKey(table.name()))) {
        throw SqlState.UNDEFINED_OBJECT.error(
            "constraint \"%s\" for table \"%s\" does not exist".formatted(name, table.name()));
      }
    } else if (tokens.at("(")) {
      List<String> key = table.schema().keyColumns().stream().map(Column::name).toList();
      if (!Set.copyOf(tokens.enclosedList(tokens::name)).equals(Set.copyOf(key))) {
        throw SqlState.INVALID_COLUMN_REFERENCE.error(
            "ON CONFLICT can name only the primary key, (" + String.join(", ", key) + ")");
      }
    } else if (tokens.at("do", "update")) {
      throw tokens.error(SqlState.SYNTAX_ERROR, "ON CONFLICT DO UPDATE must name the primary key");
    }
    tokens.expect("do");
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
   * The rows for DO UPDATE: each proposed row, or its key's present row as SET changes it. A last
   * value says whether to write it. The others are needed too, since their keys may be repeats.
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
    From excluded = FromBinder.of("excluded", queries.workspace.materialize(proposed));
    From present =
        new TableBinder(queries)
            .stored(alias, TableRef.current(table.id(), table.name(), table.schema()));
    present = present.inSchema(table.schemaAs(alias));
    List<Expr> offered = excluded.everything().values();
    List<Expr> held = present.everything().values();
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
    Scope scope = Scope.EMPTY.inner(both.ranges(), both.columns());
    Expr isNew = new Expr.IsNull(present.ranges().getFirst().key().getFirst());
    List<Expr> after =
        Changes.assigned(update, before, table, new ExprBinder(queries, scope, "UPDATE"));
    Expr wanted =
        Exprs.and(new ExprBinder(queries, scope, "WHERE").conjuncts(update.getCondition()));
    Definition<Expr> written =
        queries.workspace.define(new Expr.Case(List.of(isNew), List.of(Expr.Literal.TRUE), wanted));
    List<Expr> values = new ArrayList<>();
    for (int i = 0; i < columns.size(); i++) {
      values.add(
          new Expr.Case(
              List.of(isNew, written.column()),
              List.of(offered.get(i), after.get(i)),
              before.get(i)));
    }
    values.add(written.column());
    return new Relation(Node.extend(both.node(), List.of(written)), proposed.names(), values);
  }
}
