package io.isochron.sql.statement;

import io.isochron.sql.lex.Keywords;
import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Tokens;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads DECLARE, FETCH, MOVE and CLOSE. */
final class CursorStatements {
  private static final Set<String> OTHER_DIRECTIONS =
      Keywords.of("prior first last absolute relative backward -");

  private CursorStatements() {}

  /** Returns null, having taken nothing, if the statement is of another kind. */
  static @Nullable Statement read(Tokens tokens, Supplier<Statement.Query> query) {
    if (tokens.accept("declare")) {
      return declare(tokens, query);
    }
    if (tokens.at("fetch") || tokens.at("move")) {
      boolean gives = tokens.next().is("fetch");
      long rows = rows(tokens);
      tokens.acceptAny("from", "in");
      return new Statement.Fetch(tokens.name(), rows, gives);
    }
    return tokens.accept("close")
        ? new Statement.Close(tokens.accept("all") ? null : tokens.name())
        : null;
  }

  private static Statement declare(Tokens tokens, Supplier<Statement.Query> query) {
    String name = tokens.name();
    tokens.acceptAny("asensitive", "insensitive");
    tokens.accept("no", "scroll");
    if (tokens.at("binary") || tokens.at("scroll")) {
      throw tokens.unsupported("a BINARY or SCROLL cursor");
    }
    tokens.expect("cursor");
    boolean held = !tokens.accept("without", "hold") && tokens.accept("with", "hold");
    tokens.expect("for");
    return new Statement.Declare(name, held, query.get());
  }

  private static long rows(Tokens tokens) {
    tokens.acceptAny("next", "forward");
    Token count = tokens.peek();
    long rows =
        count.kind() == Token.Kind.NUMBER
            ? tokens.integer()
            : tokens.accept("all") ? Long.MAX_VALUE : 1;
    if (rows == 0 || count.isAny(OTHER_DIRECTIONS)) {
      throw tokens.unsupported("moving a cursor other than forward");
    }
    return rows;
  }
}
