package io.isochron.sql.statement;

import io.isochron.sql.lex.Tokens;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the statements that create, refresh and drop views. */
final class ViewStatements {
  private ViewStatements() {}

  /** Returns null, having taken nothing, if the statement is of another kind. */
  static @Nullable Statement read(Tokens tokens, Supplier<Statement.Query> query) {
    boolean materialized = tokens.accept("drop", "materialized", "view");
    if (materialized || tokens.accept("drop", "view")) {
      boolean ifExists = tokens.accept("if", "exists");
      List<TableName> views = tokens.list(() -> Statements.tableName(tokens));
      return new Statement.DropView(views, ifExists, TableStatements.cascade(tokens), materialized);
    }
    if (tokens.accept("refresh", "materialized", "view")) {
      return refresh(tokens);
    }
    if (tokens.accept("create", "materialized", "view")) {
      boolean ifNotExists = tokens.accept("if", "not", "exists");
      Statement.CreateView definition = definition(tokens, false, false, query);
      return new Statement.CreateMaterializedView(definition, ifNotExists, withData(tokens));
    }
    boolean replace = tokens.at("create", "or", "replace");
    boolean temporary =
        TableStatements.acceptTemporary(tokens, "view", "create")
            || TableStatements.acceptTemporary(tokens, "view", "create", "or", "replace");
    return temporary
            || tokens.accept("create", "view")
            || tokens.accept("create", "or", "replace", "view")
        ? definition(tokens, replace, temporary, query)
        : null;
  }

  private static Statement refresh(Tokens tokens) {
    tokens.accept("concurrently");
    TableName view = Statements.tableName(tokens);
    if (!withData(tokens)) {
      throw tokens.unsupported("emptying a materialized view, which always equals its query,");
    }
    return new Statement.RefreshView(view);
  }

  static boolean withData(Tokens tokens) {
    return tokens.accept("with", "data") || !tokens.accept("with", "no", "data");
  }

  private static Statement.CreateView definition(
      Tokens tokens, boolean replace, boolean temporary, Supplier<Statement.Query> query) {
    TableName view = TableStatements.newName(tokens, temporary);
    List<String> columns = tokens.at("(") ? tokens.enclosedList(tokens::name) : List.of();
    if (tokens.at("with")) {
      throw tokens.unsupported("an option of a view");
    }
    tokens.expect("as");
    return new Statement.CreateView(view, replace, columns, query.get());
  }
}
