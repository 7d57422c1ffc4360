package io.isochron.sql.statement;

import io.isochron.core.error.SqlState;
import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Tokens;
import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the statements about transactions and settings. */
final class SessionStatements {
  private SessionStatements() {}

  /** Returns null, having taken nothing, if the statement is of another kind. */
  static @Nullable Statement read(Tokens tokens) {
    if (tokens.accept("start", "transaction")) {
      return new Statement.Begin(modes(tokens));
    }
    if (tokens.accept("begin")) {
      tokens.acceptAny("work", "transaction");
      return new Statement.Begin(modes(tokens));
    }
    if (tokens.acceptAny("commit", "end")) {
      ending(tokens);
      return new Statement.Commit();
    }
    if (tokens.accept("savepoint")) {
      return new Statement.Savepoint(tokens.name());
    }
    if (tokens.accept("release")) {
      return new Statement.Release(savepoint(tokens));
    }
    if (tokens.acceptAny("rollback", "abort")) {
      tokens.acceptAny("work", "transaction");
      if (tokens.accept("to")) {
        return new Statement.RollbackTo(savepoint(tokens));
      }
      ending(tokens);
      return new Statement.Rollback();
    }
    if (tokens.accept("set")) {
      return set(tokens);
    }
    if (tokens.accept("reset")) {
      return new Statement.Reset(tokens.accept("all") ? null : setting(tokens));
    }
    if (tokens.accept("show")) {
      return new Statement.Show(tokens.accept("all") ? null : setting(tokens));
    }
    if (tokens.accept("deallocate")) {
      tokens.accept("prepare");
      return new Statement.Deallocate(tokens.accept("all") ? null : tokens.name());
    }
    if (tokens.accept("unlisten")) {
      var _ = tokens.accept("*") ? "*" : tokens.name();
      return new Statement.Unlisten();
    }
    if (tokens.accept("discard")) {
      if (tokens.acceptAny("temp", "temporary")) {
        return new Statement.DiscardTemporary();
      }
      if (tokens.accept("sequences")) {
        return new Statement.DiscardSequences();
      }
      boolean all = tokens.accept("all");
      if (!all && !tokens.accept("plans")) {
        throw tokens.syntaxError();
      }
      return new Statement.Discard(all);
    }
    return null;
  }

  private static String savepoint(Tokens tokens) {
    if (tokens.peek(1).isName()) {
      tokens.expect("savepoint");
    }
    return tokens.name();
  }

  private static void ending(Tokens tokens) {
    tokens.acceptAny("work", "transaction");
    tokens.accept("and", "no", "chain");

    if (tokens.at("prepared")) {
      throw tokens.unsupported("two-phase commit");
    }
    if (tokens.at("and", "chain")) {
      throw tokens.unsupported("AND CHAIN");
    }
  }

  private static Statement.Modes modes(Tokens tokens) {
    String isolation = null;
    Boolean readOnly = null;
    while (!tokens.atEnd()) {
      if (tokens.accept("isolation", "level")) {
        isolation = isolationLevel(tokens);
      } else if (tokens.accept("read", "only")) {
        readOnly = true;
      } else if (tokens.accept("read", "write")) {
        readOnly = false;
      } else if (!tokens.accept("not", "deferrable")) {
        tokens.expect("deferrable");
      }
      tokens.accept(",");
    }
    return new Statement.Modes(isolation, readOnly);
  }

  private static String isolationLevel(Tokens tokens) {
    if (tokens.at("serializable")) {
      throw tokens.error(
          SqlState.NOT_SUPPORTED,
          "SERIALIZABLE is not supported; use REPEATABLE READ, which is snapshot isolation");
    }
    if (tokens.accept("read", "committed")) {
      return "read committed";
    }
    if (tokens.accept("read", "uncommitted")) {
      return "read uncommitted";
    }
    tokens.expect("repeatable", "read");
    return "repeatable read";
  }

  private static Statement set(Tokens tokens) {
    if (tokens.accept("session", "characteristics", "as", "transaction")) {
      return new Statement.SetTransaction(true, modes(tokens));
    }
    if (tokens.accept("session", "authorization", "default")) {
      return new Statement.SetSetting("session_authorization", null, false);
    }
    boolean local = !tokens.accept("session") && tokens.accept("local");
    if (tokens.accept("session", "authorization", "default")) {
      return new Statement.SetSetting("session_authorization", null, local);
    }
    if (tokens.accept("role")) {
      tokens.acceptAny("to", "=");
      return new Statement.SetSetting(
          "role", tokens.accept("default") ? null : tokens.value(), local);
    }
    if (tokens.accept("transaction", "snapshot")) {
      return new Statement.SetSnapshot(tokens.string());
    }
    if (tokens.at("authorization") || tokens.at("constraints")) {
      throw tokens.unsupported("this form of SET");
    }
    if (tokens.accept("transaction")) {
      return new Statement.SetTransaction(false, modes(tokens));
    }
    if (tokens.accept("time", "zone")) {
      String zone = tokens.acceptAny("local", "default") ? null : zone(tokens);
      return new Statement.SetSetting("timezone", zone, local);
    }
    if (tokens.at("schema") && tokens.peek(1).kind() == Token.Kind.STRING) {
      tokens.expect("schema");
      return new Statement.SetSetting("search_path", Statement.identifier(tokens.string()), local);
    }
    if (tokens.accept("names")) {
      return new Statement.SetSetting("client_encoding", tokens.value(), local);
    }
    String name = setting(tokens);
    if (!tokens.accept("to")) {
      tokens.expect("=");
    }
    Supplier<String> item =
        name.equals("search_path") ? () -> Statement.identifier(tokens.value()) : tokens::value;
    String value = tokens.accept("default") ? null : String.join(", ", tokens.list(item));
    return new Statement.SetSetting(name, value, local);
  }

  /** An interval counts east, and the offset that it becomes counts west. */
  private static String zone(Tokens tokens) {
    if (!tokens.accept("interval")) {
      return tokens.value();
    }
    String offset = tokens.string();
    tokens.accept("hour", "to", "minute");
    if (!offset.matches("[-+]?\\d{1,2}:\\d\\d")) {
      throw tokens.unsupported("an interval for a time zone in a form other than '+02:00'");
    }
    return (offset.startsWith("-") ? "+" : "-") + offset.replaceFirst("^[-+]", "");
  }

  private static String setting(Tokens tokens) {
    if (tokens.accept("time", "zone")) {
      return "timezone";
    }
    if (tokens.accept("transaction", "isolation", "level")) {
      return "transaction_isolation";
    }
    if (tokens.accept("session", "authorization")) {
      return "session_authorization";
    }
    StringBuilder name = new StringBuilder(tokens.name());
    while (tokens.accept(".")) {
      name.append('.').append(tokens.name());
    }
    return name.toString().toLowerCase(Locale.ROOT);
  }
}
