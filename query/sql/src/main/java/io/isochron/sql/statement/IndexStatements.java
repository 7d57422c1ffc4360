package io.isochron.sql.statement;

import io.isochron.sql.lex.Tokens;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads CREATE INDEX and DROP INDEX. What only tunes a B-tree is taken and has no effect. */
final class IndexStatements {
  private IndexStatements() {}

  /** Returns null, having taken nothing, if the statement is of another kind. */
  static @Nullable Statement read(Tokens tokens) {
    if (tokens.at("create", "unique")) {
      throw tokens.unsupported("a unique index");
    }
    if (tokens.accept("create", "index")) {
      return create(tokens);
    }
    if (!tokens.accept("drop", "index")) {
      return null;
    }
    tokens.accept("concurrently");
    boolean ifExists = tokens.accept("if", "exists");
    List<TableName> names = tokens.list(() -> Statements.tableName(tokens));
    TableStatements.cascade(tokens);
    return new Statement.DropIndexes(names, ifExists);
  }

  private static Statement create(Tokens tokens) {
    tokens.accept("concurrently");
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    String name = tokens.at("on") && !ifNotExists ? null : tokens.name();
    tokens.expect("on");
    tokens.accept("only");
    TableName table = Statements.tableName(tokens);
    if (tokens.accept("using") && !tokens.acceptAny("btree", "hash")) {
      throw tokens.unsupported("this kind of index");
    }
    List<String> columns = tokens.enclosedList(() -> column(tokens));
    if (tokens.accept("include")) {
      tokens.enclosedList(tokens::name);
    }
    if (tokens.at("where")) {
      throw tokens.unsupported("a partial index");
    }
    if (tokens.at("with") || tokens.at("tablespace")) {
      throw tokens.unsupported("this clause of CREATE INDEX");
    }
    return new Statement.CreateIndex(name, ifNotExists, table, columns);
  }

  private static String column(Tokens tokens) {
    String name = tokens.at("(") ? null : tokens.name();
    if (name == null || tokens.at("(")) {
      throw tokens.unsupported("an index on an expression");
    }
    tokens.acceptAny("asc", "desc");
    if (tokens.accept("nulls") && !tokens.acceptAny("first", "last")) {
      throw tokens.syntaxError();
    }
    if (tokens.at("collate") || tokens.peek().isName()) {
      throw tokens.unsupported("a collation or an operator class in an index");
    }
    return name;
  }
}
