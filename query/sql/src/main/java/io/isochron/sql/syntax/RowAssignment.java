package io.isochron.sql.syntax;

import io.isochron.core.error.SqlState;
import io.isochron.sql.lex.Keywords;
import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Tokens;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;

/** Writes {@code SET (a, b) = (x, y)} as {@code SET a = (x), b = (y)}. */
final class RowAssignment {
  /** That of the parenthesis around the values. */
  static final String OPENER = "assigned row";

  private static final Set<String> QUERY_STARTS = Keywords.of("select with values table");

  private final Tokens tokens;
  private final QueryText text;
  private final Queue<Token> columns = new ArrayDeque<>(0);

  RowAssignment(Tokens tokens, QueryText text) {
    this.tokens = tokens;
    this.text = text;
  }

  /** Reads from the list of columns up to the first value. */
  void begin() {
    tokens.expect("(");
    do {
      if (!tokens.peek().isName()) {
        throw tokens.syntaxError();
      }
      columns.add(tokens.next());
    } while (tokens.accept(","));
    tokens.expect(")", "=");
    boolean isRow = tokens.accept("row") || columns.size() > 1;
    if (!isRow || !tokens.at("(") || tokens.peek(1).isAny(QUERY_STARTS)) {
      throw tokens.unsupported("SET of a list of columns to anything but a row of values");
    }
    nextColumn();
    text.open(OPENER);
  }

  /** Among the values, reads a comma and returns true. It only checks any other token. */
  boolean continues() {
    if (tokens.at(columns.isEmpty() ? "," : ")")) {
      throw tokens.error(
          SqlState.SYNTAX_ERROR, "number of columns does not match number of values");
    }
    Token next = tokens.peek(1);
    if (tokens.at(")") && !next.is(",") && !next.is("where") && next.kind() != Token.Kind.END) {
      throw tokens.syntaxError();
    }
    if (!tokens.at(",")) {
      return false;
    }
    Token comma = tokens.next();
    text.write(comma, "),");
    nextColumn();
    text.write(comma, "(");
    return true;
  }

  private void nextColumn() {
    Token column = columns.remove();
    text.name(column);
    text.write(column, "=");
  }
}
