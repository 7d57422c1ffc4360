package io.isochron.sql.statement;

import io.isochron.sql.lex.Tokens;
import io.isochron.sql.statement.Statement.Privilege;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the statements about users and their rights. */
final class UserStatements {
  /** Options that say what holds for every user anyway. */
  private static final String[] ALWAYS_SO = {
    "login", "inherit", "nocreatedb", "nocreaterole", "noreplication", "nobypassrls"
  };

  private static final Set<String> OTHER_OBJECTS =
      Set.of("all", "database", "function", "procedure", "routine", "sequence", "type");

  private UserStatements() {}

  /** Returns null, having taken nothing, if the statement is of another kind. */
  static @Nullable Statement read(Tokens tokens) {
    if (acceptUser(tokens, "create")) {
      return new Statement.CreateUser(tokens.name(), options(tokens));
    }
    if (acceptUser(tokens, "alter")) {
      return new Statement.AlterUser(tokens.name(), options(tokens));
    }
    if (acceptUser(tokens, "drop")) {
      boolean ifExists = tokens.accept("if", "exists");
      return new Statement.DropUser(tokens.list(tokens::name), ifExists);
    }
    if (tokens.accept("alter", "view")) {
      boolean ifExists = tokens.accept("if", "exists");
      TableName view = Statements.tableName(tokens);
      if (!tokens.accept("owner", "to")) {
        throw tokens.unsupported("ALTER VIEW without OWNER TO");
      }
      return new Statement.SetOwner(view, ifExists, tokens.name());
    }
    boolean revoke = tokens.accept("revoke");
    return revoke || tokens.accept("grant") ? grant(tokens, revoke) : null;
  }

  private static boolean acceptUser(Tokens tokens, String verb) {
    return tokens.accept(verb, "user") || tokens.accept(verb, "role");
  }

  private static Statement.UserOptions options(Tokens tokens) {
    Boolean superuser = null;
    boolean setsPassword = false;
    String password = null;
    tokens.accept("with");
    while (!tokens.atEnd()) {
      if (tokens.accept("password") || tokens.accept("encrypted", "password")) {
        setsPassword = true;
        password = tokens.accept("null") ? null : tokens.string();
      } else if (tokens.at("superuser") || tokens.at("nosuperuser")) {
        superuser = tokens.next().is("superuser");
      } else if (!tokens.acceptAny(ALWAYS_SO)) {
        throw tokens.unsupported("an option of a user other than PASSWORD and SUPERUSER");
      }
    }
    return new Statement.UserOptions(superuser, setsPassword, password);
  }

  private static Statement grant(Tokens tokens, boolean revoke) {
    List<Privilege> privileges = tokens.list(() -> privilege(tokens));
    tokens.expect("on");
    Statement.Granted on = granted(tokens);
    tokens.expect(revoke ? "from" : "to");
    List<String> users = tokens.list(tokens::name);
    if (revoke) {
      tokens.acceptAny("cascade", "restrict");
    } else if (tokens.at("with")) {
      throw tokens.unsupported("WITH GRANT OPTION, in place of which there is GRANT OWNER,");
    }
    return new Statement.Grant(revoke, privileges, on, users);
  }

  private static Privilege privilege(Tokens tokens) {
    for (Privilege privilege : Privilege.values()) {
      if (tokens.accept(privilege.name().toLowerCase(Locale.ROOT))) {
        if (privilege == Privilege.ALL) {
          tokens.accept("privileges");
        }
        if (tokens.at("(")) {
          throw tokens.unsupported("a right on some columns, in place of which there are views,");
        }
        return privilege;
      }
    }
    throw tokens.peek().isName()
        ? tokens.unsupported("this privilege, or membership in a role,")
        : tokens.syntaxError();
  }

  private static Statement.Granted granted(Tokens tokens) {
    if (tokens.accept("all", "sequences", "in", "schema")) {
      return new Statement.Granted.Sequences(List.of(), tokens.list(tokens::name));
    }
    boolean allTables = tokens.accept("all", "tables", "in", "schema");
    boolean named = tokens.peek(1).isName() && !tokens.peek(1).isAny(Set.of("to", "from"));
    if (allTables || named && tokens.accept("schema")) {
      List<String> schemas = tokens.list(tokens::name);
      return allTables
          ? new Statement.Granted.AllTables(schemas)
          : new Statement.Granted.Schema(schemas);
    }
    if (named && tokens.accept("sequence")) {
      return new Statement.Granted.Sequences(
          tokens.list(() -> Statements.tableName(tokens)), List.of());
    }
    if (named && tokens.peek().isAny(OTHER_OBJECTS)) {
      throw tokens.unsupported("a right on anything but tables, views, sequences and schemas");
    }
    tokens.accept("table");
    return new Statement.Granted.Named(tokens.list(() -> Statements.tableName(tokens)));
  }
}
