package io.isochron.sql.statement;

import io.isochron.sql.lex.Tokens;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;

/**
 * LIKE in CREATE TABLE.
 *
 * @param position how many of the statement's own columns come before it
 */
public record LikeClause(TableName model, int position, Set<Part> parts) {
  /** What can be copied besides the columns. The last four mean nothing here. */
  public enum Part {
    COMMENTS,
    CONSTRAINTS,
    DEFAULTS,
    IDENTITY,
    INDEXES,
    COMPRESSION,
    GENERATED,
    STATISTICS,
    STORAGE
  }

  /** Reads what follows the word LIKE. */
  static LikeClause read(Tokens tokens, int position) {
    TableName model = Statements.tableName(tokens);
    Set<Part> parts = EnumSet.noneOf(Part.class);
    while (true) {
      if (tokens.accept("including")) {
        parts.addAll(parts(tokens));
      } else if (tokens.accept("excluding")) {
        parts.removeAll(parts(tokens));
      } else {
        return new LikeClause(model, position, parts);
      }
    }
  }

  private static Set<Part> parts(Tokens tokens) {
    for (Part part : Part.values()) {
      if (tokens.accept(part.name().toLowerCase(Locale.ROOT))) {
        return EnumSet.of(part);
      }
    }
    tokens.expect("all");
    return EnumSet.allOf(Part.class);
  }
}
