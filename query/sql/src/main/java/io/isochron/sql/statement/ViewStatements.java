package io.isochron.sql.statement;

import io.isochron.sql.lex.Tokens;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads CREATE VIEW and DROP VIEW. */
final class ViewStatements {
  private ViewStatements() {}

  /** Returns null, having taken nothing, if the statement is of another kind. */
  static @Nullable Statement read(Tokens tokens, Supplier<Statement.Query> query) {
    if (tokens.accept("drop", "view")) {
      boolean ifExists = tokens.accept("if", "exists");
      List<TableName> views = tokens.list(() -> Statements.tableName(tokens));
      return new Statement.DropView(views, ifExists, TableStatements.cascade(tokens));
    }
    boolean replace = tokens.accept("create", "or", "replace", "view");
    if (!replace && !tokens.accept("create", "view")) {
      return null;
    }
    TableName view = TableStatements.newName(tokens);
    List<String> columns = tokens.at("(") ? tokens.enclosedList(tokens::name) : List.of();
    if (tokens.at("with")) {
      throw tokens.unsupported("an option of a view");
    }
    tokens.expect("as");
    return new Statement.CreateView(view, replace, columns, query.get());
  }
}
