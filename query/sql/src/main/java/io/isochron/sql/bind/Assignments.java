package io.isochron.sql.bind;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.ComputedDefault;
import io.isochron.core.schema.Schema;
import io.isochron.executor.plan.Expr;
import io.isochron.sql.Tables;
import io.isochron.sql.lex.Token;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlUpdate;

/** Binds the values that one statement gives to its table's columns, DEFAULT among them. */
final class Assignments {
  private final Tables.Stored table;
  private final Binding binding;
  private final Map<Column, Expr> defaults = new HashMap<>();

  Assignments(Tables.Stored table, Binding binding) {
    this.table = table;
    this.binding = binding;
  }

  Column column(String name) {
    return table
        .schema()
        .column(name)
        .filter(_ -> !name.equals(Schema.HIDDEN_KEY))
        .orElseThrow(
            () ->
                SqlState.UNDEFINED_COLUMN.error(
                    "column \"%s\" of relation \"%s\" does not exist"
                        .formatted(name, table.name())));
  }

  Expr defaultOf(Column column) {
    return defaults.computeIfAbsent(
        column, _ -> StoredExpressions.defaultOf(column, table.schema(), binding));
  }

  /** Whether a value is a column's computed default, because it was written as DEFAULT. */
  boolean isComputed(Expr value, Column column) {
    return table.schema().defaults().containsKey(column.id()) && value.equals(defaults.get(column));
  }

  boolean isAlwaysGenerated(Column column) {
    ComputedDefault computed = table.schema().defaults().get(column.id());
    return computed != null && computed.identity() == ComputedDefault.Identity.ALWAYS;
  }

  /** Refuses a column that takes only its default. */
  void requireInsertable(Column column) {
    if (isAlwaysGenerated(column)) {
      throw SqlState.GENERATED_ALWAYS
          .error("cannot insert a non-DEFAULT value into column \"%s\"".formatted(column.name()))
          .with(IsochronException.Field.HINT, "Use OVERRIDING SYSTEM VALUE to override.");
    }
  }

  /** The columns for rows of some width. Without a list, those left over take their defaults. */
  List<Column> targets(Statement.Verb verb, List<Column> named, int width) {
    List<Column> all = named.isEmpty() ? table.schema().visibleColumns() : named;
    if (width > all.size()) {
      throw SqlState.SYNTAX_ERROR.error(verb + " has more expressions than target columns");
    }
    if (width < named.size()) {
      throw SqlState.SYNTAX_ERROR.error(verb + " has more target columns than expressions");
    }
    return all.subList(0, width);
  }

  Expr assign(ExprBinder binder, SqlNode value, Column column) {
    Syntax syntax = binder.queries.syntax;
    Token token = syntax.value(value);
    try {
      return token != null && token.is("default")
          ? defaultOf(column)
          : Constants.assign(binder.bind(value), column);
    } catch (IsochronException e) {
      throw syntax.locate(e, value);
    }
  }

  /** A row after the assignments of a SET. */
  List<Expr> set(SqlUpdate update, List<Expr> before, ExprBinder binder) {
    List<Column> columns = table.schema().columns();
    List<Expr> values = new ArrayList<>(before);
    Set<Column> assigned = new HashSet<>();
    for (int i = 0; i < update.getTargetColumnList().size(); i++) {
      SqlIdentifier name = (SqlIdentifier) update.getTargetColumnList().get(i);
      Column column = column(String.join(".", name.names));
      if (!assigned.add(column)) {
        throw binder.queries.syntax.error(
            SqlState.SYNTAX_ERROR,
            "multiple assignments to same column \"" + column.name() + '"',
            name);
      }
      Expr value = assign(binder, update.getSourceExpressionList().get(i), column);
      if (isAlwaysGenerated(column) && !isComputed(value, column)) {
        throw SqlState.GENERATED_ALWAYS.error(
            "column \"%s\" can only be updated to DEFAULT".formatted(column.name()));
      }
      values.set(columns.indexOf(column), value);
    }
    binding.parameters().learn(values);
    return values;
  }

  /** The columns in which two rows may differ. */
  List<Column> changed(List<Expr> before, List<Expr> after) {
    return IntStream.range(0, before.size())
        .filter(i -> !before.get(i).equals(after.get(i)))
        .mapToObj(table.schema().columns()::get)
        .toList();
  }
}
