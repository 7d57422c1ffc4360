package io.isochron.sql.statement;

import io.isochron.sql.lex.Token;

/** A value that a statement gives in place of an expression. */
public sealed interface Operand {
  /** A number or a string, in its text form. */
  record Literal(String text) implements Operand {}

  /** The name of a tag, for its delta. */
  record Tag(String name) implements Operand {}

  /** The delta that the statement reads, as {@code read_delta()} gives it. */
  record ReadDelta() implements Operand {}

  /** A delta as a literal: its number, or else the name of a tag. */
  static Operand delta(Token token) {
    return token.kind() == Token.Kind.NUMBER || token.text().matches("\\s*[-+]?\\d+\\s*")
        ? new Literal(token.text())
        : new Tag(token.text());
  }

  /** A parameter; {@code $1} has index 0. */
  record Parameter(int index) implements Operand {}
}
