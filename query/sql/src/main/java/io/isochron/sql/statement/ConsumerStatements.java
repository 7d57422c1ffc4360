package io.isochron.sql.statement;

import io.isochron.sql.lex.Tokens;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the statements about named consumers. */
final class ConsumerStatements {
  private ConsumerStatements() {}

  /** Returns null, having taken nothing, if the statement is of another kind. */
  static @Nullable Statement read(Tokens tokens) {
    if (tokens.accept("peek", "consumer")) {
      return new Statement.PeekConsumer(tokens.name(), after(tokens));
    }
    if (tokens.accept("create", "consumer")) {
      return new Statement.OfConsumers(create(tokens));
    }
    if (tokens.accept("alter", "consumer")) {
      return new Statement.OfConsumers(alter(tokens));
    }
    if (tokens.accept("drop", "consumer")) {
      boolean ifExists = tokens.accept("if", "exists");
      return new Statement.OfConsumers(new ConsumerStatement.Drop(tokens.name(), ifExists));
    }
    return null;
  }

  private static ConsumerStatement create(Tokens tokens) {
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    String name = tokens.name();
    tokens.expect("for", "table");
    List<TableName> tables = tokens.list(() -> Statements.tableName(tokens));
    return new ConsumerStatement.Create(
        name, ifNotExists, tables, after(tokens), tokens.accept("with") ? maxLag(tokens) : null);
  }

  private static ConsumerStatement alter(Tokens tokens) {
    String name = tokens.name();
    if (tokens.accept("set")) {
      return new ConsumerStatement.SetMaxLag(name, maxLag(tokens));
    }
    tokens.expect("advance", "to", "delta");
    return new ConsumerStatement.Advance(name, tokens.integer());
  }

  private static @Nullable Long after(Tokens tokens) {
    return tokens.accept("after", "delta") ? tokens.integer() : null;
  }

  private static String maxLag(Tokens tokens) {
    tokens.expect("(", "max_lag", "=");
    String age = tokens.string();
    tokens.expect(")");
    return age;
  }
}
