package io.isochron.sql.statement;

import io.isochron.core.error.SqlState;
import io.isochron.sql.lex.Tokens;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads COMMENT ON, CREATE EXTENSION, VACUUM and ANALYZE. */
final class UtilityStatements {
  private UtilityStatements() {}

  /** Returns null, having taken nothing, if the statement is of another kind. */
  static @Nullable Statement read(Tokens tokens) {
    if (tokens.accept("comment", "on")) {
      return comment(tokens);
    }
    if (tokens.accept("create", "extension")) {
      return extension(tokens);
    }
    if (tokens.accept("vacuum")) {
      return vacuum(tokens, "VACUUM");
    }
    return tokens.acceptAny("analyze", "analyse") ? vacuum(tokens, "ANALYZE") : null;
  }

  private static Statement comment(Tokens tokens) {
    Statement.SetComment.Kind kind =
        Stream.of(Statement.SetComment.Kind.values())
            .filter(it -> tokens.accept(it.name().toLowerCase(Locale.ROOT).split("_", -1)))
            .findFirst()
            .orElseThrow(() -> tokens.unsupported("a comment on this kind of object"));
    String part = "";
    if (kind == Statement.SetComment.Kind.CONSTRAINT) {
      part = tokens.name();
      tokens.expect("on");
    }
    List<String> path = new ArrayList<>(List.of(tokens.name()));
    while (kind != Statement.SetComment.Kind.SCHEMA && tokens.accept(".")) {
      path.add(tokens.label());
    }
    if (kind == Statement.SetComment.Kind.COLUMN) {
      if (path.size() == 1) {
        throw tokens.error(SqlState.SYNTAX_ERROR, "column name must be qualified");
      }
      part = path.removeLast();
    }
    tokens.expect("is");
    return new Statement.SetComment(
        kind, TableName.of(path), part, tokens.accept("null") ? "" : tokens.string());
  }

  private static Statement extension(Tokens tokens) {
    tokens.accept("if", "not", "exists");
    if (!Set.of("pgcrypto", "uuid-ossp").contains(tokens.peek().text())) {
      throw tokens.unsupported("this extension");
    }
    String name = tokens.name();
    tokens.accept("with");
    if (tokens.accept("schema")) {
      var _ = tokens.name();
    }
    return new Statement.CreateExtension(name);
  }

  private static Statement vacuum(Tokens tokens, String tag) {
    if (tokens.at("(")) {
      var _ =
          tokens.enclosedList(
              () -> tokens.label() + (tokens.at(",") || tokens.at(")") ? "" : tokens.value()));
    }
    for (String option : List.of("full", "freeze", "verbose", "analyze", "analyse")) {
      tokens.accept(option);
    }
    return new Statement.Vacuum(
        tag, tokens.atEnd() ? List.of() : tokens.list(() -> withColumns(tokens)));
  }

  private static TableName withColumns(Tokens tokens) {
    TableName table = Statements.tableName(tokens);
    if (tokens.at("(")) {
      var _ = tokens.enclosedList(tokens::name);
    }
    return table;
  }
}
