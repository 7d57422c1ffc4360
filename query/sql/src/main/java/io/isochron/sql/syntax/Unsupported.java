package io.isochron.sql.syntax;

import io.isochron.sql.lex.Keywords;
import io.isochron.sql.lex.Lexer;
import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Tokens;
import io.isochron.sql.statement.Statements;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The syntax of PostgreSQL's queries that is refused by name, and not as a syntax error. */
final class Unsupported {
  private Unsupported() {}

  /**
   * What begins at the next token, if it is unsupported.
   *
   * @param last the keyword or sign before it
   * @param opener the word before the innermost open parenthesis, or as QueryText gives it
   */
  static @Nullable String at(Tokens tokens, String last, String opener) {
    if (!tokens.peek().is(tokens.peek().text())) {
      return null;
    }
    String word = tokens.peek().text();
    Token next = tokens.peek(1);
    boolean afterParenthesis = last.equals("(") || last.equals(")");
    return switch (word) {
      case "overlaps", "variadic" -> upper(word);
      case "current_time" -> "type time with time zone";

      case "from" -> when(last.equals("select"), "an empty select list");
      case "using" -> when(Lexer.isOperator(next), "ORDER BY with USING");
      case "any", "some", "all" ->
          when(
              next.is("(") && (last.endsWith("like") || last.startsWith("operator")),
              upper(word) + " after anything but a comparison");

      case "current" -> when(last.equals("where") && next.is("of"), "WHERE CURRENT OF");
      case "similar" -> "SIMILAR TO";
      case "into" -> "SELECT INTO";

      case "search", "cycle" ->
          when(
              last.equals(")") && (tokens.peek(2).is("first") || tokens.peek(2).is("set")),
              upper(word) + " after a WITH query");

      case "for" ->
          when(
              Statements.beginsLocking(next),
              "a locking clause anywhere but at the end of a query that is a whole statement");
      case "with" -> when(next.is("ties") || next.is("ordinality"), "WITH " + upper(next.text()));
      case "row" -> when(next.is("("), "ROW");
      case "groups", "exclude" ->
          when(
              opener.equals("over")
                  && (next.kind() == Token.Kind.NUMBER
                      || next.isAny(Keywords.of("between unbounded current group ties no"))),
              upper(word) + " in a frame");
      case "insert", "upsert", "delete", "update" ->
          when(
              afterParenthesis
                  && (next.is("into")
                      || (tokens.peek(2).is("set") && next.isName())
                      || (word.equals("delete") && next.is("from"))),
              "a change inside a query");
      default -> null;
    };
  }

  private static @Nullable String when(boolean holds, String what) {
    return holds ? what : null;
  }

  private static String upper(String word) {
    return word.toUpperCase(Locale.ROOT);
  }
}
