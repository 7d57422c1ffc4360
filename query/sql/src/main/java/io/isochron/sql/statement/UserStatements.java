package io.isochron.sql.statement;

import io.isochron.sql.lex.Tokens;
import io.isochron.sql.statement.Statement.Privilege;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the statements about users and their rights. */
final class UserStatements {
  /** Options that say what holds for every user anyway. */
  private static final String[] ALWAYS_SO = {
    "inherit", "nocreatedb", "nocreaterole", "noreplication", "nobypassrls"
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
      return alter(user(tokens), tokens);
    }
    if (tokens.accept("alter", "default", "privileges")) {
      return defaultPrivileges(tokens);
    }
    if (acceptUser(tokens, "drop")) {
      boolean ifExists = tokens.accept("if", "exists");
      return new Statement.DropUser(tokens.list(tokens::name), ifExists);
    }
    if (tokens.accept("alter", "view") || tokens.accept("alter", "materialized", "view")) {
      boolean ifExists = tokens.accept("if", "exists");
      TableName view = Statements.tableName(tokens);
      if (!tokens.accept("owner", "to")) {
        throw tokens.unsupported("ALTER VIEW without OWNER TO");
      }
      return new Statement.SetOwner(view, ifExists, user(tokens));
    }
    boolean revoke = tokens.accept("revoke");
    return revoke || tokens.accept("grant") ? grant(tokens, revoke) : null;
  }

  private static boolean acceptUser(Tokens tokens, String verb) {
    return tokens.accept(verb, "user")
        || tokens.accept(verb, "role")
        || tokens.accept(verb, "group");
  }

  /** A user's name, or {@link Statement#CURRENT_USER}. */
  static String user(Tokens tokens) {
    return tokens.acceptAny("current_user", "current_role")
        ? Statement.CURRENT_USER
        : tokens.name();
  }

  private static List<String> users(Tokens tokens) {
    return tokens.list(
        () -> {
          tokens.accept("group");
          return user(tokens);
        });
  }

  private static Statement alter(String user, Tokens tokens) {
    if (tokens.at("add", "user") || tokens.at("drop", "user")) {
      boolean revoke = tokens.next().is("drop");
      tokens.next();
      return new Statement.GrantRoles(revoke, List.of(user), users(tokens));
    }
    if (!tokens.at("set") && !tokens.at("reset")) {
      return new Statement.AlterUser(user, options(tokens));
    }
    return switch (SessionStatements.read(tokens)) {
      case Statement.SetSetting it when !it.local() ->
          new Statement.SetUserDefault(user, it.name(), it.value());
      case Statement.Reset it -> new Statement.SetUserDefault(user, it.name(), null);
      case null, default -> throw tokens.syntaxError();
    };
  }

  private static Statement defaultPrivileges(Tokens tokens) {
    List<String> creators = List.of(Statement.CURRENT_USER);
    List<String> schemas = List.of();
    while (!tokens.at("grant") && !tokens.at("revoke")) {
      if (tokens.accept("for", "role") || tokens.accept("for", "user")) {
        creators = users(tokens);
      } else {
        tokens.expect("in", "schema");
        schemas = tokens.list(tokens::name);
      }
    }
    boolean revoke = tokens.next().is("revoke");
    List<Privilege> privileges = tokens.list(() -> privilege(tokens));
    tokens.expect("on");
    boolean onSequences = tokens.accept("sequences");
    if (!onSequences && !tokens.accept("tables")) {
      throw tokens.unsupported("a default privilege on anything but TABLES and SEQUENCES");
    }
    return new Statement.GrantByDefault(
        creators,
        schemas,
        grant(
            tokens,
            revoke,
            privileges,
            onSequences
                ? new Statement.Granted.Sequences(List.of(), schemas)
                : new Statement.Granted.AllTables(schemas)));
  }

  /** Whether a list of names comes next that no ON follows. */
  private static boolean atRoles(Tokens tokens) {
    int after = 1;
    while (tokens.peek(after).is(",")) {
      after += 2;
    }
    return tokens.peek(after).is("to") || tokens.peek(after).is("from");
  }

  private static Statement.UserOptions options(Tokens tokens) {
    Boolean superuser = null;
    boolean setsPassword = false;
    String password = null;
    Boolean login = null;
    List<String> groups = List.of();
    List<Statement.UserLimit> limits = new ArrayList<>();
    tokens.accept("with");
    while (!tokens.atEnd()) {
      if (tokens.accept("password") || tokens.accept("encrypted", "password")) {
        setsPassword = true;
        password = tokens.accept("null") ? null : tokens.string();
      } else if (tokens.at("superuser") || tokens.at("nosuperuser")) {
        superuser = tokens.next().is("superuser");
      } else if (tokens.at("login") || tokens.at("nologin")) {
        login = tokens.next().is("login");
      } else if (tokens.accept("in", "role") || tokens.accept("in", "group")) {
        groups = users(tokens);
      } else if (tokens.accept("connection", "limit")) {
        limits.add(new Statement.UserLimit("connections", tokens.value()));
      } else if (tokens.accept("limit")) {
        limits.addAll(tokens.enclosedList(() -> limit(tokens)));
      } else if (!tokens.acceptAny(ALWAYS_SO)) {
        throw tokens.unsupported(
            "an option of a user other than PASSWORD, SUPERUSER, LOGIN, IN ROLE, LIMIT and CONNECTION LIMIT");
      }
    }
    return new Statement.UserOptions(superuser, setsPassword, password, login, groups, limits);
  }

  private static Statement.UserLimit limit(Tokens tokens) {
    String name = tokens.name();
    tokens.expect("=");
    return new Statement.UserLimit(
        name, tokens.acceptAny("none", "default") ? null : tokens.value());
  }

  private static Statement grant(Tokens tokens, boolean revoke) {
    if (!revoke && tokens.accept("connect", "on", "database")) {
      String database = tokens.name();
      tokens.expect("to");
      return new Statement.GrantConnect(database, users(tokens));
    }
    if (atRoles(tokens)) {
      List<String> groups = tokens.list(tokens::name);
      tokens.expect(revoke ? "from" : "to");
      List<String> members = users(tokens);
      if (tokens.at("with")) {
        throw tokens.unsupported("an option of a membership");
      }
      return new Statement.GrantRoles(revoke, groups, members);
    }
    List<Privilege> privileges = tokens.list(() -> privilege(tokens));
    tokens.expect("on");
    return grant(tokens, revoke, privileges, granted(tokens));
  }

  private static Statement.Grant grant(
      Tokens tokens, boolean revoke, List<Privilege> privileges, Statement.Granted on) {
    tokens.expect(revoke ? "from" : "to");
    List<String> users = users(tokens);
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
    throw tokens.peek().isName() ? tokens.unsupported("this privilege") : tokens.syntaxError();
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
