package io.isochron.gateway.change;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.User;
import io.isochron.core.error.SqlState;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.Result;
import io.isochron.pgwire.ScramVerifier;
import io.isochron.sql.statement.Statement;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** CREATE, ALTER and DROP USER, which take no delta. They block. */
public final class UserDefinitions {
  private static final int MAX_PASSWORD_CHARACTERS = 1024;
  private static final Pattern MD5_HASH = Pattern.compile("md5[0-9a-f]{32}");

  private UserDefinitions() {}

  public static Result create(SessionState session, Statement.CreateUser statement) {
    Statement.UserOptions options = statement.options();
    boolean superuser = Boolean.TRUE.equals(options.superuser());
    return run(
        session,
        "CREATE ROLE",
        new Command.CreateUser(statement.name(), superuser, verifier(options.password())));
  }

  public static Result alter(SessionState session, Statement.AlterUser statement) {
    Statement.UserOptions options = statement.options();
    return run(
        session,
        "ALTER ROLE",
        new Command.AlterUser(
            statement.name(),
            options.superuser(),
            options.setsPassword(),
            verifier(options.password())));
  }

  public static Result drop(SessionState session, Statement.DropUser statement) {
    return run(
        session, "DROP ROLE", new Command.DropUsers(statement.names(), statement.ifExists()));
  }

  private static Result run(SessionState session, String tag, Command.Definition command) {
    Definitions.submit(session, command);
    return new Result.Completed(tag);
  }

  /** The password itself goes no further than this. */
  private static User.@Nullable Verifier verifier(@Nullable String password) {
    if (password == null) {
      return null;
    }
    if (password.isEmpty() || password.length() > MAX_PASSWORD_CHARACTERS) {
      throw SqlState.INVALID_PARAMETER.error(
          "a password must have 1 to %d characters; PASSWORD NULL keeps a user from logging in"
              .formatted(MAX_PASSWORD_CHARACTERS));
    }
    if (MD5_HASH.matcher(password).matches()) {
      throw SqlState.NOT_SUPPORTED.error(
          "an MD5 hash is not supported; give the password, or its SCRAM-SHA-256 verifier");
    }
    return new User.Verifier(
        (ScramVerifier.isVerifier(password)
                ? ScramVerifier.parse(password)
                : ScramVerifier.of(password))
            .text());
  }
}
