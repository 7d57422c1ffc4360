package io.isochron.sql.statement;

import io.isochron.core.schema.DataType;
import io.isochron.sql.lex.Tokens;
import io.isochron.sql.lex.TypeNames;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the statements that define types, and the clauses that change a column's. */
final class TypeStatements {
  private TypeStatements() {}

  /** Returns null, having taken nothing, if the statement is of another kind. */
  static @Nullable Statement read(Tokens tokens) {
    if (tokens.accept("create", "type")) {
      return new Statement.OfTypes(create(tokens));
    } else if (tokens.accept("alter", "type")) {
      return new Statement.OfTypes(alter(tokens));
    } else if (!tokens.accept("drop", "type")) {
      return null;
    }
    boolean ifExists = tokens.accept("if", "exists");
    List<TableName> names = tokens.list(() -> Statements.tableName(tokens));
    return new Statement.OfTypes(
        new TypeStatement.Drop(names, ifExists, TableStatements.cascade(tokens)));
  }

  private static TypeStatement create(Tokens tokens) {
    TableName name = TableStatements.newName(tokens);
    if (!tokens.accept("as", "enum")) {
      throw tokens.unsupported("a type other than an enum");
    }
    return new TypeStatement.Create(
        name, tokens.accept("(", ")") ? List.of() : tokens.enclosedList(tokens::string));
  }

  private static TypeStatement alter(Tokens tokens) {
    TableName name = Statements.tableName(tokens);
    if (tokens.accept("rename", "to")) {
      return new TypeStatement.Rename(name, tokens.name());
    } else if (tokens.accept("owner", "to")) {
      return new TypeStatement.SetOwner(name, tokens.name());
    } else if (tokens.at("rename", "value")) {
      throw tokens.unsupported("RENAME VALUE, which ADD VALUE and an UPDATE can replace,");
    } else if (!tokens.accept("add", "value")) {
      throw tokens.unsupported("this form of ALTER TYPE");
    }
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    String label = tokens.string();
    boolean before = tokens.accept("before");
    return new TypeStatement.AddValue(
        name,
        label,
        ifNotExists,
        before || tokens.accept("after") ? tokens.string() : null,
        before);
  }

  /** Reads what follows ALTER in an ALTER TABLE, where that is not about a default. */
  static Alteration ofColumn(Tokens tokens) {
    tokens.accept("column");
    String column = tokens.name();
    boolean required = tokens.accept("set", "not", "null");
    if (required || tokens.accept("drop", "not", "null")) {
      return new Alteration.SetNotNull(column, required);
    } else if (!tokens.accept("type") && !tokens.accept("set", "data", "type")) {
      throw tokens.atEnd() ? tokens.syntaxError() : tokens.unsupported("this form of ALTER COLUMN");
    }
    DataType type = TypeNames.readForColumn(tokens);
    if (tokens.accept("collate")) {
      tokens.accept("pg_catalog", ".");
      if (!Set.of("C", "POSIX", "default").contains(tokens.peek().text())) {
        throw tokens.unsupported("a collation other than \"C\"");
      }
      tokens.next();
    }
    return new Alteration.SetType(
        column, type, tokens.accept("using") ? Source.ofExpression(tokens, Set.of()) : null);
  }
}
