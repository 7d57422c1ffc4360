package io.isochron.sql.statement;

import io.isochron.core.schema.Constraint;
import io.isochron.sql.lex.Tokens;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads CREATE, ALTER and DROP INDEX. What only tunes a B-tree is taken and has no effect. */
final class IndexStatements {
  private IndexStatements() {}

  /** Returns null, having taken nothing, if the statement is of another kind. */
  static @Nullable Statement read(Tokens tokens) {
    boolean unique = tokens.accept("create", "unique", "index");
    if (unique || tokens.accept("create", "index")) {
      return create(tokens, unique);
    }
    if (tokens.accept("alter", "index")) {
      boolean ifExists = tokens.accept("if", "exists");
      TableName index = Statements.tableName(tokens);
      if (!tokens.accept("rename", "to")) {
        throw tokens.unsupported("this form of ALTER INDEX");
      }
      return new Statement.RenameIndex(index, ifExists, tokens.name());
    }
    if (!tokens.accept("drop", "index")) {
      return null;
    }
    tokens.accept("concurrently");
    boolean ifExists = tokens.accept("if", "exists");
    List<TableName> names = tokens.list(() -> Statements.tableName(tokens));
    return new Statement.DropIndexes(names, ifExists, TableStatements.cascade(tokens));
  }

  private static Statement create(Tokens tokens, boolean unique) {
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
    boolean nullsDistinct = ConstraintClauses.nullsDistinct(tokens);
    Source where = tokens.accept("where") ? Source.ofExpression(tokens, Set.of()) : null;
    if (tokens.at("with") || tokens.at("tablespace")) {
      throw tokens.unsupported("this clause of CREATE INDEX");
    }
    return unique
        ? new Statement.CreateUniqueIndex(
            ifNotExists,
            table,
            new ConstraintDefinition.Unique(
                name, columns, where, nullsDistinct, true, Constraint.Timing.NOT_DEFERRABLE))
        : new Statement.CreateIndex(name, ifNotExists, table, columns, where);
  }

  private static String column(Tokens tokens) {
    String name = tokens.at("(") ? null : tokens.name();
    if (name == null || tokens.at("(")) {
      throw tokens.unsupported("an index on an expression");
    }
    tokens.acceptAny("text_pattern_ops", "varchar_pattern_ops", "bpchar_pattern_ops");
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
