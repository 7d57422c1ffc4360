package io.isochron.sql.statement;

import io.isochron.sql.lex.Tokens;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads CREATE, ALTER and DROP SCHEMA. */
final class SchemaStatements {
  private SchemaStatements() {}

  /** Returns null, having taken nothing, if the statement is of another kind. */
  static @Nullable Statement read(Tokens tokens) {
    if (tokens.accept("create", "schema")) {
      boolean ifNotExists = tokens.accept("if", "not", "exists");
      String name = tokens.at("authorization") ? null : tokens.name();
      String owner = tokens.accept("authorization") ? owner(tokens) : null;
      if (tokens.at("create") || tokens.at("grant")) {
        throw tokens.unsupported("a statement within CREATE SCHEMA");
      }
      return new Statement.CreateSchema(name, ifNotExists, owner);
    }
    if (tokens.accept("alter", "schema")) {
      String name = tokens.name();
      if (!tokens.accept("owner", "to")) {
        throw tokens.unsupported("ALTER SCHEMA without OWNER TO");
      }
      return new Statement.SetSchemaOwner(name, owner(tokens));
    }
    if (!tokens.accept("drop", "schema")) {
      return null;
    }
    boolean ifExists = tokens.accept("if", "exists");
    List<String> names = tokens.list(tokens::name);
    return new Statement.DropSchemas(names, ifExists, TableStatements.cascade(tokens));
  }

  private static @Nullable String owner(Tokens tokens) {
    return tokens.acceptAny("current_user", "current_role") ? null : tokens.name();
  }
}
